#include "publish/publish.h"

#include <algorithm>
#include <memory>
#include <set>
#include <unordered_map>
#include <utility>

#include "base/bytes.h"
#include "base/mutex.h"
#include "format/tree/name_prefix.h"
#include "format/tree/tree.h"
#include "net/placement.h"
#include "publish/change.h"
#include "publish/contents.h"
#include "publish/input/stage.h"
#include "publish/input/table_formats.h"
#include "publish/merge/merge_files.h"
#include "publish/rows/deletion.h"
#include "publish/sift.h"
#include "publish/staged_options.h"

namespace lacuna::publish {
namespace {

// A commit may be drafted many times.
Workspace WithoutRepeatedNotes(Workspace workspace) {
  struct Told {
    Mutex mutex;
    std::set<std::string> notes;
  };
  workspace.note = [tell = workspace.note,
                    told = std::make_shared<Told>()](const std::string& note) {
    const MutexLock lock(told->mutex);
    if (told->notes.insert(note).second) tell(note);
  };
  return workspace;
}

Result<StagedList> ReadStagedList(const Path& path) {
  LACUNA_ASSIGN(const std::string bytes, PosixFileSystem().ReadFile(path));
  LACUNA_TRY(CheckStagedListFormat(path, bytes));
  StagedList list = DecodeStagedList(bytes);
  if (list.complete && format::CheckTableName(list.table).ok()) return list;
  return Fail(Code::kInvalid, Reason::kBadStagedList,
              "{} is not a whole list from `lacuna publish --stage`; copy or stage it again",
              path.string());
}

// The state of one command, from finding its files to drafting its version.
class Publication {
 public:
  Publication(Table& table, PublishRequest request, const Workspace& workspace)
      : table_(table), request_(std::move(request)), workspace_(WithoutRepeatedNotes(workspace)) {}

  // Finds the files, and reads the version that removals refer to.
  Status Prepare() {
    LACUNA_TRY(FindInputs());
    for (const Path& list : request_.staged_lists) LACUNA_TRY(ReadList(list));
    LACUNA_ASSIGN(head_, table_.Head());
    if (!head_ && inputs_.empty() && change_.files.empty() && !request_.amend)
      return table_.Resolve("").status();
    start_ = DraftAfter(table_, head_).root;
    if (request_.split_compacted) change_.split = std::bind_front(&Publication::Split, this);
    change_.replace_all = request_.replace_all;
    change_.allow_duplicates = request_.allow_duplicates;
    change_.columns = request_.columns;
    change_.properties = request_.properties;
    change_.remarks = request_.remarks;
    change_.delete_where = request_.delete_where;
    change_.remover = &remover_;
    LACUNA_TRY(ChooseOrder());
    change_.partition_types = request_.partition_types;
    if (!request_.if_latest.empty()) {
      LACUNA_ASSIGN(required_head_, table_.Resolve(request_.if_latest));
    }
    if (!request_.based_on.empty()) {
      LACUNA_ASSIGN(Snapshot basis, table_.Open(request_.based_on));
      change_.based_on = std::move(basis.root);
    }
    return ResolveRemovals(change_.based_on ? change_.based_on->tree : start_.tree);
  }

  // Refuses, before a long upload, what is bound to be refused after it. A command whose files
  // all seem to be in the table may be a retry, which only their bytes can tell.
  Status CheckEarly() {
    std::vector<std::string> names;
    names.reserve(inputs_.size());
    for (const InputFile& input : inputs_) names.push_back(input.name);
    LACUNA_ASSIGN(const auto found, format::FindFiles(start_.tree, table_, names));
    if (std::ranges::all_of(found, [](const auto& named) { return named.has_value(); })) return {};
    LACUNA_TRY(CheckHead(head_));
    if (change_.removals.empty()) return {};
    // Edits of columns may name those of files that have not been read yet.
    const Change removals{
        .removals = change_.removals, .split = change_.split, .based_on = change_.based_on};
    Problems problems;
    std::ignore = DraftChange(table_, head_, removals, workspace_, problems);
    return problems.ToStatus();
  }

  // Fails if the table can't take the file, whatever the command's other files are. False if the
  // table is sure to have it.
  Result<bool> CheckEarly(const StagedFile& file) const {
    if (change_.replace_all || request_.amend || !change_.delete_where.empty()) return true;
    if (!removed_.contains(file.entry.name)) {
      LACUNA_ASSIGN(const auto found,
                    format::FindFiles(start_.tree, table_, {&file.entry.name, 1}));
      if (found.front()) {
        const Change alone{.files = {file}, .allow_duplicates = change_.allow_duplicates};
        LACUNA_ASSIGN(const Arrivals arrivals,
                      SiftFiles(table_, start_.tree, alone, change_.removals));
        if (!arrivals.refused.empty()) return arrivals.refused.front().second;
        if (arrivals.files.empty()) return false;
      }
    }
    if (!removed_.empty()) return true;  // The values that stand in its way may be leaving.
    format::Root root = start_;
    SchemaChange schema(root, [](const format::Column&) { return true; });
    Problems judged_later;
    schema.Edit(change_.columns, {&file, 1}, judged_later);
    LACUNA_TRY(schema.Admit(file));
    return true;
  }

  // The files that a commit on the head would add.
  Result<std::vector<const StagedFile*>> NewFiles() const {
    const format::Tree tree = change_.replace_all ? format::Tree() : start_.tree;
    LACUNA_ASSIGN(Arrivals arrivals, SiftFiles(table_, tree, change_, change_.removals));
    std::erase_if(arrivals.files, [&](const StagedFile* file) { return !CheckEarly(*file).ok(); });
    return std::move(arrivals.files);
  }

  // For --spread, before StageInputs. The spread ends with the publication, unless it is left open.
  Status StartSpreading() {
    if (!request_.spread) return {};
    Spreader::Replaced replaced{.all = change_.replace_all};
    const std::vector<std::string> names(removed_.begin(), removed_.end());
    LACUNA_ASSIGN(const auto found, format::FindFiles(start_.tree, table_, names));
    for (const auto& named : found) {
      if (named) replaced.files.push_back(named->entry.id);
    }
    spreader_.emplace(table_.tier(), table_.name(), std::move(replaced),
                      [this](const StagedFile& file) { return CheckEarly(file).ok(); });
    return {};
  }

  void HoldForFollowers() {
    if (!spreader_ || request_.hold == Duration::zero()) return;
    if (const uint64_t late = spreader_->Hold(request_.hold); late > 0) {
      workspace_.note(std::format("going on, though {} {} still fetching", late,
                                  late == 1 ? "host is" : "hosts are"));
    }
  }

  void LeaveSpreadOpen() {
    if (spreader_) spreader_->LeaveOpen();
  }

  Status StageInputs(StageOptions options, Problems& problems) {
    format::Root renamed = start_;
    Problems judged_later;
    SchemaChange(renamed, {}).Edit({.rename = change_.columns.rename}, {}, judged_later);
    options.root = &renamed;
    options.order = order_;
    options.spreader = spreader_ ? &*spreader_ : nullptr;
    // Other commands take the place of rows, or ask for them twice.
    if (!change_.replace_all && !change_.allow_duplicates && !change_.based_on &&
        change_.delete_where.empty() && !inputs_.empty()) {
      LACUNA_ASSIGN(const bool old, PredatesContentNotes(start_.tree, table_));
      if (old) options.has_unmended = std::bind_front(&Publication::HasRowsOf, this);
    }
    LACUNA_ASSIGN(auto files, StageFiles(table_, inputs_, options, workspace_, problems));
    for (StagedFile& file : files) {
      const std::string source = file.source;
      problems.Check(source, Include(std::move(file)));
    }
    if (request_.amend) request_.amend(change_);
    return {};
  }

  Result<std::optional<Draft>> DraftOn(const std::optional<Snapshot>& head,
                                       Problems& problems) const {
    LACUNA_ASSIGN(std::optional<Draft> draft,
                  DraftChange(table_, head, change_, workspace_, problems));
    if (draft) {
      LACUNA_TRY(CheckHead(head));
    }
    return draft;
  }

  // An id that was used for something else must not pass for a success.
  Status CheckSameCommit(const net::Version& earlier) const {
    if (earlier.expired) return {};
    LACUNA_ASSIGN(const Snapshot snapshot, table_.Open(earlier));
    LACUNA_ASSIGN(const bool same, Reflects(table_, snapshot.root, change_));
    const auto where = snapshot.root.remarks.find(kWhereRemark);
    const bool same_rows =
        (where == snapshot.root.remarks.end() ? "" : where->second) == change_.delete_where;
    return same && same_rows ? Status() : CommitIdInUse(earlier);
  }

  Status CheckStillApplied(const net::Version& earlier) const {
    LACUNA_ASSIGN(const Snapshot latest, table_.Open(""));
    LACUNA_ASSIGN(const bool applied, Reflects(table_, latest.root, change_));
    return applied ? Status() : RetryUndone(earlier);
  }

  // Equal for two runs of the same command on files of the same names.
  Digest CommandDigest() const {
    ByteWriter out;
    out.String(table_.name());
    for (const InputFile& input : inputs_) out.String(input.name);
    for (const Path& list : request_.staged_lists) out.String(list.filename().native());
    for (const std::string& name : request_.remove) out.String("--remove=" + name);
    for (const auto& [name, id] : request_.resolved_removals) out.String("--remove=" + name);
    for (const std::string& name : request_.columns.drop) out.String("--drop-column=" + name);
    for (const std::string& name : request_.columns.add) out.String("--add-column=" + name);
    for (const auto& [from, to] : request_.columns.rename) {
      out.String(std::format("--rename-column={}={}", from, to));
    }
    if (!request_.delete_where.empty()) out.String("--delete-where=" + request_.delete_where);
    // With no files, these are all that tells one command from another.
    if (inputs_.empty() && request_.staged_lists.empty()) {
      for (const auto& [name, type] : request_.partition_types)
        out.String(std::format("{}={}", name, type));
      for (const auto& [key, value] : request_.properties)
        out.String(std::format("{}={}", key, value));
      if (request_.sort_by || request_.row_group_rows != 0)
        out.String("--sort-by=" + order_.Text());
    }
    out.U8(request_.replace_all ? 1 : 0);
    return Sha256(out.view());
  }

  Digest ContentsDigest() const {
    ByteWriter out;
    for (const StagedFile& file : change_.files) {
      out.String(file.entry.name);
      out.Hash(file.published_id());
      for (const auto& value : file.entry.partition) out.String(value.text.value_or(""));
    }
    return Sha256(out.view());
  }

  // Equal for two runs on the same paths, even if a bad file was taken out between them.
  Digest PathsDigest() const {
    ByteWriter out;
    out.String(table_.name());
    for (const Path& path : request_.paths) out.String(AbsolutePath(path).native());
    out.Raw(request_.inputs_source);
    out.Raw(order_.Text());
    return Sha256(out.view());
  }

  // Until this is called, drafts name split files that nobody has written.
  void StartWriting() {
    writing_ = true;
    remover_.StartWriting();
  }

  // All of the change but its files, as it would be read at any later time.
  StagedOptions Options() const {
    PublishRequest resolved = request_;
    for (const Removal& removal : change_.removals)
      resolved.resolved_removals[removal.name] = removal.id;
    if (required_head_) resolved.if_latest = required_head_->token.ToString();
    if (change_.based_on) resolved.based_on = change_.based_on->token().ToString();
    return OptionsOf(resolved);
  }

  bool sorts() const { return !order_.keys.empty(); }
  const std::optional<Snapshot>& head() const { return head_; }
  const std::vector<StagedFile>& files() const { return change_.files; }

 private:
  Status ChooseOrder() {
    const SortOrder known = SortOrder::Of(start_.properties);
    order_ = known;
    // A list that was staged with --sort-by speaks for the command that staged it.
    for (const StagedFile& file : change_.files) {
      if (!file.order.keys.empty()) order_ = file.order;
    }
    order_.keys = request_.sort_by.value_or(order_.keys);
    if (order_.keys.empty() && request_.row_group_rows != 0) {
      return Fail(Code::kInvalid, Reason::kNoOrder,
                  "the table has no order, so --row-group-rows needs --sort-by");
    }
    if (order_.keys.empty() || request_.row_group_rows != 0)
      order_.row_group_rows = request_.row_group_rows;
    if (order_ != known) change_.properties.merge(order_.Properties());
    return {};
  }

  Result<bool> HasRowsOf(const StagedFile& file) {
    if (file.entry.rows == 0 || removed_.contains(file.entry.name)) return false;
    const MutexLock lock(contents_mutex_);
    if (!contents_) {
      LACUNA_ASSIGN(Contents contents, Contents::Open(start_.tree, table_, removed_));
      contents_.emplace(std::move(contents));
    }
    LACUNA_TRY(contents_->Load({&file.entry.id, 1}));
    LACUNA_ASSIGN(const std::optional<Twin> twin,
                  contents_->Find({file.entry.name, file.entry.id},
                                  Place::Of(file.entry.partition, file.source)));
    return twin.has_value();
  }

  Status FindInputs() {
    LACUNA_ASSIGN(FoundFiles found, FindInputFiles(request_.paths, request_.base));
    for (const std::string& note : NotesOn(found)) workspace_.note(note);
    inputs_ = std::move(found.files);
    if (!request_.plain_files) {
      TableFormatGuard guard;
      for (const InputFile& input : inputs_) LACUNA_TRY(guard.Check(input.absolute_path));
    }
    inputs_.insert(inputs_.end(), request_.inputs.begin(), request_.inputs.end());
    return {};
  }

  Status ReadList(const Path& path) {
    LACUNA_ASSIGN(StagedList list, ReadStagedList(path));
    if (list.table != table_.name()) {
      return Fail(Code::kInvalid, Reason::kBadStagedList,
                  "{} was staged for the table '{}', not '{}'", path.string(), list.table,
                  table_.name());
    }
    if (const Status added = AddOptions(list.options, request_); !added.ok()) {
      return WithContext(path.native(), added.error());
    }
    for (StagedFile& file : list.files) {
      if (const Status added = Include(std::move(file)); !added.ok()) {
        return WithContext(path.native(), added.error());
      }
    }
    return {};
  }

  Status Include(StagedFile file) {
    const auto [earlier, first] = included_.emplace(file.entry.name, file.published_id());
    if (earlier->second != file.published_id()) {
      return Fail(Code::kInvalid, Reason::kDuplicateName,
                  "two different files are staged under the name '{}'; stage them with --base",
                  file.entry.name);
    }
    if (first) change_.files.push_back(std::move(file));
    return {};
  }

  // A folder stands for every file published below it, even one that is now merged elsewhere.
  Result<std::vector<std::string>> Expand(const format::Tree& tree, const std::string& name) const {
    std::vector<std::string> below;
    if (name.ends_with('/')) {
      LACUNA_ASSIGN(const auto candidates, format::NamesWithPrefix(tree, table_, name));
      LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table_, candidates));
      for (size_t i = 0; i < found.size(); ++i) {
        if (found[i]) below.push_back(candidates[i]);
      }
    }
    if (below.empty()) below.push_back(name);
    return below;
  }

  Status ResolveRemovals(const format::Tree& tree) {
    for (const std::string& name : request_.remove) {
      LACUNA_ASSIGN(const std::vector<std::string> names, Expand(tree, name));
      removed_.insert(names.begin(), names.end());
    }
    const std::vector<std::string> names(removed_.begin(), removed_.end());
    LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table_, names));
    for (size_t i = 0; i < names.size(); ++i) {
      const auto& named = found[i];
      change_.removals.push_back({names[i], named ? std::optional(named->id) : std::nullopt});
    }
    for (const auto& [name, id] : request_.resolved_removals) {
      if (removed_.insert(name).second) change_.removals.push_back({name, id});
    }
    return {};
  }

  // Results are kept, since a commit may be drafted many times.
  Result<format::FooterPtr> Split(const format::FileEntry& merged, std::span<const Part> parts) {
    LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table_.Footers({&merged, 1}));
    if (IsMixed(*footers.front())) {
      if (!writing_) return remover_.RemoveParts(footers.front(), parts);
      ByteWriter key;
      key.Hash(merged.id);
      for (const Part& part : parts) key.String(part.name);
      format::FooterPtr& written = splits_[Sha256(key.view())];
      if (!written) {
        LACUNA_ASSIGN(written, remover_.RemoveParts(footers.front(), parts));
      }
      return written;
    }
    LACUNA_ASSIGN(const format::MergeOptions options, LeaveOutParts(*footers.front(), parts));
    if (options.omitted.size() == merged.row_groups) return format::FooterPtr();
    LACUNA_ASSIGN(format::FooterPtr planned, format::MergeFooters(footers, options));
    if (!writing_) return planned;
    format::FooterPtr& written = splits_[planned->id()];
    if (!written) {
      LACUNA_ASSIGN(written, MergeFiles(table_, footers, options, workspace_.jobs, workspace_));
    }
    return written;
  }

  Status CheckHead(const std::optional<Snapshot>& head) const {
    if (request_.if_absent && head) {
      return Fail(Code::kConflict, Reason::kTableChanged, "another command has made the table");
    }
    if (!required_head_ || (head && head->version.token == required_head_->token)) return {};
    return Fail(Code::kConflict, Reason::kTableChanged,
                "{} is no longer the latest version, so nothing was committed", request_.if_latest);
  }

  Table& table_;
  PublishRequest request_;  // with the options of its lists
  const Workspace workspace_;
  std::vector<InputFile> inputs_;
  std::optional<Snapshot> head_;  // when the command began
  format::Root start_;            // a draft on top of that
  std::optional<net::Version> required_head_;
  std::set<std::string> removed_;
  std::unordered_map<std::string, Digest> included_;
  Mutex contents_mutex_;
  // Of start_, once it is needed.
  std::optional<Contents> contents_ LACUNA_GUARDED_BY(contents_mutex_);
  bool writing_ = false;
  std::unordered_map<Digest, format::FooterPtr> splits_;  // by what was planned
  RowRemover remover_{table_, workspace_};
  SortOrder order_;
  Change change_;
  std::optional<Spreader> spreader_;
};

}  // namespace

Result<Receipt> Publish(Table& table, const PublishRequest& request, const Workspace& workspace) {
  Publication publication(table, request, workspace);
  LACUNA_TRY(publication.Prepare());
  Receipt receipt;
  std::optional<net::Version> earlier;
  if (request.commit_id.empty()) {
    LACUNA_ASSIGN(receipt.pending, PendingCommit::Load(workspace, publication.CommandDigest()));
  } else {
    LACUNA_ASSIGN(earlier, FindCommit(table, request.commit_id));
  }
  // What stands in the way of a retry may be its own first attempt, or a later correction of it.
  const bool retry = earlier || receipt.pending.exists();
  if (!retry) {
    LACUNA_TRY(publication.CheckEarly());
  }

  ResumeLog log(workspace, table.name(), publication.PathsDigest());
  const auto should_upload = [&](const StagedFile& file) -> Result<bool> {
    if (retry) return !earlier;
    LACUNA_ASSIGN(const bool is_new, publication.CheckEarly(file));
    // Even if the table has it: it may be removed and freed before the commit. That is too rare to
    // pay for sorting a whole lake again, and an origin then refuses the commit.
    return is_new || !publication.sorts();
  };
  LACUNA_TRY(publication.StartSpreading());
  Problems bad_files;
  LACUNA_TRY(publication.StageInputs({.should_upload = should_upload, .log = &log}, bad_files));
  LACUNA_TRY(bad_files.ToStatus());
  publication.HoldForFollowers();

  publication.StartWriting();
  std::string id = request.commit_id;
  if (id.empty()) {
    LACUNA_ASSIGN(id, receipt.pending.IdFor(table, workspace, publication.ContentsDigest()));
  }
  LACUNA_ASSIGN(receipt.outcome, Commit(table, id, [&](const std::optional<Snapshot>& head) {
                  Problems problems;
                  return publication.DraftOn(head, problems);
                }));
  if (receipt.outcome.kind == Outcome::Kind::kRepeated && !request.commit_id.empty()) {
    LACUNA_TRY(publication.CheckSameCommit(receipt.outcome.version));
  }
  if (receipt.pending.MadeEarlier(receipt.outcome)) {
    LACUNA_TRY(publication.CheckStillApplied(receipt.outcome.version));
  }
  // A sync has no other record of the files that it found to be unchanged.
  if (!request.amend || receipt.outcome.kind != Outcome::Kind::kUnchanged) log.Discard();
  return receipt;
}

Result<Rehearsal> Rehearse(Table& table, const PublishRequest& request,
                           const Workspace& workspace) {
  Publication publication(table, request, workspace);
  LACUNA_TRY(publication.Prepare());
  Problems problems;
  const auto never = [](const StagedFile&) { return false; };
  LACUNA_TRY(publication.StageInputs({.should_upload = never, .keep_going = true}, problems));
  Rehearsal rehearsal;
  rehearsal.verdict = publication.DraftOn(publication.head(), problems).status();
  rehearsal.files_read = publication.files().size();
  LACUNA_ASSIGN(const std::vector<const StagedFile*> added, publication.NewFiles());
  for (const StagedFile* file : added) {
    ++rehearsal.files_new;
    rehearsal.rows += file->entry.rows;
    rehearsal.bytes += file->entry.size;
  }
  LACUNA_ASSIGN(const net::Membership tier, table.tier().GetMembership());
  rehearsal.bytes_with_copies = rehearsal.bytes * net::Placement(tier.members).copies();
  return rehearsal;
}

Result<size_t> Stage(Table& table, const PublishRequest& request, const Path& list,
                     const Workspace& workspace) {
  // The list replaces an earlier list, and never a file of the user's.
  if (const auto info = PosixFileSystem().Stat(list); info.ok() && info->size > 0) {
    LACUNA_ASSIGN(const auto file, PosixFileSystem().Open(list, OpenMode::kRead));
    LACUNA_ASSIGN(const std::string start,
                  file->ReadString(0, std::min<uint64_t>(info->size, 1024)));
    if (DecodeStagedList(start).table.empty()) {
      return Fail(Code::kInvalid, Reason::kNotAStagedList,
                  "--stage would overwrite {}; give it the name of a new file", list.string());
    }
  }
  Publication publication(table, request, workspace);
  LACUNA_TRY(publication.Prepare());
  ResumeLog log(workspace, table.name(), publication.PathsDigest());
  // Names and types are judged by the commit, which may remove what is in their way.
  const auto always = [](const StagedFile&) { return true; };
  LACUNA_TRY(publication.StartSpreading());
  Problems problems;
  LACUNA_TRY(publication.StageInputs({.should_upload = always, .log = &log}, problems));
  LACUNA_TRY(problems.ToStatus());
  StagedListEncoder encoder;
  std::string bytes = StagedListEncoder::Begin(table.name());
  for (const StagedFile& file : publication.files()) bytes += encoder.Add(file);
  for (const StagedOption& option : publication.Options()) bytes += StagedListEncoder::Add(option);
  LACUNA_TRY(PosixFileSystem().WriteFile(AbsolutePath(list), bytes + StagedListEncoder::End()));
  publication.HoldForFollowers();
  publication.LeaveSpreadOpen();
  log.Discard();
  return publication.files().size();
}

Result<std::string> TableOfStagedList(const Path& list) {
  LACUNA_ASSIGN(StagedList read, ReadStagedList(list));
  return std::move(read.table);
}

Result<StagedChange> LoadStagedChange(Table& table, const std::vector<Path>& lists,
                                      const Workspace& workspace) {
  const auto publication =
      std::make_shared<Publication>(table, PublishRequest{.staged_lists = lists}, workspace);
  LACUNA_TRY(publication->Prepare());
  publication->StartWriting();
  std::string summary = publication->ContentsDigest().Hex();
  for (const StagedOption& option : publication->Options())
    summary += StagedListEncoder::Add(option);
  return StagedChange{
      .drafter =
          [publication](const std::optional<Snapshot>& head) {
            Problems problems;
            return publication->DraftOn(head, problems);
          },
      .digest = Sha256(summary),
      .check_same = std::bind_front(&Publication::CheckSameCommit, publication),
      .check_still_applied = std::bind_front(&Publication::CheckStillApplied, publication)};
}

}  // namespace lacuna::publish
