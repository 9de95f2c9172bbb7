#include "publish/head/commit.h"

#include <algorithm>
#include <chrono>
#include <string_view>

#include "base/bytes.h"
#include "base/clock.h"

namespace lacuna::publish {
namespace {

constexpr auto kContentionPatience = std::chrono::minutes(10);
constexpr Duration kBackOffMin = std::chrono::milliseconds(10);
constexpr Duration kBackOffMax = std::chrono::milliseconds(500);

Result<Outcome> Send(Table& table, const Draft& draft) {
  const std::string root = draft.root.Encode();
  std::vector<std::string_view> metadata = {root};
  for (const format::PagePtr& page : draft.pages) metadata.emplace_back(page->bytes());
  LACUNA_TRY(table.tier().PutMetadata(table.name(), metadata));
  LACUNA_ASSIGN(const net::CommitReply reply,
                table.tier().Commit({draft.root.token(), draft.root.commit_id}));
  const bool ours = reply.version.token == draft.root.token();
  return Outcome{ours ? Outcome::Kind::kCommitted : Outcome::Kind::kRepeated, reply.version};
}

Result<Outcome> Attempt(Table& table, const std::string& commit_id, const Drafter& drafter) {
  // The head is read before the id is looked up. An earlier attempt that is still in flight then
  // either shows up here, or moves the head and so defeats this one.
  LACUNA_ASSIGN(const std::optional<Snapshot> head, table.Head());
  if (head) {
    LACUNA_ASSIGN(const std::optional<net::Version> earlier, FindCommit(table, commit_id));
    if (earlier) return Outcome{Outcome::Kind::kRepeated, *earlier};
  }
  LACUNA_ASSIGN(std::optional<Draft> draft, drafter(head));
  if (draft) {
    draft->root.commit_id = commit_id;
    return Send(table, *draft);
  }
  // The head's own publisher may have died before it was confirmed. Looking it up confirms it.
  LACUNA_CHECK(head.has_value());
  LACUNA_TRY(FindCommit(table, head->version.commit_id));
  return Outcome{Outcome::Kind::kUnchanged, head->version};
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
  return {std::move(root), {}};
}

std::string NewCommitId() { return HexEncode(RandomBytes(16)); }

Result<Outcome> Commit(Table& table, const std::string& commit_id, const Drafter& drafter) {
  const Deadline deadline = After(kContentionPatience);
  for (Duration wait = kBackOffMin; Clock::now() < deadline;
       wait = std::min(wait * 2, kBackOffMax)) {
    Result<Outcome> outcome = Attempt(table, commit_id, drafter);
    if (!outcome.ok() && outcome.error().reason == net::reason::kOutcomeUnknown) {
      return Fail(Code::kUnavailable, net::reason::kOutcomeUnknown,
                  "the commit may or may not have been made ({}). Run the same command again: it "
                  "will not be applied twice. The commit's id is {}",
                  outcome.error().message, commit_id);
    }
    if (outcome.ok() || outcome.error().reason != net::reason::kHeadMoved) return outcome;
    SleepFor(Jitter(wait), {});
  }
  return Fail(Code::kConflict, "contended",
              "other commits to '{}' kept getting there first for {}; nothing was committed, so "
              "run the command again",
              table.name(), kContentionPatience);
}

Result<std::optional<net::Version>> FindCommit(Table& table, const std::string& commit_id) {
  Result<std::optional<net::Version>> found = table.tier().FindCommit(table.name(), commit_id);
  if (!found.ok() && found.error().reason == net::reason::kNoSuchTable) return std::nullopt;
  return found;
}

Error CommitIdInUse(const net::Version& earlier) {
  return Fail(Code::kConflict, "commit_id_in_use",
              "the id '{}' belongs to {}, which made a different change; choose another --id",
              earlier.commit_id, earlier.token.ToString());
}

}  // namespace lacuna::publish
