// A simulated host: the shipped Trader, with models of its links, its disk and its query.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "fill/peer/trader.h"
#include "sim/herd/table.h"
#include "sim/herd/tier_client.h"

namespace lacuna::sim::herd {

class Host;

// What the hosts share. None of it changes during a run.
struct Fleet {
  const Scenario& scenario;
  const Table& table;
  const TierClient::Origins& origins;
  const std::vector<std::unique_ptr<Host>>& hosts;
};

// Call it only from its own machine, or between steps.
class Host final : private fill::peer::World {
 public:
  struct Times {
    Deadline asked;
    Deadline head_checked;
    Deadline metadata_in;
    Deadline chunks_in;
    std::optional<Deadline> answered;
  };

  Host(const Fleet& fleet, Machine& machine, uint32_t number, const fill::PeerOptions& options);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;
  ~Host() override;

  // The host starts, and joins its site.
  void Boot() { KeepTime(); }
  // It waits for the queries before it.
  void Ask(Table::Query query, bool evicts);
  // Its links close, and it refuses new ones.
  void Kill();

  Machine& machine() const { return machine_; }
  const Times& times() const { return times_; }  // Of the last query.
  const std::vector<double>& waits_s() const { return waits_s_; }
  size_t links() const;
  uint64_t requests() const { return tier_.requests(); }

 private:
  class Link;
  class Errand;

  Deadline now() const override { return machine_.now(); }
  uint32_t Crowd() const override { return head_crowd_; }
  const fill::peer::Tuning& tuning() const override { return fleet_.scenario.tuning; }
  Duration RoundTrip() const override { return 2 * machine_.DelayTo(fleet_.origins[0]->machine()); }
  void Announce(const std::string& table, std::vector<uint64_t> keys, Duration distance,
                std::function<void(const Result<net::Introduction>&)> then) override;
  void CallSite(net::SiteCall call, std::function<void(const Result<net::Seating>&)> then) override;
  void ListHeld(uint64_t first, uint64_t last, std::function<void(std::vector<uint64_t>)> take,
                std::function<void()> then) override;
  void Connect(const net::Contact& contact,
               std::function<void(const fill::peer::LinkPtr&)> then) override;
  void Look(const fill::peer::ListingPtr& listing,
            std::function<void(const std::vector<bool>&)> then) override;
  void Load(const fill::peer::ListingPtr& listing, uint32_t piece, uint64_t size_guess,
            std::function<void(const std::optional<fill::peer::Parcel>&)> then) override;

  bool Adopt(const std::shared_ptr<Link>& link);
  void KeepTime();
  void Tick();
  void Begin();
  void StartStep(size_t step);
  void Keep(const fill::peer::Listing& listing, uint32_t piece);
  void Answer();

  const Fleet& fleet_;
  Machine& machine_;
  const uint32_t number_;
  const std::string site_;
  TierClient tier_;
  fill::peer::Trader trader_;
  std::vector<std::shared_ptr<Link>> links_;
  std::map<net::HostId, std::vector<std::function<void(const fill::peer::LinkPtr&)>>> dialling_;
  bool ticking_ = false;
  bool dozing_ = false;
  bool killed_ = false;
  uint32_t head_crowd_ = 0;

  std::deque<Table::Query> queries_;  // The first is running.
  Table::Query query_;                // What it lacks of that.
  std::vector<double> waits_s_;
  uint64_t held_count_ = 0;
  bool evicts_ = false;
  std::vector<bool> held_;            // By number.
  std::vector<uint8_t> chunks_held_;  // By row group.
  Deadline scanned_at_;
  Times times_;
};

}  // namespace lacuna::sim::herd
