#include "publish/unclear_removals.h"

#include <algorithm>
#include <map>
#include <set>

#include "publish/extent.h"
#include "publish/merge/merge_files.h"
#include "publish/namesakes.h"
#include "publish/removals.h"
#include "publish/standing.h"
#include "publish/window.h"

namespace lacuna::publish {
namespace {

using format::NamedFile;
using Files = std::vector<const StagedFile*>;

std::string Beside(const Files& fresh) {
  return fresh.empty() ? "" : std::format(" beside '{}'", fresh.front()->entry.name);
}

// How to be rid of `them`.
std::string WayOut(std::string_view them, const Files& fresh) {
  return std::format("To be rid of {0}, take {0} out of the folder or {1}", them,
                     fresh.empty() ? "give --remove alone" : "name only the new files");
}

Error WouldStay(const std::string& name, const Files& fresh) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "the command removes '{}', but the folder still has that very file, which would go "
              "back in{}. {}. To replace it at every run, name it too, once",
              name, Beside(fresh), WayOut("it", fresh));
}

// The flag is not limited to the files in doubt.
constexpr std::string_view kWayBackIn =
    "To publish them again, name each of them too, with a --base that keeps their names. Or add "
    "--allow-duplicates, which also takes every other file that doubles rows or whose rows were "
    "deleted";

Error RowsWouldStay(const std::string& name, const Files& fresh) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "the command removes '{}', but the folder still has its rows in files such as this, "
              "which would go back in{}. {}. {}",
              name, Beside(fresh), WayOut("them", fresh), kWayBackIn);
}

Error FolderWouldStay(const std::string& folder, const Files& fresh) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "the command removes {}, but the folder still has just those files, which would go "
              "back in{}. {}. {}",
              folder, Beside(fresh), WayOut("them", fresh), kWayBackIn);
}

Error CopyWouldStay(const std::string& name) {
  return Fail(
      Code::kConflict, Reason::kRowsInDoubt,
      "it has the old bytes of '{}', which this command may correct, so those rows would go "
      "back in beside the correction. Take it out of the folder, or name it too if both "
      "are wanted",
      name);
}

bool IsNumbered(std::string_view name) { return name.find_first_of("0123456789") != name.npos; }

std::string_view LastPartOf(std::string_view name) { return name.substr(name.rfind('/') + 1); }

// Whether `file` is of the partition and time of `old`, and does not go on from it. `name` is the
// one that is removed. A date is too coarse to tell.
bool MayCorrect(const format::Root& head, const std::string& name, const StagedFile& file,
                const StagedFile& old) {
  const format::Root basis = WithPlacingColumns(head);
  const Extent ours = ExtentOf(file, basis);
  const Extent theirs = ExtentOf(old, basis);
  if (AreApart(ours, theirs)) return false;
  const std::optional<size_t> clock = ClockOf(basis);
  if (!clock || !basis.columns[*clock].type.starts_with("TIMESTAMP")) {
    return (file.entry.name == name && IsNumbered(LastPartOf(name))) ||
           (IsNumbered(name) && MayShareRow(ExtentOf(file, head), ExtentOf(old, head)));
  }
  return !IsBelow(theirs.columns[*clock].min, ours.columns[*clock].min) ||
         !IsBelow(theirs.columns[*clock].max, ours.columns[*clock].max);
}

std::vector<Published> PublishedAs(const Files& files) {
  std::vector<Published> all;
  all.reserve(files.size());
  for (const StagedFile* file : files) all.push_back({file->entry.name, file->published_id()});
  return all;
}

// The files that are removed, and only found in a folder as they were. They are kept by the removed
// folder that they lie in, if any. One that gains, loses or changes a file is left out, since the
// command overwrites it. With `asked`, it gives those instead that are named or may be duplicates.
std::map<std::string, Files> FindUnchanged(const Change& change, bool asked = false) {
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
    } else if (file.entry.rows > 0 && asked == (!file.from_folder || file.allow_duplicates)) {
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
    for (const Removal& removal : change.removals) removed_.insert(removal.name);
  }

  Status CheckFilesThatStay() {
    std::vector<const StagedFile*> fresh = arrivals_.files;
    std::erase_if(fresh, [&](const StagedFile* file) {
      return file->entry.rows == 0 || LeavingAs(file->entry.name) != nullptr;
    });
    CheckCopiesOfCorrected(fresh);
    LACUNA_ASSIGN(const auto disguised, FindUnderOtherNames(fresh));
    LACUNA_ASSIGN(standing_, Standing::Load(table_, head_.tree));
    if (!arrivals_.files.empty()) {
      LACUNA_ASSIGN(const bool asks, fresh.empty() ? AsksAlways() : false);
      standing_.Note(change_, fresh, asks, arrivals_.index_notes);
    }
    const auto unchanged = FindUnchanged(change_);
    if (unchanged.empty() && disguised.empty()) return {};
    LACUNA_ASSIGN(const bool is_rewrite, IsRewrite());
    if (is_rewrite) return {};
    // A command that repeats a commit has no removals left.
    std::vector<Published> asked;
    for (const Removal& removal : change_.removals) {
      if (removal.id) asked.push_back({removal.name, *removal.id});
    }
    LACUNA_ASSIGN(const Window window, Window::Of(table_, head_, asked));
    std::vector<std::string> kept;
    for (const auto& [folder, files] : unchanged) {
      if (folder.empty()) continue;
      LACUNA_ASSIGN(const bool meant, IsMeantAgain(window, folder, files, fresh));
      if (!meant) problems_.Check("--remove " + folder, FolderWouldStay(folder, fresh));
      kept.push_back(folder);
    }
    for (const StagedFile* file : unchanged.contains("") ? unchanged.at("") : Files()) {
      LACUNA_ASSIGN(const bool meant, IsMeantAgain(window, *file, fresh));
      if (!meant) problems_.Check(file->source.native(), WouldStay(file->entry.name, fresh));
      kept.push_back(file->entry.name);
    }
    for (const auto& [name, file] : disguised) {
      LACUNA_ASSIGN(const bool in_doubt,
                    fresh.empty() ? MayBeOldDay(window, name, {LeavingAs(name), 1}, *file, fresh)
                                  : change_.columns.add.empty());
      if (in_doubt) problems_.Check(file->source.native(), RowsWouldStay(name, fresh));
      kept.push_back(name);
    }
    const size_t more = kept.size() - 1;
    arrivals_.notes.push_back(
        std::format("'{}' is removed, and published again from the folder, which still has it{}",
                    kept.front(), more == 0 ? "" : std::format("; so are {} more", more)));
    return {};
  }

  // For a command with no new file. One that brings deleted rows back has another purpose.
  Result<bool> AsksAlways() {
    std::map<std::string, Files> asked = FindUnchanged(change_, true);
    if (asked.empty()) return false;
    for (const StagedFile* file : Files(asked[""])) asked[file->entry.name] = {file};
    asked.erase("");
    LACUNA_ASSIGN(standing_, Standing::Load(table_, head_.tree));
    LACUNA_ASSIGN(const Window window,
                  Window::Of(table_, head_, std::vector(leaving_.begin(), leaving_.end())));
    for (const auto& [what, files] : asked) {
      const std::vector<Published> old = PublishedAs(files);
      LACUNA_ASSIGN(const bool in_doubt, MayBeOldDay(window, what, old, *files.front(), {}));
      LACUNA_ASSIGN(const bool asks, in_doubt ? HaveAllRows(files) : false);
      if (asks) return true;
    }
    return false;
  }

 private:
  const Published* LeavingAs(const std::string& name) const {
    const auto old = leaving_.lower_bound({name});
    return old == leaving_.end() || old->name != name ? nullptr : &*old;
  }

  // A folder may have a copy of a file that is corrected. But a job may also close `open.parquet`
  // under another name, and begin the next.
  void CheckCopiesOfCorrected(const Files& fresh) {
    std::set<Digest> old_ids;
    for (const Published& old : leaving_) old_ids.insert(old.id);
    std::multimap<Digest, const StagedFile*> copies;
    Files others;
    for (const StagedFile* file : fresh) {
      if (old_ids.contains(file->published_id())) {
        copies.emplace(file->published_id(), file);
      } else {
        others.push_back(file);
      }
    }
    if (copies.empty()) return;
    std::map<std::string_view, const StagedFile*> by_name;
    for (const StagedFile* file : arrivals_.files) by_name[file->entry.name] = file;
    // The other new files may be meant for one that leaves with nothing else in its place.
    const auto is_matched = [&](const Published& old) {
      return by_name.contains(old.name) || copies.contains(old.id);
    };
    if (!std::ranges::all_of(leaving_, is_matched)) others.clear();
    const std::set<std::string> folders(change_.removed_folders.begin(),
                                        change_.removed_folders.end());
    for (const Published& old : leaving_) {
      const auto heir = by_name.find(old.name);
      for (auto [same, end] = copies.equal_range(old.id); same != end; ++same) {
        const StagedFile& copy = *same->second;
        if (!copy.from_folder || copy.allow_duplicates) continue;
        const auto corrects = [&](const StagedFile* file) {
          return file->entry.rows > 0 && file->published_id() != old.id &&
                 MayCorrect(head_, old.name, *file, copy);
        };
        // It may be that file, moved or closed, or a part of what overwrites its folder.
        const bool is_stray = LastPartOf(copy.entry.name) != LastPartOf(old.name) &&
                              IsNumbered(LastPartOf(old.name)) &&
                              FolderOf(copy.entry.name, folders).empty();
        if (heir != by_name.end() ? corrects(heir->second)
                                  : is_stray && std::ranges::any_of(others, corrects))
          problems_.Check(copy.source.native(), CopyWouldStay(old.name));
      }
    }
  }

  // The removed names whose rows the folder has unchanged in other files, each with one of those:
  // the parts of a merged file, or the file itself from another base. They leave `fresh`.
  Result<std::map<std::string, const StagedFile*>> FindUnderOtherNames(Files& fresh) const {
    std::map<std::string, const StagedFile*> found;
    if (leaving_.empty() || fresh.empty()) return found;
    LACUNA_ASSIGN(Contents contents, Contents::Open(head_, table_));
    std::vector<Digest> ids;
    for (const StagedFile* file : fresh) ids.push_back(file->published_id());
    LACUNA_TRY(contents.Load(ids));
    // A file's own name, and then those that the table may have given it.
    std::vector<std::string> names;
    Files owners;
    for (const StagedFile* file : fresh) {
      const std::string& own = file->entry.name;
      names.push_back(own);
      const std::vector<std::string> known = contents.NamesOf(file->published_id());
      const bool had_own = std::ranges::count(known, own) > 0;
      for (const std::string& name : known) {
        if (name != own && (had_own || MayNameOneFile(own, name))) names.push_back(name);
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
      if (names[i] != file.entry.name && held->id != file.published_id()) continue;
      const bool is_part = LeavingAs(names[i]) == nullptr;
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

  // A tool may write one of its inputs again, byte for byte. If it gives nothing else beside files
  // that stay, the command looks like any other.
  Result<bool> IsRewrite() const {
    const auto is_other = [&](const StagedFile* file) {
      return file->entry.rows > 0 && !leaving_.contains({file->entry.name, file->published_id()});
    };
    if (!change_.based_on) return false;
    if (!arrivals_.present.empty() && std::ranges::none_of(arrivals_.files, is_other)) return false;
    return RowsAddUp(table_, head_, std::vector(leaving_.begin(), leaving_.end()), arrivals_.files);
  }

  // Whether the table has every row of files that it has. Only its history can tell that of those
  // that were sorted together with others.
  Result<bool> HaveAllRows(const Files& files) const {
    const std::vector<Published> old = PublishedAs(files);
    LACUNA_ASSIGN(const bool adds_up, RowsAddUp(table_, head_, old, files));
    if (adds_up) return true;
    LACUNA_ASSIGN(const std::vector<Extent> extents, ExtentsOf(table_, head_, old));
    if (std::ranges::none_of(extents, &Extent::counts_others)) return false;
    LACUNA_ASSIGN(Contents contents, Contents::Open(head_, table_));
    uint64_t first = head_.number;
    for (const Published& file : old) {
      LACUNA_ASSIGN(const uint64_t came_at, contents.CameAt(file));
      first = std::min(first, came_at);
    }
    LACUNA_ASSIGN(const bool may_have_lost, MayHaveLostRows(table_, first, head_.number - 1));
    return !may_have_lost;
  }

  // Whether the command stores the file in another order or encoding.
  Result<bool> StoresAnew(const StagedFile& file) const {
    LACUNA_ASSIGN(const auto found, format::FindFiles(head_.tree, table_, {&file.entry.name, 1}));
    const std::optional<NamedFile>& named = found.front();
    return named && !named->absorbed && named->entry.id != file.entry.id &&
           !change_.properties.empty();
  }

  // Whether the removal of `what`, which stands for `old`, may be a window's. Its days have numbers
  // in their names or else the earliest times, and its folder has the others too. `file` is one
  // that would bring the rows back.
  Result<bool> MayBeOldDay(const Window& window, const std::string& what,
                           std::span<const Published> old, const StagedFile& file,
                           const Files& fresh) const {
    if (standing_.WasAskedFor(what) || !change_.columns.add.empty()) return false;
    if (!IsNumbered(what) && !what.ends_with('/') && standing_.IsJobs(what)) return false;
    if (fresh.empty()) {
      const auto stays = [&](const std::string& name) { return !removed_.contains(name); };
      if (std::ranges::none_of(arrivals_.present, stays) || !change_.columns.rename.empty() ||
          standing_.IsRepeated(what, change_)) {
        return false;
      }
    }
    LACUNA_ASSIGN(const bool anew, StoresAnew(file));
    if (anew) return false;
    if (IsNumbered(what)) {
      LACUNA_ASSIGN(const bool are_behind, window.AreLeftBehind(old, fresh));
      return are_behind ? true : window.AreOldest(old, what.ends_with('/') ? what : "", fresh);
    }
    LACUNA_ASSIGN(const std::optional<Window::Times> times, window.TimesOf(old));
    return times && times->are_earliest;
  }

  // For the files of a removed folder. A job may overwrite a partition that has not changed. But a
  // window removes the table's first rows and keeps others, and deleted rows must not slip back.
  Result<bool> IsMeantAgain(const Window& window, const std::string& folder, const Files& files,
                            const Files& fresh) const {
    const std::vector<Published> old = PublishedAs(files);
    LACUNA_ASSIGN(const bool is_old_day, MayBeOldDay(window, folder, old, *files.front(), fresh));
    if (is_old_day || fresh.empty()) return !is_old_day;
    LACUNA_ASSIGN(const bool is_whole, HaveAllRows(files));
    LACUNA_ASSIGN(const std::optional<Window::Times> times, window.TimesOf(old));
    const bool is_newest = times && times->are_latest && times->start_later;
    const bool is_jobs = standing_.IsJobs(folder) ||
                         (!IsNumbered(folder) && is_newest && standing_.WasReplaced(folder));
    return is_whole && (!change_.columns.add.empty() || is_jobs || !window.StartsWith(old));
  }

  // Whether the command or the history gives a cause to publish the same bytes again.
  Result<bool> IsMeantAgain(const Window& window, const StagedFile& file,
                            const Files& fresh) const {
    const Published own{file.entry.name, file.published_id()};
    LACUNA_ASSIGN(const bool is_old_day, MayBeOldDay(window, own.name, {&own, 1}, file, fresh));
    if (is_old_day || fresh.empty()) return !is_old_day;
    if (change_.based_on && !file.apart_from_rewrite) {
      LACUNA_ASSIGN(const auto near, FilesNear(table_, head_, {&own, 1}, fresh));
      if (!near.empty()) return false;
    }
    if (!change_.columns.add.empty()) return true;
    LACUNA_ASSIGN(const auto found, format::FindFiles(head_.tree, table_, {&own.name, 1}));
    if (!found.front()) return true;
    LACUNA_ASSIGN(const bool is_whole, HaveAllRows({&file}));
    LACUNA_ASSIGN(const bool anew, StoresAnew(file));
    return is_whole && (anew || standing_.IsJobs(own.name));
  }

  Table& table_;
  const format::Root& head_;
  const Change& change_;
  Arrivals& arrivals_;
  Problems& problems_;
  std::set<Published> leaving_;
  std::set<std::string> removed_;  // as the command asks
  Standing standing_;
};

}  // namespace

Result<bool> AsksToReplaceAlways(Table& table, const format::Root& head, const Change& change) {
  const auto is_there = [](const Removal& removal) { return removal.id.has_value(); };
  if (change.replace_all || !std::ranges::all_of(change.removals, is_there) ||
      std::ranges::none_of(change.files, &StagedFile::from_folder) ||
      FindUnchanged(change, true).empty()) {
    return false;
  }
  LACUNA_ASSIGN(Arrivals arrivals, SiftFiles(table, head, change, change.removals));
  Problems none;
  return Judge(table, head, change, change.removals, arrivals, none).AsksAlways();
}

Status CheckRemovalsAreClear(Table& table, const format::Root& head, const Change& change,
                             std::span<const Removal> removals, Arrivals& arrivals,
                             Problems& problems) {
  if (change.replace_all || change.operation == kSyncOperation || !change.delete_where.empty())
    return {};
  return Judge(table, head, change, removals, arrivals, problems).CheckFilesThatStay();
}

}  // namespace lacuna::publish
