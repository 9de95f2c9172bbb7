#include "sim/herd/origin.h"

#include <algorithm>
#include <utility>

namespace lacuna::sim::herd {
namespace {

constexpr size_t kTurns = 128;  // An origin's default with eight threads.
constexpr double kRequestSeconds = 0.0001;
constexpr double kSecondsPerByte = 0.6e-9;
constexpr Duration kHedgeDelay = std::chrono::milliseconds(200);

}  // namespace

Origin::Origin(Machine& machine, uint32_t seed, Deadline lost_at)
    : machine_(machine),
      lost_at_(lost_at),
      rendezvous_(seed),
      rolls_(seed),
      reads_(kTurns, SIZE_MAX),
      spare_reads_(origin::SpareTurns(kTurns), SIZE_MAX) {
  machine_.At(lost_at, [this] { machine_.Freeze(); });
}

bool Origin::KnownLost(Deadline now) const { return now - kHedgeDelay > lost_at_; }

void Origin::Take(Action request) {
  ++requests_;
  machine_.Work(kRequestSeconds, std::move(request));
}

uint32_t Origin::CheckHead(const std::string& client) {
  return crowd_.CountIn(client, machine_.now());
}

void Origin::Announce(const net::Announcement& announcement,
                      std::function<void(const net::Introduction&)> then) {
  const net::Introduction own = rendezvous_.Announce(kTable, announcement, machine_.now());
  if (tier_->size() == 1 || !origin::Rendezvous::NeedsCommon(own)) {
    then(own);
    return;
  }
  Origin& common = Common();
  const auto relay = std::make_shared<Connection>(machine_, common.machine_);
  relay->up->Say(400, [=, &common] {
    common.machine_.Work(kRequestSeconds, [=, &common] {
      const net::Introduction more =
          common.rendezvous_.AnnounceInCommon(kTable, announcement, common.machine_.now());
      relay->down->Say(300, [=] { then(origin::Rendezvous::Mix(own, more)); });
    });
  });
}

void Origin::Seat(const net::SiteCall& call, std::function<void(const net::Seating&)> then) {
  Origin& common = Common();
  const auto relay = std::make_shared<Connection>(machine_, common.machine_);
  relay->up->Say(400, [=, &common] {
    common.machine_.Work(kRequestSeconds, [=, &common] {
      const net::Seating seating = common.rolls_.Hear(call, common.machine_.now());
      relay->down->Say(300, [=] { then(seating); });
    });
  });
}

Origin& Origin::Common() const {
  return **std::ranges::find_if(
      *tier_, [&](const auto& other) { return !other->KnownLost(machine_.now()); });
}

void Origin::Serve(const ConnectionPtr& connection, const std::string& client, bool spare,
                   std::vector<Pipe::Bulk> pieces) {
  if (connection->cut) return;
  // The pipe and the ticket belong to the connection, so they must not keep it alive.
  const std::weak_ptr<Connection> weak = connection;
  for (Pipe::Bulk& piece : pieces) {
    piece.on_sent = [this, weak, bytes = piece.bytes, last = &piece == &pieces.back()] {
      machine_.Work(static_cast<double>(bytes) * kSecondsPerByte, [] {});
      if (const ConnectionPtr open = last ? weak.lock() : nullptr) open->turn.reset();
    };
  }
  const auto send = [this, weak, pieces = std::move(pieces)] {
    const ConnectionPtr open = stopped_ ? nullptr : weak.lock();
    if (!open || open->cut) return;
    for (const Pipe::Bulk& piece : pieces) open->down->Send(piece);
  };
  connection->turn.emplace(spare ? spare_reads_ : reads_, client, send);
  if (connection->turn->state() == origin::TurnQueue::Ticket::State::kAdmitted) send();
}

void Origin::Cut(Connection& connection) {
  connection.cut = true;
  connection.down->Clear();
  connection.turn.reset();
}

}  // namespace lacuna::sim::herd
