#include "origin/committer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "origin/catalog/versions.h"

namespace lacuna::origin {
namespace {

// A compare-and-set that loses to a sweep, an expiry or a new session is tried again.
constexpr int kAttemptsMax = 32;

Error Contended(const std::string& table) {
  return Fail(Code::kOverloaded, "catalog_busy", "table {} keeps changing; try again", table);
}

Error OutcomeUnknown(const std::string& table, const Error& cause) {
  return Fail(Code::kUnavailable, net::reason::kOutcomeUnknown,
              "the change to table {} may have been made, but can't be confirmed: {}", table,
              cause.message);
}

Error HeadMoved(const format::Token& token, const TableState& state) {
  return Fail(Code::kConflict, net::reason::kHeadMoved,
              "the new version {0}@{1} was not built on the head, which is now {0}@{2}",
              token.table, token.number, state.head);
}

Status CheckCommitId(const std::string& id) {
  if (!id.empty() && id.size() <= net::kCommitIdBytesMax) return {};
  return Fail(Code::kInvalid, "bad_commit_id", "a commit id must have 1 to {} bytes, not {}",
              net::kCommitIdBytesMax, id.size());
}

net::ExpireReply ApplyRule(const net::ExpireRequest& rule, const History& history,
                           Retention& retention) {
  const int64_t now_ms = WallMicros() / 1000;
  const auto due = [&](uint64_t number) {
    if (history.state.head - number < rule.keep_last || retention.kept.contains(number)) {
      return false;
    }
    const int64_t replaced_ms = history.records[number].time_ms;  // The next version's time.
    return static_cast<uint64_t>(std::max<int64_t>(now_ms - replaced_ms, 0) / 1000) >=
           rule.older_than_s;
  };
  net::ExpireReply reply;
  std::set<uint64_t> remaining;
  for (uint64_t number = 1; number <= history.state.head; ++number) {
    if (retention.Expired(number)) continue;
    if (due(number)) {
      reply.expired.push_back(number);
    } else {
      remaining.insert(number);
    }
  }
  reply.remaining = remaining.size();
  if (rule.dry_run || reply.expired.empty()) return reply;
  retention.expired_below = std::max(retention.expired_below, reply.expired.back() + 1);
  retention.spared = {remaining.begin(), remaining.lower_bound(retention.expired_below)};
  return reply;
}

bool AwaitsUser(const Record& record) {
  constexpr std::chrono::milliseconds kRetryPeriod = std::chrono::days(30);
  return record.commit_id.starts_with(net::kSeriesIdPrefix) &&
         (WallMicros() / 1000) - record.time_ms < kRetryPeriod.count();
}

void MarkSeen(const History& history, uint64_t number, Retention& retention) {
  while (retention.seen_through < number) retention.unseen.insert(++retention.seen_through);
  std::erase_if(retention.unseen, [&](uint64_t each) {
    return each == number || !AwaitsUser(history.records.at(each - 1));
  });
}

}  // namespace

std::optional<net::Version> Committer::Find(const std::string& table,
                                            const std::string& commit_id) const {
  return ledger_.Read(table, [&](const History& history) -> std::optional<net::Version> {
    const auto found = history.by_commit_id.find(commit_id);
    if (found == history.by_commit_id.end()) return std::nullopt;
    return Describe(table, history, found->second);
  });
}

Status Committer::Confirm(const net::Version& version) {
  const format::Token& token = version.token;
  const Status confirmed = catalog_.Confirm(token.table, {token.number, token.root});
  return confirmed ? Status() : OutcomeUnknown(token.table, confirmed.error());
}

Result<Record> Committer::Prepare(const net::CommitRequest& request, const TableState& state,
                                  const std::string& stage) {
  const format::Token& token = request.token;
  if (token.number != state.head + 1) return HeadMoved(token, state);
  LACUNA_ASSIGN(const format::Root root, graph_.ReadRoot(token));
  if (root.parent.value_or(Digest{}) != state.root) return HeadMoved(token, state);
  for (const Record& first : ledger_.Records(token.table, 1, 1)) {
    if (first.uuid == root.uuid) continue;
    // A rival has created the table since `state` was read.
    if (state.head == 0) return HeadMoved(token, ledger_.StateOf(token.table));
    return Fail(Code::kInvalid, "other_table", "table {} has UUID {}, and the new version has {}",
                token.table, first.uuid, root.uuid);
  }
  LACUNA_ASSIGN(const auto added, graph_.Added(token.table, token.root, root.parent));
  LACUNA_TRY(copies_.Ensure(token.table, added, stage));
  return Record{.number = token.number,
                .root = token.root,
                .parent = state.root,
                .uuid = root.uuid,
                .time_ms = WallMicros() / 1000,
                .operation = root.operation,
                .commit_id = request.commit_id,
                .stage = stage};
}

Result<net::CommitReply> Committer::Commit(const net::CommitRequest& request,
                                           const std::string& publisher, const std::string& stage) {
  LACUNA_TRY(CheckCommitId(request.commit_id));
  const std::string& table = request.token.table;
  bool moved_head = false;
  bool in_doubt = false;  // A compare-and-set may yet take effect, unless the head has moved on.
  const auto failure = [&](const Error& error) {
    const bool unknown = (moved_head || in_doubt) && error.reason != net::reason::kHeadMoved;
    return unknown ? OutcomeUnknown(table, error) : error;
  };
  for (int attempt = 0; attempt < kAttemptsMax; ++attempt) {
    // 1. Read the head and the collection epoch. The ledger then has every id up to that head.
    const auto from = catalog_.Read(table);
    if (!from) return failure(from.error());
    if (const auto version = Find(table, request.commit_id)) {
      // 4. Store the commit record. Until then, losing the catalog may lose the version.
      LACUNA_TRY(Confirm(*version));
      return net::CommitReply{*version, !moved_head && !in_doubt};
    }
    // 2. Make sure of every copy. A crash here leaves the old version, and blobs for the sweep.
    auto record = Prepare(request, from->state, stage);
    if (!record) return failure(record.error());
    record->publisher = publisher;
    // 3. Move the head. This fails if a sweep has begun since step 1 and may not spare the copies.
    TableState to = from->state;
    to.head = record->number;
    to.root = record->root;
    const Result<bool> swapped = catalog_.Swap(table, *from, to, {*record});
    if (!swapped && swapped.error().code == Code::kNoSpace) return failure(swapped.error());
    if (!swapped && in_doubt) return failure(swapped.error());
    in_doubt = in_doubt || !swapped;
    moved_head = swapped && *swapped;
    if (moved_head) spdlog::info("{} committed {}", publisher, request.token.ToString());
  }
  return failure(Contended(table));
}

Result<net::FindCommitReply> Committer::FindCommit(const std::string& table,
                                                   const std::string& commit_id) {
  LACUNA_TRY(CheckCommitId(commit_id));
  LACUNA_TRY(catalog_.Refresh());
  const std::optional<net::Version> version = Find(table, commit_id);
  if (version) LACUNA_TRY(Confirm(*version));
  return net::FindCommitReply{version};
}

Status Committer::ChangeRetention(const std::string& table, const Edit& edit) {
  for (int attempt = 0; attempt < kAttemptsMax; ++attempt) {
    LACUNA_ASSIGN(Catalog::Snapshot from, catalog_.Read(table));
    TableState to;
    LACUNA_TRY(ledger_.Read(table, [&](const History& history) -> Status {
      LACUNA_TRY(CheckExists(table, history));
      from.state = to = history.state;
      return edit(history, to.retention);
    }));
    if (to != from.state) {
      ++to.retention.revision;
      const Result<bool> swapped = catalog_.Swap(table, from, to);
      if (!swapped) return OutcomeUnknown(table, swapped.error());
      if (!*swapped) continue;
    }
    // Even with no change: this may be the retry of a call that got no further.
    const Status confirmed = catalog_.Confirm(table, to);
    return confirmed ? Status() : OutcomeUnknown(table, confirmed.error());
  }
  return Contended(table);
}

Result<net::ExpireReply> Committer::Expire(const std::string& table,
                                           const net::ExpireRequest& request) {
  if (request.keep_last == 0) {
    return Fail(Code::kInvalid, "bad_rule", "the latest version can't expire; keep at least 1");
  }
  net::ExpireReply reply;
  LACUNA_TRY(ChangeRetention(table, [&](const History& history, Retention& retention) {
    reply = ApplyRule(request, history, retention);
    return Status();
  }));
  return reply;
}

Result<net::Version> Committer::Keep(const std::string& table, const net::KeepRequest& request) {
  net::Version version;
  LACUNA_TRY(ChangeRetention(table, [&](const History& history, Retention& retention) -> Status {
    LACUNA_TRY(CheckExists(table, history, request.number));
    version = Describe(table, history, request.number);
    if (version.expired) {
      return Fail(Code::kStale, "version_expired",
                  "{0}@{1} has already expired; `lacuna log {0}` shows the versions that remain",
                  table, request.number);
    }
    version.kept = request.keep;
    retention.kept.erase(request.number);
    if (request.keep) retention.kept.insert(request.number);
    return {};
  }));
  return version;
}

Result<net::SeenReply> Committer::Seen(const std::string& table, const net::SeenRequest& request) {
  net::SeenReply reply;
  const uint64_t number = request.number;
  LACUNA_TRY(ChangeRetention(table, [&](const History& history, Retention& retention) -> Status {
    LACUNA_TRY(CheckExists(table, history, number));
    if (request.mark) MarkSeen(history, number, retention);
    reply.seen = !AwaitsUser(history.records[number - 1]) ||
                 (number <= retention.seen_through && !retention.unseen.contains(number));
    return {};
  }));
  return reply;
}

}  // namespace lacuna::origin
