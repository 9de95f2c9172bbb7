// RFC 4180 with a header line. Null is an empty field, and the empty string is "".

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>

#include <algorithm>
#include <utility>

#include "host/output/cell.h"
#include "host/output/formats.h"

namespace lacuna::host {
namespace {

// Quotes the field that runs from `start` to the end of `line`, if it needs that.
void QuoteField(std::string& line, size_t start) {
  const auto special = [](char c) { return c == ',' || c == '"' || c == '\n' || c == '\r'; };
  const std::string_view bare = std::string_view(line).substr(start);
  if (!bare.empty() && std::ranges::none_of(bare, special)) return;
  const std::string field(bare);
  line.resize(start);
  line += '"';
  for (const char c : field) line.append(c == '"' ? 2 : 1, c);
  line += '"';
}

Status PrintRows(const arrow::RecordBatch& batch, std::string& out) {
  LACUNA_ASSIGN(const auto printers, MakeCellPrinters(batch, CellStyle::kBare));
  const arrow::ArrayVector& columns = batch.columns();
  for (int64_t row = 0; row < batch.num_rows(); ++row) {
    for (size_t column = 0; column < columns.size(); ++column) {
      if (column > 0) out += ',';
      if (columns[column]->IsNull(row)) continue;
      const size_t start = out.size();
      printers[column](row, out);
      QuoteField(out, start);
    }
    out += '\n';
  }
  return {};
}

class CsvEncoder final : public Encoder {
 public:
  CsvEncoder(const arrow::Schema& schema, size_t threads, Output output)
      : threads_(threads), buffer_(std::move(output)) {
    std::string& out = buffer_.bytes();
    for (const auto& field : schema.fields()) {
      if (!out.empty()) out += ',';
      const size_t start = out.size();
      out += field->name();
      QuoteField(out, start);
    }
    out += '\n';
  }

  Status Write(const arrow::RecordBatch& batch) override {
    return PrintInSlices(batch, threads_, PrintRows, buffer_);
  }

  Status Finish(const Json& /*stats*/) override { return buffer_.Send(); }

 private:
  const size_t threads_;
  PieceBuffer buffer_;
};

}  // namespace

Result<std::unique_ptr<Encoder>> OpenCsv(const Answer& answer, const EncoderOptions& options,
                                         Output output) {
  return std::make_unique<CsvEncoder>(*answer.schema, options.threads, std::move(output));
}

}  // namespace lacuna::host
