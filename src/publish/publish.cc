#include "publish/publish.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "format/new_table.h"
#include "net/placement.h"
#include "publish/command/publication.h"
#include "publish/leftovers.h"
#include "publish/upgrade.h"

namespace lacuna::publish {

Result<Outcome> Publish(Table& table, const PublishRequest& request, const Workspace& workspace) {
  Publication publication(table, request, workspace);
  LACUNA_TRY(publication.Prepare());
  const bool named = !request.commit_id.empty();
  const std::optional<Digest> job = publication.JobDigest();
  std::vector<std::string> interrupted;
  if (const auto& head = publication.head(); job && head && publication.RemovesUnknown()) {
    LACUNA_ASSIGN(interrupted, FindOpenRuns(table, *job, format::FirstVersionNumber(head->root)));
    if (!interrupted.empty()) publication.PassOverUnknown();
  }
  const auto run = [&](const Digest& contents) {
    const Digest words = publication.CommandDigest();
    Run own(net::kCommitVerb, request.commit_id, words, contents);
    if (job) own.JoinJob(*job, interrupted);
    for (const auto& reading : publication.OtherReadings())
      own.AlsoKnowAs(words, publication.ContentsDigest(reading));
    return own;
  };
  // What stands in the way of a retry may be its own first attempt, or a later correction of it.
  LACUNA_ASSIGN(const bool retry, request.amend ? Result<bool>(false) : run({}).MayBeRetry(table));
  if (!retry) {
    LACUNA_TRY(publication.CheckEarly());
  }

  ResumeLog log(workspace, table.name(), table.tier().StageOf(table.name()),
                publication.PathsDigest());

  const auto should_upload = [&](const StagedFile& file) -> Result<bool> {
    if (retry && named) return publication.UploadsAgain(file);
    if (retry) return true;
    LACUNA_ASSIGN(const bool is_new, publication.CheckEarly(file));
    return is_new ? Result<bool>(true) : publication.UploadsAgain(file);
  };
  const FolderMemory memory(workspace, table.name(), publication.PathsDigest());
  LACUNA_TRY(publication.Recall(memory));
  LACUNA_TRY(publication.StartSpreading());
  Problems bad_files;
  LACUNA_TRY(publication.StageInputs({.should_upload = should_upload, .log = &log}, bad_files));
  LACUNA_TRY(bad_files.ToStatus());
  publication.HoldForFollowers();

  publication.StartWriting();
  const Ask ask = publication.AsAsk();
  // A sync finds what is left to do by comparing, so it needs no receipt.
  LACUNA_ASSIGN(Outcome outcome,
                request.amend ? Commit(table, request.commit_id, ask.part.drafter)
                              : CommitOnce(ask, run(publication.ContentsDigest()), workspace,
                                           retry || named ? std::nullopt : publication.head()));
  publication.EndSpread(outcome.version.token.number);
  if (outcome.kind != Outcome::Kind::kCommitted) LACUNA_TRY(publication.CheckMended());
  // A sync has no other record of the files that it found to be unchanged.
  if (!request.amend || outcome.kind != Outcome::Kind::kUnchanged)
    AbandonStages(table, log.Discard());
  EndStagesOf(table, ask.lists);
  if (!request.amend) memory.Keep(publication.files());
  return outcome;
}

Result<Rehearsal> Rehearse(Table& table, const PublishRequest& request,
                           const Workspace& workspace) {
  Publication publication(table, request, workspace);
  LACUNA_TRY(publication.Prepare());
  Problems problems;
  const auto never = [](const StagedFile&) { return false; };
  LACUNA_TRY(publication.StageInputs({.should_upload = never, .keep_going = true}, problems));
  publication.ReadKeysFromDisk();
  Rehearsal rehearsal;
  rehearsal.verdict = publication.DraftOn(publication.head(), problems).status();

  // Jobs are tried before the upgrade, so a dry run goes on without it.
  if (const std::optional<Snapshot>& head = publication.head()) {
    const Status may_follow = CheckNeedsNoUpgrade(table, head->root, request.typed);
    if (!may_follow.ok()) workspace.note("a real run would say: " + may_follow.error().message);
  }
  rehearsal.files_read = publication.files().size();
  if (!rehearsal.verdict.ok() && !request.keys.upsert_by.empty()) return rehearsal;
  LACUNA_ASSIGN(const std::vector<const StagedFile*> added, publication.NewFiles());
  for (const StagedFile* file : added) {
    ++rehearsal.files_new;
    rehearsal.rows += file->entry.live_rows();
    rehearsal.bytes += file->entry.size;
  }
  LACUNA_ASSIGN(const net::Membership tier, table.tier().GetMembership());
  rehearsal.bytes_with_copies = rehearsal.bytes * net::Placement(tier.members).copies();
  return rehearsal;
}

Status DiscardStagedList(const Path& list) {
  const Result<FileInfo> info = PosixFileSystem().Stat(list);
  if (!info.ok() || info->size == 0) return {};
  LACUNA_ASSIGN(const auto file, PosixFileSystem().Open(list, OpenMode::kRead));
  LACUNA_ASSIGN(const std::string start, file->ReadString(0, std::min<uint64_t>(info->size, 1024)));
  if (DecodeStagedList(start).table.empty()) {
    return Fail(Code::kInvalid, Reason::kNotAStagedList,
                "--stage would overwrite {}; give it the name of a new file", list.string());
  }
  return PosixFileSystem().Remove(list);
}

Result<size_t> Stage(Table& table, const PublishRequest& request, const Path& list,
                     const Workspace& workspace) {
  // The list's commit ends the stage of this name, which would otherwise keep the files for days.
  const std::string list_id = NewListId();
  table.tier().SetStage(table.name(), list_id);
  Publication publication(table, request, workspace);
  LACUNA_TRY(publication.Prepare());
  LACUNA_TRY(publication.basis_status());
  ResumeLog log(workspace, table.name(), table.tier().StageOf(table.name()),
                publication.PathsDigest());
  // Names and types are judged by the commit, which may remove what is in their way.

  const auto should_upload = [](const StagedFile&) { return true; };
  if (request.spread.value_or(false)) {
    LACUNA_TRY(publication.StartSpreading());
  }
  Problems problems;
  LACUNA_TRY(publication.StageInputs({.should_upload = should_upload, .log = &log}, problems));
  LACUNA_TRY(problems.ToStatus());
  LACUNA_TRY(publication.CheckFitsOneList());

  StagedListEncoder encoder;
  std::string bytes = StagedListEncoder::Begin(table.name());
  for (const StagedFile& file : publication.files()) bytes += encoder.Add(file);
  for (const StagedOption& option : publication.Options()) bytes += StagedListEncoder::Add(option);
  const std::optional<Snapshot>& head = publication.head();
  const format::Token seen = head ? head->version.token : format::Token();
  bytes +=
      StagedListEncoder::End(list_id, seen.number, publication.files(),
                             publication.asked_removals(), publication.typed().words, seen.root);
  LACUNA_TRY(PosixFileSystem().WriteFile(AbsolutePath(list), bytes));
  publication.HoldForFollowers();
  publication.LeaveSpreadOpen();
  table.tier().TakeOpenStages();  // The list's must outlast this command.
  AbandonStages(table, log.Discard());
  return publication.files().size();
}

Result<StagedChange> LoadStagedChange(Table& table, const std::vector<Path>& lists,
                                      std::vector<GivenList> others, const Workspace& workspace) {
  const PublishRequest request{.staged_lists = lists, .other_lists = std::move(others)};
  std::shared_ptr<Publication> publication;
  LACUNA_TRY(table.OnLiveHead([&] {
    publication = std::make_shared<Publication>(table, request, workspace);
    return publication->Prepare();
  }));
  publication->StartWriting();
  StagedChange change{publication->AsAsk(), publication->ListsDigest()};
  // This also keeps the publication alive for the drafter.
  change.ask.part.check_unchanged = std::bind_front(&Publication::CheckHead, publication);
  return change;
}

}  // namespace lacuna::publish
