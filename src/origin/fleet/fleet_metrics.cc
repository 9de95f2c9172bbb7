#include "origin/fleet/fleet_metrics.h"

#include <algorithm>
#include <limits>
#include <map>

#include "origin/fleet/metric_family.h"
#include "origin/fleet/symptoms.h"

namespace lacuna::origin {
namespace {

using Families = std::vector<prometheus::MetricFamily>;

// An alert about a publish ends with this.
constexpr int64_t kPublishShownMs = 3'600'000;

struct SiteCounts {
  uint64_t hosts = 0;
  std::map<std::string_view, uint64_t> by_symptom;
  std::map<std::string_view, uint64_t> queries;  // By outcome.
};

Families OfHosts(const std::vector<SightingPtr>& hosts) {
  const SiteNames names(hosts);
  const Examination examination{ParseRelease(LACUNA_VERSION)};
  std::map<std::string_view, SiteCounts> sites;
  for (const SightingPtr& host : hosts) {
    SiteCounts& counts = sites[names.Of(*host)];
    ++counts.hosts;
    for (const std::string_view symptom : examination.SymptomsOf(*host))
      ++counts.by_symptom[symptom];
    if (!host->summary || examination.IsSilent(*host)) continue;
    counts.queries["answered"] += host->summary->answered;
    counts.queries["missing"] += host->summary->missing;
    counts.queries["stale"] += host->summary->stale;
  }
  Metric all("fleet_hosts", "Hosts that were heard of in the last week");
  Metric ailing("fleet_hosts_ailing", "Those in each state of `lacuna cluster hosts`");
  Metric queries("fleet_queries", "The hosts' queries of the last 15 minutes");
  for (auto& [name, counts] : sites) {
    const std::string site(name);
    all.Add(counts.hosts, {{"site", site}});
    for (const std::string_view symptom : kSymptoms) {
      ailing.Add(counts.by_symptom[symptom], {{"site", site}, {"state", std::string(symptom)}});
    }
    for (const auto& [outcome, count] : counts.queries) {
      queries.Add(count, {{"site", site}, {"outcome", std::string(outcome)}});
    }
  }
  return {all, ailing, queries};
}

uint64_t HostsOf(const PublishWaits* publish) {
  uint64_t hosts = 0;
  for (const SiteWaits& site : publish->sites) hosts += site.hosts;
  return hosts;
}

// The very newest may have been reported by only a few hosts so far.
const PublishWaits& NewestWellReported(const std::vector<const PublishWaits*>& publishes) {
  const uint64_t most = HostsOf(std::ranges::max(publishes, {}, HostsOf));
  return **std::ranges::find_if(publishes,
                                [&](const auto* one) { return 2 * HostsOf(one) >= most; });
}

double SecondsOf(std::optional<uint32_t> ms) {
  return ms ? *ms / 1000.0 : std::numeric_limits<double>::infinity();
}

// A label for each version would make new series at every commit.
Families OfPublishes(const PublishList& list) {
  const int64_t since_ms = (WallMicros() / 1000) - kPublishShownMs;
  std::map<std::string, std::vector<const PublishWaits*>> by_table;
  for (const PublishWaits& one : list.publishes) {
    if (one.publish.time_ms >= since_ms) by_table[one.publish.table].push_back(&one);
  }
  Metric took("publish_seconds", "From the start of a table's last publish to its commit");
  Metric waits("publish_wait_seconds", "How long hosts waited for it. A refusal is +Inf.");
  Metric hosts("publish_hosts", "The hosts that those waits are of");
  for (const auto& [table, publishes] : by_table) {
    const std::optional<uint32_t> took_ms = publishes.front()->publish.took_ms;
    if (took_ms) took.Add(SecondsOf(took_ms), {{"table", table}});
    for (const SiteWaits& at : NewestWellReported(publishes).sites) {
      waits.Add(SecondsOf(at.p50_ms), {{"table", table}, {"site", at.site}, {"quantile", "0.5"}});
      waits.Add(SecondsOf(at.p99_ms), {{"table", table}, {"site", at.site}, {"quantile", "0.99"}});
      hosts.Add(at.hosts, {{"table", table}, {"site", at.site}});
    }
  }
  return {took, waits, hosts};
}

}  // namespace

Families FleetMetrics::Collect() const {
  Families families = OfHosts(fleet_.Hosts());
  std::ranges::move(OfPublishes(fleet_.Publishes()), std::back_inserter(families));
  return families;
}

}  // namespace lacuna::origin
