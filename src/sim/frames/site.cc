#include "sim/frames/site.h"

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "net/frames/receiver.h"
#include "net/frames/relay_tree.h"
#include "net/frames/sender.h"

namespace lacuna::sim::frames {
namespace {

using namespace std::chrono_literals;
using namespace net::frames;  // NOLINT(google-build-using-namespace): all of it is used.

constexpr Duration kStep = 2ms;
constexpr Duration kSettling = 3s;  // After the last frame.
constexpr Duration kSilenceMax = 2500ms;
constexpr uint64_t kSocketBytes = 128 << 10;
constexpr const char* kTable = "t";

FramePtr FrameOf(uint64_t number, size_t bytes, char filling) {
  const std::string chunk(bytes, filling);
  const format::Token token{kTable, number, Sha256(std::to_string(number))};
  return Frame::Make(token, {"a"}, {{Piece::Kind::kChunk, {}, chunk, 0, "a"}});
}

bool IsSound(const Frame& frame) { return frame.pieces().front().bytes.front() == 's'; }

Wishes WishesAfter(uint64_t number) { return {{kTable, {Columns{"a"}, number}}}; }

net::Address AddressOf(size_t host) { return {"host", static_cast<uint16_t>(host + 1)}; }

// One direction of a connection. Its writer must wait while the reader has much left to read.
class Pipe {
 public:
  explicit Pipe(Duration delay) : delay_(delay) {}

  bool has_room() const { return unread_bytes_ < kSocketBytes; }
  uint64_t unread_bytes() const { return unread_bytes_; }

  void Send(Message message, Deadline now) {
    unread_bytes_ += BytesOf(message);
    queue_.emplace_back(now + delay_, std::move(message));
  }

  std::optional<Message> Receive(Deadline now) {
    if (queue_.empty() || queue_.front().first > now) return std::nullopt;
    Message message = std::move(queue_.front().second);
    queue_.pop_front();
    unread_bytes_ -= BytesOf(message);
    return message;
  }

 private:
  static uint64_t BytesOf(const Message& message) {
    const auto* const frame = std::get_if<FramePtr>(&message);
    return frame != nullptr ? (*frame)->bytes().size() : 64;
  }

  Duration delay_;
  std::deque<std::pair<Deadline, Message>> queue_;
  uint64_t unread_bytes_ = 0;
};

struct Connection {
  Connection(Window& senders, bool may_read, Duration delay, Deadline now)
      : sender(senders, [may_read](const std::string&) { return may_read; }),
        up(delay),
        down(delay),
        heard_at(now) {}

  Sender sender;
  Pipe up;
  Pipe down;
  Deadline heard_at;  // When the sender last ran, which stands for its pulses.
  bool closed = false;
};

struct Host {
  explicit Host(uint64_t window_bytes) : window(window_bytes) { receiver.SetTables({kTable}); }

  Window window;
  Receiver receiver{window};
  std::shared_ptr<Connection> origin;
  std::optional<net::Address> relay_address;
  std::shared_ptr<Connection> relay;
  std::vector<std::shared_ptr<Connection>> children;
  std::set<uint64_t> sound;
  Duration slowest{};
};

class Site {
 public:
  explicit Site(const Scenario& scenario) : scenario_(scenario), window_(scenario.window_bytes) {
    for (size_t number = 0; number < scenario.hosts + scenario.hosts_without_grant; ++number) {
      Host& host = hosts_.emplace_back(scenario.window_bytes);
      host.receiver.SetRoundTrip(scenario.round_trip);
      host.origin =
          std::make_shared<Connection>(window_, MayRead(number), scenario.round_trip / 2, now_);
      const net::Address relays_at =
          number < scenario.relaying_hosts ? AddressOf(number) : net::Address();
      host.origin->up.Send(Listen{WishesAfter(0), "far", relays_at}, now_);
      if (!MayRead(number)) host.receiver.On(Parent{kTable, AddressOf(0)});
    }
  }

  Outcome Run() {
    const Deadline first_frame = now_ + (2 * scenario_.round_trip);
    for (Deadline frame_at = first_frame, tidy_at = now_;
         now_ < start_ + scenario_.length + kSettling; now_ += kStep) {
      if (now_ >= frame_at && now_ < start_ + scenario_.length) {
        made_at_.push_back(now_);
        window_.Add(FrameOf(made_at_.size(), scenario_.frame_bytes, 's'), now_);
        frame_at += scenario_.frame_interval;
      }
      if (now_ >= tidy_at) {
        tree_.Tidy(now_);
        tidy_at += 1s;
      }
      StepOrigin();
      for (size_t number = 0; number < hosts_.size(); ++number) StepHost(number);
    }
    outcome_.frames_made = made_at_.size();
    outcome_.copies_over_uplink /= static_cast<double>(made_at_.size());
    outcome_.roots_at_end = tree_.roots();
    for (size_t number = 0; number < scenario_.hosts; ++number) {
      const Host& host = hosts_[number];
      outcome_.hosts.push_back(
          {host.sound.size(), host.sound.contains(made_at_.size()), host.slowest});
    }
    return outcome_;
  }

 private:
  bool MayRead(size_t host) const { return host < scenario_.hosts; }

  bool Has(size_t host, Fault::Kind kind) const {
    return std::ranges::any_of(scenario_.faults, [&](const Fault& fault) {
      const Duration since = now_ - start_ - fault.at;
      return fault.host == host && fault.kind == kind && since >= Duration() && since < fault.lasts;
    });
  }

  // Returns how many frames it has sent.
  size_t Serve(Connection& connection, bool lies) {
    size_t frames = 0;
    connection.heard_at = now_;
    while (connection.down.has_room()) {
      std::optional<Message> message = connection.sender.Next(now_);
      if (!message) break;
      if (auto* const frame = std::get_if<FramePtr>(&*message)) {
        if (lies) *frame = FrameOf((*frame)->token().number, scenario_.frame_bytes, 'f');
        ++frames;
      }
      connection.down.Send(*std::move(message), now_);
    }
    return frames;
  }

  void NoteMemory(const Window& window, const Connection& connection) {
    outcome_.sender_bytes_max =
        std::max(outcome_.sender_bytes_max, window.bytes() + connection.down.unread_bytes());
  }

  // As origin::Streams does.
  void StepOrigin() {
    for (size_t number = 0; number < hosts_.size(); ++number) {
      Connection& connection = *hosts_[number].origin;
      if (connection.closed) tree_.Leave(number, now_);
      while (const auto message = connection.closed ? std::nullopt : connection.up.Receive(now_)) {
        if (const auto* const listen = std::get_if<Listen>(&*message)) {
          connection.sender.Hear(listen->tables);
          if (MayRead(number)) tree_.Join(number, listen->relays_at, now_);
        } else if (const auto* const late = std::get_if<Late>(&*message)) {
          connection.sender.Resend(kTable, late->after);
          if (late->blamed) tree_.Complain(number, *late->blamed, late->had_served, now_);
        }
      }
    }
    for (const RelayTree::Member member : tree_.TakeMoved()) {
      Connection& connection = *hosts_[member].origin;
      connection.sender.SetRelayed(kTable, tree_.ParentOf(member).has_value());
      connection.down.Send(Parent{kTable, tree_.ParentOf(member)}, now_);
    }
    for (Host& host : hosts_) {
      if (host.origin->closed) continue;
      outcome_.copies_over_uplink += static_cast<double>(Serve(*host.origin, /*lies=*/false));
      NoteMemory(window_, *host.origin);
    }
  }

  // As host::stream::Streamer and Relay do.
  void StepHost(size_t number) {
    Host& host = hosts_[number];
    if (Has(number, Fault::Kind::kKill)) {
      host.origin->closed = true;
      if (host.relay) host.relay->closed = true;
      for (const auto& child : host.children) child->closed = true;
      return;
    }
    if (Has(number, Fault::Kind::kPause)) return;
    while (const std::optional<Message> message = host.origin->down.Receive(now_)) {
      if (const auto* const frame = std::get_if<FramePtr>(&*message)) Take(number, *frame, {});
      if (const auto* const made = std::get_if<Made>(&*message)) host.receiver.On(*made, now_);
      if (const auto* const parent = std::get_if<Parent>(&*message)) host.receiver.On(*parent);
    }
    ReadFromRelay(number);
    for (Late& late : host.receiver.TakeLate(now_)) host.origin->up.Send(std::move(late), now_);

    std::erase_if(host.children, [](const auto& child) { return child->closed; });
    for (const auto& child : host.children) {
      if (Has(number, Fault::Kind::kCut)) break;
      while (const std::optional<Message> message = child->up.Receive(now_)) {
        child->sender.Hear(std::get<Listen>(*message).tables);
      }
      Serve(*child, Has(number, Fault::Kind::kLie));
      NoteMemory(host.window, *child);
    }
  }

  void ReadFromRelay(size_t number) {
    Host& host = hosts_[number];
    if (const auto wanted = host.receiver.RelayOf(kTable); wanted != host.relay_address) {
      if (const auto old = std::exchange(host.relay, nullptr)) old->closed = true;
      host.relay_address = wanted;
      if (!wanted) return;
      Host& relay = hosts_[wanted->port - 1];
      host.relay = std::make_shared<Connection>(relay.window, MayRead(number), kStep, now_);
      host.relay->up.Send(Listen{WishesAfter(host.receiver.LastNumber(kTable))}, now_);
      relay.children.push_back(host.relay);
    }
    if (!host.relay || !host.relay_address || Has(number, Fault::Kind::kCut)) return;
    while (const std::optional<Message> message = host.relay->down.Receive(now_)) {
      Take(number, std::get<FramePtr>(*message), host.relay_address);
    }
    if (host.relay->closed || now_ - host.relay->heard_at > kSilenceMax) {
      host.receiver.OnRelayLost(*host.relay_address);
    }
  }

  void Take(size_t number, const FramePtr& frame, const std::optional<net::Address>& relay) {
    Host& host = hosts_[number];
    outcome_.frames_without_grant += MayRead(number) ? 0 : 1;
    if (!host.receiver.On(frame, relay, now_)) return;
    const uint64_t version = frame->token().number;
    if (!IsSound(*frame)) {
      ++outcome_.forged_frames_seen;
      host.receiver.OnBadFrame(frame->token());
    } else if (host.sound.insert(version).second) {
      host.slowest = std::max(host.slowest, now_ - made_at_[version - 1]);
    }
  }

  const Scenario& scenario_;
  const Deadline start_{1h};
  Deadline now_ = start_;
  Window window_;
  RelayTree tree_;
  std::vector<Deadline> made_at_;
  std::deque<Host> hosts_;
  Outcome outcome_;
};

}  // namespace

Outcome Run(const Scenario& scenario) { return Site(scenario).Run(); }

}  // namespace lacuna::sim::frames
