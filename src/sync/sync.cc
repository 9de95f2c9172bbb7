#include "sync/sync.h"

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "format/synced_deletions.h"
#include "publish/change/marking.h"
#include "publish/head/channel.h"
#include "publish/input/folder_values.h"
#include "publish/share.h"
#include "sync/delta/delta.h"
#include "sync/difference.h"
#include "sync/folder.h"
#include "sync/iceberg/committed.h"
#include "sync/iceberg/iceberg.h"
#include "sync/lost_rows.h"
#include "sync/misreadings.h"
#include "sync/places.h"
#include "sync/rewrites.h"
#include "sync/stamps.h"
#include "sync/takeover.h"
#include "sync/target.h"
#include "sync/unread_values.h"

namespace lacuna::sync {
namespace {

constexpr int kAttemptsMax = 5;
constexpr const char* kReadingAgain =
    "an earlier release synced this table, so each file is read once more, and is replaced if it "
    "was misread";

std::vector<std::string> PlacesOf(const std::string& url) {
  std::error_code absent;
  const std::string real = IsS3(url) ? url : std::filesystem::canonical(url, absent).string();
  return real == url || absent ? std::vector{url} : std::vector{url, real};
}

using Ids = std::map<std::string, Digest>;  // by name
using Commits = std::optional<std::vector<SourceCommit>>;

// The column=value folders above the name of one of a folder's files that give all of them values.
Result<std::string> FoldersAbove(const publish::InputFile& file) {
  Path top = file.absolute_path;
  for ([[maybe_unused]] const Path& part : Path(file.name)) top = top.parent_path();
  const publish::InputFile any{.absolute_path = top / "any", .name = "any", .from_folder = true};
  LACUNA_ASSIGN(const publish::InputFolders found, publish::FolderValuesOf(any, {}, {}, true));
  std::string text;
  for (const format::PartitionValue& value : found.values) {
    text += value.column + (value.text ? "=" + *value.text : "") + "/";
  }
  return text;
}

// A version of a sync has no writer's rows, so no channel's offset would be true of it. With its
// channels gone, the table refuses writers again.
void EndChannels(const format::Root& head, publish::Change& change) {
  for (const auto& [name, channel] : publish::ChannelsOf(head)) {
    change.properties[publish::ChannelProperty(name)] = "";
    change.properties[publish::kVacancyProperty] = publish::NewStamp();
  }
}

// One comparison of a table's head with one state of its source.
class Attempt {
 public:
  Attempt(publish::Table& table, Store& store, const std::string& url, const Options& options,
          const publish::Workspace& workspace, std::optional<Ids> given_up = {})
      : table_(table),
        store_(store),
        url_(url),
        options_(options),
        workspace_(workspace),
        given_up_(std::move(given_up)) {}

  // The files from elsewhere that --take-over may take out: those that the first attempt saw.
  const std::optional<Ids>& given_up() const { return given_up_; }

  // The request that makes the table equal to the source. This must outlive it.
  Result<publish::PublishRequest> Plan() {
    // The head is read first, so of two syncs the one with the older snapshot can't commit last.
    LACUNA_ASSIGN(head_, table_.Head());
    if (head_) root_ = head_->root;
    number_ = publish::DraftAfter(table_, head_).root.number;
    before_ = Record::Of(root_);
    LACUNA_ASSIGN(difference_, Difference::Load(table_, root_.tree));
    if (!given_up_ && options_.take_over) given_up_ = difference_.Foreign();
    publish::PublishRequest request = options_.settings;
    if (options_.is_later_round && head_) request.columns.rename.clear();
    LACUNA_ASSIGN(target_, ReadTarget());
    const Deadline listed = Clock::now();
    LACUNA_TRY(CheckGrowing());
    tags_differ_ = TagsDiffer(target_.files);
    const std::optional<Lineage>& lineage = target_.lineage;
    if (lineage) request.declared_columns = lineage->columns;
    if (MayHaveMisreadFolder()) workspace_.note(kReadingAgain);
    if (!lineage) LACUNA_TRY(FindOutdated());
    LACUNA_ASSIGN(request.inputs, FindFilesToRead());
    AwaitNextStamps(request.inputs, listed, target_.lineage || tags_differ_);
    if (!request.inputs.empty() || !difference_.Unwanted().empty()) LACUNA_TRY(CheckListing());
    if (!options_.take_over) takeover_ = JudgeTakeover(root_, difference_, before_, target_.record);
    LACUNA_TRY(takeover_.Check(difference_.CountAmongSources()));
    Ids leaving = Guarded();
    for (const publish::InputFile& input : request.inputs) leaving.erase(input.name);
    LACUNA_TRY(RefuseForeign(root_, leaving));
    request.inputs_source = "sync " + url_;
    request.allow_duplicates = true;
    request.commit_id = publish::NewCommitId();
    request.if_latest = head_ ? head_->version.token.ToString() : "";
    request.if_absent = !head_;
    request.remarks["source"] = target_.description;
    request.amend = std::bind_front(&Attempt::Complete, this);
    return request;
  }

  Result<publish::Outcome> Run() {
    LACUNA_ASSIGN(const publish::PublishRequest request, Plan());
    LACUNA_ASSIGN(publish::Outcome outcome, publish::Publish(table_, request, workspace_));
    if (outcome.kind != publish::Outcome::Kind::kUnchanged ||
        outcome.version.token.ToString() == request.if_latest) {
      return outcome;
    }
    return Fail(Code::kConflict, Reason::kTableChanged,
                "another commit came while the table was compared with its source; sync it again");
  }

  // Whether another commit has come since Plan read the head. Any error may stem from that.
  bool IsOvertaken() {
    const auto now = table_.Head();
    if (!now.ok() || number_ == 0) return false;
    const std::optional<publish::Snapshot>& head = *now;
    return head && head_ ? head->version.token != head_->version.token : head || head_;
  }

  // After a commit: whether the source may have taken back some of what that brought. Another sync
  // may then have found nothing to do, and reported success, while this one was on its way.
  Result<bool> MayBeUndone() {
    if (!head_ || touched_.empty()) return false;
    LACUNA_ASSIGN(const auto source, ReadSnapshot(target_.record.partition_zone));
    LACUNA_ASSIGN(const FolderFiles folder,
                  source ? FolderFiles() : FindFolderFiles(store_, url_, options_.settings));
    States now = source ? StatesOf(source->files) : StatesOf(folder.found.files);
    return std::ranges::any_of(touched_, [&](const std::string& name) {
      return now[name] != states_[name] && now[name].empty() != difference_.Has(name);
    });
  }

  const Record& record() const { return target_.record; }

  // What the source was found to be, if it has such a thing as a snapshot.
  std::string state() const { return target_.lineage ? target_.description : ""; }

  Result<Preview> Describe(publish::Rehearsal added) const {
    Preview preview{target_.description, std::move(added), removed_.size(), lost_.rows_marked()};
    preview.added.rows += lost_.rows_restored();
    LACUNA_ASSIGN(const auto files, format::FindFiles(root_.tree, table_, removed_));
    for (const auto& file : files) preview.rows_removed += file ? file->entry.live_rows() : 0;
    return preview;
  }

 private:
  // The files that may leave only for their own bytes.
  Ids Guarded() const {
    Ids files = difference_.Foreign();
    std::erase_if(files, [&](const auto& file) {
      return given_up_ && given_up_->contains(file.first) &&
             given_up_->at(file.first) == file.second;
    });
    return files;
  }

  Status CheckGuardedStay(const publish::Change& change) const {
    Ids leaving = Guarded();
    for (const publish::StagedFile& copy : change.files) {
      const auto held = leaving.find(copy.entry.name);
      if (held != leaving.end() && held->second == copy.published_id()) leaving.erase(held);
    }
    return RefuseForeign(root_, leaving);
  }

  bool Follows(const std::string& identity) const {
    return before_ && before_->identity == identity;
  }

  Result<std::vector<publish::InputFile>> FindFilesToRead() {
    const std::string order =
        options_.settings.sort_by.value_or(publish::SortOrder::Of(root_.properties).keys);
    if (!lost_.empty() && order.empty()) {
      format::Root asked = root_;
      if (const std::optional<bool> mark = options_.settings.mark)
        asked.properties[publish::kMarksProperty] = *mark ? publish::kMarksOn : publish::kMarksOff;
      if (publish::MeansOf(asked, publish::Means::kMark) == publish::Means::kMark)
        lost_.AllowMarks();
    }
    if (!target_.lineage) difference_.RenewNotesWithoutTimes(target_.files);
    // Such notes went by ETags alone, which prove nothing if all objects have the same one.
    const bool notes_hold = tags_differ_ || !difference_.has_renewed_notes();
    const bool files_serve = target_.lineage
                                 ? target_.lineage->files_serve
                                 : notes_hold && HasSameFolders() && !MayHaveMisreadFolder();
    const auto may_stay = std::span(target_.files).first(files_serve ? target_.files.size() : 0);
    LACUNA_ASSIGN(auto losses, lost_.Survey(table_, root_.tree, difference_, may_stay));
    auto inputs = difference_.Compare(std::move(target_.files), std::move(losses), files_serve,
                                      unread_.files);
    LACUNA_TRY(lost_.Prepare(inputs));
    return inputs;
  }

  // A folder's column that has been let in again gets the values of the files that the table has.
  Status FindOutdated() {
    LACUNA_ASSIGN(is_fitted_, HasFittedColumns());
    if (!before_ || !Follows(target_.record.identity)) return {};
    if (is_fitted_ && !MayHaveUnreadValues() && !MayFitNow(*before_, root_)) {
      target_.record.misfits = before_->misfits;
      return {};
    }
    LACUNA_ASSIGN(unread_, FindUnreadValues(table_, root_, /*counts_absent=*/true));
    if (unread_.misleading.empty() || options_.take_over) return {};
    return Fail(Code::kInvalid, Reason::kOtherSource,
                "'{0}' must read {1} again to get its '{2}', which would give other values of it "
                "to later columns of their names; add --take-over if that will do, or sync "
                "into a new table",
                root_.table, Printable(unread_.misleading), Printable(*unread_.columns.begin()));
  }

  bool HasSameFolders() const {
    return (before_ ? before_->folders : "") == target_.record.folders;
  }

  // Every release since 0.2.0 gives a folder's record `fitted_at`.
  bool MayHaveMisreadFolder() const {
    return !target_.lineage && before_ && Follows(target_.record.identity) &&
           before_->fitted_at == 0 && LooksMisread(root_);
  }

  Result<std::optional<SourceSnapshot>> ReadSnapshot(const std::string& zone) {
    if (options_.settings.plain_files) return std::nullopt;
    const std::string known = before_ && !options_.take_over ? before_->position : "";
    constexpr std::string_view kLog = "/_delta_log";
    if (url_.ends_with(kLog))
      return ReadDelta(store_, url_.substr(0, url_.size() - kLog.size()), zone, known);
    if (!options_.iceberg.catalog) {
      LACUNA_ASSIGN(std::optional<SourceSnapshot> source, ReadDelta(store_, url_, zone, known));
      if (source) {
        LACUNA_TRY(RefuseIcebergBesideDelta(store_, url_));
        return source;
      }
    }
    return ReadIceberg(store_, url_, options_.iceberg);
  }

  bool MayHaveUnreadValues() const {
    const auto came_later = [](const format::Column& column) { return column.added_at > 1; };
    return before_ && !before_->columns_checked && std::ranges::any_of(root_.columns, came_later);
  }

  Result<Target> ReadTarget() {
    std::string zone = options_.partition_zone;
    if (zone.empty() && before_ && !options_.take_over) zone = before_->partition_zone;
    LACUNA_ASSIGN(std::optional<SourceSnapshot> source, ReadSnapshot(zone));
    if (!source) return ReadFolder();
    states_ = StatesOf(source->files);
    const Record* before = Follows(source->identity) ? &*before_ : nullptr;
    if (before != nullptr && before->is_first_format) LACUNA_TRY(MendEarlierSyncs(*before));
    Lineage lineage = TraceColumns(source->columns, root_, before);
    if (lineage.files_serve && MayHaveUnreadValues()) {
      LACUNA_ASSIGN(const UnreadValues unread,
                    FindUnreadValues(table_, root_, /*counts_absent=*/false));
      lineage.files_serve = unread.files.empty();
    }
    lost_.Adopt(source->files, difference_);
    Target target = TargetOf(store_, *std::move(source), std::move(lineage));
    target.record.partition_zone = zone;
    target.record.columns_checked = true;
    return target;
  }

  Result<Target> ReadFolder() {
    const int64_t listed_at = WallMicros();
    LACUNA_ASSIGN(FolderFiles folder, FindFolderFiles(store_, url_, options_.settings));
    for (const std::string& note : publish::NotesOn(folder.found)) workspace_.note(note);
    for (publish::InputFile& file : folder.found.files) {
      file.from_folder = true;
      if (file.fetch && file.stamp == publish::FileStamp{FastHash(""), file.stamp.size}) {
        return Unsupported(std::format("{}, which has neither an ETag nor a time", file.name),
                           "nothing would show a change of it, so use `lacuna publish`");
      }
    }
    LACUNA_ASSIGN(std::string above, FoldersAbove(folder.found.files.front()));
    states_ = StatesOf(folder.found.files);
    is_plain_folder_ = !folder.is_spark_sink;
    return Target{std::format("{} as listed at {}", url_, FormatWallMicros(listed_at)),
                  std::move(folder.found.files),
                  {.identity = folder.is_spark_sink ? "spark" : "folder",
                   .places = PlacesOf(url_),
                   .folders = std::move(above),
                   .columns_checked = true}};
  }

  // A listing takes time, and misses or repeats a file that is moved meanwhile. A second one shows
  // that. Files that have only come since can wait, unless one of them may be one that seems gone.
  Status CheckListing() {
    if (!is_plain_folder_) return {};
    LACUNA_ASSIGN(const FolderFiles again, FindFolderFiles(store_, url_, options_.settings));
    const States now = StatesOf(again.found.files);
    const bool still_there = std::ranges::all_of(states_, [&](const auto& file) {
      const auto found = now.find(file.first);
      return found != now.end() && found->second == file.second;
    });
    if (still_there && (now.size() == states_.size() || difference_.Unwanted().empty())) return {};
    return Fail(Code::kConflict, Reason::kSourceChanged,
                "{} changed while it was listed; sync it when its files are at rest",
                Printable(url_));
  }

  Status MendEarlierSyncs(const Record& before) {
    workspace_.note(kReadingAgain);
    LACUNA_ASSIGN(const auto returned, FindReturnedColumns(table_, root_, before));
    for (const std::string& name : returned) {
      workspace_.note(std::format(
          "leaving out the column '{0}' again, which was dropped under an earlier name; `lacuna "
          "publish {1} --add-column {0}` brings it back",
          Printable(name), root_.table));
      std::erase_if(root_.columns, [&](const format::Column& own) { return own.name == name; });
      root_.dropped_columns.push_back(name);
    }
    return {};
  }

  Status Complete(publish::Change& change) {
    LACUNA_TRY(CheckGuardedStay(change));
    change.operation = publish::kSyncOperation;
    const std::optional<Lineage>& lineage = target_.lineage;
    const bool has_read = !change.files.empty();
    Record& record = target_.record;
    if (lineage) {
      LACUNA_ASSIGN(record.stored, target_.survey->Finish(store_, change.files));
    }
    const bool had_schema = before_ && before_->places.empty();
    change.ends_declared_types = had_schema && !lineage;
    record.misfits.merge(LeaveMisfitsOut(root_, difference_, change.files, unread_));
    Status values_stay;
    const Ids foreign = difference_.Foreign();
    const Ids guarded = Guarded();
    const auto may_keep = [&](const format::NamedFile& held, const publish::StagedFile& copy) {
      if (lineage) return GivesTheSame(held, copy, root_, lineage->columns);
      if (unread_.files.contains(held.entry.name)) return false;
      // A file that no sync of this source has copied may have come from under other column=value
      // folders. Then its rows differ from the source's, though its bytes are the same.
      if (const std::string& name = copy.entry.name;
          (options_.take_over || foreign.contains(name)) &&
          held.entry.partition != copy.entry.partition) {
        if (values_stay.ok() && guarded.contains(name))
          values_stay = RefuseForeign(root_, {*guarded.find(name)});
        return false;
      }
      if (!had_schema && HasSameFolders()) return true;
      if (values_stay.ok() && !options_.take_over)
        values_stay = CheckValuesStay(root_, held.entry, copy);
      return false;
    };
    LACUNA_ASSIGN(const bool some_stay, difference_.Complete(table_, change, may_keep));
    lost_.AddMarks(change);
    NoteTouched(change);
    LACUNA_TRY(takeover_.Check(difference_.CountEqual()));
    LACUNA_TRY(values_stay);
    LACUNA_ASSIGN(const bool some_moved, lineage || had_schema ? false : FollowMoves(change));
    for (const publish::Removal& removal : change.removals) removed_.push_back(removal.name);
    if (some_stay && before_ && lineage && lineage->files_serve) {
      AddStoredFields(before_->stored, record.stored);
    }
    if (!lineage) {
      change.refit_columns = !removed_.empty() || !is_fitted_;
      record.fitted_at = number_;
    }
    // Notes are written only with a version. A file on disk that was only touched makes none, and
    // is read again by each sync. Any other is too dear to read again, so its note is worth a
    // version.
    const bool saves_notes = has_read && (lineage || IsS3(url_) || !foreign.empty());
    if (IsNews(record) || !change.files.empty() || !removed_.empty() || !change.marks.empty() ||
        saves_notes || difference_.has_renewed_notes()) {
      record.columns_at = number_;
      change.properties[kRecordProperty] = record.Encode();
      EndChannels(root_, change);
    }
    const bool has_old_rows =
        difference_.CountEqual() > 0 || (!unread_.files.empty() && !options_.take_over);
    // With no file left of the old, neither are a folder's columns and their types.
    if (!some_stay && !removed_.empty() && (lineage || !has_old_rows) && !some_moved) {
      change.replace_all = true;
      change.removals.clear();
    }
    LACUNA_TRY(Place(change, /*keeps_places=*/some_stay || !options_.take_over));
    return NoteRewrites(change);
  }

  void NoteTouched(const publish::Change& change) {
    for (const publish::StagedFile& file : change.files) touched_.insert(file.entry.name);
    for (const auto& [name, marks] : change.marks) touched_.insert(name);
    for (const auto& [name, id] : difference_.Unwanted()) touched_.insert(name);
    if (!unread_.columns.empty()) return;
    for (auto& [name, misfit] : target_.record.misfits) {
      if (touched_.contains(misfit.file)) misfit.file.clear();
    }
  }

  Status Place(publish::Change& change, bool keeps_places) {
    Commits commits;
    const bool has_choice = change.files.size() > (difference_.Unwanted().empty() ? 1 : 0);
    if (has_choice && keeps_places && Follows(target_.record.identity)) {
      LACUNA_ASSIGN(commits, ReadCommits());
    }
    PlaceHints hints{.is_lake = target_.lineage.has_value(),
                     .keeps_places = keeps_places,
                     .growing = options_.growing};
    if (commits) hints.commits = *commits;
    return PlaceFiles(table_, root_.tree, difference_, hints, change);
  }

  Status CheckGrowing() const {
    for (const std::string& name : options_.growing) {
      if (!is_plain_folder_) {
        return Fail(Code::kInvalid, Reason::kBadSource,
                    "--growing is for a plain folder, and this source's log gives the order of its "
                    "files; leave the option out");
      }
      // It may be absent for a moment, between being closed and starting again.
      if (states_.contains(name)) continue;
      workspace_.note(std::format(
          "the source has no file '{}' at present; give --growing a file's path below the source",
          Printable(name)));
    }
    return {};
  }

  // The source's since the last sync. A Spark stream's only ever add new rows.
  Result<Commits> ReadCommits() {
    if (!before_ || !target_.commits_since) return Commits(std::in_place);
    if (commits_) return *commits_;
    LACUNA_ASSIGN(const Commits commits, target_.commits_since(before_->position));
    return commits_.emplace(commits);
  }

  // Returns whether a file that was moved has to be read by the columns of an earlier version.
  Result<bool> FollowMoves(publish::Change& change) const {
    LACUNA_ASSIGN(const Difference::Moves moves, difference_.FindMoves(table_, change));
    format::Root renamed = publish::DraftAfter(table_, head_).root;
    publish::Problems judged_later;
    publish::SchemaChange(renamed, {}).Edit(change.columns, {}, judged_later);
    bool is_old = false;
    for (const auto& [held, copy] : moves) {
      const Status kept = KeepColumnsOfMoved(renamed, held.entry, *copy);
      if (!options_.take_over) LACUNA_TRY(kept);
      is_old = is_old || copy->entry.written_at != 0;
    }
    return is_old;
  }

  // An earlier release left a folder's columns as they were when files went, and `publish` does.
  Result<bool> HasFittedColumns() const {
    if (!head_) return true;
    if (!before_ || before_->fitted_at == 0) return false;
    return publish::OnlyUpkeepSince(table_, {.token = {.number = before_->fitted_at}});
  }

  // Whether the record is worth a version, though no file has changed.
  bool IsNews(Record record) const {
    if (!before_ || before_->is_first_format || MayHaveMisreadFolder()) return true;
    const auto is_new = [](const auto& column) { return !column.was && !column.dropped; };
    if (target_.lineage && std::ranges::any_of(target_.lineage->columns, is_new)) return true;
    // A copy is accepted only while it has all the files, so it must be recorded before it loses
    // one.
    if (!options_.take_over && takeover_.equal_files_min == 0) record.places = before_->places;
    record.position = before_->position;
    record.columns_at = before_->columns_at;
    record.fitted_at = before_->fitted_at;
    if (!MayHaveUnreadValues()) record.columns_checked = before_->columns_checked;
    record.stored = before_->stored;
    return record.Encode() != before_->Encode();
  }

  // The table's ids of the files that are copied again only because they have lost rows.
  Result<Ids> FindThinned(const publish::Change& change) {
    Ids thinned;
    if (!before_ || !target_.lineage || !target_.lineage->files_serve) return thinned;
    for (const publish::StagedFile& file : change.files) {
      const Digest* const id = difference_.IdOfUntouched(file.entry.name);
      if (id != nullptr && difference_.IdOfEqual(file.entry.name) == nullptr)
        thinned[file.entry.name] = *id;
    }
    // Only the source's commits tell whether rows that one had lost have come back.
    const auto had_lost = [&](const auto& file) { return difference_.HadLostRows(file.first); };
    if (std::ranges::none_of(thinned, had_lost)) return thinned;
    LACUNA_ASSIGN(const Commits commits, ReadCommits());
    std::set<std::string> added;
    for (const SourceCommit& commit : commits.value_or(std::vector<SourceCommit>())) {
      for (const SourceCommit::File& file : commit.added) added.insert(file.name);
    }
    std::erase_if(thinned, [&](const auto& file) {
      return had_lost(file) && (!commits || added.contains(file.first));
    });
    return thinned;
  }

  void NoteDeletions(bool some_thinned, publish::Change& change) const {
    const bool is_noted = root_.properties.contains(format::kThinnedAtProperty);
    if (!is_noted && !(target_.lineage && difference_.HasFormerName())) return;
    if (some_thinned || (!is_noted && !touched_.empty()))
      change.properties[format::kThinnedAtProperty] = std::to_string(some_thinned ? number_ : 0);
  }

  Status NoteRewrites(publish::Change& change) {
    LACUNA_ASSIGN(const Ids thinned, FindThinned(change));
    NoteDeletions(!thinned.empty() || lost_.rows_marked() > 0, change);
    std::map<std::string, Digest> arriving;
    format::Rewrite again;  // files that were merged with one that leaves
    for (const publish::StagedFile& file : change.files) {
      const Digest* old = thinned.contains(file.entry.name)
                              ? &thinned.at(file.entry.name)
                              : difference_.IdOfEqual(file.entry.name);
      if (old != nullptr) again.inputs[file.entry.name] = *old;
      (old == nullptr ? arriving : again.outputs)[file.entry.name] = file.published_id();
    }
    const std::map<std::string, Digest> leaving = difference_.Unwanted();
    format::Rewrite rewrite;
    if (!leaving.empty() && !arriving.empty() && target_.commits_since && before_ &&
        Follows(target_.record.identity)) {
      LACUNA_ASSIGN(const Commits commits, ReadCommits());
      rewrite = TraceRewrites(commits, leaving, arriving);
    }
    // The inputs can't stand in for the outputs if they would be read otherwise today.
    if (target_.lineage && !target_.lineage->files_serve &&
        rewrite.rows == format::Rewrite::Rows::kSame) {
      rewrite.rows = format::Rewrite::Rows::kFewer;
    }
    rewrite.inputs.merge(again.inputs);
    rewrite.outputs.merge(again.outputs);
    change.index_notes.merge(format::NotesOf(rewrite, number_));
    return {};
  }

  publish::Table& table_;
  Store& store_;
  const std::string& url_;
  const Options& options_;
  const publish::Workspace& workspace_;
  std::optional<Ids> given_up_;
  std::optional<publish::Snapshot> head_;
  format::Root root_;    // the head's, or an empty one
  uint64_t number_ = 0;  // of the version to be made, once the head has been read
  std::optional<Record> before_;
  Difference difference_;
  Target target_;
  LostRows lost_{store_};
  bool is_plain_folder_ = false;
  bool tags_differ_ = false;  // see TagsDiffer
  bool is_fitted_ = false;    // if the source is a folder
  UnreadValues unread_;       // likewise
  States states_;
  std::set<std::string> touched_;  // the source's files that the commit adds, takes out or marks
  std::optional<Commits> commits_;
  Takeover takeover_;
  std::vector<std::string> removed_;
};

bool SourceHasMoved(const Error& error) {
  return error.reason == Reason::kSourceChanged || error.reason == Reason::kFileChanged ||
         error.code == Code::kNotFound;
}

Result<bool> NeedsAnother(publish::Table& table, Attempt& committed) {
  if (!committed.record().misfits.empty()) {
    LACUNA_ASSIGN(const std::optional<publish::Snapshot> head, table.Head());
    if (head && MayFitNow(committed.record(), head->root)) return true;
  }
  return committed.MayBeUndone();
}

}  // namespace

Result<Synced> Sync(publish::Table& table, Store& store, const std::string& url, Options options,
                    const publish::Workspace& workspace) {
  std::string last_state;
  std::optional<Ids> given_up;
  std::optional<Synced> made;  // A later failure does not take it back.
  const auto in_spite_of = [&](const Error& error) -> Result<Synced> {
    if (!made) return error;
    workspace.note("the source may have changed since this version, so sync it again: " +
                   error.message);
    return *made;
  };
  for (int count = 1;; ++count) {
    Attempt attempt(table, store, url, options, workspace, given_up);
    const Result<publish::Outcome> outcome = attempt.Run();
    if (outcome.ok()) {
      const bool has_committed = outcome->kind != publish::Outcome::Kind::kUnchanged;
      const bool is_same = made && made->outcome.version.token == outcome->version.token;
      made = {is_same ? made->outcome : *outcome, !attempt.record().misfits.empty()};
      const Result<bool> again =
          has_committed && count < kAttemptsMax ? NeedsAnother(table, attempt) : false;
      if (!again.ok()) return in_spite_of(again.error());
      if (!*again) {
        TellOfMisfits(attempt.record(), workspace);
        return *made;
      }
      options.take_over = false;
      options.is_later_round = true;
      given_up.reset();
      continue;
    }
    const Error& error = outcome.error();
    if (count == kAttemptsMax || error.code == Code::kUnavailable) return in_spite_of(error);
    given_up = attempt.given_up();
    // A snapshot that lacks a file twice will lack it for good.
    const bool stuck = count > 1 && attempt.state() == last_state &&
                       (!last_state.empty() || error.code == Code::kNotFound);
    if ((!SourceHasMoved(error) || stuck) && !attempt.IsOvertaken()) return in_spite_of(error);
    last_state = attempt.state();
  }
}

Result<size_t> CopyShare(publish::Table& table, Store& store, const std::string& url,
                         const Options& options, Share share, const publish::Workspace& workspace) {
  Attempt attempt(table, store, url, options, workspace);
  LACUNA_ASSIGN(publish::PublishRequest request, attempt.Plan());
  std::erase_if(request.inputs, [&](const publish::InputFile& input) {
    return FastHash(input.name) % share.count != share.number - 1;
  });
  request.amend = [](publish::Change&) { return Status(); };
  LACUNA_TRY(publish::UploadShare(table, request,
                                  std::format("{}-of-{}", share.number, share.count), workspace));
  return request.inputs.size();
}

Result<Preview> PreviewSync(publish::Table& table, Store& store, const std::string& url,
                            const Options& options, const publish::Workspace& workspace) {
  Attempt attempt(table, store, url, options, workspace);
  LACUNA_ASSIGN(const publish::PublishRequest request, attempt.Plan());
  LACUNA_ASSIGN(publish::Rehearsal added, publish::Rehearse(table, request, workspace));
  TellOfMisfits(attempt.record(), workspace);
  return attempt.Describe(std::move(added));
}

}  // namespace lacuna::sync
