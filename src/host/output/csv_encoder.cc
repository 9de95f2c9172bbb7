// RFC 4180 with a header line. Null is an empty field, and the empty string is "". Some readers
// drop a blank line, so alone on its line null is "" too. For text that is an error, since one
// reader or another would take either spelling for something else.

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>

#include <algorithm>
#include <cctype>
#include <utility>
#include <vector>

#include "host/output/cell.h"
#include "host/output/formats.h"

namespace lacuna::host {
namespace {

enum class Formulas : uint8_t { kKept, kMarked };

constexpr std::string_view kBlanks = " \t\r\n";

// As in "5", "1,000.5", "1e-5" and "2%".
bool IsNumber(std::string_view text) {
  const size_t end = text.find_first_not_of("0123456789.,");
  if (end == std::string_view::npos) return true;
  if (end == 0) return false;
  text.remove_prefix(end);
  if (text == "%") return true;
  if (!text.starts_with('e') && !text.starts_with('E')) return false;
  text.remove_prefix(text.substr(1).starts_with('-') || text.substr(1).starts_with('+') ? 2 : 1);
  return !text.empty() && text.find_first_not_of("0123456789") == std::string_view::npos;
}

// As in "5 bps" and "1 day". A formula would need an operator after the number.
bool IsAmount(std::string_view text) {
  const size_t end = text.find(' ');
  const auto is_plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == ' ' || c == '.' || c == '%';
  };
  return end != std::string_view::npos && std::isdigit(static_cast<unsigned char>(text[0])) != 0 &&
         text[end - 1] != ',' && IsNumber(text.substr(0, end)) &&
         std::ranges::all_of(text.substr(end), is_plain);
}

bool IsFormula(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  if (text.empty() || std::string_view("=@+-").find(text.front()) == std::string_view::npos) {
    return false;
  }
  const std::string_view rest = text.substr(1, text.find_last_not_of(kBlanks));
  if (text.front() == '=') return !rest.empty();
  // After '@' it takes a call, a link or an operator. Plain words are a sale's conditions.
  if (text.front() == '@') return rest.find_first_of("([{|!+-*/^&=<>") != std::string_view::npos;
  // Signs alone, or one before a number or an amount, run nothing.
  return rest.find_first_not_of("+-") != std::string_view::npos && !IsNumber(rest) &&
         !IsAmount(rest);
}

// Whether the values can be any text, unlike numbers and times.
bool HoldsText(const arrow::DataType& type) {
  return !arrow::is_primitive(type.id()) && !arrow::is_decimal(type.id());
}

bool MayPrintEmpty(const arrow::DataType& type) {
  return HoldsText(type) && type.id() != arrow::Type::NA &&
         (!arrow::is_nested(type.id()) || arrow::is_union(type.id()));
}

// Quotes the field that runs from `start` to the end of `line`, if it needs that.
void QuoteField(std::string& line, size_t start, Formulas formulas) {
  const auto special = [](char c) { return c == ',' || c == '"' || c == '\n' || c == '\r'; };
  const std::string_view bare = std::string_view(line).substr(start);
  const bool marked = formulas == Formulas::kMarked && IsFormula(bare);
  const bool blank = bare.find_first_not_of(" \t") == std::string_view::npos;
  if (!marked && !blank && std::ranges::none_of(bare, special)) return;
  const std::string field(bare);
  line.resize(start);
  line += marked ? "\"'" : "\"";
  for (const char c : field) line.append(c == '"' ? 2 : 1, c);
  line += '"';
}

Status PrintRows(const arrow::RecordBatch& batch, Formulas formulas, bool quotes_nulls,
                 std::string& out) {
  LACUNA_ASSIGN(const auto printers, MakeCellPrinters(batch, CellStyle::kBare));
  const arrow::ArrayVector& columns = batch.columns();
  std::vector<Formulas> in_column;
  for (const auto& column : columns) {
    in_column.push_back(HoldsText(*column->type()) ? formulas : Formulas::kKept);
  }
  for (int64_t row = 0; row < batch.num_rows(); ++row) {
    for (size_t column = 0; column < columns.size(); ++column) {
      if (column > 0) out += ',';
      if (columns[column]->IsNull(row) && !quotes_nulls) continue;
      const size_t start = out.size();
      printers[column](row, out);
      QuoteField(out, start, in_column[column]);
    }
    out += '\n';
  }
  return {};
}

class CsvEncoder final : public Encoder {
 public:
  CsvEncoder(const arrow::Schema& schema, Formulas formulas, size_t threads, Output output)
      : formulas_(formulas), threads_(threads), buffer_(std::move(output)) {
    std::string& out = buffer_.bytes();
    for (const auto& field : schema.fields()) {
      if (!out.empty()) out += ',';
      const size_t start = out.size();
      out += field->name();
      QuoteField(out, start, formulas);
    }
    out += '\n';
  }

  Status Write(const arrow::RecordBatch& batch) override {
    const bool is_alone = batch.num_columns() == 1;
    if (is_alone && batch.column(0)->null_count() > 0 && MayPrintEmpty(*batch.column(0)->type())) {
      return Fail(
          Code::kInvalid, Reason::kOutputFailed,
          "CSV of one column of text can't have a null, which readers would skip or take for "
          "empty text; replace it with coalesce(), select a second column, or use another format");
    }
    const auto print = [&](const arrow::RecordBatch& slice, std::string& out) {
      return PrintRows(slice, formulas_, is_alone, out);
    };
    return PrintInSlices(batch, threads_, print, buffer_);
  }

  Status Finish(const Json& /*stats*/) override { return buffer_.Send(); }

 private:
  const Formulas formulas_;
  const size_t threads_;
  PieceBuffer buffer_;
};

}  // namespace

Result<std::unique_ptr<Encoder>> OpenCsv(const Answer& answer, const EncoderOptions& options,
                                         Output output) {
  return std::make_unique<CsvEncoder>(*answer.schema, Formulas::kKept, options.threads,
                                      std::move(output));
}

Result<std::unique_ptr<Encoder>> OpenSpreadsheetCsv(const Answer& answer,
                                                    const EncoderOptions& options, Output output) {
  return std::make_unique<CsvEncoder>(*answer.schema, Formulas::kMarked, options.threads,
                                      std::move(output));
}

}  // namespace lacuna::host
