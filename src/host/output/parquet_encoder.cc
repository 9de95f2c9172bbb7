#include <arrow/array/builder_binary.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <arrow/util/byte_size.h>
#include <parquet/arrow/writer.h>
#include <parquet/properties.h>

#include <algorithm>
#include <utility>

#include "host/arrow_status.h"
#include "host/output/cell.h"
#include "host/output/formats.h"
#include "host/output/string_stream.h"

namespace lacuna::host {
namespace {

// A row group stays in memory until it is whole. This counts its bytes before compression.
constexpr int64_t kRowGroupBytesMax = int64_t{64} << 20;

// Parquet has no union, and its interval holds neither negative values nor nanoseconds.
bool FitsParquet(const arrow::DataType& type) {
  if (arrow::is_union(type.id()) || arrow::is_interval(type.id())) return false;
  return std::ranges::all_of(type.fields(),
                             [](const auto& field) { return FitsParquet(*field->type()); });
}

Result<std::shared_ptr<arrow::Array>> AsText(const arrow::Array& array) {
  LACUNA_ASSIGN(const CellPrinter printer, MakeCellPrinter(array, CellStyle::kBare));
  arrow::StringBuilder builder;
  std::string text;
  for (int64_t row = 0; row < array.length(); ++row) {
    text.clear();
    printer(row, text);
    LACUNA_TRY(FromArrow(array.IsNull(row) ? builder.AppendNull() : builder.Append(text)));
  }
  return FromArrow(builder.Finish());
}

class ParquetEncoder final : public Encoder {
 public:
  explicit ParquetEncoder(Output output) : buffer_(std::move(output)) {}

  Status Open(const Answer& answer, size_t threads) {
    arrow::FieldVector fields = answer.schema->fields();
    for (auto& field : fields) {
      if (!FitsParquet(*field->type())) field = field->WithType(arrow::utf8());
    }
    schema_ = arrow::schema(std::move(fields), SchemaWithVersions(answer)->metadata());
    LACUNA_ASSIGN(
        writer_,
        FromArrow(parquet::arrow::FileWriter::Open(
            *schema_, arrow::default_memory_pool(), std::make_shared<StringStream>(buffer_.bytes()),
            parquet::WriterProperties::Builder().compression(arrow::Compression::ZSTD)->build(),
            parquet::ArrowWriterProperties::Builder()
                .store_schema()
                ->set_use_threads(threads > 1)
                ->build())));
    return {};
  }

  Status Write(const arrow::RecordBatch& batch) override {
    if (row_group_bytes_ >= kRowGroupBytesMax) {
      LACUNA_TRY(FromArrow(writer_->NewBufferedRowGroup()));
      row_group_bytes_ = 0;
    }
    arrow::ArrayVector columns = batch.columns();
    for (auto& column : columns) {
      if (FitsParquet(*column->type())) continue;
      LACUNA_ASSIGN(column, AsText(*column));
    }
    const auto storable = arrow::RecordBatch::Make(schema_, batch.num_rows(), std::move(columns));
    LACUNA_TRY(FromArrow(writer_->WriteRecordBatch(*storable)));
    row_group_bytes_ += arrow::util::TotalBufferSize(*storable);
    return buffer_.SendIfFull();
  }

  Status Finish(const Json& /*stats*/) override {
    LACUNA_TRY(FromArrow(writer_->Close()));
    return buffer_.Send();
  }

 private:
  // If the query fails, the writer's destructor adds a footer here, where it is never sent.
  PieceBuffer buffer_;
  std::shared_ptr<arrow::Schema> schema_;
  std::unique_ptr<parquet::arrow::FileWriter> writer_;
  int64_t row_group_bytes_ = 0;
};

}  // namespace

Result<std::unique_ptr<Encoder>> OpenParquet(const Answer& answer, const EncoderOptions& options,
                                             Output output) {
  auto encoder = std::make_unique<ParquetEncoder>(std::move(output));
  LACUNA_TRY(encoder->Open(answer, options.threads));
  return encoder;
}

}  // namespace lacuna::host
