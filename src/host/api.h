// Routes the requests of the host's socket to its calls.
#pragma once

#include <prometheus/collectable.h>

#include <memory>
#include <vector>

#include "base/result.h"
#include "host/parts.h"
#include "net/http/server.h"

namespace lacuna::host {

void Serve(const Parts& parts, net::BlockingExchange& exchange);

std::vector<std::shared_ptr<prometheus::Collectable>> MetricSources(const Parts& parts);
// Fails if the host needs an operator. Unreachable origins are not its own ill health.
Status CheckHealth(const Parts& parts);

}  // namespace lacuna::host
