#include "origin/server/operations.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "net/rules.h"
#include "origin/catalog/messages.h"
#include "origin/fleet/fleet.h"

namespace lacuna::origin {
namespace {

// These commands are needed most when the catalog can't be vouched for.
void RefreshIfPossible(Core& core) {
  if (const Status fresh = core.catalog().Refresh(); !fresh) {
    spdlog::debug("{}", fresh.error().message);
  }
}

// Each as the most origins find it. Of two opinions that are as common, the worse counts.
std::vector<net::CatalogMemberStatus> CatalogOf(const std::vector<net::OriginStatus>& origins) {
  std::map<std::string, std::vector<net::CatalogMemberStatus>> opinions;
  for (const net::OriginStatus& origin : origins) {
    for (const auto& member : origin.catalog) opinions[member.address].push_back(member);
  }
  std::vector<net::CatalogMemberStatus> members;
  members.reserve(opinions.size());
  for (const auto& [address, all] : opinions) {
    members.push_back(std::ranges::max(all, {}, [&](const net::CatalogMemberStatus& one) {
      return std::tuple(std::ranges::count(all, one.state, &net::CatalogMemberStatus::state),
                        one.state != "ok", std::ranges::count(all, one));
    }));
  }
  return members;
}

// `backlogs` are those of the other origins that answer.
std::string WhatItSurvives(const net::ClusterStatus& cluster, const RepairService& repair,
                           const std::map<std::string, Backlog>& backlogs) {
  std::set<std::string> down;
  std::set<std::string> adrift;
  std::vector<std::set<std::string>> repairing;
  const bool has_catalog = std::ranges::any_of(cluster.origins, &net::OriginStatus::catalog_ok);
  for (const net::OriginStatus& origin : cluster.origins) {
    if (!origin.reachable) {
      down.insert(origin.address);
    } else if (has_catalog && !origin.catalog_ok && origin.membership != 0) {
      adrift.insert(origin.address);
    } else if (origin.missing_copies > 0 && backlogs.contains(origin.address)) {
      repairing.push_back(backlogs.at(origin.address).idle);
    }
  }
  Exposure exposure = repair.exposure(down, adrift, repairing);
  exposure.catalog = cluster.catalog;
  // Each survey takes another origin to have its share unless that one reports otherwise. So an
  // origin whose own count is out of date may lack a copy of any file, and nobody would say so.
  const auto is_uncounted = [&](const net::OriginStatus& origin) {
    if (!origin.reachable || origin.membership == 0 || adrift.contains(origin.address))
      return false;
    const auto said = backlogs.find(origin.address);
    const Backlog backlog = said == backlogs.end() ? repair.backlog() : said->second;
    return backlog.outdated && !backlog.doubts;
  };
  const size_t uncounted = std::ranges::count_if(cluster.origins, is_uncounted);
  exposure.in_doubt = std::max(exposure.in_doubt, uncounted);
  for (const net::OriginStatus& origin : cluster.origins) {
    if (!origin.reachable) continue;
    // It may have come back on an empty or an old disk.
    const bool doubts = backlogs.contains(origin.address) && backlogs.at(origin.address).doubts;
    if (origin.membership == 0 || doubts) ++exposure.in_doubt;
    if (origin.fewest_copies) {
      exposure.fewest_copies =
          std::min(*origin.fewest_copies, exposure.fewest_copies.value_or(UINT64_MAX));
    }
    exposure.exposed_blobs = std::max(exposure.exposed_blobs, origin.exposed_blobs);
  }
  return ProtectionOf(exposure).line;
}

}  // namespace

net::ClusterStatus GatherStatus(Core& core, const RepairService& repair) {
  if (core.catalog().health()) RefreshIfPossible(core);
  const net::Membership membership = core.peers().membership();
  std::set<std::string> addresses;
  for (const net::Member& member : membership.members) addresses.insert(member.address);
  const auto answers =
      core.peers().Ask(core.peers().ToOthers(addresses, kStatusPath), Peers::ForStatus());

  net::ClusterStatus cluster{.copies = net::Placement(membership.members).copies(),
                             .rules = membership.rules};
  std::map<std::string, Backlog> backlogs;
  auto answer = answers.begin();  // Members are in order of address too.
  for (const net::Member& member : membership.members) {
    Result<net::OriginStatus> status = repair.status();
    if (member.address != core.peers().self()) {
      status = *answer ? net::Decode<net::OriginStatus>(**answer) : answer->error();
      if (status && status->rules < net::kOldestRules) {
        status->problem = "it is of a release before 0.5.0; upgrade it";
      }
      if (status) backlogs[member.address] = BacklogIn(**answer);
      ++answer;
    } else if (const Status pulse = repair.pulse().health(); !pulse && !core.peers().lone()) {
      status = WithContext("origin " + member.address, pulse.error());  // As the others show it.
    }
    cluster.origins.push_back(status ? *status
                                     : net::OriginStatus{.problem = status.error().message});
    net::OriginStatus& origin = cluster.origins.back();
    origin.address = member.address;
    origin.retiring = member.retiring;
    origin.labels = member.labels;
    // One that has yet to hear of its retirement has no surplus, and would look retired.
    if (origin.membership != membership.revision) origin.membership = 0;
    // Nor does it hand over the copies of a table with two histories.
    if (origin.membership == 0 || (origin.retiring && !origin.conflicts.empty())) {
      origin.surveyed = false;
      origin.survey_age_ms = -1;
    }
  }
  cluster.catalog = CatalogOf(cluster.origins);
  cluster.survives = WhatItSurvives(cluster, repair, backlogs);
  return cluster;
}

net::ClusterStatus AsSeenBy(const net::Identity& client, net::ClusterStatus status) {
  if (client.MayRead(net::kAllTables)) return status;
  for (net::OriginStatus& origin : status.origins) {
    std::erase_if(origin.conflicts,
                  [&](const std::string& table) { return !client.MayRead(table); });
    if (origin.reachable && !origin.problem.empty()) {
      origin.problem = "it has a problem; ask with a certificate for every table to see it";
    }
  }
  return status;
}

Result<std::string> AnswerOfFleet(const Fleet& fleet, std::string_view path,
                                  std::string_view body) {
  if (path == kPublishesPath) return net::ToJson(fleet.Publishes());
  LACUNA_ASSIGN(const auto cursor, net::FromJson<FleetCursor>(body));
  const FleetNews news = fleet.NewsAfter(cursor);
  return EncodeNews(news, Clock::now());
}

Result<Roster> ReadRoster(Core& core) {
  if (core.peers().lone()) return Roster();
  LACUNA_ASSIGN(const Roster roster, core.catalog().ReadRoster());
  // Commands need only the standings, and an earlier release's would refuse later rules.
  return Roster{.seats = roster.seats};
}

Result<net::Membership> ChangeStanding(Core& core, const RepairService& repair,
                                       const StandingRequest& request) {
  if (core.peers().lone()) {
    return Fail(Code::kInvalid, Reason::kLoneOrigin, "a lone origin has no tier to leave or join");
  }
  if (request.standing == Standing::kForgotten) {
    for (const net::OriginStatus& origin : GatherStatus(core, repair).origins) {
      if (origin.address != request.address || !origin.reachable) continue;
      if (origin.retired()) continue;
      return Fail(Code::kConflict, Reason::kOriginInUse,
                  "{0} is running and may have copies that others lack; run `lacuna cluster retire "
                  "{0}` and wait until `lacuna cluster status` shows it as retired",
                  request.address);
    }
  }
  LACUNA_TRY(core.catalog().SetStanding(request));
  spdlog::info("origin {} is now {}", request.address, net::ToJson(request.standing));
  RefreshIfPossible(core);
  return core.peers().membership();
}

}  // namespace lacuna::origin
