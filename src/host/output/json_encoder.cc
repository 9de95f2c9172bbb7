// One JSON object, with a line for each row.

#include <arrow/record_batch.h>
#include <arrow/type.h>

#include <format>
#include <utility>

#include "host/output/cell.h"
#include "host/output/formats.h"

namespace lacuna::host {
namespace {

class JsonEncoder final : public Encoder {
 public:
  JsonEncoder(const Answer& answer, Output output) : buffer_(std::move(output)) {
    Json types = Json::array();
    for (const auto& field : answer.schema->fields()) types.push_back(field->type()->ToString());
    buffer_.bytes() = std::format(
        R"({{"versions":{},"releases":{},"columns":{},"types":{},"rows":[)", Dump(answer.versions),
        Dump(answer.releases), Dump(answer.schema->field_names()), Dump(types));
  }

  Status Write(const arrow::RecordBatch& batch) override {
    LACUNA_ASSIGN(const auto printers, MakeCellPrinters(batch, CellStyle::kJson));
    std::string& out = buffer_.bytes();
    for (int64_t row = 0; row < batch.num_rows(); ++row) {
      out += std::exchange(has_rows_, true) ? ",\n[" : "\n[";
      for (size_t column = 0; column < printers.size(); ++column) {
        if (column > 0) out += ',';
        printers[column](row, out);
      }
      out += ']';
      LACUNA_TRY(buffer_.SendIfFull());
    }
    return {};
  }

  Status Finish(const Json& stats) override {
    buffer_.bytes() += std::format("\n],\"stats\":{}}}\n", Dump(stats));
    return buffer_.Send();
  }

 private:
  PieceBuffer buffer_;
  bool has_rows_ = false;
};

}  // namespace

Result<std::unique_ptr<Encoder>> OpenJson(const Answer& answer, const TableLimits& /*limits*/,
                                          Output output) {
  return std::make_unique<JsonEncoder>(answer, std::move(output));
}

}  // namespace lacuna::host
