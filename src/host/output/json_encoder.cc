// One JSON object, with a line for each row.

#include <arrow/record_batch.h>
#include <arrow/type.h>

#include <format>
#include <utility>

#include "host/output/cell.h"
#include "host/output/formats.h"

namespace lacuna::host {
namespace {

// Each row starts with a comma.
Status PrintRows(const arrow::RecordBatch& batch, std::string& out) {
  LACUNA_ASSIGN(const auto printers, MakeCellPrinters(batch, CellStyle::kJson));
  for (int64_t row = 0; row < batch.num_rows(); ++row) {
    out += ",\n[";
    for (size_t column = 0; column < printers.size(); ++column) {
      if (column > 0) out += ',';
      printers[column](row, out);
    }
    out += ']';
  }
  return {};
}

std::string PrintHead(const Answer& answer) {
  Json types = Json::array();
  for (const auto& field : answer.schema->fields()) types.push_back(field->type()->ToString());
  const std::string definitions =
      answer.definitions.empty() ? "" : std::format(R"("definitions":"{}",)", answer.definitions);
  return std::format(R"({{"versions":{},{}"releases":{},"columns":{},"types":{},"rows":[)",
                     Dump(answer.versions), definitions, Dump(answer.releases),
                     Dump(answer.schema->field_names()), Dump(types));
}

// The first piece starts with the head.
Output WithHead(const Answer& answer, Output output) {
  return [&answer, output = std::move(output), first = true](auto parts) mutable {
    if (!std::exchange(first, false)) return output(parts);
    const std::string piece = PrintHead(answer).append(parts.front());
    const std::string_view whole = piece;
    return output({&whole, 1});
  };
}

class JsonEncoder final : public Encoder {
 public:
  JsonEncoder(const Answer& answer, size_t threads, Output output)
      : threads_(threads), buffer_(WithHead(answer, std::move(output))) {}

  Status Write(const arrow::RecordBatch& batch) override {
    if (std::exchange(has_rows_, true)) return PrintInSlices(batch, threads_, PrintRows, buffer_);
    std::string first;
    LACUNA_TRY(PrintRows(*batch.Slice(0, 1), first));
    buffer_.bytes().append(first, 1);  // Without its comma.
    return PrintInSlices(*batch.Slice(1), threads_, PrintRows, buffer_);
  }

  Status Finish(const Json& stats) override {
    if (!stats.is_null()) buffer_.bytes() += EndJson(stats);
    return buffer_.Send();
  }

 private:
  const size_t threads_;
  PieceBuffer buffer_;
  bool has_rows_ = false;
};

}  // namespace

std::string EndJson(const Json& stats) { return std::format("\n],\"stats\":{}}}\n", Dump(stats)); }

Result<std::unique_ptr<Encoder>> OpenJson(const Answer& answer, const EncoderOptions& options,
                                          Output output) {
  return std::make_unique<JsonEncoder>(answer, options.threads, std::move(output));
}

}  // namespace lacuna::host
