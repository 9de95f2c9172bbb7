#include "publish/deletion/key_list.h"

#include <arrow/array/array_binary.h>
#include <arrow/buffer.h>
#include <arrow/csv/reader.h>
#include <arrow/io/memory.h>
#include <arrow/table.h>

#include <algorithm>

#include "base/temporary.h"
#include "base/text.h"
#include "mend/mend.h"

namespace lacuna::publish {
namespace {

constexpr const char* kSource = "the file of --delete-keys";

std::string Trimmed(std::string text) {
  text.erase(text.find_last_not_of(' ') + 1);
  return text.erase(0, text.find_first_not_of(' '));
}

Error BadList(std::string_view cause) {
  return Fail(Code::kInvalid, Reason::kBadKey,
              "{} must be Parquet, or CSV whose first line names its columns: {} [bad_key]",
              kSource, Printable(cause));
}

}  // namespace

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

Result<KeyList> KeyList::Read(std::string_view bytes, const Workspace& workspace) {
  KeyList list;
  if (!bytes.starts_with(format::kParquetMagic)) {
    LACUNA_TRY(list.ReadCsv(DecodeTextFile(bytes)));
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
  text.erase(0, text.find_first_not_of('\n')) += '\n';
  auto reading = arrow::csv::ReadOptions::Defaults();
  reading.use_threads = false;
  auto parsing = arrow::csv::ParseOptions::Defaults();
  parsing.newlines_in_values = true;
  if (const char first = text[text.find_first_of(",;\t|\n")]; first != '\n')
    parsing.delimiter = first;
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
    format::KeySet::Texts& texts = texts_.emplace_back();
    for (const auto& chunk : (*table)->column(i)->chunks()) {
      for (const auto value : arrow::StringArray(chunk->data())) texts.emplace_back(value);
    }
  }
  return {};
}

Status KeyList::AddTo(format::KeySet& keys, std::span<const format::Column> columns) const {
  const format::FooterPtr& footer = parquet_.sealed.footer;
  std::vector<format::ExportColumn> stored;
  std::vector<format::KeySet::Texts> texts;
  for (const format::Column& column : columns) {
    const auto is_it = std::bind_front(format::SameColumnName, column.name);
    if (const auto count = std::ranges::count_if(names_, is_it); count != 1) {
      return Fail(Code::kInvalid, Reason::kNoSuchColumn, "{} must have one column '{}', and has {}",
                  kSource, Printable(column.name), count);
    }
    const auto place = static_cast<uint32_t>(std::ranges::find_if(names_, is_it) - names_.begin());
    if (footer) {
      stored.push_back({column.name, column.type, place, {}, footer->columns()[place].type});
    } else {
      texts.push_back(texts_[place]);
    }
  }
  return footer ? keys.Add(kSource, parquet_.sealed, stored, format::KeySet::Types::kAny)
                : keys.Add(kSource, texts);
}

}  // namespace lacuna::publish
