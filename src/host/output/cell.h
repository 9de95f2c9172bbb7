// Arrow values as exact text. docs/querying.md shows each type.
#pragma once

#include <arrow/type_fwd.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace lacuna::host {

enum class CellStyle : uint8_t {
  kBare,  // No quotes or escapes, and nothing for null. A nested value is JSON.
  kJson,
};

// Appends the value in one row. It refers to its array, and is for one thread.
using CellPrinter = std::function<void(int64_t row, std::string& out)>;

Result<CellPrinter> MakeCellPrinter(const arrow::Array& array, CellStyle style);
// One for each column.
Result<std::vector<CellPrinter>> MakeCellPrinters(const arrow::RecordBatch& batch, CellStyle style);

void AppendJsonString(std::string& out, std::string_view text);

}  // namespace lacuna::host
