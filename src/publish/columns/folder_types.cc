#include "publish/columns/folder_types.h"

#include <algorithm>

#include "format/columns/partition.h"

namespace lacuna::publish {
namespace {

using format::Column;
using format::FileEntry;

std::vector<std::string_view> TextsOf(std::span<const FileEntry> files, const Column& column) {
  std::vector<std::string_view> texts;
  for (const FileEntry& file : files) {
    const format::PartitionValue* value = file.PartitionValueOf(column);
    if (value != nullptr && value->text) texts.emplace_back(*value->text);
  }
  return texts;
}

bool SomeFileStores(std::span<const FileEntry> files, const Column& column) {
  return std::ranges::any_of(files, [&](const FileEntry& file) {
    const format::Bounds bounds = file.BoundsOf(column);
    return file.PartitionValueOf(column) == nullptr &&
           (bounds.may_have_value || bounds.may_have_nan);
  });
}

// An empty value is stored as null while its column is no text, so only the file's name still has
// it.
format::PartitionValue AsWritten(const FileEntry& file, const Column& column,
                                 format::PartitionValue value) {
  if (value.text || column.type == "VARCHAR") return value;
  const auto named = format::PartitionOf(file.name);
  const auto is_empty = [&](const format::PartitionValue& folder) {
    return folder.text == "" && column.IsStoredAs(folder.column, file.written_at);
  };
  if (named.ok() && std::ranges::any_of(*named, is_empty)) value.text = "";
  return value;
}

Status Retype(format::Root& root, Column& column, const std::string& type,
              std::span<FileEntry> files) {
  const uint32_t id = root.next_column_id++;
  for (FileEntry& file : files) {
    auto bounds = file.bounds.All();
    std::erase_if(bounds, [&](const auto& known) { return known.first == column.id; });
    bounds.emplace_back(id, format::Bounds::AllNull());
    if (const format::PartitionValue* value = file.PartitionValueOf(column)) {
      auto typed = format::ReadPartitionValue(AsWritten(file, column, *value), type);
      if (!typed.ok()) return WithContext(file.name, typed.error());
      bounds.back().second = std::move(typed->bounds);
      file.partition[static_cast<size_t>(value - file.partition.data())] = std::move(typed->value);
    }
    file.bounds = format::BoundsSet(std::move(bounds));
  }
  column.id = id;
  column.type = type;
  return {};
}

Result<std::string> Choose(format::Root& root, Column& column, const std::string& type,
                           const StayingFiles& staying) {
  column.type_chosen = true;
  if (type == column.type) return "";
  LACUNA_ASSIGN(const std::span<FileEntry> files, staying());
  if (SomeFileStores(files, column)) {
    return Fail(Code::kInvalid, Reason::kBadPartition,
                "files store the column '{}' themselves, so it stays {}", column.name, column.type);
  }
  const std::string before = column.type;
  LACUNA_TRY(Retype(root, column, type, files));
  return std::format("the column '{}' was {}, and is now {}", column.name, before, type);
}

// Digits of one width sort alike as text and as numbers.
bool AreCodes(std::span<const std::string_view> texts) {
  size_t width = 0;
  return std::ranges::all_of(texts, [&](std::string_view text) {
    if (width == 0) width = text.size();
    return text.empty() ||
           (text.size() == width && text.find_first_not_of("0123456789") == std::string_view::npos);
  });
}

Error Undecided(const Column& column, const std::string& text, bool can_be_text) {
  std::string advice = "rename the folder";
  if (can_be_text) {
    advice +=
        std::format(", or add `--partition-type {}=VARCHAR` to make the column text", column.name);
  }
  if (format::ReadPartitionValue({column.name, text}, column.type).ok()) {
    advice += std::format(", or `--partition-type '{}={}'` to read such values as numbers",
                          column.name, column.type);
  }
  return Fail(Code::kInvalid, Reason::kBadPartition,
              "a folder gives '{}' for the column '{}', which is {} and can't keep that; {}", text,
              column.name, column.type, advice);
}

}  // namespace

Result<std::string> FitFolderType(format::Root& root, Column& column, const FolderValues& values,
                                  const StayingFiles& staying) {
  if (!values.chosen_type.empty()) return Choose(root, column, values.chosen_type, staying);
  if (column.type_chosen) return "";
  std::vector<std::string_view> texts(values.texts.begin(), values.texts.end());
  const format::Bounds known = root.tree.summary.BoundsOf(column);
  const bool guessed = column.partition && column.type == "VARCHAR" && known.may_have_null &&
                       !known.may_have_value && column.added_at < root.number;
  const auto misfit = std::ranges::find_if_not(values.texts, [&](const std::string& text) {
    return format::KeepsPartitionText(column.type, text);
  });
  if (misfit == values.texts.end() &&
      (!guessed || format::InferPartitionType(texts) == column.type)) {
    return "";
  }

  LACUNA_ASSIGN(const std::span<FileEntry> files, staying());
  const std::vector<std::string_view> old = TextsOf(files, column);
  const auto kept = [&](std::string_view text) {
    return format::KeepsPartitionText(column.type, text);
  };
  const bool inferable = column.type == "BIGINT" || column.type == "DOUBLE" || guessed ||
                         column.type == "DATE" || column.type.starts_with("DECIMAL(38,");
  // Earlier releases did not record a choice, but only a choice can have led to these.
  if (column.partition && (!inferable || !std::ranges::all_of(old, kept))) {
    if (!format::ReadPartitionValue({column.name, *misfit}, column.type).ok()) {
      return Undecided(column, *misfit, !SomeFileStores(files, column));
    }
    if (!inferable) return "";
    return std::format(
        "'{}' is read as a number, like earlier values of the column '{}'; `--partition-type "
        "{}=VARCHAR` would keep them all as they are written",
        *misfit, column.name, column.name);
  }
  const bool free = column.partition && !SomeFileStores(files, column);
  texts.insert(texts.end(), old.begin(), old.end());
  const std::string type = format::InferPartitionType(texts);
  if (!free || (type == "VARCHAR" && !AreCodes(texts))) {
    return guessed ? Result<std::string>("") : Undecided(column, *misfit, free);
  }
  const std::string before = column.type;
  LACUNA_TRY(Retype(root, column, type, files));
  return std::format("the column '{}' was {}, and is now {} to keep the value '{}'", column.name,
                     before, type, guessed ? values.texts.back() : *misfit);
}

Status InferFolderType(format::Root& root, Column& column, std::span<const std::string> arriving,
                       std::span<FileEntry> staying) {
  if (!column.partition || column.type_chosen || SomeFileStores(staying, column)) return {};
  std::vector<std::string_view> texts = TextsOf(staying, column);
  // An earlier release may have read them as a type that does not keep their spelling.
  if (!std::ranges::all_of(texts, std::bind_front(format::KeepsPartitionText, column.type)))
    return {};
  texts.insert(texts.end(), arriving.begin(), arriving.end());
  const std::string type = format::InferPartitionType(texts);
  return type == column.type ? Status() : Retype(root, column, type, staying);
}

}  // namespace lacuna::publish
