#include "publish/head/commit.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/clock.h"
#include "format/live.h"
#include "format/new_table.h"
#include "format/rollback.h"
#include "format/rules_since.h"
#include "net/append.h"
#include "publish/head/channel.h"
#include "publish/head/zones.h"

namespace lacuna::publish {
namespace {

constexpr auto kContentionPatience = std::chrono::minutes(10);
constexpr Duration kBackOffMin = std::chrono::milliseconds(10);
constexpr Duration kBackOffMax = std::chrono::milliseconds(500);
constexpr Duration kShortDraft = std::chrono::milliseconds(200);

Status Upload(Table& table, const Draft& draft) {
  const std::string root = draft.root.Encode();
  std::vector<std::string_view> metadata = {root};
  for (const format::PagePtr& page : draft.pages) metadata.emplace_back(page->bytes());
  return table.tier().PutMetadata(table.name(), metadata);
}

// The version that this id made, if it has made one. The origins confirm it first.
Result<std::optional<net::Version>> FindCommit(Table& table, const std::string& commit_id) {
  Result<std::optional<net::Version>> found = table.tier().FindCommit(table.name(), commit_id);
  if (!found.ok() && found.error().reason == Reason::kNoSuchTable) return std::nullopt;
  return found;
}

Error InDoubt(const Error& cause, const std::string& commit_id) {
  return Fail(Code::kUnavailable, Reason::kOutcomeUnknown,
              "the commit may or may not have been made ({}). Run the same command again: it "
              "will not be applied twice. The commit's id is {}",
              cause.message, commit_id);
}

Result<Outcome> SendAppend(Table& table, const Snapshot& head, const std::string& commit_id,
                           std::string change) {
  LACUNA_ASSIGN(net::AppendReply reply,
                table.tier().Append({head.version.token, commit_id, "", std::move(change)}));
  return Outcome{.version = std::move(reply.version), .notes = std::move(reply.notes)};
}

// In order of name, so that two commits never wait for each other.
std::vector<std::shared_ptr<void>> AwaitTurns(std::span<const JointPart> parts, Duration needs) {
  std::set<std::string> names;
  for (const JointPart& part : parts) names.insert(part.table.name());
  std::vector<std::shared_ptr<void>> turns;
  for (const std::string& name : names) {
    std::shared_ptr<void> turn = parts.front().table.tier().AwaitCommitTurn(name, needs);
    if (!turn) break;
    turns.push_back(std::move(turn));
  }
  return turns;
}

using Drafts = std::vector<std::pair<size_t, Draft>>;  // With the place of each one's part.

Status SendDrafts(std::span<const JointPart> parts, const std::string& commit_id, Drafts drafts,
                  bool has_turns, std::vector<Outcome>& outcomes) {
  net::JointCommitRequest request{.commit_id = commit_id};
  for (auto& [index, draft] : drafts) {
    draft.root.commit_id = commit_id;
    LACUNA_TRY(Upload(parts[index].table, draft));
    request.parts.push_back({draft.root.token()});
  }
  // A commit without a turn would land in another's, and a slow one could then lose every race.
  std::vector<std::shared_ptr<void>> turns;
  const auto is_first = [](const auto& draft) { return draft.second.root.number == 1; };
  if (!has_turns && !std::ranges::all_of(drafts, is_first)) turns = AwaitTurns(parts, {});
  LACUNA_ASSIGN(const auto reply, parts.front().table.tier().CommitJointly(request));
  for (size_t i = 0; i < drafts.size(); ++i) {
    const bool ours = reply.versions[i].token == request.parts[i].token;
    outcomes[drafts[i].first] = {ours ? Outcome::Kind::kCommitted : Outcome::Kind::kRepeated,
                                 reply.versions[i]};
  }
  return {};
}

// A turn holds up the table's appends, and a drafter such as a deletion's has work to do for each
// file that is new to it. So it drafts without one for as long as that gets quicker.
void CatchUp(std::span<const JointPart> parts) {
  for (Duration last = Duration::max();;) {
    Duration took{};
    for (const JointPart& part : parts) {
      const Result<std::optional<Snapshot>> head = part.table.Head();
      const Deadline began = Clock::now();
      if (!head || !part.drafter(*head)) return;
      took += Clock::now() - began;
    }
    if (took < kShortDraft || took >= std::exchange(last, took)) return;
  }
}

// It may leave the drafting to an origin, once: `may_append` is cleared then.
Result<std::vector<Outcome>> Attempt(std::span<const JointPart> parts, const std::string& commit_id,
                                     const Recall& recall, bool has_turns, bool& may_append) {
  std::vector<std::optional<Snapshot>> heads(parts.size());
  for (size_t i = 0; i < parts.size(); ++i) {
    LACUNA_ASSIGN(heads[i], parts[i].table.Head());
  }
  LACUNA_ASSIGN(const Recalled earlier, recall(heads));
  for (size_t i = 0; i < parts.size() && !earlier.if_more.ok(); ++i) {
    if (heads[i]) continue;
    // The earlier attempt may have landed between two tables, and made this one.
    LACUNA_ASSIGN(const std::optional<Snapshot> head, parts[i].table.Head());
    if (head) return Fail(Code::kConflict, Reason::kHeadMoved, "the table has just been made");
  }

  std::vector<Outcome> outcomes(parts.size());
  std::vector<std::pair<size_t, Draft>> drafts;
  for (size_t i = 0; i < parts.size(); ++i) {
    const std::optional<Snapshot>& head = heads[i];
    if (const std::optional<Outcome>& outcome = earlier.outcomes[i]) {
      outcomes[i] = *outcome;
      continue;
    }
    Result<std::optional<Draft>> draft = parts[i].drafter(head);
    if (!draft)
      return parts.size() > 1 ? WithContext(parts[i].table.name(), draft.error()) : draft.error();
    if (*draft) {
      LACUNA_TRY(earlier.if_more);
      drafts.emplace_back(i, **std::move(draft));
      LACUNA_ASSIGN(const bool has_new_zones, RecordZones(parts[i].table, drafts.back().second));
      if (has_new_zones) may_append = false;  // An origin's draft would lack them.
      continue;
    }
    // The head's own publisher may have died before it was confirmed. Looking it up confirms it.
    LACUNA_CHECK(head.has_value());
    LACUNA_TRY(FindCommit(parts[i].table, head->version.commit_id));
    outcomes[i] = {Outcome::Kind::kUnchanged, head->version};
  }
  if (drafts.empty()) return outcomes;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (outcomes[i].kind != Outcome::Kind::kUnchanged || !parts[i].check_unchanged) continue;
    if (const Status status = parts[i].check_unchanged(heads[i]); !status.ok())
      return WithContext(parts[i].table.name(), status.error());
  }

  if (const std::optional<Snapshot>& head = heads.front();
      head && std::exchange(may_append, false)) {
    std::string change = parts.front().as_append(head->root);
    if (!change.empty() && drafts.front().second.root.columns == head->root.columns) {
      LACUNA_ASSIGN(outcomes.front(),
                    SendAppend(parts.front().table, *head, commit_id, std::move(change)));
      outcomes.front().notes.clear();  // The drafter has told them.
      return outcomes;
    }
  }
  LACUNA_TRY(SendDrafts(parts, commit_id, std::move(drafts), has_turns, outcomes));
  return outcomes;
}

}  // namespace

Draft DraftAfter(const Table& table, const std::optional<Snapshot>& head) {
  format::Root root;
  if (head) {
    root = head->root;
    root.parent = head->version.token.root;
  } else {
    root.table = table.name();
    root.uuid = HexEncode(RandomBytes(16));
  }
  ++root.number;
  root.time_unix_us = WallMicros();
  root.publisher = table.publisher();
  root.files_added = 0;
  root.files_removed = 0;
  root.remarks.clear();
  if (const std::optional<net::Version> last = table.dropped(); last && !head) {
    root.uuid = last->uuid;
    root.number = last->token.number + 1;
    root.parent = last->token.root;
    root.remarks[format::kNewTableRemark] = "";
    root.properties[format::kFirstVersionProperty] = std::to_string(root.number);
  }
  if (!head) format::MarkUpgraded(root);
  format::MarkNoRollback(root, head ? &head->root : nullptr);
  return {std::move(root), {}};
}

Draft DraftRollback(const Table& table, const std::optional<Snapshot>& head,
                    const format::Root& earlier) {
  Draft draft = DraftAfter(table, head);
  draft.root.columns = earlier.columns;
  // `earlier` may be of another table of this name, whose drop was undone.
  draft.root.next_column_id = std::max(draft.root.next_column_id, earlier.next_column_id);
  draft.root.dropped_columns = earlier.dropped_columns;
  // Going back must not let files out that the user has since asked to keep in, nor versions
  // expire, nor earlier releases publish again.
  auto later = head ? head->root.properties : earlier.properties;
  draft.root.properties = earlier.properties;
  for (const char* const key :
       {kSpreadProperty, format::kLiveProperty, format::kRulesSinceProperty}) {
    draft.root.properties.erase(key);
    draft.root.properties.insert(later.extract(key));
  }
  RestampChannels(head ? head->root : format::Root(), draft.root);
  draft.root.tree = earlier.tree;
  format::MarkRollback(draft.root, earlier.number);
  return draft;
}

std::string NewCommitId() { return HexEncode(RandomBytes(16)); }

Result<std::optional<Outcome>> TryAppend(const JointPart& part, const Snapshot& head,
                                         const std::string& commit_id) {
  std::string change = part.as_append ? part.as_append(head.root) : "";
  if (change.empty()) return std::nullopt;
  Result<Outcome> outcome = SendAppend(part.table, head, commit_id, std::move(change));
  if (outcome.ok()) return *std::move(outcome);
  const Error& error = outcome.error();
  if (error.reason == Reason::kHeadMoved) return std::nullopt;
  return error.reason == Reason::kOutcomeUnknown ? InDoubt(error, commit_id) : error;
}

Result<Outcome> Commit(Table& table, const std::string& commit_id, const Drafter& drafter) {
  const JointPart part{table, drafter};
  const auto recall = [&](std::span<const std::optional<Snapshot>> heads) -> Result<Recalled> {
    Recalled recalled{.outcomes = {std::nullopt}};
    if (!heads.front()) return recalled;
    LACUNA_ASSIGN(const std::optional<net::Version> made, FindCommit(table, commit_id));
    if (made) recalled.outcomes.front() = Outcome{Outcome::Kind::kRepeated, *made};
    return recalled;
  };
  LACUNA_ASSIGN(const std::vector<Outcome> outcomes, CommitJointly({&part, 1}, commit_id, recall));
  return outcomes.front();
}

Result<std::vector<Outcome>> CommitJointly(std::span<const JointPart> parts,
                                           const std::string& commit_id, const Recall& recall) {
  const Deadline deadline = After(kContentionPatience);
  // Most commits meet no other, so only one that has lost a race drafts in its turn.
  std::vector<std::shared_ptr<void>> turns;
  bool may_append = parts.size() == 1 && parts.front().as_append;
  for (Duration wait = kBackOffMin; Clock::now() < deadline;
       wait = std::min(wait * 2, kBackOffMax)) {
    const Deadline began = Clock::now();
    Result<std::vector<Outcome>> outcome =
        Attempt(parts, commit_id, recall, !turns.empty(), may_append);
    if (!outcome.ok() && outcome.error().reason == Reason::kOutcomeUnknown) {
      return InDoubt(outcome.error(), commit_id);
    }
    if (outcome.ok()) return outcome;
    const auto is_freed = [&](const JointPart& part) {
      return part.table.IsHeadFreed(outcome.error());
    };
    if (outcome.error().reason != Reason::kHeadMoved && std::ranges::none_of(parts, is_freed))
      return outcome;
    // If it lost in its turn, that may have been too short.
    const Duration needs = turns.empty() ? Duration() : 2 * (Clock::now() - began);
    turns.clear();
    // A turn would hold back its own append.
    if (!may_append) {
      if (Clock::now() - began >= kShortDraft) CatchUp(parts);
      turns = AwaitTurns(parts, needs);
    }
    if (turns.empty()) SleepFor(Jitter(wait), {});
  }
  return Fail(Code::kConflict, Reason::kContended,
              "other commits to '{}'{} kept getting there first for {}; nothing was committed, so "
              "run the command again",
              parts.front().table.name(), parts.size() > 1 ? " or the other tables" : "",
              kContentionPatience);
}

}  // namespace lacuna::publish
