#include "publish/head/commit.h"

#include <algorithm>
#include <chrono>
#include <string_view>

#include "base/bytes.h"
#include "base/clock.h"
#include "format/new_table.h"
#include "format/rollback.h"

namespace lacuna::publish {
namespace {

constexpr auto kContentionPatience = std::chrono::minutes(10);
constexpr Duration kBackOffMin = std::chrono::milliseconds(10);
constexpr Duration kBackOffMax = std::chrono::milliseconds(500);

Status Upload(Table& table, const Draft& draft) {
  const std::string root = draft.root.Encode();
  std::vector<std::string_view> metadata = {root};
  for (const format::PagePtr& page : draft.pages) metadata.emplace_back(page->bytes());
  return table.tier().PutMetadata(table.name(), metadata);
}

Result<std::vector<net::Version>> Send(net::Tier& tier, const net::JointCommitRequest& request) {
  LACUNA_ASSIGN(net::JointCommitReply reply, tier.CommitJointly(request));
  return std::move(reply.versions);
}

// The version that this id made, if it has made one. The origins confirm it first.
Result<std::optional<net::Version>> FindCommit(Table& table, const std::string& commit_id) {
  Result<std::optional<net::Version>> found = table.tier().FindCommit(table.name(), commit_id);
  if (!found.ok() && found.error().reason == Reason::kNoSuchTable) return std::nullopt;
  return found;
}

Result<std::vector<Outcome>> Attempt(std::span<const JointPart> parts, const std::string& commit_id,
                                     const Recall& recall) {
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

  net::JointCommitRequest request{.commit_id = commit_id};
  for (auto& [index, draft] : drafts) {
    draft.root.commit_id = commit_id;
    LACUNA_TRY(Upload(parts[index].table, draft));
    request.parts.push_back({draft.root.token()});
  }
  LACUNA_ASSIGN(const auto versions, Send(parts.front().table.tier(), request));
  for (size_t i = 0; i < drafts.size(); ++i) {
    const bool ours = versions[i].token == request.parts[i].token;
    outcomes[drafts[i].first] = {ours ? Outcome::Kind::kCommitted : Outcome::Kind::kRepeated,
                                 versions[i]};
  }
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
  // Going back must not let files out that the user has since asked to keep in.
  auto spread = draft.root.properties.extract(kSpreadProperty);
  draft.root.properties = earlier.properties;
  draft.root.properties.erase(kSpreadProperty);
  draft.root.properties.insert(std::move(spread));
  draft.root.tree = earlier.tree;
  format::MarkRollback(draft.root, earlier.number);
  return draft;
}

std::string NewCommitId() { return HexEncode(RandomBytes(16)); }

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
  const auto name = [](const JointPart& part) { return part.table.name(); };
  Table& first = std::ranges::min_element(parts, {}, name)->table;
  // Most commits meet no other, so only one that has lost a race queues.
  std::shared_ptr<void> turn;
  for (Duration wait = kBackOffMin; Clock::now() < deadline;
       wait = std::min(wait * 2, kBackOffMax)) {
    Result<std::vector<Outcome>> outcome = Attempt(parts, commit_id, recall);
    if (!outcome.ok() && outcome.error().reason == Reason::kOutcomeUnknown) {
      return Fail(Code::kUnavailable, Reason::kOutcomeUnknown,
                  "the commit may or may not have been made ({}). Run the same command again: it "
                  "will not be applied twice. The commit's id is {}",
                  outcome.error().message, commit_id);
    }
    if (outcome.ok()) return outcome;
    const auto is_freed = [&](const JointPart& part) {
      return part.table.IsHeadFreed(outcome.error());
    };
    if (outcome.error().reason != Reason::kHeadMoved && std::ranges::none_of(parts, is_freed))
      return outcome;
    turn.reset();
    turn = first.tier().AwaitCommitTurn(first.name());
    if (!turn) SleepFor(Jitter(wait), {});
  }
  return Fail(Code::kConflict, Reason::kContended,
              "other commits to '{}'{} kept getting there first for {}; nothing was committed, so "
              "run the command again",
              parts.front().table.name(), parts.size() > 1 ? " or the other tables" : "",
              kContentionPatience);
}

}  // namespace lacuna::publish
