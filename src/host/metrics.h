// The host's Prometheus metrics.
#pragma once

#include <prometheus/registry.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "host/json.h"
#include "host/recent_queries.h"

namespace lacuna::host {

// "answered", "missing", "stale", "cancelled" or "failed".
const char* OutcomeName(const Status& outcome);

// Thread-safe.
class HostMetrics {
 public:
  HostMetrics();

  void QueryBegan();
  void QueryRestarted();
  void QueryRanAgain();
  void QueryEnded(const Status& outcome, Duration took);
  // The "queries" object of the status.
  Json QueryCounts() const;

  RecentQueries& recent() { return recent_; }
  const std::shared_ptr<prometheus::Registry>& registry() const { return registry_; }

 private:
  std::shared_ptr<prometheus::Registry> registry_ = std::make_shared<prometheus::Registry>();
  std::map<std::string, prometheus::Counter*> outcomes_;
  prometheus::Family<prometheus::Counter>& refusals_;
  prometheus::Counter& reruns_;
  prometheus::Counter& restarts_;
  prometheus::Gauge& running_;
  prometheus::Histogram& seconds_;
  RecentQueries recent_;
};

// One number of the status, which is also a metric.
struct Figure {
  enum class Kind : uint8_t { kGauge, kCounter };

  const char* name;
  Kind kind;
  uint64_t value;
  const char* help;
};

// Names each figure lacuna_host_NAME, and a counter lacuna_host_NAME_total.
std::shared_ptr<prometheus::Collectable> CollectFigures(
    std::function<std::vector<Figure>()> figures);

}  // namespace lacuna::host
