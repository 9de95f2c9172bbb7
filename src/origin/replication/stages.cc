#include "origin/replication/stages.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <vector>

#include "origin/catalog/messages.h"
#include "origin/replication/duty.h"

namespace lacuna::origin {
namespace {

using std::chrono::milliseconds;

constexpr uint64_t kRecordsPerStage = 16;
constexpr milliseconds kLeftMax = std::chrono::years(100);  // So that no deadline overflows.

struct StagesRequest {
  std::string asker;
  uint64_t membership = 0;  // Duties can't be told from any other.
  std::set<std::string> lost;
  std::set<std::string> full;
  std::set<std::string> behind;
  std::string renewals_of;  // Unless it is empty, only this table's stages, and no blobs.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StagesRequest, asker, membership, lost, full,
                                                behind, renewals_of)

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

std::vector<BlobId> BlobsToReport(Core& core, const StagesRequest& request,
                                  const std::string& table, const std::string& stage) {
  const auto placement = core.peers().placement();
  const bool knows_duties = !request.asker.empty() &&
                            request.membership == core.peers().membership_revision() &&
                            placement == core.peers().placement();
  const Ailments ailments{request.lost, request.full, request.behind};
  std::vector<BlobId> blobs = core.leases().BlobsOf(table, stage);
  std::erase_if(blobs, [&](const BlobId& blob) {
    if (knows_duties && DutyOf(request.asker, *placement, blob, ailments) == Duty::kNone)
      return true;
    const std::optional<BlobStore::Stored> copy = core.store().Find(table, blob);
    return !copy || copy->damaged;
  });
  return blobs;
}

StagedBlobs AskAndAdopt(Core& core, std::set<std::string> origins, const StagesRequest& request) {
  Peers& peers = core.peers();
  std::erase_if(origins, [&](const std::string& address) { return !peers.IsUp(address); });
  const auto questions = peers.ToOthers(origins, kStagesPath, net::ToJson(request));
  // Time is counted from before the question, or origins would renew each other's leases for ever.
  const Deadline asked = Clock::now();
  const auto answers = peers.Ask(questions, Peers::ForBlobs(net::kBatchItemsMax));
  StagedBlobs staged;
  for (size_t i = 0; i < answers.size(); ++i) {
    const Result<StagesReply> reply = ParseReply<StagesReply>(answers[i]);
    if (!reply) {
      staged.silent.insert(questions[i].address);
      continue;
    }
    for (const StageReport& report : reply->stages) {
      if (report.left_ms <= 0 || !format::CheckTableName(report.table).ok()) continue;
      const Deadline lapses = asked + std::min(milliseconds(report.left_ms), kLeftMax);
      core.leases().Adopt(report.table, report.stage, report.blobs, lapses);
      if (report.blobs.empty()) continue;
      staged.offered[report.table].insert(report.blobs.begin(), report.blobs.end());
    }
  }
  // On a disk that is too full for a lease, the sweep must still run.
  return core.leases().Flush() ? staged : StagedBlobs{.silent = std::move(origins)};
}

}  // namespace

void NoteLastCommits(Core& core) {
  for (const std::string& table : core.leases().Tables()) {
    const History history = core.ledger().Of(table);
    const uint64_t head = history.state().head;
    // Only some of the commits had a stage here.
    const uint64_t count =
        std::min({head, Ledger::kPageRecords, kRecordsPerStage * core.leases().List(table).size()});
    const Result<std::vector<Record>> records = history.Range(head - count + 1, head);
    if (!records) continue;
    for (const Record& record : *records) {
      for (const std::string& stage : record.stages()) core.leases().NoteCommitted(table, stage);
    }
  }
}

Result<std::string> ReportStages(Core& core, std::string_view request) {
  LACUNA_ASSIGN(const auto asked, net::FromJson<StagesRequest>(request));
  const bool with_blobs = asked.renewals_of.empty();
  StagesReply reply;
  for (const std::string& table :
       with_blobs ? core.leases().Tables() : std::set{asked.renewals_of}) {
    for (const Leases::Stage& stage : core.leases().List(table)) {
      if (stage.lapsed() || stage.committed || stage.ended) continue;
      StageReport& report = reply.stages.emplace_back(table, stage.name);
      if (with_blobs) report.blobs = BlobsToReport(core, asked, table, stage.name);
      report.left_ms = std::chrono::floor<milliseconds>(stage.lapses - Clock::now()).count();
    }
  }
  return net::ToJson(reply);
}

StagedBlobs ShareStages(Core& core, const std::set<std::string>& origins,
                        const Ailments& ailments) {
  const Peers& peers = core.peers();
  return AskAndAdopt(
      core, origins,
      {peers.self(), peers.membership_revision(), ailments.lost, ailments.full, ailments.behind});
}

void ShareRenewals(Core& core, const std::string& table) {
  std::set<std::string> members;
  for (const net::Member& member : core.peers().membership().members)
    members.insert(member.address);
  AskAndAdopt(core, members, {.renewals_of = table});
}

}  // namespace lacuna::origin
