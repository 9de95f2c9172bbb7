#include "origin/replication/stages.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <vector>

#include "origin/catalog/messages.h"

namespace lacuna::origin {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kLeftMax = std::chrono::years(100);  // So that no deadline overflows.

struct StageReport {
  std::string table;
  std::string stage;
  int64_t left_ms = 0;
  std::vector<BlobId> blobs;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StageReport, table, stage, left_ms, blobs)

struct StagesReply {
  std::vector<StageReport> stages;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StagesReply, stages)

Result<StagesReply> OwnStages(Core& core) {
  StagesReply reply;
  for (const std::string& table : core.leases().Tables()) {
    LACUNA_ASSIGN(const std::vector<Leases::Stage> stages, core.leases().List(table));
    for (const Leases::Stage& stage : stages) {
      if (stage.lapsed) continue;
      StageReport report{table, stage.name};
      const std::vector<bool> present = core.store().Hold(table, stage.blobs);
      for (size_t i = 0; i < present.size(); ++i) {
        if (present[i]) report.blobs.push_back(stage.blobs[i]);
      }
      report.left_ms = std::chrono::floor<milliseconds>(stage.lapses - Clock::now()).count();
      if (!report.blobs.empty()) reply.stages.push_back(std::move(report));
    }
  }
  return reply;
}

std::vector<Peers::Question> AskAllThatAreUp(const Peers& peers) {
  std::set<std::string> up;
  for (const net::Member& member : peers.membership().members) {
    if (peers.IsUp(member.address)) up.insert(member.address);
  }
  return peers.ToOthers(up, kStagesPath);
}

}  // namespace

Result<std::string> ReportStages(Core& core) {
  LACUNA_ASSIGN(const StagesReply reply, OwnStages(core));
  return net::ToJson(reply);
}

Result<StagedBlobs> ShareStages(Core& core) {
  StagedBlobs staged;
  if (core.peers().lone()) return staged;
  const auto note = [&](const StageReport& report) {
    staged.held[report.table][report.stage].insert(report.blobs.begin(), report.blobs.end());
  };
  LACUNA_ASSIGN(const StagesReply own, OwnStages(core));
  std::ranges::for_each(own.stages, note);
  // Time is counted from before the question, or origins would renew each other's leases for ever.
  const Deadline asked = Clock::now();
  const Peers::Patience patience = Peers::ForBlobs(net::kBatchItemsMax);
  for (const auto& answer : core.peers().Ask(AskAllThatAreUp(core.peers()), patience)) {
    const Result<StagesReply> reply = ParseReply<StagesReply>(answer);
    if (!reply) {
      staged.complete = false;
      continue;
    }
    for (const StageReport& report : reply->stages) {
      if (report.left_ms <= 0 || !format::CheckTableName(report.table).ok()) continue;
      const Deadline lapses = asked + std::min(milliseconds(report.left_ms), kLeftMax);
      // On a disk that is too full for a lease, the sweep must still run.
      if (core.leases().Adopt(report.table, report.stage, report.blobs, lapses)) {
        note(report);
      } else {
        staged.complete = false;
      }
    }
  }
  return staged;
}

}  // namespace lacuna::origin
