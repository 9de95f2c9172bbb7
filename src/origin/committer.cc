#include "origin/committer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <set>

#include "format/new_table.h"
#include "format/request.h"
#include "origin/catalog/messages.h"
#include "origin/catalog/recovery.h"
#include "origin/catalog/versions.h"

namespace lacuna::origin {
namespace {

// Each attempt aims this much further past the settled time, or readers who keep settling the
// present through a faster clock could starve a commit.
constexpr int64_t kLeadPerAttemptMs = 50;

// Only a number that is taken rules the commit out for good, since a drop can be undone.
Error HeadMoved(const format::Token& token, const TableState& state) {
  return Fail(token.number <= state.head ? Code::kConflict : Code::kStale, Reason::kHeadMoved,
              "the new version {0}@{1} was not built on the head, which is now {0}@{2}{3}",
              token.table, token.number, state.head, state.dropped() ? " and is dropped" : "");
}

Status CheckCommitId(const std::string& id) {
  if (!id.empty() && id.size() <= net::kCommitIdBytesMax) return {};
  return Fail(Code::kInvalid, Reason::kBadCommitId, "a commit id must have 1 to {} bytes, not {}",
              net::kCommitIdBytesMax, id.size());
}

// No ledger has the state of a table that a restore has yet to release, so no commit matches it.
Error WithheldOrContended(Catalog& catalog, const std::vector<std::string>& tables) {
  const Result<StoreSession> session = catalog.Begin();
  for (const std::string& table : tables) {
    if (!session) break;
    const Result<bool> is_withheld = catalog.Holds(*session, Change().Withhold(table));
    if (!is_withheld || !*is_withheld) continue;
    return Fail(Code::kOverloaded, Reason::kCatalogBusy,
                "a restore of table {} has not finished; wait for it, or run it again", table);
  }
  return Contended("table " + tables.front());
}

}  // namespace

Error Contended(const std::string& what) {
  return Fail(Code::kOverloaded, Reason::kCatalogBusy, "{} keeps changing; try again", what);
}

Error OutcomeUnknown(const std::string& what, const Error& cause) {
  return Fail(Code::kUnavailable, Reason::kOutcomeUnknown,
              "the change to {} may have been made, but can't be confirmed: {}", what,
              cause.message);
}

Status CheckTablesTogether(const std::vector<std::string>& tables) {
  for (const std::string& table : tables) LACUNA_TRY(format::CheckTableName(table));
  if (!tables.empty() && tables.size() <= net::kTablesTogetherMax &&
      std::set(tables.begin(), tables.end()).size() == tables.size()) {
    return {};
  }
  return Fail(Code::kInvalid, Reason::kBadTables, "name 1 to {} tables, each of them once",
              net::kTablesTogetherMax);
}

// An earlier table's versions show again after an undo or a restore, but its ids are not this
// one's.
Result<std::optional<Record>> Committer::Find(const History& history,
                                              const std::string& commit_id) {
  LACUNA_ASSIGN(std::optional<Record> record, history.Find(commit_id));
  const TableState& state = history.state();
  if (!record || record->number == state.head) return record;
  if (state.dropped()) return std::nullopt;
  LACUNA_ASSIGN(const format::Root head,
                graph_.ReadRoot({history.table(), state.head, state.root}));
  const auto first = head.properties.find(format::kFirstVersionProperty);
  if (first != head.properties.end() &&
      record->number < std::strtoull(first->second.c_str(), nullptr, 10)) {
    return std::nullopt;
  }
  return record;
}

Result<std::vector<net::Version>> Committer::FindAndConfirm(const std::vector<History>& histories,
                                                            const std::string& commit_id) {
  std::vector<net::Version> versions;
  for (const History& history : histories) {
    LACUNA_TRY(CheckOneHistory(history));
    LACUNA_ASSIGN(const std::optional<Record> record, Find(history, commit_id));
    if (record) versions.push_back(Describe(history, *record));
  }
  if (versions.empty()) return versions;
  const format::Token& token = versions.front().token;
  if (versions.size() < histories.size()) {
    return Fail(
        Code::kConflict, Reason::kCommitIdInUse,
        "the id '{}' belongs to {}, which was a commit to other tables; choose another --id",
        commit_id, token.ToString());
  }
  // A ledger takes a commit whole, so one table's part stands for all.
  const Status confirmed = catalog_.Confirm({token.table, token.number, token.root});
  if (!confirmed) return OutcomeUnknown("table " + token.table, confirmed.error());
  return versions;
}

Result<Record> Committer::Prepare(const net::JointCommitRequest::Part& part,
                                  const History& history) {
  const format::Token& token = part.token;
  const TableState& state = history.state();
  if (token.number != state.head + 1) return HeadMoved(token, state);
  LACUNA_ASSIGN(const format::Root root, graph_.ReadRoot(token));
  if (root.parent.value_or(Digest{}) != state.root ||
      format::FollowsADrop(root) != state.dropped()) {
    return HeadMoved(token, state);
  }
  Record record{.number = token.number,
                .root = token.root,
                .parent = state.root,
                .uuid = root.uuid,
                .operation = root.operation,
                .stage = part.stage,
                .request = format::RequestOf(root)};
  if (state.head > 0) {
    LACUNA_ASSIGN(const Record head, history.At(state.head));
    if (head.uuid != root.uuid) {
      return Fail(Code::kInvalid, Reason::kOtherTable,
                  "table {} has UUID {}, and the new version has {}", token.table, head.uuid,
                  root.uuid);
    }
    record.time_ms = head.since_ms() + 1;
    record.lead_ms = head.lead_ms;
  }
  // A dropped table's blobs may be gone already, so they can't be counted on.
  LACUNA_ASSIGN(const auto added, graph_.Added(token.table, token.root,
                                               state.dropped() ? std::nullopt : root.parent));
  LACUNA_TRY(copies_.Ensure(token.table, added, part.stage));
  return record;
}

Result<Change> Committer::Prepare(const net::JointCommitRequest& request,
                                  const std::string& publisher,
                                  const std::vector<History>& histories, int attempt) {
  LACUNA_CHECK(histories.size() == request.parts.size());
  std::vector<Record> records;
  for (size_t i = 0; i < histories.size(); ++i) {
    LACUNA_ASSIGN(records.emplace_back(), Prepare(request.parts[i], histories[i]));
  }
  LACUNA_ASSIGN(const TierTime now, peers_.AgreedTime());
  // One time for all the tables, later than their heads' and than any that a reader has settled.
  const int64_t settled_ms = ledger_.settled_ms();
  int64_t time_ms = std::max(now.now_ms, settled_ms + 1 + (attempt * kLeadPerAttemptMs));
  int64_t lead_ms = attempt * kLeadPerAttemptMs;
  for (const Record& record : records) {
    time_ms = std::max(time_ms, record.time_ms);
    lead_ms = std::max(lead_ms, record.lead_ms);
  }

  Change change;
  change.ExpectUnsettled(settled_ms, time_ms);
  const bool trim = MayTrim(ledger_.roster());
  for (size_t i = 0; i < histories.size(); ++i) {
    const std::string& table = histories[i].table();
    Record& record = records[i];
    record.time_ms = time_ms;
    record.lead_ms = std::min(lead_ms, time_ms - now.now_ms);
    record.publisher = publisher;
    record.commit_id = request.commit_id;
    TableState to = histories[i].state();
    LACUNA_CHECK(table == request.parts[i].token.table);
    LACUNA_CHECK(record.number == to.head + 1 && record.parent == to.root);
    to.head = record.number;
    to.root = record.root;
    for (const auto& part : request.parts) {
      if (part.token.table != table) to.partners[part.token.table] = part.token.number;
    }
    change.Set(table, histories[i].state(), to).Add(table, record);
    if (trim) change.Trim(table, to.head);
  }
  return change;
}

Result<net::JointCommitReply> Committer::CommitJointly(const net::JointCommitRequest& request,
                                                       const std::string& publisher) {
  LACUNA_TRY(CheckCommitId(request.commit_id));
  std::vector<std::string> tables;
  tables.reserve(request.parts.size());
  for (const auto& part : request.parts) tables.push_back(part.token.table);
  LACUNA_TRY(CheckTablesTogether(tables));
  const std::string what = "table " + tables.front();
  bool moved_heads = false;
  bool in_doubt = false;  // A compare-and-set may yet take effect, unless a head has moved on.
  std::optional<Error> no_space;  // etcd may say so of a write that it has made.
  const auto failure = [&](const Error& error) {
    const bool unknown = (moved_heads || in_doubt || no_space) &&
                         (error.reason != Reason::kHeadMoved || error.code != Code::kConflict) &&
                         error.reason != Reason::kOutcomeUnknown;
    return unknown ? OutcomeUnknown(what, error) : error;
  };
  for (int attempt = 0; attempt < kAttemptsMax; ++attempt) {
    // 1. Read the heads and collection epochs. The ledger then has every id up to those heads.
    const Result<StoreSession> session = catalog_.Begin();
    if (!session) return failure(session.error());
    const std::vector<History> histories = ledger_.Of(tables);
    // 4. Store the commit record. Until then, losing the catalog may lose the versions.
    const auto versions = FindAndConfirm(histories, request.commit_id);
    if (!versions) return failure(versions.error());
    if (!versions->empty()) {
      SleepFor(TimeToShow(versions->front()), {});
      return net::JointCommitReply{*versions, !moved_heads && !in_doubt};
    }
    if (no_space) return failure(*std::exchange(no_space, std::nullopt));
    // 2. Make sure of every copy. A crash here leaves the old versions, and blobs for the sweep.
    const Result<Change> change = Prepare(request, publisher, histories, attempt);
    if (!change) return failure(change.error());
    // 3. Move the heads. This fails if a sweep has begun since step 1 and may not spare the copies.
    const Result<bool> swapped = catalog_.Swap(*session, *change);
    if (swapped) {
      moved_heads = *swapped;
    } else if (swapped.error().code == Code::kNoSpace) {
      no_space = swapped.error();
    } else if (swapped.error().code == Code::kInvalid || std::exchange(in_doubt, true)) {
      return failure(swapped.error());
    }
    for (const auto& part : request.parts) {
      if (moved_heads) spdlog::info("{} committed {}", publisher, part.token.ToString());
    }
  }
  return failure(WithheldOrContended(catalog_, tables));
}

Duration Committer::TimeToShow(const net::Version& version) const {
  const int64_t early_ms = version.time_ms - peers_.NowMs();
  if (early_ms <= 0) return {};
  const History history = ledger_.Of(version.token.table);
  if (version.token.number > history.state().head) return {};
  const Result<Record> record = history.At(version.token.number);
  return std::chrono::milliseconds(record ? std::min(early_ms, record->lead_ms) : 0);
}

Result<net::FindCommitReply> Committer::FindCommit(const std::string& table,
                                                   const std::string& commit_id) {
  LACUNA_TRY(CheckCommitId(commit_id));
  LACUNA_TRY(catalog_.Refresh());
  LACUNA_ASSIGN(const auto versions, FindAndConfirm({ledger_.Of(table)}, commit_id));
  return versions.empty() ? net::FindCommitReply() : net::FindCommitReply{versions.front()};
}

}  // namespace lacuna::origin
