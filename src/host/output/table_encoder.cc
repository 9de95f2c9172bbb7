// Aligned columns for people. The first rows set the widths, and the rest stream.

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>

#include <algorithm>
#include <format>
#include <utility>
#include <vector>

#include "base/text.h"
#include "host/output/cell.h"
#include "host/output/formats.h"

namespace lacuna::host {
namespace {

constexpr size_t kSampleBytesMax = size_t{256} << 10;
// A longer cell is still shown whole, but does not widen the other rows.
constexpr size_t kColumnWidthMax = 80;
constexpr std::string_view kGap = "  ";

using Row = std::vector<std::string>;

class TableEncoder final : public Encoder {
 public:
  TableEncoder(const Answer& answer, const EncoderOptions& options, Output output)
      : answer_(answer), options_(options), buffer_(std::move(output)) {}

  Status Write(const arrow::RecordBatch& batch) override {
    LACUNA_ASSIGN(const auto printers, MakeCellPrinters(batch, CellStyle::kBare));
    if (IsPlan()) return WritePlans(printers.back(), batch.num_rows());
    for (int64_t row = 0; row < batch.num_rows() && HasRoom(); ++row) {
      Row cells;
      for (size_t column = 0; column < printers.size(); ++column) {
        std::string text;
        printers[column](row, text);
        cells.push_back(batch.columns()[column]->IsNull(row) ? "NULL" : Printable(text));
      }
      Add(std::move(cells));
      LACUNA_TRY(buffer_.SendIfFull());
    }
    rows_ += batch.num_rows();
    return {};
  }

  Status Finish(const Json& stats) override {
    if (IsPlan()) return FinishWithTokens();
    if (widths_.empty()) LayOut();
    const auto seconds = std::chrono::duration<double>(stats.at("seconds").get<double>());
    std::string& out = buffer_.bytes();
    out += std::format("\n{} in {}, {} fetched\n", Count(rows_, "row"),
                       FormatDuration(std::chrono::duration_cast<Duration>(seconds)),
                       FormatSize(stats.at("bytes_fetched").get<uint64_t>()));
    if (rows_shown_ < rows_) {
      out += std::format("Showing the first {}; --max-rows 0 shows all\n", rows_shown_);
    }
    if (std::cmp_less(widths_.size(), answer_.schema->num_fields())) {
      out += std::format("Showing {} of {} columns; --max-width 0 shows all\n", widths_.size(),
                         answer_.schema->num_fields());
    }
    return FinishWithTokens();
  }

 private:
  // EXPLAIN gives a drawing of the plan as one cell.
  bool IsPlan() const {
    return answer_.schema->field_names() == Row{"explain_key", "explain_value"};
  }

  Status WritePlans(const CellPrinter& printer, int64_t rows) {
    for (int64_t row = 0; row < rows; ++row) {
      std::string text;
      printer(row, text);
      buffer_.bytes() += PrintableLines(text) + (text.ends_with('\n') ? "" : "\n");
      LACUNA_TRY(buffer_.SendIfFull());
    }
    return {};
  }

  Status FinishWithTokens() {
    for (const auto& token : answer_.versions) buffer_.bytes() += token.get<std::string>() + '\n';
    if (!answer_.definitions.empty())
      buffer_.bytes() += "definitions " + answer_.definitions + '\n';
    return buffer_.Send();
  }

  bool HasRoom() const { return options_.rows_max == 0 || rows_shown_ < options_.rows_max; }

  void Add(Row cells) {
    ++rows_shown_;
    if (!widths_.empty()) {
      Print(cells);
      return;
    }
    for (const std::string& cell : cells) sample_bytes_ += sizeof(std::string) + cell.size();
    sample_.push_back(std::move(cells));
    if (sample_bytes_ >= kSampleBytesMax) LayOut();
  }

  // Chooses the columns and their widths, and prints the header and the sample.
  void LayOut() {
    Row names;
    Row rules;
    size_t line_width = 0;
    for (const auto& field : answer_.schema->fields()) {
      const size_t column = names.size();
      std::string name = Printable(field->name());
      size_t width = CountCharacters(name);
      for (const Row& row : sample_) width = std::max(width, CountCharacters(row[column]));
      width = std::min(width, kColumnWidthMax);
      if (column > 0 && options_.width_max > 0 && line_width + width > options_.width_max) break;
      line_width += width + kGap.size();
      widths_.push_back(width);
      names.push_back(std::move(name));
      rules.emplace_back(width, '-');
    }
    Print(names);
    Print(rules);
    for (const Row& row : std::exchange(sample_, {})) Print(row);
  }

  void Print(const Row& cells) {
    std::string& out = buffer_.bytes();
    for (size_t column = 0; column < widths_.size(); ++column) {
      const size_t padding =
          widths_[column] - std::min(widths_[column], CountCharacters(cells[column]));
      const arrow::Type::type type = answer_.schema->fields()[column]->type()->id();
      const bool is_number = arrow::is_numeric(type) || arrow::is_decimal(type);
      if (column > 0) out += kGap;
      if (is_number) out.append(padding, ' ');
      out += cells[column];
      if (!is_number && column + 1 < widths_.size()) out.append(padding, ' ');
    }
    out += '\n';
  }

  const Answer& answer_;
  EncoderOptions options_;
  PieceBuffer buffer_;
  std::vector<Row> sample_;
  size_t sample_bytes_ = 0;
  std::vector<size_t> widths_;  // Of the columns that are shown. Empty until LayOut().
  uint64_t rows_ = 0;
  uint64_t rows_shown_ = 0;
};

}  // namespace

Result<std::unique_ptr<Encoder>> OpenTable(const Answer& answer, const EncoderOptions& options,
                                           Output output) {
  return std::make_unique<TableEncoder>(answer, options, std::move(output));
}

}  // namespace lacuna::host
