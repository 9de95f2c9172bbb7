#include "publish/columns/case_twins.h"

#include <format>
#include <unordered_map>
#include <vector>

#include "format/parquet/fields.h"
#include "format/parquet/thrift.h"
#include "format/token.h"

namespace lacuna::publish {

std::optional<std::string> FindCaseTwins(const format::Footer& footer) {
  namespace thrift = format::thrift;
  struct Group {
    std::string_view name;
    int64_t children_left = 0;
    std::unordered_map<std::string, std::string_view> children;  // by folded name
  };
  std::vector<Group> open;
  for (const std::string_view element : footer.schema_thrift()) {
    Group next;
    for (const thrift::Field& field : thrift::Fields(element)) {
      if (field.id == format::schema_element::kName) next.name = thrift::Binary(field);
      if (field.id == format::schema_element::kNumChildren) {
        next.children_left = thrift::Integer(field);
      }
    }
    while (!open.empty() && open.back().children_left <= 0) open.pop_back();
    if (!open.empty()) {
      --open.back().children_left;
      const auto [other, first] =
          open.back().children.emplace(format::FoldCase(next.name), next.name);
      // Fields with no name at all are a tuple's, and their order is their meaning.
      if (!first && !next.name.empty()) {
        std::string path;
        for (size_t i = 1; i < open.size(); ++i) path += std::string(open[i].name) + ".";
        return std::format("'{0}{1}' and '{0}{2}'", path, other->second, next.name);
      }
    }
    open.push_back(std::move(next));
  }
  return std::nullopt;
}

Status RefuseCaseTwins(const format::Footer& footer) {
  const std::optional<std::string> twins = FindCaseTwins(footer);
  if (!twins) return {};
  return Fail(Code::kInvalid, Reason::kCaseTwins,
              "SQL ignores case, so it can't tell the columns {} apart; rename one in the file",
              *twins);
}

}  // namespace lacuna::publish
