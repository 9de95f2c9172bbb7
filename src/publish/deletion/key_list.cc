#include "publish/deletion/key_list.h"

#include <arrow/array/array_binary.h>
#include <arrow/buffer.h>
#include <arrow/csv/reader.h>
#include <arrow/io/memory.h>
#include <arrow/table.h>

#include <algorithm>
#include <regex>

#include "base/temporary.h"
#include "base/text.h"
#include "base/unicode.h"
#include "format/columns/partition.h"
#include "format/columns/widening.h"
#include "format/token.h"
#include "mend/mend.h"
#include "publish/columns/passed_names.h"
#include "publish/input/input_files.h"

namespace lacuna::publish {
namespace {

constexpr const char* kSource = "the file of --delete-keys";

// pandas' name in Parquet for a level of an index that has none.
std::string IndexName(size_t level) { return std::format("__index_level_{}__", level); }

std::string Trimmed(std::string text) {
  text.erase(text.find_last_not_of(' ') + 1);
  return text.erase(0, text.find_first_not_of(' '));
}

Error BadList(std::string_view cause) {
  return Fail(Code::kInvalid, Reason::kBadKey,
              "{} must be Parquet, or CSV whose first line names its columns: {} [bad_key]",
              kSource, Printable(cause));
}

// Arrow takes all that follows an open quote for one cell, and with it the later keys.
Status CheckQuotesClose(std::string_view text, char delimiter) {
  const std::string ends = {delimiter, '\r', '\n'};
  for (size_t at = 0; at < text.size(); at = text.find_first_of(ends, at) + 1) {
    if (text[at] != '"') continue;
    const size_t opened = at;
    while (at < text.size() && text[at] == '"')
      at = std::min(text.find('"', at + 1), text.size()) + 1;
    if (at < text.size() &&
        (ends.find(text[at]) != ends.npos || at < text.find_first_of("\r\n", opened)))
      continue;
    return BadList(std::format("the quote that opens in line {} is not closed",
                               std::ranges::count(text.substr(0, opened), '\n') + 1));
  }
  return {};
}

bool IsNumberLike(const std::optional<std::string>& cell, const std::regex& form) {
  constexpr size_t kNumberBytesMax = 64;
  return cell && cell->size() <= kNumberBytesMax && std::regex_match(*cell, form);
}

bool HasDecimalComma(const std::optional<std::string>& cell) {
  static const std::regex form(R"( *[-+]?[\d.]*\d,\d+ *)");
  return cell && cell->find(',') != std::string::npos && IsNumberLike(cell, form);
}

// Where commas mark fractions, 12.000 is twelve thousand. Nobody writes an integer so otherwise.
Status CheckNotGrouped(const format::KeySet::Texts& keys, const format::Column& column,
                       bool has_decimal_commas) {
  static const std::regex grouped(R"( *[-+]?[1-9]\d{0,2}\.\d{3} *)");
  const bool has_fractions = format::IsFloating(column.type) || column.type.starts_with("DECIMAL");
  const bool is_whole =
      format::RangeOf(column.type) || (has_fractions && column.type.ends_with(",0)"));
  if (!is_whole && !(has_fractions && has_decimal_commas)) return {};
  const std::string* doubtful = nullptr;
  for (const std::optional<std::string>& key : keys) {
    if (!key || key->find('.') == std::string::npos) continue;
    if (!IsNumberLike(key, grouped)) return {};  // So its points mark fractions.
    doubtful = &*key;
  }
  if (doubtful == nullptr) return {};
  return Fail(Code::kInvalid, Reason::kBadKey,
              "{} has '{}' for the key '{}', whose point may mark thousands or a fraction; save it "
              "without separators of thousands, and with commas between the cells [bad_key]",
              kSource, *doubtful, Printable(column.name));
}

}  // namespace

std::string KeyFoldersOf(const Path& list, const Path& base) {
  const Path top = base.empty() ? Path() : AbsolutePath(base) / "";
  std::array<std::string, 2> folders;  // above the base, and below it
  size_t side = 0;
  Path path;
  for (const Path& part : AbsolutePath(list).parent_path()) {
    if (format::ParsePartitionFolder(part.native())) folders.at(side) += part.native() + '/';
    path /= part;
    if (path / "" == top) side = 1;
  }
  return folders[1].empty() ? folders[0] : folders[0] + '/' + folders[1];
}

std::vector<std::string> SplitKeyNames(std::string_view text) {
  std::vector<std::string> names(text.empty() ? 0 : 1);
  bool quoted = false;
  for (const char letter : text) {
    if (letter == '"') {
      quoted = !quoted;
    } else if (letter == ',' && !quoted) {
      names.emplace_back();
    } else {
      names.back() += letter;
    }
  }
  std::ranges::transform(names, names.begin(), Trimmed);
  return names;
}

Result<MendedFile> MendAndSeal(const format::ByteSource& file, const Workspace& workspace) {
  LACUNA_TRY(format::CheckSealable(file));
  const auto create = [&] { return OpenTemporary(workspace.temp_dir); };
  LACUNA_ASSIGN(mend::Mended mended, mend::Mend(file, workspace.jobs, create));
  LACUNA_ASSIGN(const format::ByteSource bytes,
                mended.file ? format::ByteSource::Of(*mended.file) : file);
  LACUNA_ASSIGN(const format::FileFacts facts, workspace.inspect(bytes, workspace.jobs, {}));
  LACUNA_ASSIGN(const format::FooterPtr footer, format::Seal(bytes, facts, workspace.jobs));
  return MendedFile{std::move(mended.file), {bytes, footer}};
}

Result<KeyList> KeyList::Read(std::string_view bytes, std::string_view folders,
                              const Workspace& workspace) {
  KeyList list;
  list.folders_above_base_ = SIZE_MAX;
  for (; folders.ends_with('/'); folders.remove_prefix(folders.find('/') + 1)) {
    if (auto value = format::ParsePartitionFolder(folders.substr(0, folders.find('/')))) {
      list.folders_.push_back(*std::move(value));
    } else {
      list.folders_above_base_ = list.folders_.size();
    }
  }
  if (!bytes.starts_with(format::kParquetMagic)) {
    LACUNA_TRY(list.ReadCsv(ToUtf8(bytes)));
    return list;
  }
  Result<MendedFile> file = MendAndSeal(format::ByteSource::Of(bytes), workspace);
  if (!file.ok()) return WithContext(kSource, file.error());
  list.parquet_ = *std::move(file);
  for (const format::FileColumn& column : list.parquet_.sealed.footer->columns())
    list.names_.push_back(column.name);
  return list;
}

Status KeyList::ReadCsv(std::string text) {
  text.erase(0, text.find_first_not_of("\r\n")) += '\n';
  auto reading = arrow::csv::ReadOptions::Defaults();
  reading.use_threads = false;
  auto parsing = arrow::csv::ParseOptions::Defaults();
  parsing.newlines_in_values = true;
  if (const char first = text[text.find_first_of(",;\t|\r\n")]; first != '\r' && first != '\n')
    parsing.delimiter = first;
  LACUNA_TRY(CheckQuotesClose(text, parsing.delimiter));
  has_decimal_commas_ = parsing.delimiter == ';';
  auto converting = arrow::csv::ConvertOptions::Defaults();
  converting.default_column_type = arrow::utf8();
  converting.null_values = {""};  // NA and NULL are symbols too.
  converting.strings_can_be_null = true;
  converting.quoted_strings_can_be_null = false;
  const auto input =
      std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(std::move(text)));
  const auto reader = arrow::csv::TableReader::Make(arrow::io::default_io_context(), input, reading,
                                                    parsing, converting);
  if (!reader.ok()) return BadList(reader.status().message());
  const auto table = (*reader)->Read();
  if (!table.ok()) return BadList(table.status().message());
  for (int i = 0; i < (*table)->num_columns(); ++i) {
    names_.push_back(Trimmed((*table)->field(i)->name()));
    // In CSV, such levels come first and have empty names.
    if (names_.back().empty() && (i == 0 || names_[i - 1] == IndexName(i - 1)))
      names_.back() = IndexName(i);
    format::KeySet::Texts& texts = texts_.emplace_back();
    for (const auto& chunk : (*table)->column(i)->chunks()) {
      for (const auto value : arrow::StringArray(chunk->data())) texts.emplace_back(value);
    }
    if (parsing.delimiter != ',' && !has_decimal_commas_)
      has_decimal_commas_ = std::ranges::any_of(texts, HasDecimalComma);
  }
  return {};
}

bool KeyList::HasOnlyIntegers(size_t place) const {
  if (const format::FooterPtr& footer = parquet_.sealed.footer)
    return footer->rows() == 0 || format::RangeOf(footer->columns()[place].type).has_value();
  return std::ranges::all_of(texts_[place], [](const std::optional<std::string>& cell) {
    return !cell || cell->find_first_not_of("0123456789") == std::string::npos;
  });
}

Result<std::vector<std::string>> KeyList::Names(std::span<const format::Column> columns) const {
  std::vector<std::string> names = names_;
  // pandas saves a frame's row numbers too, unless it is told not to.
  if (const auto index = std::ranges::find(names, IndexName(0));
      index != names.end() && names.size() > 1 && std::ranges::count(names, IndexName(1)) == 0 &&
      HasOnlyIntegers(index - names.begin())) {
    names.erase(index);
    const format::Column* stored = ColumnTaking(columns, IndexName(0));
    if (stored != nullptr && format::RangeOf(stored->type)) {
      return Fail(Code::kInvalid, Reason::kBadKey,
                  "{} has a pandas index of integers without a name, which may be row numbers, or "
                  "values of the column '{}'; name the keys with --key-columns [bad_key]",
                  kSource, Printable(stored->name));
    }
  }
  for (std::string& name : names) {
    if (const format::Column* column = ColumnTaking(columns, name)) name = column->name;
  }
  for (size_t i = 0; i < folders_.size(); ++i) {
    const format::Column* column = ColumnTaking(columns, folders_[i].column);
    if (column == nullptr && i < folders_above_base_) continue;
    const std::string& name = column != nullptr ? column->name : folders_[i].column;
    if (std::ranges::none_of(names, std::bind_front(format::SameColumnName, name)))
      names.push_back(name);
  }
  return names;
}

Status KeyList::AddTo(format::KeySet& keys, std::span<const format::Column> columns) const {
  const format::FooterPtr& footer = parquet_.sealed.footer;
  std::vector<format::ExportColumn> stored;
  std::vector<format::KeySet::Texts> texts;
  for (const format::Column& column : columns) {
    const auto is_it = [&](const std::string& name) {
      return column.IsStoredAs(name, format::kVersionNumberMax);
    };
    const auto count = std::ranges::count_if(names_, is_it);
    const auto folder = std::find_if(folders_.rbegin(), folders_.rend(),
                                     [&](const auto& value) { return is_it(value.column); });
    if (count == 0 && folder != folders_.rend()) {
      LACUNA_ASSIGN(const auto typed, format::ReadPartitionValue(*folder, column.type));
      stored.emplace_back(column.name, column.type).constant = typed.value.text;
      if (!footer) texts.emplace_back(texts_.front().size(), typed.value.text);
      continue;
    }
    if (count != 1) {
      return Fail(Code::kInvalid, Reason::kNoSuchColumn, "{} must have one column '{}', and has {}",
                  kSource, Printable(column.name), count);
    }
    const auto place = static_cast<uint32_t>(std::ranges::find_if(names_, is_it) - names_.begin());
    if (footer) {
      stored.push_back({column.name, column.type, place, {}, footer->columns()[place].type});
    } else {
      LACUNA_TRY(CheckNotGrouped(texts_[place], column, has_decimal_commas_));
      texts.push_back(texts_[place]);
    }
  }
  return footer ? keys.Add(kSource, parquet_.sealed, stored, format::KeySet::Types::kAny)
                : keys.Add(kSource, texts);
}

}  // namespace lacuna::publish
