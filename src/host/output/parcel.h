// Some rows as they go down a chute. docs/host-api.md has the layout.
#pragma once

#include <arrow/type_fwd.h>

#include <cstdint>

#include "base/result.h"
#include "host/output/parts_stream.h"

namespace lacuna::host {

// How a parcel has its columns of text.
enum class TextLayout : uint8_t { kOffsets, kViews };

// The bytes of one value if a parcel has that type's values bare, and otherwise 0.
int BareWidth(const arrow::DataType& type);

// The batches follow each other, from `first_row` of the answer. `out` shares their large buffers.
Status WriteParcel(uint64_t first_row, const arrow::RecordBatchVector& batches, TextLayout layout,
                   PartsStream& out);

}  // namespace lacuna::host
