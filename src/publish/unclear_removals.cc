#include "publish/unclear_removals.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/bytes.h"
#include "format/tree/notes.h"
#include "publish/extent.h"

namespace lacuna::publish {
namespace {

using format::NamedFile;

constexpr const char* kStandingKey = "job";

Error WouldStay(const std::string& name, const std::string& other) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "the command removes '{}', but the folder still has that very file, which would go "
              "back in beside '{}'. To be rid of it, take it out of the folder or name only the "
              "new files. To replace it at every run, name it too, once",
              name, other);
}

Error MayReplace(const std::string& removed) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "--remove took it out of the table, so a folder's publish leaves it out, and nothing "
              "would take the place of '{}'. Name the file itself to bring it back, or give no "
              "folder to only remove",
              removed);
}

// The names that a job replaces at every run, as it does a growing file's: a commit has replaced
// each beside a new file, and none has since been given it without --remove.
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
    if (arrivals_.files.empty()) return {};
    LACUNA_ASSIGN(standing_, FindStanding(table_, head_.tree));
    std::vector<const StagedFile*> same;
    std::vector<const StagedFile*> fresh;
    for (const StagedFile* file : arrivals_.files) {
      const Published* old = LeavingAs(file->entry.name);
      if (old == nullptr) {
        if (file->entry.rows > 0) fresh.push_back(file);
      } else if (old->id == file->published_id() && IsOnlyFound(*file)) {
        same.push_back(file);
      }
    }
    NoteStanding(!fresh.empty());
    if (same.empty() || fresh.empty()) return {};
    // A tool may write one of its inputs again, byte for byte.
    const std::vector<Published> inputs(leaving_.begin(), leaving_.end());
    LACUNA_ASSIGN(const bool adds_up,
                  change_.based_on ? RowsAddUp(table_, head_, inputs, arrivals_.files) : false);
    for (size_t i = 0; i < same.size() && !adds_up; ++i) {
      LACUNA_ASSIGN(const bool meant, IsMeantAgain(*same[i], fresh));
      if (meant) {
        arrivals_.notes.push_back(
            std::format("'{}' is removed, and published again from the folder, which still has it",
                        same[i]->entry.name));
        continue;
      }
      problems_.Check(same[i]->source.native(),
                      WouldStay(same[i]->entry.name, fresh.front()->entry.name));
    }
    return {};
  }

  Status CheckFilesThatStayOut() {
    if (arrivals_.taken_out.empty() || !arrivals_.files.empty() || leaving_.empty()) return {};
    const bool alone = arrivals_.taken_out.size() == change_.files.size();
    if (!alone && !ClockOf(head_)) return {};
    const std::vector<Published> removed(leaving_.begin(), leaving_.end());
    for (const StagedFile* file : arrivals_.taken_out) {
      if (file->entry.rows == 0) continue;
      LACUNA_ASSIGN(const auto own, FilesNear(table_, head_, removed, {&file, 1}));
      if (!own.empty()) problems_.Check(file->source.native(), MayReplace(own.front().name));
    }
    return {};
  }

 private:
  const Published* LeavingAs(const std::string& name) const {
    const auto old = leaving_.lower_bound({name});
    return old == leaving_.end() || old->name != name ? nullptr : &*old;
  }

  void NoteStanding(bool beside_new_file) {
    std::set<std::string> names = standing_;
    for (const StagedFile& file : change_.files) {
      if (LeavingAs(file.entry.name) == nullptr) {
        names.erase(file.entry.name);
      } else if (beside_new_file) {
        names.insert(file.entry.name);
      }
    }
    if (names != standing_) arrivals_.index_notes[kStandingKey] = EncodeStanding(names);
  }

  bool IsOnlyFound(const StagedFile& file) const {
    const auto has_it = [&](const std::string& folder) {
      return file.entry.name.starts_with(folder);
    };
    return file.from_folder && file.entry.rows > 0 && !file.allow_duplicates &&
           std::ranges::none_of(change_.removed_folders, has_it);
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
  Judge judge(table, head, change, removals, arrivals, problems);
  LACUNA_TRY(judge.CheckFilesThatStay());
  return judge.CheckFilesThatStayOut();
}

}  // namespace lacuna::publish
