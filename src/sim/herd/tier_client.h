// A host's pooled connections to the origins. They carry the shipped scheduler's requests, and a
// model of net::Tier's small questions.
#pragma once

#include <functional>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "fill/peer/world.h"
#include "sim/herd/origin.h"
#include "sim/herd/table.h"

namespace lacuna::sim::herd {

// It belongs to a host's machine.
class TierClient {
 public:
  using Origins = std::vector<std::unique_ptr<Origin>>;

  TierClient(Machine& machine, const Origins& origins, const Table& table, std::string name,
             uint32_t seed);

  void ConnectAhead();
  // The reply brings as many of `previewable` as the origin allows, which `then` is told.
  void CheckHead(std::vector<Digest> previewable, bool far,
                 std::function<void(uint32_t crowd, size_t previewed)> then);
  void Announce(net::Announcement announcement, std::function<void(const net::Introduction&)> then);
  void CallSite(net::SiteCall call, std::function<void(const net::Seating&)> then);
  std::unique_ptr<net::Carrier> CarrierFor(fill::peer::ListingPtr listing,
                                           const net::Tuning& tuning);
  // Cuts requests that were stopped, and repeats the questions that a lost origin has.
  void Tick();

  bool busy() const { return !calls_.empty(); }
  uint64_t requests() const { return requests_; }

 private:
  struct Call {
    uint32_t origin = 0;
    ConnectionPtr connection;
    std::stop_token stop;
    Action repeat;  // Of a question.
    std::function<void(uint64_t)> on_bytes;
    uint64_t bytes_told = 0;
  };
  using CallId = uint64_t;
  class Carrier;
  struct Idle {
    ConnectionPtr connection;
    Deadline since;
  };
  // Runs on the origin.
  using Request = std::function<void(Origin&, const ConnectionPtr&, CallId)>;

  void Start(Call call, Request request, Deadline worked_since = Deadline::min());
  static void TellOfBytes(Call& call);
  // False if the call has been cut.
  bool End(CallId id);
  uint32_t Home();

  Machine& machine_;
  const Origins& origins_;
  const Table& table_;
  const std::string name_;
  std::minstd_rand random_;
  uint32_t home_;
  std::vector<std::vector<Idle>> idle_;  // By origin, and then the most recently used last.
  std::vector<net::Repute> reputes_;
  std::vector<Deadline> suspect_until_;
  std::map<CallId, Call> calls_;
  uint64_t requests_ = 0;
};

}  // namespace lacuna::sim::herd
