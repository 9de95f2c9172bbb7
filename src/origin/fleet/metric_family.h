// Builds one of an origin's metrics.
#pragma once

#include <prometheus/metric_family.h>

#include <format>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace lacuna::origin {

// Its name is lacuna_origin_NAME. It is a counter if that ends in _total, and otherwise a gauge.
struct Metric : prometheus::MetricFamily {
  Metric(std::string_view name, std::string_view help)
      : MetricFamily{std::format("lacuna_origin_{}", name), std::string(help),
                     name.ends_with("_total") ? prometheus::MetricType::Counter
                                              : prometheus::MetricType::Gauge} {}

  template <typename Number>
  Metric& Add(Number value, std::vector<prometheus::ClientMetric::Label> labels = {}) {
    prometheus::ClientMetric& sample = metric.emplace_back();
    sample.counter.value = sample.gauge.value = static_cast<double>(value);
    sample.label = std::move(labels);
    return *this;
  }
};

}  // namespace lacuna::origin
