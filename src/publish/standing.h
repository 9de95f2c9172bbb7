// The table's record of the names and folders that a folder's job replaces, as it does a growing
// file. Each stays until a commit is given it without --remove.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>

#include "base/result.h"
#include "publish/change.h"

namespace lacuna::publish {

class Standing {
 public:
  static Result<Standing> Load(Table& table, const format::Tree& tree);

  bool WasReplaced(const std::string& what) const { return entries_.contains(what); }
  // Whether a commit has replaced it beside a new file.
  bool IsJobs(const std::string& what) const { return KindOf(what) >= Kind::kBesideNew; }
  // Whether a commit was told to, though it had not changed.
  bool WasAskedFor(const std::string& what) const { return KindOf(what) == Kind::kAsked; }
  // Whether the commit that last replaced it was given just the change's files.
  bool IsRepeated(const std::string& what, const Change& change) const;

  // Puts into `notes` the record as the change leaves it, if that differs. `fresh` are its files
  // that replace none. `asks` is as AsksToReplaceAlways.
  void Note(const Change& change, std::span<const StagedFile* const> fresh, bool asks,
            std::map<std::string, std::string>& notes) const;

 private:
  enum class Kind : uint8_t { kReplaced = 0, kBesideNew = 2, kAsked = 3 };
  struct Entry {
    Kind kind = Kind::kReplaced;
    uint64_t files = 0;  // a hash

    bool operator==(const Entry&) const = default;
  };

  Kind KindOf(const std::string& what) const;

  std::map<std::string, Entry> entries_;
};

// The longest of `folders` that has the name below it, or nothing.
std::string FolderOf(const std::string& name, const std::set<std::string>& folders);

}  // namespace lacuna::publish
