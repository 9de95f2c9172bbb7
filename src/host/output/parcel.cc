#include "host/output/parcel.h"

#include <arrow/array.h>
#include <arrow/ipc/writer.h>
#include <arrow/record_batch.h>
#include <arrow/scalar.h>
#include <arrow/util/binary_view_util.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "host/arrow_status.h"

namespace lacuna::host {
namespace {

using ArrayPtr = std::shared_ptr<arrow::Array>;

arrow::Result<ArrayPtr> AsViews(const arrow::StringArray& texts) {
  using View = arrow::BinaryViewType::c_type;
  LACUNA_CHECK(texts.offset() == 0);
  ARROW_ASSIGN_OR_RAISE(const std::shared_ptr<arrow::Buffer> buffer,
                        arrow::AllocateBuffer(texts.length() * int64_t{sizeof(View)}));
  auto* const views = buffer->mutable_data_as<View>();
  bool all_inline = true;
  for (int64_t row = 0; row < texts.length(); ++row) {
    views[row] = arrow::util::ToBinaryView(texts.GetView(row), 0, texts.value_offset(row));
    all_inline &= views[row].is_inline();
  }
  return std::make_shared<arrow::StringViewArray>(
      arrow::utf8_view(), texts.length(), buffer,
      all_inline ? arrow::BufferVector() : arrow::BufferVector{texts.value_data()},
      texts.null_bitmap(), texts.null_count());
}

arrow::Result<ArrayPtr> Validity(const arrow::Array& values) {
  if (values.null_count() == 0) {
    return arrow::MakeArrayFromScalar(arrow::BooleanScalar(true), values.length());
  }
  return std::make_shared<arrow::BooleanArray>(values.length(), values.null_bitmap(), nullptr, 0,
                                               values.offset());
}

// What a column has beside its bare values.
arrow::Result<ArrayPtr> RestOf(const ArrayPtr& column, TextLayout layout) {
  if (BareWidth(*column->type()) > 0) return Validity(*column);
  if (layout == TextLayout::kViews && column->type_id() == arrow::Type::STRING) {
    return AsViews(static_cast<const arrow::StringArray&>(*column));
  }
  return column;
}

arrow::Status WriteRest(const arrow::RecordBatchVector& batches, TextLayout layout,
                        PartsStream& out) {
  const arrow::Schema& schema = *batches.front()->schema();
  std::vector<int> columns;
  for (int i = 0; i < schema.num_fields(); ++i) {
    const auto has_nulls = [i](auto& batch) { return batch->column_data(i)->GetNullCount() > 0; };
    if (BareWidth(*schema.field(i)->type()) == 0 || std::ranges::any_of(batches, has_nulls)) {
      columns.push_back(i);
    }
  }
  if (columns.empty()) return arrow::Status::OK();
  std::shared_ptr<arrow::ipc::RecordBatchWriter> writer;
  for (const auto& batch : batches) {
    arrow::ArrayVector arrays;
    arrow::FieldVector fields;
    for (const int i : columns) {
      ARROW_ASSIGN_OR_RAISE(arrays.emplace_back(), RestOf(batch->column(i), layout));
      fields.push_back(arrow::field(std::to_string(i), arrays.back()->type()));
    }
    const auto rest = arrow::RecordBatch::Make(arrow::schema(std::move(fields)), batch->num_rows(),
                                               std::move(arrays));
    if (!writer) {
      ARROW_ASSIGN_OR_RAISE(writer, arrow::ipc::MakeStreamWriter(&out, rest->schema()));
    }
    ARROW_RETURN_NOT_OK(writer->WriteRecordBatch(*rest));
  }
  return writer->Close();
}

}  // namespace

int BareWidth(const arrow::DataType& type) {
  const arrow::Type::type id = type.id();
  const bool is_bare = arrow::is_primitive(id) || arrow::is_decimal(id);
  return is_bare ? type.bit_width() / 8 : 0;  // That of a boolean is 0 too.
}

Status WriteParcel(uint64_t first_row, const arrow::RecordBatchVector& batches, TextLayout layout,
                   PartsStream& out) {
  PartsStream rest;
  LACUNA_TRY(FromArrow(WriteRest(batches, layout, rest)));
  uint64_t rows = 0;
  for (const auto& batch : batches) rows += batch->num_rows();
  ByteWriter head;
  head.U64(first_row);
  head.U64(rows);
  head.U64(*rest.Tell());
  out.Append(head.view());
  const arrow::Schema& schema = *batches.front()->schema();
  for (int i = 0; i < schema.num_fields(); ++i) {
    const int width = BareWidth(*schema.field(i)->type());
    if (width == 0) continue;
    for (const auto& batch : batches) {
      const arrow::ArrayData& values = *batch->column_data(i);
      out.Append(
          arrow::SliceBuffer(values.buffers[1], values.offset * width, values.length * width));
    }
  }
  out.Append(std::move(rest));
  return {};
}

}  // namespace lacuna::host
