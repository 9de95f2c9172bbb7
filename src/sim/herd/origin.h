// A simulated origin: the shipped rendezvous and admission, with a model of serving.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "origin/rendezvous/crowd.h"
#include "origin/rendezvous/rendezvous.h"
#include "origin/rendezvous/rolls.h"
#include "origin/server/turn_queue.h"
#include "sim/herd/network.h"

namespace lacuna::sim::herd {

inline const std::string kTable = "ticks";

// One request at a time, from a host.
struct Connection {
  Connection(Machine& host, Machine& origin)
      : up(std::make_shared<Pipe>(host, origin)), down(std::make_shared<Pipe>(origin, host)) {}

  const std::shared_ptr<Pipe> up;
  const std::shared_ptr<Pipe> down;
  // The origin's.
  std::optional<origin::TurnQueue::Ticket> turn;
  bool cut = false;
};

using ConnectionPtr = std::shared_ptr<Connection>;

// Call it only from its own machine, except for the constants.
class Origin {
 public:
  Origin(Machine& machine, uint32_t seed, Deadline lost_at);

  Machine& machine() const { return machine_; }
  // Others find out a while after it has happened.
  bool KnownLost(Deadline now) const;
  void SetTier(const std::vector<std::unique_ptr<Origin>>& tier) { tier_ = &tier; }

  // Counts a request, and runs it when a processor is free.
  void Take(Action request);
  uint32_t CheckHead(const std::string& client);
  void Announce(const net::Announcement& announcement,
                std::function<void(const net::Introduction&)> then);
  void Seat(const net::SiteCall& call, std::function<void(const net::Seating&)> then);
  void Serve(const ConnectionPtr& connection, const std::string& client, bool spare,
             std::vector<Pipe::Bulk> pieces);
  static void Cut(Connection& connection);
  // From now on, a turn that ends starts no other.
  void Stop() { stopped_ = true; }

  uint64_t requests() const { return requests_; }

 private:
  Origin& Common() const;

  Machine& machine_;
  const Deadline lost_at_;
  const std::vector<std::unique_ptr<Origin>>* tier_ = nullptr;
  origin::Rendezvous rendezvous_;
  origin::Rolls rolls_;
  origin::Crowd crowd_;
  origin::TurnQueue reads_;
  origin::TurnQueue spare_reads_;
  uint64_t requests_ = 0;
  bool stopped_ = false;
};

}  // namespace lacuna::sim::herd
