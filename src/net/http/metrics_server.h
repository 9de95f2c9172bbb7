// A node's Prometheus metrics and health check.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/result.h"
#include "net/address.h"
#include "net/http/server.h"
#include "net/tls/tls.h"

namespace prometheus {
class Collectable;
}  // namespace prometheus

namespace lacuna::net {

struct MetricsOptions {
  Address listen;
  std::vector<std::shared_ptr<prometheus::Collectable>> sources;  // A Registry is one.
  // Only for a monitor's certificate, and those that may run the cluster.
  std::vector<std::shared_ptr<prometheus::Collectable>> sources_for_operators;
  // Optional, and called before each scrape to bring gauges up to date.
  std::function<void()> refresh;
  // Optional. An error makes /health answer 503 with its message.
  std::function<Status()> health;
  // The node's credentials. Adds lacuna_certificate_expiry_timestamp_seconds.
  std::shared_ptr<TlsContext> tls;
};

// Serves GET /metrics and GET /health until destroyed. On a loopback address it speaks plain
// HTTP. On any other it needs `tls` and a client certificate, since metrics name tables.
Result<std::unique_ptr<HttpServer>> StartMetricsServer(MetricsOptions options);

}  // namespace lacuna::net
