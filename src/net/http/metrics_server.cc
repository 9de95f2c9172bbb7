#include "net/http/metrics_server.h"

#include <prometheus/collectable.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <iterator>

namespace lacuna::net {
namespace {

bool IsLoopback(const Address& address) {
  return address.host == "localhost" || address.host == "::1" ||
         (IsIpAddress(address.host) && address.host.starts_with("127."));
}

prometheus::MetricFamily ExpiryMetric(const TlsContext& tls) {
  prometheus::ClientMetric sample;
  sample.gauge.value = static_cast<double>(tls.expires().time_since_epoch().count());
  return {.name = "lacuna_certificate_expiry_timestamp_seconds",
          .help = "When this node's certificate expires",
          .type = prometheus::MetricType::Gauge,
          .metric = {sample}};
}

prometheus::MetricFamily SeenExpiryMetric(const TlsContext& tls) {
  prometheus::MetricFamily family{
      .name = "lacuna_seen_certificate_expiry_timestamp_seconds",
      .help = "When the certificate of each publisher and catalog member that it has met expires",
      .type = prometheus::MetricType::Gauge};
  for (const SeenCertificate& seen : tls.SeenCertificates()) {
    prometheus::ClientMetric& sample = family.metric.emplace_back();
    sample.label = {{"name", seen.name}, {"role", std::string(RoleName(seen.role))}};
    sample.gauge.value = static_cast<double>(seen.expires.time_since_epoch().count());
  }
  return family;
}

// On loopback there is no `client`.
bool IsOperator(const Identity* client) {
  return client == nullptr || client->role == Role::kOrigin || client->MayPublish(kAllTables) ||
         client->IsMonitor();
}

std::string Scrape(const MetricsOptions& options, const Identity* client) {
  if (options.refresh) options.refresh();
  std::vector<prometheus::MetricFamily> families;
  const auto collect = [&](const auto& source) {
    std::ranges::move(source->Collect(), std::back_inserter(families));
  };
  std::ranges::for_each(options.sources, collect);
  if (IsOperator(client)) std::ranges::for_each(options.sources_for_operators, collect);
  if (options.tls) {
    families.push_back(ExpiryMetric(*options.tls));
    if (options.tls->identity().role == Role::kOrigin) {
      families.push_back(SeenExpiryMetric(*options.tls));
    }
  }
  return prometheus::TextSerializer().Serialize(families);
}

Response Answer(const MetricsOptions& options, std::string_view path, const Identity* client) {
  const Headers text = {{"Content-Type", "text/plain; version=0.0.4; charset=utf-8"}};
  if (path == "/metrics") return {200, text, Scrape(options, client)};
  if (path != "/health") return {404, text, "only /metrics and /health are served here\n"};
  const Status health = options.health ? options.health() : Status();
  return health.ok() ? Response{200, text, "ok\n"}
                     : Response{503, text, health.error().message + "\n"};
}

}  // namespace

Result<std::unique_ptr<HttpServer>> StartMetricsServer(MetricsOptions options) {
  ServerOptions server{.listen = options.listen, .blocking_threads_max = 1, .connections_max = 64};
  if (!IsLoopback(options.listen)) {
    if (!options.tls) {
      return Fail(Code::kInvalid, Reason::kBadAddress,
                  "metrics on {} would leave the machine without TLS; use a loopback address",
                  options.listen.ToString());
    }
    server.tls = options.tls;
  }
  return HttpServer::Start(
      std::move(server), [options = std::move(options)](BlockingExchange& exchange) {
        static_cast<void>(
            exchange.Respond(Answer(options, exchange.request().Path(), exchange.peer())));
      });
}

}  // namespace lacuna::net
