#include "publish/export/export_paths.h"

#include <algorithm>
#include <charconv>
#include <format>
#include <map>
#include <ranges>
#include <set>
#include <string_view>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/name_order.h"
#include "base/text.h"
#include "format/columns/partition.h"
#include "publish/input/table_formats.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;

constexpr std::string_view kExtension = ".parquet";
// Of a file or folder, on the usual file systems.
constexpr size_t kNameBytesMax = 255;
constexpr size_t kHashDigits = 16;

bool IsLetter(char c) { return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z'); }
bool IsDigit(char c) { return c >= '0' && c <= '9'; }

bool IsPlain(char c) { return IsLetter(c) || IsDigit(c) || c == '_' || c == '-' || c == '.'; }

// Readers skip what starts with `_` or `.`.
bool IsWord(std::string_view text) {
  return !text.empty() && IsLetter(text.front()) && std::ranges::all_of(text, IsPlain);
}

// Each reader guesses a folder's type by rules of its own. One such value makes them all text.
bool IsOnlyText(std::string_view text) {
  static const std::set<std::string> kOthers = {"epoch", "false", "inf", "infinity", "nan", "true"};
  return IsLetter(text.front()) && !kOthers.contains(ToLower(text.substr(0, text.find(' '))));
}

bool IsReadAlike(std::string_view type, std::string_view text) {
  if (type == "VARCHAR")
    return !text.empty() && ToLower(text) != "null" && text != "__HIVE_DEFAULT_PARTITION__";
  if (type == "DATE") return format::KeepsPartitionText(type, text) && text >= "1000";
  int32_t number = 0;  // pyarrow takes a larger one for text.
  std::from_chars(text.begin(), text.end(), number);
  return type == "BIGINT" && std::to_string(number) == text;
}

// Readers differ on a second `=`, a `+`, and a `%` that is no escape.
bool IsSpelledAlike(std::string_view folder) {
  const size_t equals = folder.find('=');
  if (equals == std::string_view::npos) return true;
  if (folder.size() > kNameBytesMax) return false;
  for (size_t i = equals + 1; i < folder.size(); ++i) {
    const bool is_escape =
        folder[i] == '%' && i + 2 < folder.size() && HexDecode(ToLower(folder.substr(i + 1, 2)));
    if (!is_escape && !IsPlain(folder[i])) return false;
  }
  return IsWord(folder.substr(0, equals));
}

bool HasOnlyFoldersOf(const FileEntry& file, std::span<const format::PartitionValue> first) {
  const std::string_view folders = std::string_view(file.name).substr(0, file.name.rfind('/') + 1);
  for (const auto folder : std::views::split(folders, '/')) {
    if (!IsSpelledAlike({folder.begin(), folder.end()})) return false;
  }
  const auto named = format::PartitionOf(file.name);
  const auto column = &format::PartitionValue::column;
  return named.ok() && *named == file.partition &&
         std::ranges::equal(file.partition, first, {}, column, column);
}

// One part of a path. `=` would make a column of it, and the others are a reader's patterns.
std::string Plain(std::string_view name, bool keeps_value) {
  std::string part(name);
  const std::string_view special = keeps_value ? "*?[]\\" : "*?[]\\=";
  std::ranges::replace_if(
      part, [&](char c) { return special.find(c) != std::string_view::npos; }, '-');
  const bool misleads =
      part.starts_with('_') || part.starts_with('.') || IsNamedByTableFormat(part);
  return misleads ? 'x' + part : part;
}

// A name that is too long gets a hash in place of its end.
void Shorten(std::string& path) {
  std::string result;
  for (const auto piece : std::views::split(path, '/')) {
    std::string part(piece.begin(), piece.end());
    const bool is_folder = piece.end() != path.end();
    if (part.size() > kNameBytesMax) {
      const std::string end = std::format("-{}{}", Sha256(part).Hex().substr(0, kHashDigits),
                                          is_folder ? "" : kExtension);
      size_t kept = kNameBytesMax - end.size();
      while (kept > 1 && (static_cast<uint8_t>(part[kept]) & 0xc0U) == 0x80) --kept;  // UTF-8
      part.replace(kept, std::string::npos, end);
    }
    result += part;
    if (is_folder) result += '/';
  }
  path = std::move(result);
}

// The paths that have one name in a folder, which ends in '/' if it is a folder's itself.
struct Entry {
  std::string name;
  std::vector<std::string*> paths;
};

// Readers take files by name, and Lacuna compares the numbers in those by value. So if a folder's
// names would not sort both ways as the table's rows do, each gets its place before it. The paths
// agree up to `start`, and a `column=value` can't be changed.
void KeepOrder(const std::vector<std::string*>& paths, size_t start) {
  std::vector<Entry> entries;
  std::map<std::string, std::vector<std::string*>> by_value;
  for (std::string* path : paths) {
    const size_t slash = path->find('/', start);
    const std::string name =
        path->substr(start, slash == std::string::npos ? slash : slash + 1 - start);
    if (name.find('=') != std::string::npos) {
      by_value[name].push_back(path);
      continue;
    }
    if (entries.empty() || entries.back().name != name) entries.push_back({name});
    entries.back().paths.push_back(path);
  }
  for (const auto& [name, below] : by_value) KeepOrder(below, start + name.size());
  std::vector<std::string> names;
  names.reserve(entries.size());
  for (const Entry& entry : entries) names.push_back(entry.name.substr(0, entry.name.find('/')));
  const bool is_sorted = std::ranges::is_sorted(entries, {}, &Entry::name) &&
                         std::ranges::is_sorted(NameOrderKeys(names)) &&
                         std::ranges::is_sorted(NameOrderKeys(names, AfterPoint::kShownOrFraction));
  for (size_t i = 0; i < entries.size(); ++i) {
    const std::string place =
        is_sorted ? "" : std::format("{:0{}}-", i, std::to_string(entries.size()).size());
    for (std::string* path : entries[i].paths) path->insert(start, place);
    if (entries[i].name.ends_with('/'))
      KeepOrder(entries[i].paths, start + place.size() + entries[i].name.size());
  }
}

}  // namespace

bool FoldersSuffice(const format::Root& root, std::span<const FileEntry> files) {
  if (files.empty()) return false;
  const std::vector<format::PartitionValue>& first = files.front().partition;
  // A file needs a column of its own, to have a count of rows.
  if (first.size() >= root.columns.size()) return false;
  if (!std::ranges::all_of(files, [&](const auto& file) { return HasOnlyFoldersOf(file, first); }))
    return false;
  for (size_t i = 0; i < first.size(); ++i) {
    const format::Column* column = format::FindColumn(root.columns, first[i].column);
    if (column == nullptr || column->name != first[i].column) return false;
    bool has_its_type = column->type != "VARCHAR";
    for (const FileEntry& file : files) {
      const std::optional<std::string>& text = file.partition[i].text;
      if (file.PartitionValueOf(*column) != &file.partition[i] || !text ||
          !IsReadAlike(column->type, *text)) {
        return false;
      }
      has_its_type = has_its_type || IsOnlyText(*text);
    }
    if (!has_its_type) return false;
  }
  return true;
}

bool ReadersMistakeFolders(const format::Root& root, std::span<const FileEntry> files) {
  const auto is_date = [&](const format::PartitionValue& value) {
    return format::FindColumn(root.columns, value.column)->type == "DATE";
  };
  // Other readers go by the paths' bytes, and a publish by their numbers.
  const std::vector<std::string> paths = ExportPaths(files, true);
  return std::ranges::any_of(files.front().partition, is_date) || !std::ranges::is_sorted(paths) ||
         !std::ranges::is_sorted(NameOrderKeys(paths));
}

std::string WithoutValueFolders(std::string name) {
  const size_t folders = name.rfind('/') + 1;
  std::ranges::replace(std::span(name).first(folders), '=', '-');
  return name;
}

std::vector<std::string> ExportPaths(std::span<const FileEntry> files, bool keep_folders) {
  std::vector<std::string> paths;
  std::set<std::string> taken;
  for (const FileEntry& file : files) {
    std::string& path = paths.emplace_back();
    for (const auto part : std::views::split(file.name, '/')) {
      const bool is_folder = part.end() != file.name.end();
      path += Plain({part.begin(), part.end()}, is_folder && keep_folders);
      if (!is_folder) break;
      // A pattern such as *.parquet would match the folder.
      if (path.ends_with(kExtension) && !(keep_folders && path.find('=') != std::string::npos))
        path += '-';
      taken.insert(path);
      path += '/';
    }
    if (!path.ends_with(kExtension)) path += kExtension;
  }
  // Files that need no other name get theirs first.
  for (size_t i = 0; i < files.size(); ++i) {
    if (paths[i] == files[i].name) taken.insert(paths[i]);
  }
  for (size_t i = 0; i < files.size(); ++i) {
    if (paths[i] == files[i].name) continue;
    const std::string stem = paths[i].substr(0, paths[i].size() - kExtension.size());
    for (int copy = 2; !taken.insert(paths[i]).second; ++copy)
      paths[i] = std::format("{}-{}{}", stem, copy, kExtension);
  }
  std::vector<std::string*> in_order(paths.size());
  std::ranges::transform(paths, in_order.begin(), [](std::string& path) { return &path; });
  std::ranges::for_each(paths, Shorten);
  KeepOrder(in_order, 0);
  std::ranges::for_each(paths, Shorten);  // Those that have got a place sort by it.
  return paths;
}

}  // namespace lacuna::publish
