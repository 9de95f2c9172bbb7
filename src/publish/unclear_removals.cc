#include "publish/unclear_removals.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "base/bytes.h"
#include "format/tree/notes.h"
#include "publish/extent.h"
#include "publish/merge/merge_files.h"
#include "publish/namesakes.h"

namespace lacuna::publish {
namespace {

using format::NamedFile;
using Files = std::vector<const StagedFile*>;

constexpr const char* kStandingKey = "job";

Error WouldStay(const std::string& name, const std::string& other) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "the command removes '{}', but the folder still has that very file, which would go "
              "back in beside '{}'. To be rid of it, take it out of the folder or name only the "
              "new files. To replace it at every run, name it too, once",
              name, other);
}

Error RowsWouldStay(const std::string& name, const std::string& other) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "the command removes '{}', but the folder still has its rows in files such as this, "
              "which would go back in beside '{}'. To be rid of them, take them out of the folder "
              "or name only the new files. To publish them again, add --allow-duplicates",
              name, other);
}

Error FolderWouldStay(const std::string& folder, const std::string& other) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "the command removes {}, but the folder still has just those files, which would go "
              "back in beside '{}'. To be rid of them, take them out of the folder or name only "
              "the new files. To publish them again, add --allow-duplicates",
              folder, other);
}

// The names and folders that a job replaces at every run, as it does a growing file's: a commit has
// replaced each beside a new file, and none has since been given it without --remove.
Result<std::set<std::string>> FindStanding(Table& table, const format::Tree& tree) {
  const std::string key = kStandingKey;
  LACUNA_ASSIGN(const auto notes, format::FindNotes(tree, table, {&key, 1}));
  std::set<std::string> names;
  if (notes.front().empty()) return names;
  ByteReader in(notes.front());
  for (size_t left = in.Count(1); left > 0; --left) names.emplace(in.String());
  if (!in.done()) return format::BadTree("the note on the names that a job replaces is malformed");
  return names;
}

std::string EncodeStanding(const std::set<std::string>& names) {
  ByteWriter out;
  out.Varint(names.size());
  for (const std::string& name : names) out.String(name);
  return out.Take();
}

// The longest of `folders` that has the name below it, or nothing.
std::string FolderOf(const std::string& name, const std::set<std::string>& folders) {
  for (size_t end = name.rfind('/'); end != name.npos && end > 0; end = name.rfind('/', end - 1)) {
    if (folders.contains(name.substr(0, end + 1))) return name.substr(0, end + 1);
  }
  return "";
}

// The files that are removed, and only found in a folder as they were. They are kept by the removed
// folder that they lie in, if any. One that gains, loses or changes a file is left out, since the
// command overwrites it.
std::map<std::string, Files> FindUnchanged(const Change& change) {
  std::set<Published> unmatched;
  for (const Removal& removal : change.removals) {
    if (removal.id) unmatched.insert({removal.name, *removal.id});
  }
  const std::set<std::string> folders(change.removed_folders.begin(), change.removed_folders.end());
  std::map<std::string, Files> unchanged;
  std::set<std::string> overwritten;
  for (const StagedFile& file : change.files) {
    const std::string folder = FolderOf(file.entry.name, folders);
    if (unmatched.erase({file.entry.name, file.published_id()}) == 0) {
      overwritten.insert(folder);
    } else if (file.from_folder && file.entry.rows > 0 && !file.allow_duplicates) {
      unchanged[folder].push_back(&file);
    }
  }
  for (const Published& file : unmatched) {
    // A merged file stands for its parts, which a removed folder lists too.
    if (!IsMergedName(file.name)) overwritten.insert(FolderOf(file.name, folders));
  }
  overwritten.erase("");
  for (const std::string& folder : overwritten) unchanged.erase(folder);
  return unchanged;
}

class Judge {
 public:
  Judge(Table& table, const format::Root& head, const Change& change,
        std::span<const Removal> removals, Arrivals& arrivals, Problems& problems)
      : table_(table), head_(head), change_(change), arrivals_(arrivals), problems_(problems) {
    for (const Removal& removal : removals) {
      if (removal.id) leaving_.insert({removal.name, *removal.id});
    }
  }

  Status CheckFilesThatStay() {
    std::vector<const StagedFile*> fresh = arrivals_.files;
    std::erase_if(fresh, [&](const StagedFile* file) {
      return file->entry.rows == 0 || LeavingAs(file->entry.name) != nullptr;
    });
    LACUNA_ASSIGN(const auto disguised, FindUnderOtherNames(fresh));
    if (!arrivals_.files.empty()) LACUNA_TRY(NoteStanding(fresh));
    const auto unchanged = FindUnchanged(change_);
    if (unchanged.empty() && disguised.empty()) return {};
    // A tool may write one of its inputs again, byte for byte.
    const std::vector<Published> inputs(leaving_.begin(), leaving_.end());
    LACUNA_ASSIGN(const bool adds_up,
                  change_.based_on ? RowsAddUp(table_, head_, inputs, arrivals_.files) : false);
    if (adds_up) return {};
    LACUNA_ASSIGN(const std::string window_start, FindWindowStart());
    std::vector<std::string> kept;
    for (const auto& [folder, files] : unchanged) {
      if (folder.empty()) continue;
      LACUNA_ASSIGN(const bool meant,
                    fresh.empty()
                        ? true
                        : IsMeantAgain(files, standing_.contains(folder) ? "" : window_start));
      if (!meant) problems_.Check("--remove " + folder, FolderWouldStay(folder, NameOf(fresh)));
      kept.push_back(folder);
    }
    for (const StagedFile* file : unchanged.contains("") ? unchanged.at("") : Files()) {
      LACUNA_ASSIGN(const bool meant, fresh.empty() ? true : IsMeantAgain(*file, fresh));
      if (!meant)
        problems_.Check(file->source.native(), WouldStay(file->entry.name, NameOf(fresh)));
      kept.push_back(file->entry.name);
    }
    for (const auto& [name, file] : disguised) {
      if (!fresh.empty() && change_.columns.add.empty())
        problems_.Check(file->source.native(), RowsWouldStay(name, NameOf(fresh)));
      kept.push_back(name);
    }
    const size_t more = kept.size() - 1;
    arrivals_.notes.push_back(
        std::format("'{}' is removed, and published again from the folder, which still has it{}",
                    kept.front(), more == 0 ? "" : std::format("; so are {} more", more)));
    return {};
  }

 private:
  const Published* LeavingAs(const std::string& name) const {
    const auto old = leaving_.lower_bound({name});
    return old == leaving_.end() || old->name != name ? nullptr : &*old;
  }

  static const std::string& NameOf(const Files& files) { return files.front()->entry.name; }

  // The removed names whose rows the folder has unchanged in other files, each with one of those:
  // the parts of a merged file, or the file itself from another base. They leave `fresh`.
  Result<std::map<std::string, const StagedFile*>> FindUnderOtherNames(Files& fresh) const {
    std::map<std::string, const StagedFile*> found;
    if (leaving_.empty() || fresh.empty()) return found;
    std::multimap<Digest, std::string> by_id;
    for (const Published& file : leaving_) by_id.emplace(file.id, file.name);
    // A file's own name, and then those of the removed files with its bytes.
    std::vector<std::string> names;
    Files owners;
    for (const StagedFile* file : fresh) {
      names.push_back(file->entry.name);
      for (auto [same, end] = by_id.equal_range(file->published_id()); same != end; ++same) {
        if (MayNameOneFile(file->entry.name, same->second)) names.push_back(same->second);
      }
      owners.resize(names.size(), file);
    }
    LACUNA_ASSIGN(const auto named, format::FindFiles(head_.tree, table_, names));
    const std::set<std::string> folders(change_.removed_folders.begin(),
                                        change_.removed_folders.end());
    PlaceComparer places(head_.columns, change_.columns.rename);
    std::map<std::string, int64_t> rows_lacking;
    std::set<std::string> overwritten;
    std::set<const StagedFile*> old;
    for (size_t i = 0; i < names.size(); ++i) {
      const StagedFile& file = *owners[i];
      const std::optional<NamedFile>& held = named[i];
      if (!held || !places.Equal(Place::Of(file.entry.partition), Place::Of(held->entry.partition)))
        continue;
      const bool is_part = names[i] == file.entry.name;
      const std::string& removed = is_part ? held->entry.name : names[i];
      if (LeavingAs(removed) == nullptr) continue;
      old.insert(&file);
      if (held->id != file.published_id() || !file.from_folder || file.allow_duplicates ||
          !FolderOf(removed, folders).empty()) {
        overwritten.insert(removed);
      }
      found.emplace(removed, &file);
      if (is_part) {
        rows_lacking.try_emplace(removed, held->entry.rows).first->second -=
            static_cast<int64_t>(file.entry.rows);
      }
    }
    std::erase_if(fresh, [&](const StagedFile* file) { return old.contains(file); });
    std::erase_if(found, [&](const auto& each) {
      return overwritten.contains(each.first) || rows_lacking[each.first] > 0;
    });
    return found;
  }

  Status NoteStanding(std::span<const StagedFile* const> fresh) {
    LACUNA_ASSIGN(standing_, FindStanding(table_, head_.tree));
    const std::set<std::string> folders(change_.removed_folders.begin(),
                                        change_.removed_folders.end());
    const auto is_elsewhere = [&](const StagedFile* file) {
      return FolderOf(file->entry.name, folders).empty();
    };
    const bool is_job = std::ranges::any_of(fresh, is_elsewhere) &&
                        std::ranges::any_of(change_.files, &StagedFile::from_folder);
    std::set<std::string> names = standing_;
    for (const StagedFile& file : change_.files) {
      const std::string folder = FolderOf(file.entry.name, folders);
      if (folder.empty()) names.erase(FolderOf(file.entry.name, standing_));
      if (folder.empty() && LeavingAs(file.entry.name) == nullptr) {
        names.erase(file.entry.name);
      } else if (is_job) {
        names.insert(folder.empty() ? file.entry.name : folder);
      }
    }
    if (names != standing_) arrivals_.index_notes[kStandingKey] = EncodeStanding(names);
    return {};
  }

  // For the files of a removed folder. A job may overwrite a partition that has not changed. But a
  // window removes the table's first rows and keeps others, and deleted rows must not slip back.
  Result<bool> IsMeantAgain(const Files& files, const std::string& window_start) const {
    std::vector<Published> old;
    std::vector<std::string> names;
    for (const StagedFile* file : files) {
      old.push_back({file->entry.name, file->published_id()});
      names.push_back(file->entry.name);
    }
    LACUNA_ASSIGN(const bool is_whole, RowsAddUp(table_, head_, old, files));
    if (!is_whole) return false;
    LACUNA_ASSIGN(const std::set<std::string> own, HoldersOf(names));
    return !change_.columns.add.empty() || !own.contains(window_start);
  }

  // The name of the table's first file, unless all its files leave.
  Result<std::string> FindWindowStart() const {
    std::string first;
    if (!head_.tree.files) return first;
    bool others_stay = false;
    std::vector<std::string> all(leaving_.size());
    std::ranges::transform(leaving_, all.begin(), &Published::name);
    LACUNA_ASSIGN(const std::set<std::string> holders, HoldersOf(all));
    const auto visit = [&](const format::Page::File& file) {
      if (first.empty()) first = file.entry.name;
      others_stay = !holders.contains(file.entry.name);
      return !others_stay;
    };
    LACUNA_TRY(format::PageSearch(table_).VisitFilesAfter(*head_.tree.files, "", visit));
    return others_stay ? first : "";
  }

  Result<std::set<std::string>> HoldersOf(std::span<const std::string> names) const {
    LACUNA_ASSIGN(const auto found, format::FindFiles(head_.tree, table_, names));
    std::set<std::string> holders;
    for (const std::optional<NamedFile>& named : found) {
      if (named) holders.insert(named->entry.name);
    }
    return holders;
  }

  // Whether the command or the history gives a cause to publish the same bytes again.
  Result<bool> IsMeantAgain(const StagedFile& file,
                            std::span<const StagedFile* const> fresh) const {
    const Published own{file.entry.name, file.published_id()};
    if (change_.based_on && !file.apart_from_rewrite) {
      LACUNA_ASSIGN(const auto near, FilesNear(table_, head_, {&own, 1}, fresh));
      if (!near.empty()) return false;
    }
    if (!change_.columns.add.empty()) return true;
    LACUNA_ASSIGN(const auto found, format::FindFiles(head_.tree, table_, {&file.entry.name, 1}));
    const std::optional<NamedFile>& named = found.front();
    if (!named) return true;
    LACUNA_ASSIGN(const bool is_whole, RowsAddUp(table_, head_, {&own, 1}, std::array{&file}));
    // The command stores it in another order or encoding.
    const bool changes =
        !named->absorbed && named->entry.id != file.entry.id && !change_.properties.empty();
    return is_whole && (changes || standing_.contains(file.entry.name));
  }

  Table& table_;
  const format::Root& head_;
  const Change& change_;
  Arrivals& arrivals_;
  Problems& problems_;
  std::set<Published> leaving_;
  std::set<std::string> standing_;
};

}  // namespace

Status CheckRemovalsAreClear(Table& table, const format::Root& head, const Change& change,
                             std::span<const Removal> removals, Arrivals& arrivals,
                             Problems& problems) {
  if (change.replace_all || change.operation == kSyncOperation || !change.delete_where.empty())
    return {};
  return Judge(table, head, change, removals, arrivals, problems).CheckFilesThatStay();
}

}  // namespace lacuna::publish
