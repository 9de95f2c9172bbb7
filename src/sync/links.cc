#include "sync/links.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <tuple>

#include "base/file.h"
#include "format/columns/partition.h"
#include "format/token.h"
#include "sync/stored_fields.h"

namespace lacuna::sync {
namespace {

constexpr int kLinksMax = 40;  // as in Linux

struct Name {
  const publish::InputFile* file = nullptr;
  Path entry;
  std::vector<format::PartitionValue> values;
  int64_t links = 0;  // on its path
};

// Where the last part of a path is listed, though it may be a link.
Result<Path> EntryOf(const Path& path) {
  std::error_code error;
  const Path folder = std::filesystem::canonical(path.parent_path(), error);
  if (error) return SystemError(error.value(), "read", path);
  return folder / path.filename();
}

// The last of `entries` that the links from `entry` lead through.
Result<Path> LastAmong(const std::set<Path>& entries, Path entry) {
  Path last = entry;
  std::error_code no_link;
  for (int links = 0; links < kLinksMax; ++links) {
    const Path target = std::filesystem::read_symlink(entry, no_link);
    if (no_link) break;
    LACUNA_ASSIGN(entry, EntryOf(entry.parent_path() / target));
    if (entries.contains(entry)) last = entry;
  }
  return last;
}

Result<Name> NameOf(const publish::InputFile& file) {
  Name name{.file = &file};
  LACUNA_ASSIGN(name.entry, EntryOf(file.absolute_path));
  LACUNA_ASSIGN(name.values, format::PartitionOf(file.name));
  std::error_code no_link;
  for (Path part = file.absolute_path; part.has_filename(); part = part.parent_path())
    name.links += std::filesystem::is_symlink(part, no_link) ? 1 : 0;
  return name;
}

Result<StoredFields> FieldsOf(const Path& path) {
  LACUNA_ASSIGN(const auto file, PosixFileSystem().Open(path, OpenMode::kRead));
  LACUNA_ASSIGN(const format::ByteSource bytes, format::ByteSource::Of(*file));
  return ReadStoredFields(bytes);
}

// `names` lead to the entry `target`.
void FindSecondNames(const Path& target, std::span<Name> names, std::set<std::string>& second) {
  std::ranges::stable_sort(names, {}, [&](const Name& name) {
    return std::tuple(-std::ssize(name.values), name.entry != target, name.links);
  });
  // A file's own column wins over a folder. One that can't be read is reported as it is copied.
  const Result<StoredFields> stored = FieldsOf(target);
  const auto is_stored = [&](const format::PartitionValue& value) {
    return stored.ok() && std::ranges::any_of(*stored, [&](const auto& column) {
             return format::SameColumnName(column.first.first, value.column);
           });
  };
  for (auto name = names.begin(); name != names.end(); ++name) {
    const auto covers_it = [&](const Name& other) {
      return std::ranges::all_of(name->values, [&](const format::PartitionValue& value) {
        return is_stored(value) || std::ranges::count(other.values, value) > 0;
      });
    };
    if (std::any_of(names.begin(), name, covers_it)) second.insert(name->file->name);
  }
}

}  // namespace

Status LeaveOutSecondNames(std::vector<publish::InputFile>& files) {
  std::map<uint64_t, std::vector<const publish::InputFile*>> by_inode;
  for (const publish::InputFile& file : files) by_inode[file.stamp.inode].push_back(&file);
  std::vector<Name> names;
  std::set<Path> entries;
  for (const auto& [inode, alike] : by_inode) {
    if (alike.size() < 2) continue;
    for (const publish::InputFile* file : alike) {
      LACUNA_ASSIGN(Name name, NameOf(*file));
      entries.insert(name.entry);
      names.push_back(std::move(name));
    }
  }
  std::map<Path, std::vector<Name>> by_target;
  for (Name& name : names) {
    LACUNA_ASSIGN(const Path target, LastAmong(entries, name.entry));
    by_target[target].push_back(std::move(name));
  }
  std::set<std::string> second;
  for (auto& [target, together] : by_target) {
    if (together.size() > 1) FindSecondNames(target, together, second);
  }
  std::erase_if(files, [&](const publish::InputFile& file) { return second.contains(file.name); });
  return {};
}

}  // namespace lacuna::sync
