// Publication's part that finds which of its files the table and the origins have already.

#include "format/tree/tree.h"
#include "publish/change/unapplied.h"
#include "publish/change/upsert.h"
#include "publish/command/publication.h"
#include "publish/record/applied_files.h"

namespace lacuna::publish {

Result<bool> Publication::IsOnOrigins(const Digest& id) const {
  const net::BlobId blob{net::BlobKind::kFile, id};
  LACUNA_ASSIGN(const std::vector<bool> present,
                table_.tier().AreStored(table_.name(), {&blob, 1}));
  return static_cast<bool>(present.front());
}

// A file that was stored as it is stays so, or a job that stages or syncs a whole lake would upload
// all of it again.
Result<bool> Publication::ShouldReencode(const StagedFile& file) const {
  if (!head_ || change_.replace_all) return true;
  if (IsKnownLost(file.entry.id) && !removed_.contains(file.entry.name)) return false;
  LACUNA_ASSIGN(const bool stored, IsOnOrigins(file.entry.id));
  return !stored;
}

// It may be removed and freed before the commit. That is too rare to pay for sorting or re-encoding
// a whole lake again, and an origin then refuses the commit.
Result<bool> Publication::UploadsAgain(const StagedFile& file) {
  LACUNA_ASSIGN(const std::string name,
                change_.upserts() ? NameInTable(table_, start_, file) : file.entry.name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(start_.tree, table_, {&name, 1}));
  const std::optional<format::NamedFile>& named = found.front();
  if (!named) return false;
  const Digest& holder = named->entry.id;
  MutexLock lock(stored_mutex_);
  if (!stored_.contains(holder)) {
    lock.unlock();
    LACUNA_ASSIGN(const bool stored, IsOnOrigins(holder));
    lock.lock();
    stored_[holder] = {named->entry.name, stored};
  }
  return !stored_.at(holder).present;
}

bool Publication::IsKnownLost(const Digest& id) const {
  const MutexLock lock(stored_mutex_);
  const auto found = stored_.find(id);
  return found != stored_.end() && !found->second.present;
}

// In a tier, a copy that is missing is no sign that the file is lost.
Status Publication::CheckMended() const {
  const MutexLock lock(stored_mutex_);
  for (const auto& [id, file] : stored_) {
    if (file.present) continue;
    LACUNA_ASSIGN(const net::Membership tier, table_.tier().GetMembership());
    LACUNA_ASSIGN(const bool mended, tier.lone ? IsOnOrigins(id) : true);
    if (mended) continue;
    return Fail(Code::kConflict, Reason::kAlreadyPublished,
                "the table has these files, but the origin's copy of '{0}' is lost or damaged, and "
                "its bytes differ from theirs. Add `--remove {0}`, and give every file whose rows "
                "it has. Rows that were deleted from those come back",
                file.name);
  }
  return {};
}

Status Publication::CheckNoneIsUnapplied() {
  if (!change_.upserts() || !head_) return {};
  LACUNA_ASSIGN(auto notes, CheckUnapplied(table_, start_, change_, inputs_, workspace_));
  change_.index_notes.merge(notes);
  return {};
}

Status Publication::RecordLeftOut(const Outcome& outcome) const {
  // No file is left out without a note, and most commands have none.
  if (change_.files.empty() || (!has_noted_ && outcome.notes.empty())) return {};
  return table_.OnLiveHead([&]() -> Status {
    LACUNA_ASSIGN(const std::optional<Snapshot> head, table_.Head());
    if (!head) return {};
    LeftOut left_out(table_);
    if (change_.upserts()) LACUNA_TRY(NotePassedOver(table_, head->root, change_.files, left_out));
    return left_out.Record(head->root, change_.files);
  });
}

Result<const StagedFile*> Publication::FindGone() const {
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(start_, table_));
  for (const StagedFile& file : change_.files) {
    if (file.from_folder || file.entry.live_rows() == 0) continue;
    const rules::Published published{file.entry.name, file.published_id()};
    LACUNA_TRY(contents.Load({&published.id, 1}));
    LACUNA_ASSIGN(const rules::Twin twin,
                  contents.Find(published, rules::Place::Of(file.entry.partition, file.source)));
    if (twin.fate < rules::Fate::kDeleted) continue;
    // A table may have the rows of an exported file without knowing its bytes.
    LACUNA_ASSIGN(const bool is_gone, twin.fate == rules::Fate::kNew ? Arrives(file) : true);
    if (is_gone) return &file;
  }
  return nullptr;
}

Result<bool> Publication::HasRowsOf(const StagedFile& file) {
  if (file.entry.live_rows() == 0 || removed_.contains(file.entry.name)) return false;
  // A named file is meant to take the place of the rows that leave.
  const bool deletes = change_.deletes();
  if ((change_.based_on || deletes) && !file.from_folder) return false;
  const MutexLock lock(contents_mutex_);
  if (!contents_) {
    LACUNA_ASSIGN(rules::Contents contents,
                  rules::Contents::Open(start_, table_, removed_, change_.columns.rename));
    contents_.emplace(std::move(contents));
  }
  LACUNA_TRY(contents_->Load({&file.entry.id, 1}));
  LACUNA_ASSIGN(const rules::Twin twin,
                contents_->Find({file.entry.name, file.entry.id},
                                rules::Place::Of(file.entry.partition, file.source)));
  // A deletion frees the name of a file whose rows it takes, and otherwise that is in the way.
  if (twin.fate == rules::Fate::kStays) return !deletes || twin.name != file.entry.name;
  if (twin.fate == rules::Fate::kRemoved) return file.from_folder;
  return twin.fate != rules::Fate::kNew && twin.fate != rules::Fate::kLeaves;
}

}  // namespace lacuna::publish
