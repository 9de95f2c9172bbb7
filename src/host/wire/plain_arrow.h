// Arrow data in the layouts that the engine is known to read rightly.
#pragma once

#include <arrow/result.h>
#include <arrow/type_fwd.h>

#include <memory>

namespace lacuna::host {

// The same values with no dictionary, run-end encoding or list view at any depth. DuckDB
// misreads those, and can write past its buffers doing so. A column that has none is not copied.
arrow::Result<std::shared_ptr<arrow::Table>> InPlainLayouts(const arrow::Table& table);

}  // namespace lacuna::host
