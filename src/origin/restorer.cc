#include "origin/restorer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "origin/catalog/messages.h"
#include "origin/committer.h"

namespace lacuna::origin {
namespace {

constexpr const char* kStage = "restore";

Result<TableState> StateOf(const net::RestoreRequest::Table& table, uint64_t revision) {
  const uint64_t head = table.head.number;
  const auto in_history = [&](uint64_t number) { return number > 0 && number <= head; };
  if (table.expired_below > head ||
      table.dropped_through >= std::max<uint64_t>(table.expired_below, 1) ||
      !std::ranges::all_of(table.spared, in_history) ||
      !std::ranges::all_of(table.kept, in_history)) {
    return Fail(Code::kInvalid, Reason::kBadMessage,
                "the retention of {} names versions that it lacks", table.head.table);
  }
  return TableState{.head = head,
                    .root = table.head.root,
                    .retention = {.revision = revision,
                                  .expired_below = table.expired_below,
                                  .spared = {table.spared.begin(), table.spared.end()},
                                  .kept = {table.kept.begin(), table.kept.end()},
                                  .seen_through = head,
                                  .freed_through = table.dropped_through}};
}

// As a commit does, for each version that has not expired.
Status EnsureCopies(Core& core, const std::string& table, const TableState& state) {
  std::vector<Digest> roots;
  for (uint64_t first = 1; first <= state.head; first += Ledger::kPageRecords) {
    const uint64_t last = std::min(state.head, first + Ledger::kPageRecords - 1);
    LACUNA_ASSIGN(const auto records, core.ledger().Staged(table, first, last));
    for (const Record& record : records) {
      if (state.retention.Expired(record.number)) continue;
      LACUNA_ASSIGN(const format::Root root,
                    core.graph().ReadRoot({table, record.number, record.root}));
      if (root.parent.value_or(Digest{}) != record.parent || root.uuid != record.uuid) {
        return Fail(Code::kInvalid, Reason::kBadHistory,
                    "{}@{} does not follow the version before it", table, record.number);
      }
      roots.push_back(record.root);
    }
  }
  const BlobSet blobs = core.graph().Reach(table, roots).blobs;
  return core.copies().Ensure(table, {blobs.begin(), blobs.end()}, kStage);
}

}  // namespace

Status StageHistory(Core& core, const net::HistoryReply& history) {
  if (history.versions.empty()) return {};
  const std::string& table = history.versions.front().token.table;
  std::vector<Record> records;
  for (const net::Version& version : history.versions) {
    if (version.token.table != table || version.commit_id.size() > net::kCommitIdBytesMax) {
      return Fail(Code::kInvalid, Reason::kBadMessage, "{} does not belong in this history",
                  version.token.ToString());
    }
    records.push_back({.number = version.token.number,
                       .root = version.token.root,
                       .uuid = version.uuid,
                       .time_ms = version.time_ms,
                       .operation = version.operation,
                       .publisher = version.publisher,
                       .commit_id = version.commit_id,
                       .request = version.request});
  }
  return core.catalog().Stage(table, records);
}

Status Restore(Core& core, const net::RestoreRequest& request) {
  LACUNA_TRY(core.catalog().Refresh());
  const uint64_t revision = NextRevision(0, core.peers().NowMs());
  Summary summary;
  for (const net::RestoreRequest::Table& table : request.tables) {
    const std::string& name = table.head.table;
    LACUNA_ASSIGN(summary.tables[name], StateOf(table, revision));
    if (core.ledger().Of(name).state().head > 0) continue;
    LACUNA_TRY(EnsureCopies(core, name, summary.tables[name]));
  }
  for (const net::Tag& tag : request.tags) {
    LACUNA_TRY(format::CheckTagName(tag.name));
    for (const format::Token& token : tag.versions) {
      if (token.number > summary.StateOf(token.table).head) {
        return Fail(Code::kInvalid, Reason::kBadMessage,
                    "the tag {} names a version that is not restored", tag.name);
      }
      Tag& ours =
          summary.tags.try_emplace(tag.name, Tag{{}, tag.time_ms, tag.publisher, "", revision})
              .first->second;
      ours.versions[token.table] = {token.number, token.root};
    }
  }
  for (const net::Tag& tag : request.removed_tags) {
    LACUNA_TRY(format::CheckTagName(tag.name));
    Tag removed{{}, tag.time_ms, tag.publisher, "", revision, true};
    for (const format::Token& token : tag.versions) {
      removed.versions[token.table] = {token.number, token.root};
    }
    if (!removed.versions.empty()) summary.tags.try_emplace(tag.name, std::move(removed));
  }
  if (summary.tables.empty()) return {};
  LACUNA_TRY(core.catalog().Import(summary));
  // Ledgers follow the catalog in order, so one that has them all was asked about any one of them.
  const auto& [table, state] = *summary.tables.begin();
  const Status confirmed = core.catalog().Confirm({table, state.head, state.root});
  if (!confirmed) return OutcomeUnknown("table " + table, confirmed.error());
  spdlog::info("restored {} tables from a backup", summary.tables.size());
  return {};
}

}  // namespace lacuna::origin
