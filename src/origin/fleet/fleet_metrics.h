// The fleet's metrics, by site and by table. They name no host. Every origin has the same, within
// a few seconds.
#pragma once

#include <prometheus/collectable.h>

#include <vector>

#include "origin/fleet/fleet.h"

namespace lacuna::origin {

class FleetMetrics final : public prometheus::Collectable {
 public:
  explicit FleetMetrics(const Fleet& fleet) : fleet_(fleet) {}

  std::vector<prometheus::MetricFamily> Collect() const override;

 private:
  const Fleet& fleet_;
};

}  // namespace lacuna::origin
