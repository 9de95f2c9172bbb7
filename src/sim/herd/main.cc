// Simulates a herd with the shipped exchange, and prints one line of JSON for each seed.
#include <CLI/CLI.hpp>
#include <cmath>
#include <iostream>
#include <nlohmann/json.hpp>

#include "sim/herd/scenario.h"

namespace {

using lacuna::sim::herd::Outcome;
using lacuna::sim::herd::Scenario;

// A duration is in milliseconds.
template <typename T>
void AddKnob(CLI::App& app, const std::string& name, T& knob) {
  const auto set = [&knob](double value) {
    if constexpr (std::is_arithmetic_v<T>) {
      knob = static_cast<T>(value);
    } else {
      knob = std::chrono::duration_cast<T>(std::chrono::duration<double, std::milli>(value));
    }
  };
  app.add_option_function<double>("--" + name, set)
      ->group("Tuning, as in tuning_list.h, with times in ms");
}

void AddOptions(CLI::App& app, Scenario& s, uint32_t& runs) {
  app.option_defaults()->always_capture_default()->take_last();
  const auto positive = [&](const char* name, auto& value, const char* help = "") {
    app.add_option(name, value, help)->check(CLI::PositiveNumber);
  };
  const auto share = [&](const char* name, double& value, const char* help) {
    app.add_option(name, value, help)->check(CLI::Range(0.0, 1.0));
  };
  app.add_option("--seed", s.seed, "The same seed replays a run, with any number of threads");
  positive("--runs", runs, "With one seed after another");
  using enum lacuna::sim::herd::Workload;
  const std::map<std::string, lacuna::sim::herd::Workload> workloads = {
      {"herd", kHerd}, {"history", kHistory}, {"sweep", kSweep}};
  app.add_option_function<std::string>(
         "--workload",
         [&s, workloads](const std::string& name) { s.workload = workloads.at(name); })
      ->check(CLI::IsMember(workloads));
  positive("--queries", s.queries, "Of each host, for history");
  positive("--threads", s.threads);
  positive("--hosts", s.hosts);
  positive("--origins", s.origins);
  positive("--link", s.host_mbit_s, "A host's, in Mbit/s");
  positive("--origin-link", s.origin_mbit_s);
  positive("--delay", s.delay_ms, "One way, in ms; also the length of a step");
  app.add_option("--queue", s.queue_ms, "What a full link adds to the delay");
  positive("--framing", s.framing, "Bytes on the wire for each byte of data");
  positive("--cores", s.host_cores, "A host's");
  app.add_option("--peers", s.peers);
  app.add_option("--previews", s.previews, "Head replies bring metadata");
  app.add_option("--connected-ahead", s.connected_ahead,
                 "Far hosts need no handshakes with origins");
  app.add_option("--far-hosts", s.far_hosts,
                 "So many of the hosts are at a far site, with the loners");
  positive("--far-ms", s.far_ms, "The round trip to it");
  positive("--uplink", s.uplink_mbit_s, "Into it, in Mbit/s");
  app.add_option("--labelled", s.labelled, "Hosts have their `site` set");
  app.add_option("--up-for", s.up_for_s, "Seconds from the far hosts' start to the first query");
  app.add_option("--other-chunks", s.other_chunks,
                 "The index is spread as if each host also held these");
  positive("--files", s.files);
  positive("--row-groups", s.row_groups);
  app.add_option("--columns", s.columns, "Each host draws 8")->check(CLI::Range(8, 120));
  positive("--chunk-bytes", s.chunk_bytes);
  positive("--footer-bytes", s.footer_bytes);
  positive("--scan", s.scan_mb_s, "The query's speed, in MB/s");
  app.add_option("--spread", s.spread_floors, "The queries come over this many floors");
  share("--paused", s.paused, "Share of hosts that freeze at the fault");
  share("--killed", s.killed, "Share of hosts that die at the fault");
  share("--slow", s.slow, "Share of hosts with a tenth of the link");
  share("--capped", s.capped, "Share of hosts that upload at a hundredth of the link");
  share("--evicting", s.evicting, "Share of hosts that evict all once they have answered");
  app.add_option("--origins-lost", s.origins_lost, "At the fault")->check(CLI::Range(0, 2));
  app.add_option("--fault-at", s.fault_floors, "In floors");
  app.add_option("--loners", s.loners, "Further hosts that each read a file of their own");
}

}  // namespace

int main(int argc, char** argv) {
  Scenario s;
  uint32_t runs = 1;
  CLI::App app("Simulates a cold herd. Waits are multiples of the link floor.");
  AddOptions(app, s, runs);
#define LACUNA_KNOB(type, name, value) AddKnob(app, #name, s.tuning.name);
#include "net/schedule/tuning_list.h"
#undef LACUNA_KNOB
  CLI11_PARSE(app, argc, argv);
  if (s.origins_lost >= s.origins || s.row_groups < s.files ||
      (s.row_groups > 2048 && s.workload == lacuna::sim::herd::Workload::kHerd)) {
    std::cerr << "leave an origin, and give each file a row group, with at most 2,048 in all\n";
    return 2;
  }

  for (; runs > 0; --runs, ++s.seed) {
    const Outcome o = Simulate(s);
    nlohmann::ordered_json line{{"seed", s.seed}};
    const auto put = [&](const char* name, double value) {
      line[name] = std::round(value * 1000) / 1000;
    };
    put("floor s", s.floor_s());
    put("p50", o.p50);
    put("p99", o.p99);
    put("max", o.max);
    put("far p50", o.far_p50);
    put("far p99", o.far_p99);
    put("far metadata p50", o.far_metadata_p50);
    put("copies crossing", o.copies_crossing);
    put("far mean s", o.far_mean_s);
    put("links max", o.links_max);
    put("metadata p50", o.metadata_p50);
    put("fill p50", o.fill_p50);
    put("origin copies", o.origin_copies);
    put("sent over needed", o.received_over_needed);
    put("origin link mean", o.origin_link_mean);
    put("origin link max", o.origin_link_max);
    put("busiest origin's requests over mean", o.origin_requests_max_over_mean);
    put("requests a host", o.requests_a_host);
    put("head check p99 ms", o.head_check_p99_ms);
    put("loner max", o.loner_max);
    std::cout << line.dump() << '\n' << std::flush;
  }
}
