#include "sim/herd/scenario.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <vector>

#include "sim/herd/host.h"

namespace lacuna::sim::herd {
namespace {

constexpr double kOriginCores = 8;
constexpr double kFloorsMax = 100;  // A host that has not answered by then never does.
constexpr uint32_t kSliceFilesMax = 48;

double BytesPerSecond(double mbit_s) { return mbit_s * 1e6 / 8; }

double Percentile(std::vector<double> values, double share) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[static_cast<size_t>(std::ceil(share * static_cast<double>(values.size()))) - 1];
}

class Run {
 public:
  explicit Run(const Scenario& scenario)
      : scenario_(scenario),
        random_(scenario.seed),
        table_(scenario),
        network_(std::make_unique<Network>(Network::Options{DurationOf(scenario.delay_ms / 1e3),
                                                            DurationOf(scenario.queue_ms / 1e3),
                                                            scenario.framing, scenario.threads})) {
    if (scenario.far_hosts > 0) {
      site_ = &network_->AddSite(DurationOf(scenario.far_ms / 2e3),
                                 BytesPerSecond(scenario.uplink_mbit_s),
                                 DurationOf(scenario.uplink_queue_ms / 1e3));
    }
    while (origins_.size() < scenario.origins) AddOrigin();
    while (hosts_.size() < scenario.hosts) AddHost();
    while (hosts_.size() < scenario.hosts + scenario.loners) AddLoner();
  }
  Run(const Run&) = delete;
  Run& operator=(const Run&) = delete;
  // Connections hold turns at the origins, and are held by hosts and by events.
  ~Run() {
    for (const auto& origin : origins_) origin->Stop();
    hosts_.clear();
    network_.reset();
  }

  Outcome Go() {
    std::vector<const Host*> waiting = counted_;
    for (size_t at = scenario_.hosts; at < hosts_.size(); ++at) waiting.push_back(hosts_[at].get());
    network_->Run([&] {
      while (!waiting.empty() && waiting.back()->waits_s().size() == asks_[waiting.back()])
        waiting.pop_back();
      return waiting.empty() || network_->now() > AtFloors(kFloorsMax + scenario_.spread_floors);
    });
    Outcome outcome = Waits();
    AddLoad(outcome);
    return outcome;
  }

 private:
  Deadline AtFloors(double floors) const {
    return Deadline(
        DurationOf((site_ != nullptr ? scenario_.up_for_s : 0) + (floors * scenario_.floor_s())));
  }
  double Fraction() { return std::uniform_real_distribution<double>()(random_); }

  // The first to be lost is the common origin.
  void AddOrigin() {
    const bool lost = origins_.size() < scenario_.origins_lost;
    Machine& machine = network_->Add(BytesPerSecond(scenario_.origin_mbit_s), kOriginCores);
    origins_.push_back(std::make_unique<Origin>(
        machine, random_(), lost ? AtFloors(scenario_.fault_floors) : Deadline::max()));
    origins_.back()->SetTier(origins_);
  }

  Host& NewHost(double mbit_s, fill::PeerOptions options) {
    options.enabled = scenario_.peers;
    Site* site =
        hosts_.size() < scenario_.far_hosts || hosts_.size() >= scenario_.hosts ? site_ : nullptr;
    if (scenario_.labelled) options.site = site != nullptr ? "far" : "near";
    Machine& machine = network_->Add(BytesPerSecond(mbit_s), scenario_.host_cores, site);
    Host& host =
        *hosts_.emplace_back(std::make_unique<Host>(fleet_, machine, hosts_.size(), options));
    if (site != nullptr) machine.At(Deadline(), [&host] { host.Boot(); });
    return host;
  }

  void Plan(Host& host, Deadline at, const Table::Query& query, bool evicts) {
    host.machine().At(at, [&host, query, evicts] { host.Ask(query, evicts); });
    ++asks_[&host];
    if (needed_bytes_ == 0) needed_bytes_ = static_cast<double>(table_.WireBytes(query));
    far_pieces_.resize(table_.size());
    for (const auto& listing : host.machine().far() ? query : Table::Query()) {
      for (const Digest& hash : listing->hashes()) {
        if (!far_pieces_[Table::NumberOf(hash)]) far_bytes_ += table_.Find(hash).wire_bytes;
        far_pieces_[Table::NumberOf(hash)] = true;
      }
    }
  }

  // Even "at once" is not within one step.
  Deadline DrawTime() {
    const Deadline at = AtFloors(scenario_.spread_floors * Fraction());
    return at + DurationOf(Fraction() * 0.05);
  }

  void PlanQueries(Host& host, bool evicts) {
    const Deadline at = DrawTime();
    if (scenario_.workload == Workload::kHerd) {
      Plan(host, at, table_.DrawQuery(random_), evicts);
    } else if (scenario_.workload == Workload::kSweep) {
      const uint32_t steps = (scenario_.files + 1) / 2;
      const uint32_t first = random_() % (scenario_.files - steps + 1);
      const std::set<uint32_t> columns = table_.DrawColumns(kColumnsAsked, random_);
      for (uint32_t step = 0; step < steps; ++step) {
        Plan(host, at, table_.Slice(first + step, 1, columns), evicts);
      }
    } else {
      for (uint32_t count = 0; count < scenario_.queries; ++count) {
        const uint32_t files = 1 + Zipf(std::min(scenario_.files, kSliceFilesMax), random_);
        const uint32_t first = Zipf(scenario_.files - files + 1, random_);
        const Table::Query query = table_.Slice(first, files, table_.DrawColumns(3, random_));
        Plan(host, DrawTime(), query, evicts);
      }
    }
  }

  void AddHost() {
    const bool paused = Fraction() < scenario_.paused;
    const bool killed = Fraction() < scenario_.killed;
    const bool slow = Fraction() < scenario_.slow;
    const double cap = Fraction() < scenario_.capped ? scenario_.host_mbit_s / 100 : 0;
    Host& host = NewHost(scenario_.host_mbit_s / (slow ? 10 : 1),
                         {.upload_bytes_per_second = static_cast<uint64_t>(BytesPerSecond(cap))});
    const bool evicts = Fraction() < scenario_.evicting;
    PlanQueries(host, evicts);
    const Deadline fault_at = AtFloors(scenario_.fault_floors);
    if (paused) host.machine().At(fault_at, [&host] { host.machine().Freeze(); });
    if (killed) host.machine().At(fault_at, [&host] { host.Kill(); });
    if (!paused && !killed && !slow) counted_.push_back(&host);
  }

  void AddLoner() {
    Host& host = NewHost(scenario_.host_mbit_s, {});
    const Deadline asks_at = AtFloors((scenario_.spread_floors + 0.8) * Fraction());
    Plan(host, asks_at, table_.PrivateQuery(), false);
  }

  Outcome Waits() const {
    const auto floors = [&](const Host& host, std::optional<Deadline> end) {
      return end ? Seconds(*end - host.times().asked) / scenario_.floor_s() : INFINITY;
    };
    std::vector<double> waits, metadata, fills, heads, far, far_metadata;
    for (const Host* host : counted_) {
      std::vector<double>& own = host->machine().far() ? far : waits;
      for (const double wait_s : host->waits_s()) own.push_back(wait_s / scenario_.floor_s());
      own.insert(own.end(), asks_.at(host) - host->waits_s().size(), INFINITY);
      if (host->machine().far()) {
        far_metadata.push_back(floors(*host, host->times().metadata_in));
        continue;
      }
      metadata.push_back(floors(*host, host->times().metadata_in));
      fills.push_back(floors(*host, host->times().chunks_in));
    }
    Outcome outcome{.p50 = Percentile(waits, 0.5),
                    .p99 = Percentile(waits, 0.99),
                    .max = Percentile(waits, 1),
                    .far_p50 = Percentile(far, 0.5),
                    .far_p99 = Percentile(far, 0.99),
                    .far_metadata_p50 = Percentile(far_metadata, 0.5),
                    .metadata_p50 = Percentile(metadata, 0.5),
                    .fill_p50 = Percentile(fills, 0.5)};
    for (size_t at = 0; at < hosts_.size(); ++at) {
      const Host::Times& times = hosts_[at]->times();
      heads.push_back(1e3 * Seconds(times.head_checked - times.asked));
      if (at < scenario_.hosts) continue;
      outcome.loner_max =
          std::max(outcome.loner_max, floors(*hosts_[at], times.answered) * scenario_.files);
    }
    for (const double wait : far)
      outcome.far_mean_s += wait * scenario_.floor_s() / static_cast<double>(far.size());
    outcome.head_check_p99_ms = Percentile(heads, 0.99);
    return outcome;
  }

  void AddLoad(Outcome& outcome) const {
    const double link_bytes = Seconds(network_->now().time_since_epoch()) *
                              BytesPerSecond(scenario_.origin_mbit_s) / scenario_.framing;
    double origin_bytes = 0;
    double requests = 0;
    double requests_max = 0;
    for (const auto& origin : origins_) {
      const auto bytes = static_cast<double>(origin->machine().bulk_bytes_sent());
      origin_bytes += bytes;
      outcome.origin_link_max = std::max(outcome.origin_link_max, bytes / link_bytes);
      requests += static_cast<double>(origin->requests());
      requests_max = std::max(requests_max, static_cast<double>(origin->requests()));
    }
    double host_bytes = 0;
    for (const auto& host : hosts_) {
      outcome.links_max = std::max(outcome.links_max, static_cast<double>(host->links()));
      host_bytes += static_cast<double>(host->machine().bulk_bytes_sent());
    }
    if (site_ != nullptr)
      outcome.copies_crossing =
          static_cast<double>(site_->uplink.bulk_bytes()) / static_cast<double>(far_bytes_);
    outcome.origin_copies = origin_bytes / needed_bytes_;
    outcome.received_over_needed = (origin_bytes + host_bytes) / needed_bytes_ / scenario_.hosts;
    outcome.origin_link_mean = origin_bytes / link_bytes / scenario_.origins;
    outcome.origin_requests_max_over_mean = requests_max / requests * scenario_.origins;
    outcome.requests_a_host = requests / scenario_.hosts;
  }

  const Scenario& scenario_;
  std::minstd_rand random_;
  Table table_;
  std::unique_ptr<Network> network_;
  Site* site_ = nullptr;
  TierClient::Origins origins_;
  std::vector<std::unique_ptr<Host>> hosts_;
  const Fleet fleet_{scenario_, table_, origins_, hosts_};
  std::vector<const Host*> counted_;
  std::map<const Host*, size_t> asks_;
  double needed_bytes_ = 0;
  std::vector<bool> far_pieces_;
  uint64_t far_bytes_ = 0;
};

}  // namespace

// A footer is about three fifths as long before it is sealed.
double Scenario::floor_s() const {
  const uint64_t chunks = uint64_t{row_groups} / files * files * kColumnsAsked;
  const uint64_t bytes = (chunks * chunk_bytes) + (files * footer_bytes * 3 / 5);
  return static_cast<double>(bytes) / BytesPerSecond(host_mbit_s);
}

Outcome Simulate(const Scenario& scenario) { return Run(scenario).Go(); }

}  // namespace lacuna::sim::herd
