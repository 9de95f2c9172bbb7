#include "backup/catch_up.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "net/restore_wire.h"
#include "publish/head/commit.h"
#include "publish/head/run.h"

namespace lacuna::backup {
namespace {

// The parts of one commit have one time and one id, and each table's times rise.
using Commits = std::map<std::pair<int64_t, std::string>, std::vector<const net::Version*>>;

Commits CommitsAfter(const BackupIndex& index, const Heads& heads) {
  Commits commits;
  for (const auto& [table, versions] : index.tables) {
    for (const net::Version& version : versions | std::views::drop(heads.at(table)))
      commits[{version.time_ms, version.commit_id}].push_back(&version);
  }
  return commits;
}

// Whether the version's publisher had printed its token by the time of the backup.
bool WasSeen(const BackupIndex& index, const format::Token& token) {
  const auto saved = index.states.find(token.table);
  if (saved == index.states.end()) return false;
  const auto state = nlohmann::json::parse(saved->second, nullptr, /*allow_exceptions=*/false);
  if (!state.is_object()) return false;
  const auto retention = state.value("retention", nlohmann::json::object());
  const auto unseen = retention.value("unseen", nlohmann::json::array());
  return retention.value("seen_through", nlohmann::json(0)) >= token.number &&
         std::ranges::count(unseen, nlohmann::json(token.number)) == 0;
}

}  // namespace

Status CheckCanCatchUp(const BackupIndex& index, const Heads& heads, const std::string& table) {
  for (const auto& [commit, parts] : CommitsAfter(index, heads)) {
    const auto own = std::ranges::find(parts, table, [](auto* part) { return part->token.table; });
    if (own == parts.end()) continue;
    for (const net::Version* part : parts) {
      const std::string& name = part->token.table;
      if (!part->expired && heads.at(name) > 0) continue;
      return Fail(
          Code::kConflict, Reason::kTableExists,
          "the tier has {} up to version {}, and can't be brought up to date, since {}", table,
          heads.at(table),
          part->expired
              ? std::format("the backup lacks {}@{}, which has expired or been dropped; restore it "
                            "onto an empty tier, and back up more often than versions expire",
                            name, part->token.number)
              : std::format("a later commit is also to {0}, which the tier lacks; restore {0} by "
                            "its name first",
                            name));
    }
  }
  return {};
}

Status CatchUp(net::Tier& tier, const BackupIndex& index, Heads& heads,
               const publish::Workspace& workspace) {
  std::map<std::string, std::vector<std::string>> seen;
  Status status;
  for (const auto& [commit, parts] : CommitsAfter(index, heads)) {
    net::JointCommitRequest request{.commit_id = commit.second};
    for (const net::Version* part : parts) {
      if (heads.at(part->token.table) == 0) continue;
      const bool is_last = part == &index.tables.at(part->token.table).back();
      tier.SetStage(part->token.table,
                    is_last ? CatchUpStage(part->token) : publish::NewCommitId());
      request.parts.push_back({part->token});
    }
    if (request.parts.empty()) continue;
    const Result<net::JointCommitReply> reply = tier.CommitJointly(request);
    const format::Token& first = request.parts.front().token;
    status = reply.status();
    if (reply.ok() && reply->versions.front().token != first) {
      status = Fail(Code::kConflict, Reason::kCommitIdInUse, "its id belongs to {}",
                    reply->versions.front().token.ToString());
    }
    if (!status.ok()) {
      status = WithContext("restoring " + first.ToString(), status.error());
      break;
    }
    for (const auto& [token, stage] : request.parts) {
      heads[token.table] = token.number;
      if (!net::SeriesOf(commit.second).empty() && WasSeen(index, token))
        seen[token.table].push_back(commit.second);
    }
  }
  for (auto& [name, ids] : seen) {
    publish::Table table(tier, name, "");
    publish::Settle(table, net::kCommitVerb, std::move(ids), workspace);
  }
  for (const auto& [table, head] : heads) tier.SetStage(table, net::kRestoreStage);
  return status;
}

}  // namespace lacuna::backup
