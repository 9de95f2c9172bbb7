// The encoders behind FindFormat(), and what they share.
#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <utility>

#include "host/output/encoder.h"

namespace lacuna::host {

Result<std::unique_ptr<Encoder>> OpenArrow(const Answer& answer, const TableLimits&, Output output);
Result<std::unique_ptr<Encoder>> OpenParquet(const Answer& answer, const TableLimits&,
                                             Output output);
Result<std::unique_ptr<Encoder>> OpenCsv(const Answer& answer, const TableLimits&, Output output);
Result<std::unique_ptr<Encoder>> OpenJson(const Answer& answer, const TableLimits&, Output output);
Result<std::unique_ptr<Encoder>> OpenTable(const Answer& answer, const TableLimits& limits,
                                           Output output);

// The answer's schema, with its versions under the metadata key "lacuna.versions".
std::shared_ptr<arrow::Schema> SchemaWithVersions(const Answer& answer);

// Gathers bytes into pieces that are large enough to send efficiently.
class PieceBuffer {
 public:
  explicit PieceBuffer(Output output) : output_(std::move(output)) {}

  std::string& bytes() { return bytes_; }
  bool full() const { return bytes_.size() >= kPieceBytes; }
  // Call these only where a piece may end.
  Status SendIfFull() { return full() ? Send() : Status(); }
  Status Send() {
    Status status = output_(bytes_);
    bytes_.clear();
    return status;
  }

 private:
  static constexpr size_t kPieceBytes = size_t{256} << 10;

  Output output_;
  std::string bytes_;
};

}  // namespace lacuna::host
