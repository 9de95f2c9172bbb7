#include "sim/herd/tier_client.h"

#include <algorithm>
#include <utility>

#include "net/placement.h"
#include "net/preview.h"

namespace lacuna::sim::herd {

constexpr uint64_t kSmallBytes = 400;

constexpr Duration kSuspicion = std::chrono::seconds(5);

class TierClient::Carrier final : public net::Carrier {
 public:
  Carrier(TierClient& client, fill::peer::ListingPtr listing, const net::Tuning& tuning)
      : client_(client), listing_(std::move(listing)), tuning_(tuning) {}

  Deadline now() const override { return client_.machine_.now(); }
  const net::Tuning& tuning() const override { return tuning_; }
  Duration RoundTrip() const override {
    return 2 * client_.machine_.DelayTo(client_.origins_[0]->machine());
  }
  Duration HedgeDelay() const override { return tuning_.hedge_delay; }

  void Locate(std::optional<Error> failure, std::stop_token /*stop*/,
              std::function<void(Result<net::Layout>)> then) override {
    if (failure) return then(*failure);
    net::Layout layout{.origins = client_.origins_.size(),
                       .copies = std::min(client_.origins_.size(), net::kCopies),
                       .tiny = listing_->kind() < fill::PieceKind::kFooter};
    std::map<uint32_t, uint32_t> blobs;
    for (const Digest& hash : listing_->hashes()) {
      const auto [blob, added] = blobs.try_emplace(client_.table_.Find(hash).blob, blobs.size());
      if (added) layout.ranks.push_back(client_.table_.Rank(blob->first));
      layout.blobs.push_back(blob->second);
    }
    then(std::move(layout));
  }

  void Send(Request request) override {
    const auto asked = std::make_shared<const Request>(std::move(request));
    const auto arrive = [&client = client_, asked](CallId id, uint32_t piece) {
      if (asked->stop.stop_requested()) return;
      TellOfBytes(client.calls_.at(id));
      client.reputes_[asked->origin].delivered_at = client.machine_.now();
      const bool last = piece == asked->pieces.back();
      if (last) client.End(id);
      asked->on_piece(piece, {});
      if (last && !asked->stop.stop_requested()) asked->on_end({});
    };
    const auto serve = [=, &client = client_, listing = listing_](
                           Origin& origin, const ConnectionPtr& connection, CallId id) {
      std::vector<Pipe::Bulk> reply;
      for (const uint32_t piece : asked->pieces) {
        reply.push_back({.bytes = client.table_.Find(listing->hashes()[piece]).wire_bytes,
                         .on_arrival = [=] { arrive(id, piece); }});
      }
      origin.Serve(connection, client.name_, asked->spare, std::move(reply));
    };
    client_.Start({.origin = static_cast<uint32_t>(asked->origin),
                   .stop = asked->stop,
                   .on_bytes = asked->on_bytes},
                  serve, asked->hedge ? now() - (HedgeDelay() / 2) : Deadline::min());
  }

  std::string NameOf(uint32_t piece) const override { return std::to_string(piece); }
  net::Repute ReputeOf(size_t origin) const override {
    net::Repute repute = client_.reputes_[origin];
    repute.suspect = now() < client_.suspect_until_[origin];
    return repute;
  }
  bool IsConnected(size_t origin) const override { return !client_.idle_[origin].empty(); }
  void Rate(size_t origin, net::Rating rating) override {
    client_.reputes_[origin].rating = rating;
  }
  void Suspect(size_t origin) override { client_.suspect_until_[origin] = now() + kSuspicion; }
  void SuspectConnections(Deadline silent_since) override {
    for (std::vector<Idle>& idle : client_.idle_) {
      std::erase_if(idle, [&](const Idle& one) { return one.since < silent_since; });
    }
  }
  void Report(size_t /*origin*/, uint32_t /*piece*/) override {}

 private:
  TierClient& client_;
  const fill::peer::ListingPtr listing_;
  const net::Tuning& tuning_;
};

TierClient::TierClient(Machine& machine, const Origins& origins, const Table& table,
                       std::string name, uint32_t seed)
    : machine_(machine),
      origins_(origins),
      table_(table),
      name_(std::move(name)),
      random_(seed),
      home_(random_() % origins.size()),
      idle_(origins.size()),
      reputes_(origins.size()),
      suspect_until_(origins.size()) {}

void TierClient::ConnectAhead() {
  for (uint32_t origin = 0; origin < origins_.size(); ++origin) {
    idle_[origin].push_back({std::make_shared<Connection>(machine_, origins_[origin]->machine())});
  }
}

void TierClient::CheckHead(std::vector<Digest> previewable, bool far,
                           std::function<void(uint32_t, size_t)> then) {
  const auto request = [=, this](Origin& origin, const ConnectionPtr& connection, CallId id) {
    const uint32_t crowd = origin.CheckHead(name_);
    size_t previewed = 0;
    uint64_t bytes = 0;
    for (; previewed < previewable.size(); ++previewed) {
      const uint64_t more = table_.Find(previewable[previewed]).wire_bytes;
      if (bytes + more > net::PreviewBytesMax(crowd, far)) break;
      bytes += more;
    }
    const Action arrived = [=, this] {
      if (End(id)) then(crowd, previewed);
    };
    if (bytes == 0) {
      connection->down->Say(kSmallBytes, arrived);
    } else {
      connection->down->Send({.bytes = kSmallBytes + bytes, .on_arrival = arrived});
    }
  };
  Start({.origin = Home(), .repeat = [=, this] { CheckHead(previewable, far, then); }}, request);
}

void TierClient::Announce(net::Announcement announcement,
                          std::function<void(const net::Introduction&)> then) {
  announcement.client = name_;
  Start({.origin = Home(), .repeat = [=, this] { Announce(announcement, then); }},
        [=, this](Origin& origin, const ConnectionPtr& connection, CallId id) {
          origin.Announce(announcement, [=, this](const net::Introduction& introduction) {
            connection->down->Say(kSmallBytes, [=, this] {
              if (End(id)) then(introduction);
            });
          });
        });
}

void TierClient::CallSite(net::SiteCall call, std::function<void(const net::Seating&)> then) {
  Start({.origin = Home(), .repeat = [=, this] { CallSite(call, then); }},
        [=, this](Origin& origin, const ConnectionPtr& connection, CallId id) {
          origin.Seat(call, [=, this](const net::Seating& seating) {
            connection->down->Say(kSmallBytes + net::EncodeSeating(seating).size(), [=, this] {
              if (End(id)) then(seating);
            });
          });
        });
}

std::unique_ptr<net::Carrier> TierClient::CarrierFor(fill::peer::ListingPtr listing,
                                                     const net::Tuning& tuning) {
  return std::make_unique<Carrier>(*this, std::move(listing), tuning);
}

void TierClient::TellOfBytes(Call& call) {
  const uint64_t bytes = call.connection->down->bulk_bytes();
  if (!call.on_bytes || call.stop.stop_requested() || bytes == call.bytes_told) return;
  call.on_bytes(bytes - std::exchange(call.bytes_told, bytes));
}

void TierClient::Tick() {
  for (auto& [id, call] : calls_) TellOfBytes(call);
  std::vector<Action> repeats;
  std::erase_if(calls_, [&](const auto& entry) {
    const Call& call = entry.second;
    const bool stopped = call.stop.stop_requested();
    if (!stopped && !(call.repeat && origins_[call.origin]->KnownLost(machine_.now())))
      return false;
    if (!stopped) repeats.push_back(call.repeat);
    call.connection->up->Say(0, [connection = call.connection] { Origin::Cut(*connection); });
    return true;
  });
  for (const Action& repeat : repeats) repeat();
}

void TierClient::Start(Call call, Request request, Deadline worked_since) {
  Origin& origin = *origins_[call.origin];
  const CallId id = ++requests_;
  std::vector<Idle>& idle = idle_[call.origin];
  const bool connected = !idle.empty() && idle.back().since >= worked_since;
  const ConnectionPtr connection =
      connected ? idle.back().connection : std::make_shared<Connection>(machine_, origin.machine());
  if (connected) idle.pop_back();
  call.connection = connection;
  call.bytes_told = connection->down->bulk_bytes();
  calls_[id] = std::move(call);
  const Action send = [=, &origin] {
    connection->up->Say(kSmallBytes, [=, &origin] {
      origin.Take([=, &origin] { request(origin, connection, id); });
    });
  };
  if (connected) {
    send();
  } else {
    Handshake(connection->up, connection->down, send);
  }
}

bool TierClient::End(CallId id) {
  const auto call = calls_.extract(id);
  if (call) idle_[call.mapped().origin].push_back({call.mapped().connection, machine_.now()});
  return !call.empty();
}

uint32_t TierClient::Home() {
  while (origins_[home_]->KnownLost(machine_.now())) home_ = random_() % origins_.size();
  return home_;
}

}  // namespace lacuna::sim::herd
