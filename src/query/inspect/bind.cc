#include "query/inspect/bind.h"

#include "duckdb/planner/binder.hpp"
#include "query/inspect/reader.h"
#include "query/io/arrow_output.h"
#include "query/types/file_types.h"

namespace lacuna::query {

Status CheckColumnsBind(std::span<const format::Column> columns) {
  duck::Connection connection(*InputParquet::Context().db);
  connection.BeginTransaction();
  duck::vector<std::string> names;
  duck::vector<duck::LogicalType> types;
  std::string subject;
  try {
    for (const format::Column& column : columns) {
      subject = std::format("the column '{}', of type {}", column.name, column.type);
      names.push_back(column.name);
      types.push_back(ParseType(column.type));
      duck::ArrowSchemaWrapper schema;
      ExportSchema(*connection.context, {types.back()}, {column.name}, schema.arrow_schema);
    }
    subject = "these columns together";
    duck::Binder::CreateBinder(*connection.context)
        ->bind_context.AddGenericBinding(0, "table", names, types);
    return {};
  } catch (const std::exception& exception) {
    return Fail(Code::kInvalid, Reason::kUnreadableColumn,
                "no query could read a table with {} ({}); write that column as another type, or "
                "leave it out with --drop-column",
                subject, EngineMessage(exception));
  }
}

}  // namespace lacuna::query
