#include "host/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <format>
#include <utility>

namespace lacuna::host {
namespace {

template <typename Builder>
auto& Register(Builder builder, const char* name, const char* help,
               prometheus::Registry& registry) {
  return builder.Name(std::string("lacuna_host_") + name).Help(help).Register(registry);
}

class FigureCollector final : public prometheus::Collectable {
 public:
  explicit FigureCollector(std::function<std::vector<Figure>()> figures)
      : figures_(std::move(figures)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    std::vector<prometheus::MetricFamily> families;
    for (const Figure& figure : figures_()) {
      const bool is_counter = figure.kind == Figure::Kind::kCounter;
      prometheus::ClientMetric metric;
      (is_counter ? metric.counter.value : metric.gauge.value) = static_cast<double>(figure.value);
      families.push_back(
          {.name = std::format("lacuna_host_{}{}", figure.name, is_counter ? "_total" : ""),
           .help = figure.help,
           .type = is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge,
           .metric = {metric}});
    }
    return families;
  }

 private:
  std::function<std::vector<Figure>()> figures_;
};

}  // namespace

const char* OutcomeName(const Status& outcome) {
  if (outcome.ok()) return "answered";
  switch (outcome.error().code) {
    case Code::kMissing:
      return "missing";
    case Code::kStale:
      return "stale";
    case Code::kCancelled:
      return "cancelled";
    default:
      return "failed";
  }
}

HostMetrics::HostMetrics()
    : refusals_(Register(prometheus::BuildCounter(), "refusals_total", "Refusals, by reason",
                         *registry_)),
      reruns_(Register(prometheus::BuildCounter(), "query_reruns_total",
                       "Runs repeated on a newer version", *registry_)
                  .Add({})),
      restarts_(Register(prometheus::BuildCounter(), "query_restarts_total",
                         "Runs repeated in another worker", *registry_)
                    .Add({})),
      running_(
          Register(prometheus::BuildGauge(), "queries_running", "Queries running now", *registry_)
              .Add({})),
      seconds_(Register(prometheus::BuildHistogram(), "query_seconds",
                        "Time to an answered query's last row", *registry_)
                   .Add({}, prometheus::Histogram::BucketBoundaries{0.002, 0.005, 0.015, 0.05, 0.2,
                                                                    1, 5, 15, 60, 300})) {
  auto& queries =
      Register(prometheus::BuildCounter(), "queries_total", "Queries, by outcome", *registry_);
  for (const char* name : {"answered", "missing", "stale", "failed", "cancelled"}) {
    outcomes_[name] = &queries.Add({{"outcome", name}});
  }
}

void HostMetrics::QueryBegan() { running_.Increment(); }

void HostMetrics::QueryRestarted() { restarts_.Increment(); }

void HostMetrics::QueryRanAgain() { reruns_.Increment(); }

void HostMetrics::QueryEnded(const Status& outcome, Duration took) {
  const std::string name = OutcomeName(outcome);
  outcomes_.at(name)->Increment();
  if (outcome.ok()) seconds_.Observe(Seconds(took));
  if (name == "missing" || name == "stale") {
    refusals_.Add({{"refused", name}, {"reason", std::string(outcome.error().reason.name())}})
        .Increment();
  }
  running_.Decrement();
}

Json HostMetrics::QueryCounts() const {
  Json counts = Json::object();
  for (const auto& [name, counter] : outcomes_) {
    counts[name] = static_cast<uint64_t>(counter->Value());
  }
  counts["rerun"] = static_cast<uint64_t>(reruns_.Value());
  counts["restarted"] = static_cast<uint64_t>(restarts_.Value());
  counts["running"] = static_cast<uint64_t>(running_.Value());
  return counts;
}

std::shared_ptr<prometheus::Collectable> CollectFigures(
    std::function<std::vector<Figure>()> figures) {
  return std::make_shared<FigureCollector>(std::move(figures));
}

}  // namespace lacuna::host
