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
  std::string obstacle;
  bool is_shared = false;
  for (const auto& [commit, parts] : CommitsAfter(index, heads)) {
    if (std::ranges::count(parts, table, [](auto* part) { return part->token.table; }) == 0)
      continue;
    is_shared = is_shared || parts.size() > 1;
    for (const net::Version* part : parts) {
      const auto& name = part->token.table;
      if (!obstacle.empty()) break;
      if (part->expired) {
        obstacle = std::format(
            "the backup lacks {}@{}, which has expired or been dropped; restore it onto an empty "
            "tier, and back up more often than versions expire",
            name, part->token.number);
      } else if (heads.at(name) == 0) {
        obstacle = std::format(
            "a later commit is also to the backup's {0}, which the tier lacks; restore {0} by its "
            "name first, or name only {1}",
            name, table);
      }
    }
  }
  if (obstacle.empty()) return {};
  return Fail(Code::kConflict, is_shared ? Reason::kOtherHistory : Reason::kTableExists,
              "the tier has {} up to version {}, and it can't be brought up to date, since {}",
              table, heads.at(table), obstacle);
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
