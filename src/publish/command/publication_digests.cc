// Publication's digests, by which a retry is told from another command.

#include <algorithm>

#include "base/bytes.h"
#include "format/columns/partition.h"
#include "format/request.h"
#include "format/token.h"
#include "publish/command/publication.h"
#include "publish/input/reencoding.h"

namespace lacuna::publish {

namespace {

std::vector<format::PartitionValue> ValuesIn(const Path& folders) {
  std::vector<format::PartitionValue> values;
  for (const Path& folder : folders) {
    if (auto value = format::ParsePartitionFolder(folder.native()))
      values.push_back(*std::move(value));
  }
  return values;
}

// Those of the folders above the file's name that may give it a column, outermost first.
std::vector<format::PartitionValue> ValuesAbove(const StagedFile& file) {
  Path top = file.source;
  for ([[maybe_unused]] const Path& part : Path(file.entry.name)) top = top.parent_path();
  std::vector<format::PartitionValue> values = ValuesIn(top);
  std::erase_if(values, [&](const format::PartitionValue& value) {
    return std::ranges::any_of(file.schema->columns,
                               std::bind_front(format::SameColumnName, value.column),
                               &format::FileFacts::Column::name);
  });
  return values;
}

std::vector<format::PartitionValue> ValuesOf(const StagedFile& file,
                                             const Publication::Reading& reading) {
  if (!reading) return file.entry.partition;
  const std::vector<format::PartitionValue> above = ValuesAbove(file);
  std::vector<format::PartitionValue> values;
  std::ranges::copy_if(above, std::back_inserter(values), [&](const auto& value) {
    return reading->contains(format::FoldCase(value.column));
  });
  std::ranges::copy_if(file.entry.partition, std::back_inserter(values),
                       [&](const auto& value) { return std::ranges::count(above, value) == 0; });
  return values;
}

// Whether the version has a column that has or had this name, or has dropped one.
bool KnowsColumn(const format::Root& root, const std::string& name) {
  const auto has_it = [&](const format::Column& column) {
    return column.IsStoredAs(name, format::kVersionNumberMax);
  };
  return std::ranges::any_of(root.columns, has_it) ||
         std::ranges::any_of(root.dropped_columns, std::bind_front(format::SameColumnName, name));
}

// Of the folders above a list of keys. One that gives no column may differ in a retry.
std::string KeyValuesOf(const Change::Keys& keys, const format::Root& root,
                        const Publication::Reading& reading) {
  ByteWriter out;
  for (const format::PartitionValue& value : ValuesIn(keys.folders)) {
    const std::string column = format::FoldCase(value.column);
    if (reading ? !reading->contains(column) : !KnowsColumn(root, column)) continue;
    out.String(column);
    out.String(value.text ? "=" + *value.text : "");
  }
  return out.Take();
}

}  // namespace

std::vector<Publication::Reading> Publication::OtherReadings() const {
  constexpr size_t kReadingsMax = 64;
  std::set<std::string> columns;
  for (const StagedFile& file : change_.files) {
    for (const auto& value : ValuesAbove(file)) columns.insert(format::FoldCase(value.column));
  }
  // A list has its files' values for good.
  if (inputs_.empty() && !change_.files.empty()) return {};
  for (const auto& value : ValuesIn(change_.keys.folders))
    columns.insert(format::FoldCase(value.column));
  if (columns.empty()) return {};
  std::vector<std::set<std::string>> subsets(1);
  for (const std::string& column : columns) {
    for (size_t i = 0, known = subsets.size(); i < known && subsets.size() < kReadingsMax; ++i)
      subsets.emplace_back(std::set(subsets[i])).insert(column);
  }
  return {subsets.begin(), subsets.end()};
}

std::optional<Digest> Publication::JobDigest() const {
  std::vector<InputFile> named;
  std::ranges::remove_copy_if(inputs_, std::back_inserter(named), &InputFile::from_folder);
  if (request_.remove.empty() || request_.amend || named.size() == inputs_.size())
    return std::nullopt;
  return DigestOfWords(named);
}

Digest Publication::DigestOfWords(std::span<const InputFile> inputs) const {
  ByteWriter out;
  out.String(table_.name());
  for (const InputFile& input : inputs) out.String(input.name);
  for (const Path& list : request_.staged_lists) out.String(list.filename().native());
  for (const std::string& name : folders_.empty() ? request_.remove : folders_)
    out.String("--remove=" + name);
  for (const auto& [name, id] : request_.resolved_removals) out.String("--remove=" + name);
  const bool replaces_folders = change_.replaces_rows && !folders_.empty();
  for (const std::string& name : replaces_folders ? folders_ : request_.replace)
    out.String("--replace=" + name);
  if (request_.append || !request_.before.empty()) out.String("--before=" + request_.before);
  for (const std::string& name : request_.columns.drop) out.String("--drop-column=" + name);
  for (const std::string& name : request_.columns.add) out.String("--add-column=" + name);
  for (const auto& [from, to] : request_.columns.rename) {
    out.String(std::format("--rename-column={}={}", from, to));
  }
  if (request_.columns.allow_changes && inputs_.empty() && request_.staged_lists.empty()) {
    out.String("--allow-column-changes");
  }
  if (change_.deletes() && folders_.empty()) {
    Change typed{.delete_where = change_.delete_where, .keys = change_.keys};
    typed.keys.folders.clear();
    const auto [by, text] = typed.RemarkOnDeletion();
    out.String(std::format("--{}-{}={}", change_.replaces_rows ? "replace" : "delete", by, text));
  }
  // With no files, these are all that tells one command from another.
  if (inputs_.empty() && request_.staged_lists.empty()) {
    for (const auto& [name, type] : request_.partition_types)
      out.String(std::format("{}={}", name, type));
    for (const auto& [key, value] : request_.properties)
      out.String(std::format("{}={}", key, value));
    if (request_.sort_by || request_.row_group_rows != 0) out.String("--sort-by=" + order_.Text());
    if (request_.by_values) out.String("--by-values");
    if (request_.keep_encoding) out.String(std::format("--keep-encoding={}", KeepsEncoding()));
  }
  out.U8(request_.replace_all ? 1 : 0);
  return Sha256(out.view());
}

Digest Publication::ContentsDigest(const Reading& reading) const {
  ByteWriter out;
  for (const StagedFile& file : change_.files) {
    out.String(file.entry.name);
    out.Hash(file.published_id());
    for (const auto& value : ValuesOf(file, reading)) out.String(value.text.value_or(""));
  }
  out.Raw(KeyValuesOf(change_.keys, start_, reading));
  return Sha256(out.view());
}

StagedOptions Publication::AskedOptions(const Reading& reading) const {
  const PublishRequest::Unmended& unmended = request_.unmended;
  StagedOptions options = Options();
  std::erase_if(options, [&](const StagedOption& option) {
    return option.name == "remove" || option.name == "key-folders" ||
           (option.name == "append" && unmended.lacked_append) ||
           ((option.name.ends_with("-where") || option.name == "replaced-folder") &&
            !folders_.empty());
  });
  for (const std::string& name : folders_) {
    if (change_.replaces_rows) options.push_back({"replace", name});
    options.push_back({"remove", name});
  }

  for (const std::string& name : unmended.removals) options.push_back({"remove", name});
  if (std::string values = KeyValuesOf(change_.keys, start_, reading); !values.empty())
    options.push_back({"key-folders", std::move(values)});
  for (const std::string& name : asked_removals_) options.push_back({"remove", name});
  return options;
}

Digest Publication::ListsDigest() const {
  std::string summary = ContentsDigest().Hex();
  for (const StagedOption& option : AskedOptions()) {
    // A job that is run again may look the latest version up again.
    if (option.name != "based-on" && option.name != "if-latest")
      summary += StagedListEncoder::Add(option);
  }
  return Sha256(summary);
}

std::string Publication::RequestDigest(const Reading& reading) const {
  // A retry may give the lists in another order.
  std::set<std::string> items;
  for (const StagedOption& option : AskedOptions(reading)) {
    // The table remembers these, and they change no row, so a retry need not say them again.
    constexpr std::array kRemembered = {"keep-encoding", "re-encode", "mark", "no-mark",
                                        "by-values"};
    if (std::ranges::count(kRemembered, option.name) == 0)
      items.insert(StagedListEncoder::Add(option));
  }
  if (request_.spread.value_or(false)) items.insert("--spread");
  for (const StagedFile& file : change_.files) {
    ByteWriter out;
    out.String(file.entry.name);
    out.Hash(file.published_id());
    for (const auto& value : ValuesOf(file, reading)) {
      // Once the command has dropped a column, its folder above a file's name gives no value.
      const auto is_it = std::bind_front(format::SameColumnName, value.column);
      if (std::ranges::none_of(change_.columns.drop, is_it))
        out.String(value.text ? "=" + *value.text : "");
    }
    for (const bool given : {file.intent.doubles, file.allow_column_changes, !file.intent.rewrites})
      out.U8(given ? 1 : 0);
    items.insert(out.Take());
  }
  ByteWriter all;
  for (const std::string& item : items) all.String(item);
  return Sha256(all.view()).Hex().substr(0, format::kRequestDigits);
}

Digest Publication::PathsDigest() const {
  ByteWriter out;
  out.String(table_.name());
  for (const Path& path : request_.paths) out.String(AbsolutePath(path).native());
  out.Raw(request_.inputs_source);
  out.Raw(order_.Text());
  if (KeepsEncoding()) out.Raw(kKeepEncodingProperty);
  return Sha256(out.view());
}

}  // namespace lacuna::publish
