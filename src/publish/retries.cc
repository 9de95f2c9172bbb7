#include "publish/retries.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "format/new_table.h"
#include "format/rules_since.h"
#include "format/tree/tree.h"
#include "publish/head/history.h"

namespace lacuna::publish {
namespace {

constexpr size_t kNewIdBytes = 8;

using Head = std::optional<Snapshot>;

// What has become of a table since some version, from the least to the most.
enum class Since : uint8_t { kUpkeep, kAppends, kOtherCommits };

// It stops looking once it has found `enough`.
Result<Since> CommitsSince(Table& table, uint64_t number, const net::Version& head, Since enough) {
  constexpr format::Effects kOfAppends = format::kMergesFiles | format::kAppendsFiles;
  if (head.token.number <= number) return Since::kUpkeep;
  const format::Effects too_much = ~(enough == Since::kAppends ? format::kMergesFiles : kOfAppends);
  format::Effects effects = format::EffectsOf(head.operation);
  if (!format::HasAny(effects, too_much)) {
    LACUNA_ASSIGN(const auto earlier,
                  EffectsBetween(table, number, head.token.number - 1, too_much));
    effects |= earlier;
  }
  if (format::HasOnly(effects, format::kMergesFiles)) return Since::kUpkeep;
  return format::HasOnly(effects, kOfAppends) ? Since::kAppends : Since::kOtherCommits;
}

// As opposed to a failure to find out.
bool IsRefusal(const Error& error) {
  if (error.reason == Reason::kUnknownFormat) return false;  // The table needs its upgrade.
  return error.code == Code::kConflict || error.code == Code::kInvalid ||
         error.code == Code::kNotFound || error.code == Code::kStale;
}

// Whether a name or folder that the command removes has a file which the `earlier` run did not
// leave there. If its version has expired, any that was written since may be one.
Result<bool> HasRemovedNameAgain(const Ask& ask, const Snapshot& head,
                                 const net::Version& earlier) {
  if (!ask.removed_names) return false;
  Table& table = ask.part.table;
  LACUNA_ASSIGN(const std::set<std::string> removed, ask.removed_names(head.root));
  const std::vector<std::string> names(removed.begin(), removed.end());
  LACUNA_ASSIGN(const auto now, format::FindFiles(head.root.tree, table, names));
  std::vector<std::optional<format::NamedFile>> then(names.size());
  if (!earlier.expired) {
    LACUNA_ASSIGN(const Snapshot left, table.Open(earlier));
    LACUNA_ASSIGN(then, format::FindFiles(left.root.tree, table, names));
  }
  for (size_t i = 0; i < names.size(); ++i) {
    if (!now[i] || (then[i] && then[i]->id == now[i]->id)) continue;
    if (!earlier.expired || now[i]->entry.written_at > earlier.token.number) return true;
  }
  return false;
}

Result<bool> HasAllFiles(const Ask& ask, const format::Root& root) {
  const auto keys = std::views::keys(ask.files);
  const std::vector<std::string> names(keys.begin(), keys.end());
  LACUNA_ASSIGN(const auto found, format::FindFiles(root.tree, ask.part.table, names));
  return std::ranges::equal(found, ask.files, [](const auto& named, const auto& file) {
    return named && named->id == file.second;
  });
}

// Whether the command, taken as a new one, would find nothing left to do. It may be refused for
// that, as when a file that it removes is gone.
Result<bool> IsDone(const Ask& ask, const Snapshot& head, const net::Version& earlier) {
  LACUNA_ASSIGN(const bool stands, ask.still_stands ? ask.still_stands(head) : false);
  if (stands) return true;
  const Result<std::optional<Draft>> again = ask.part.drafter(head);
  if (again.ok()) return !again->has_value();
  if (!IsRefusal(again.error())) return again.error();
  LACUNA_ASSIGN(const bool would_remove, HasRemovedNameAgain(ask, head, earlier));
  if (would_remove) return false;
  return HasAllFiles(ask, head.root);
}

bool HasRequest(const Ask& ask, const net::Receipt& earlier) {
  return earlier.request == ask.request ||
         (ask.is_other_reading && ask.is_other_reading(earlier.request));
}

// Whether a run without an id can only be the retry of the one that made that version.
Result<bool> IsPlainRetry(const Ask& ask, const Snapshot& head, const net::Version& earlier) {
  if (ask.may_read_the_clock) return IsDone(ask, head, earlier);
  const uint64_t number = earlier.token.number;
  const Since too_much = ask.reaches_later_rows ? Since::kAppends : Since::kOtherCommits;
  LACUNA_ASSIGN(const Since since, CommitsSince(ask.part.table, number, head.version, too_much));
  if (since == Since::kUpkeep) return true;
  if (since >= too_much) return IsDone(ask, head, earlier);
  LACUNA_ASSIGN(const bool was_appended_again, HasRemovedNameAgain(ask, head, earlier));
  return was_appended_again ? IsDone(ask, head, earlier) : true;
}

Result<bool> IsSameRequest(const Ask& ask, const Snapshot& head, const net::Receipt& earlier,
                           const net::Version& version) {
  // Commits of 0.2.0 have no record of their request.
  if (earlier.request.empty() && !ask.crosses_drops) return IsDone(ask, head, version);
  if (!HasRequest(ask, earlier)) return false;
  if (ask.settings.empty() || version.expired) return true;
  LACUNA_ASSIGN(Snapshot then, ask.part.table.Open(version));
  return std::ranges::all_of(ask.settings, [&](const auto& setting) {
    return then.root.properties[setting.first] == setting.second;
  });
}

// An earlier table's versions show again after an undo or a restore, but its runs are not this
// one's.
uint64_t FirstOwnVersion(const Ask& ask, const Head& head) {
  if (!head) return UINT64_MAX;
  return ask.crosses_drops ? 0 : format::FirstVersionNumber(head->root);
}

// A backup without receipts does not say which runs were interrupted, so a restore leaves them all
// open. A command that equals one of those is its retry or a new one, and only the user knows.
Status CheckWasInterrupted(const Ask& ask, const Snapshot& head, const net::Receipt& earlier,
                           const net::Version& version) {
  Table& table = ask.part.table;
  const net::ReceiptsRequest request{.verb = net::kUnreceiptedVerb, .id = net::kUnreceiptedVerb};
  LACUNA_ASSIGN(const net::ReceiptsReply reply, table.tier().Receipts(table.name(), request));
  if (!reply.receipt || earlier.number > reply.receipt->number) return {};
  if (earlier.number == head.root.number) {  // Otherwise a new command would print another token.
    LACUNA_ASSIGN(const bool ends_alike, IsDone(ask, head, version));
    if (ends_alike) return {};
  }
  return Fail(Code::kConflict, Reason::kRetryUndone,
              "nothing was changed: the same command made {}@{}, and the backup that was restored "
              "does not say whether that run was interrupted. To do it again, add `--id {}`. If "
              "this is that run's retry, add `--id {}`, which only prints its outcome "
              "[retry_undone]",
              table.name(), earlier.number, HexEncode(RandomBytes(kNewIdBytes)), earlier.id);
}

Result<Outcome> Repeat(const Ask& ask, const Run& run, const Head& latest,
                       const net::Receipt& earlier, const Workspace& workspace) {
  Table& table = ask.part.table;
  LACUNA_ASSIGN(net::Version version, table.tier().Resolve(table.name(), earlier.number));
  if (!latest || version.dropped || earlier.number < FirstOwnVersion(ask, latest)) {
    if (run.is_named()) return Outcome{Outcome::Kind::kRepeated, std::move(version)};
    return RetryInDoubt(earlier, std::format("made {}@{}, in a table that was then dropped,",
                                             table.name(), earlier.number));
  }
  const Snapshot& head = *latest;
  if (run.is_named()) {
    LACUNA_ASSIGN(const bool is_same, IsSameRequest(ask, head, earlier, version));
    if (!is_same) return IdInUse(table, earlier);
  } else {
    LACUNA_TRY(CheckWasInterrupted(ask, head, earlier, version));
    // An open run is found by its files, and may have had other options.
    const bool is_alike = earlier.request.empty() || HasRequest(ask, earlier) || !ask.lists.empty();
    LACUNA_ASSIGN(const bool is_retry, (is_alike ? IsPlainRetry : IsDone)(ask, head, version));
    if (!is_retry)
      return RetryInDoubt(earlier, std::format("made {}@{}", table.name(), earlier.number));
  }
  if (head.root.number > earlier.number) {
    workspace.note(
        std::format("{} has had later commits, which this retry leaves as they are", table.name()));
  }
  return Outcome{earlier.made_version ? Outcome::Kind::kRepeated : Outcome::Kind::kUnchanged,
                 std::move(version)};
}

using Receipts = std::vector<std::optional<net::Receipt>>;

// Looks for those that are still empty.
Status FindReceipts(std::span<const Ask> asks, std::span<const Head> heads, Run& run,
                    Receipts& receipts) {
  for (size_t i = 0; i < asks.size(); ++i) {
    Table& table = asks[i].part.table;
    if ((!heads[i] && !table.dropped()) || receipts[i]) continue;
    LACUNA_ASSIGN(receipts[i], run.FindEarlier(table, FirstOwnVersion(asks[i], heads[i])));
  }
  return {};
}

// For a --replace-all that has no receipt. A run is known by its files in their order, and releases
// have listed folders in different orders. So this looks for interrupted runs that may have had the
// same files. A run that the user has named is a new one, and settles them.
Status CheckNoReplacementInDoubt(const Ask& ask, const Snapshot& head, Run& run) {
  Table& table = ask.part.table;
  const net::ReceiptsRequest request{.verb = net::kCommitVerb,
                                     .open_with = std::string(net::kSeriesIdPrefix)};
  LACUNA_ASSIGN(const net::ReceiptsReply reply, table.tier().Receipts(table.name(), request));
  for (const net::Receipt& open : reply.open) {
    if (open.number < format::FirstVersionNumber(head.root)) continue;
    LACUNA_ASSIGN(const net::Version made, table.tier().Resolve(table.name(), open.number));
    if (made.operation != "replace-all") continue;
    LACUNA_ASSIGN(const Since since,
                  CommitsSince(table, open.number, head.version, Since::kAppends));
    if (since == Since::kUpkeep) continue;
    // Once its version has expired, only the head can tell, and only while it has those files.
    const bool is_old = open.number < format::RulesSince(head.root).value_or(UINT64_MAX);
    LACUNA_ASSIGN(const Snapshot then, made.expired ? head : table.Open(made));
    LACUNA_ASSIGN(const bool is_alike, made.expired&& is_old ? true : HasAllFiles(ask, then.root));
    if (!is_alike) continue;
    if (!run.is_named()) {
      return Fail(Code::kConflict, Reason::kRetryUndone,
                  "nothing was changed: a --replace-all that may have had these files made {}@{} "
                  "and was interrupted, and there have been changes since. If this is its retry, "
                  "nothing is left to do. To replace all rows again, add `--id {}` [retry_undone]",
                  table.name(), open.number, HexEncode(RandomBytes(kNewIdBytes)));
    }
    run.TakeOver(open.id);
  }
  return {};
}

Result<Recalled> RecallRun(std::span<const Ask> asks, std::span<const Head> heads, Run& run,
                           const Workspace& workspace) {
  Receipts receipts(asks.size());
  const auto find_commit = [&] {
    return std::ranges::find_if(receipts, [](auto& each) { return each && each->made_version; });
  };
  LACUNA_TRY(FindReceipts(asks, heads, run, receipts));
  // The earlier run may have landed between two tables.
  if (find_commit() != receipts.end()) LACUNA_TRY(FindReceipts(asks, heads, run, receipts));

  Recalled recalled{.outcomes = std::vector<std::optional<Outcome>>(asks.size())};
  for (size_t i = 0; i < asks.size(); ++i) {
    if (!receipts[i] && heads[i] && asks[i].replaces_all)
      LACUNA_TRY(CheckNoReplacementInDoubt(asks[i], *heads[i], run));
    if (!receipts[i]) continue;
    LACUNA_ASSIGN(recalled.outcomes[i], Repeat(asks[i], run, heads[i], *receipts[i], workspace));
  }
  if (const auto commit = find_commit(); commit != receipts.end()) {
    const Table& table = asks[commit - receipts.begin()].part.table;
    recalled.if_more =
        run.is_named()
            ? IdInUse(table, **commit)
            : RetryInDoubt(**commit, std::format("made {}@{}", table.name(), (*commit)->number));
  }
  return recalled;
}

// A version records its id and its lists by itself. A table that got none needs receipts.
Status RecordWhatMadeNoVersion(std::span<const Ask> asks, std::span<const Outcome> outcomes,
                               const Run& run) {
  const bool has_version =
      std::ranges::count(outcomes, Outcome::Kind::kCommitted, &Outcome::kind) > 0;
  for (size_t i = 0; i < asks.size(); ++i) {
    Table& table = asks[i].part.table;
    const uint64_t number = outcomes[i].version.token.number;
    if (!has_version) LACUNA_TRY(RecordLists(table, asks[i].lists, number));
    if (asks[i].record) LACUNA_TRY(asks[i].record(outcomes[i]));
    if (!run.is_named() || outcomes[i].kind != Outcome::Kind::kUnchanged) continue;
    const net::Receipt receipt{net::kCommitVerb, run.id(), asks[i].request, number};
    LACUNA_TRY(table.tier().Receipts(table.name(), {.store = receipt}));
  }
  return {};
}

Error NotRecorded(const Error& cause) {
  return Fail(Code::kUnavailable, Reason::kOutcomeUnknown,
              "the origins could not record this command ({}). Run it again: it will not be "
              "applied twice",
              cause.message);
}

}  // namespace

Result<std::vector<Outcome>> CommitOnce(std::span<const Ask> asks, Run run,
                                        const Workspace& workspace) {
  std::vector<JointPart> parts;
  parts.reserve(asks.size());
  for (const Ask& ask : asks) parts.push_back(ask.part);
  const auto recall = [&](std::span<const Head> heads) {
    return RecallRun(asks, heads, run, workspace);
  };
  LACUNA_ASSIGN(std::vector<Outcome> outcomes, CommitJointly(parts, run.id(), recall));
  if (const Status recorded = RecordWhatMadeNoVersion(asks, outcomes, run); !recorded.ok())
    return NotRecorded(recorded.error());
  for (size_t i = 0; i < asks.size(); ++i)
    outcomes[i].open_ids = run.ToSettle(parts[i].table, outcomes[i].version.commit_id == run.id());
  return outcomes;
}

Result<Outcome> CommitOnce(const Ask& ask, Run run, const Workspace& workspace,
                           const std::optional<Snapshot>& clear) {
  if (clear) {
    LACUNA_ASSIGN(std::optional<Outcome> appended, TryAppend(ask.part, *clear, run.id()));
    if (appended) {
      std::ranges::for_each(appended->notes, workspace.note);
      const Status recorded = ask.record ? ask.record(*appended) : Status();
      if (!recorded.ok()) return NotRecorded(recorded.error());
      appended->open_ids = run.ToSettle(ask.part.table, /*changed=*/true);
      return *std::move(appended);
    }
  }
  LACUNA_ASSIGN(std::vector<Outcome> outcomes, CommitOnce({&ask, 1}, std::move(run), workspace));
  return std::move(outcomes.front());
}

Result<net::Version> ResolveForRetry(Table& table, std::string_view version,
                                     const Result<net::Version>& resolved) {
  if (resolved.ok() || resolved.error().reason != Reason::kNoSuchTag) return resolved;
  const std::string name = format::FoldCase(version.substr(version.find('@') + 1));
  LACUNA_ASSIGN(const net::TagList tags, table.tier().Tags());
  const auto tag = std::ranges::find(tags.removed, name, &net::Tag::name);
  if (tag == tags.removed.end()) return resolved;
  const auto token = std::ranges::find(tag->versions, table.name(), &format::Token::table);
  return token == tag->versions.end() ? resolved : table.Resolve(token->ToString());
}

void Settle(Table& table, const Outcome& outcome, const Workspace& workspace) {
  Settle(table, net::kCommitVerb, outcome.open_ids, workspace);
}

Result<bool> OnlyUpkeepSince(Table& table, const net::Version& earlier) {
  LACUNA_ASSIGN(const net::Version latest, table.Resolve(""));
  LACUNA_ASSIGN(const Since since,
                CommitsSince(table, earlier.token.number, latest, Since::kAppends));
  return since == Since::kUpkeep;
}

}  // namespace lacuna::publish
