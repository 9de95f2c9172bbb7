// Arrow rows as PostgreSQL's messages.
#pragma once

#include <arrow/type_fwd.h>

#include <string>
#include <vector>

#include "base/result.h"
#include "postgres/types.h"
#include "postgres/wire.h"

namespace lacuna::postgres {

struct Column {
  std::string name;
  Oid type = kText;
  int32_t modifier = -1;
  bool binary = false;
};

// PostgreSQL's times stop at microseconds. So a column in nanoseconds is text with every digit,
// unless the user has asked to cut them.
Result<std::vector<Column>> DescribeColumns(const arrow::Schema& schema, const Formats& formats,
                                            bool cut_nanoseconds);

void AppendRowDescription(std::string& out, const std::vector<Column>& columns);
Status AppendRows(std::string& out, const std::vector<Column>& columns,
                  const arrow::RecordBatch& rows);

}  // namespace lacuna::postgres
