#include "sim/herd/host.h"

#include <algorithm>
#include <utility>

namespace lacuna::sim::herd {
namespace {

using fill::peer::LinkPtr;
using fill::peer::ListingPtr;
using fill::peer::Message;
using fill::peer::Parcel;

constexpr size_t kLinksMax = 256;
// Processor time to decrypt, hash and write a byte, and to read, check and encrypt one.
constexpr double kStoreSecondsPerByte = 2e-9;
constexpr double kLoadSecondsPerByte = 1e-9;
// The sync and the rest that follows the last chunk.
constexpr Duration kFinishTime = std::chrono::milliseconds(20);

uint64_t WireBytes(const Message& message) {
  if (const auto* offer = std::get_if<fill::peer::Offer>(&message)) {
    return 8 + (2 * offer->pieces.size());
  }
  if (const auto* note = std::get_if<fill::peer::SiteNote>(&message)) return 8 + note->bytes.size();
  return std::holds_alternative<fill::peer::Want>(message) ? 48 : 8;
}

}  // namespace

// One end of a link. The other end is touched only by what arrives there.
class Host::Link final : public fill::peer::Link, public std::enable_shared_from_this<Link> {
 public:
  Link(Host& owner, Host& other)
      : owner_(owner),
        other_(other.number_),
        same_site_(owner.site_ == other.site_),
        out_(std::make_shared<Pipe>(owner.machine_, other.machine_)) {}

  // Both ends last as long as the run, in their hosts' lists or in each other's.
  static void Join(const std::shared_ptr<Link>& near, const std::shared_ptr<Link>& far) {
    near->far_ = far.get();
    far->far_ = near.get();
    near->kept_ = far;
  }

  void Send(Message message) override {
    if (closed_) return;
    const auto* list = std::get_if<fill::peer::List>(&message);
    const uint64_t bytes = list ? list->hashes.size() * Digest::kSize : WireBytes(message);
    Action deliver = [far = far_, message = std::move(message)] {
      if (far->closed_) return;
      far->spoken_to_at_ = far->owner_.now();
      LACUNA_CHECK(far->owner_.trader_.OnMessage(far->shared_from_this(), message).ok());
      far->owner_.KeepTime();
    };
    out_->Say(bytes, std::move(deliver));
  }

  void SendParcel(uint32_t stream, uint32_t piece, Parcel parcel) override {
    if (closed_) return;
    out_->Send({.bytes = parcel.size,
                .tag = stream,
                .on_arrival = [far = far_, stream, piece] { far->Receive(stream, piece); },
                .on_sent = [this, stream, piece] { owner_.trader_.OnSent(*this, stream, piece); }});
  }

  void DropParcels(uint32_t stream) override { out_->Drop(stream); }

  void Close() override {
    if (std::exchange(closed_, true)) return;
    out_->Clear();
    out_->Say(0, [far = far_] { far->Close(); });
    owner_.machine_.At(owner_.now(), [this] {
      owner_.trader_.OnClosed(*this);
      owner_.KeepTime();
    });
  }

  void Shun(const Error& why) override { Abort(why.message); }  // Nobody lies here.
  bool closed() const override { return closed_; }
  bool MayRead(const std::string& /*table*/) const override { return true; }
  net::HostId host() const override { return other_; }
  bool same_site() const override { return same_site_; }
  Duration round_trip() const override { return 2 * owner_.machine_.DelayTo(out_->to()); }
  Deadline heard_at() const override { return std::max(spoken_to_at_, far_->out_->heard_at()); }

  const std::shared_ptr<Pipe>& out() const { return out_; }

 private:
  void Receive(uint32_t stream, uint32_t piece) {
    if (closed_) return;
    LACUNA_CHECK(owner_.trader_.ParcelBytesMax(*this, stream, piece).ok());
    owner_.trader_.OnParcel(shared_from_this(), stream, piece, {});
  }

  Host& owner_;
  const net::HostId other_;
  const bool same_site_;
  const std::shared_ptr<Pipe> out_;
  Link* far_ = nullptr;
  std::shared_ptr<Link> kept_;
  Deadline spoken_to_at_;
  bool closed_ = false;
};

class Host::Errand final : public fill::peer::Errand {
 public:
  Errand(Host& host, size_t step)
      : host_(host),
        step_(step),
        listing_(host.query_[step]),
        carrier_(host.tier_.CarrierFor(listing(), host.tuning())) {}

  const ListingPtr& listing() const override { return listing_; }
  uint64_t length(uint32_t piece) const override { return Find(piece).length; }
  bool joined(uint32_t piece) const override {
    return listing()->chunks() && piece % kColumnsAsked != 0;
  }
  bool ahead() const override { return false; }
  bool abandoned() const override { return host_.killed_; }

  net::Carrier& carrier() override { return *carrier_; }

  void Store(uint32_t piece, std::string /*bytes*/, fill::Source /*source*/,
             std::function<void(const Status&)> then) override {
    host_.machine_.Work(static_cast<double>(Find(piece).wire_bytes) * kStoreSecondsPerByte,
                        [host = &host_, listing = listing_, piece, then = std::move(then)] {
                          host->Keep(*listing, piece);
                          then({});
                        });
  }

  void End(const Status& status) override {
    if (!status.ok()) return;
    host_.machine_.At(host_.now(), [host = &host_, next = step_ + 1] { host->StartStep(next); });
  }

 private:
  const Table::Piece& Find(uint32_t piece) const {
    return host_.fleet_.table.Find(listing()->hashes()[piece]);
  }

  Host& host_;
  const size_t step_;
  const ListingPtr listing_;
  const std::unique_ptr<net::Carrier> carrier_;
};

Host::Host(const Fleet& fleet, Machine& machine, uint32_t number, const fill::PeerOptions& options)
    : fleet_(fleet),
      machine_(machine),
      number_(number),
      site_(options.site),
      tier_(machine, fleet.origins, fleet.table, std::to_string(number),
            FastHash("tier", (uint64_t{fleet.scenario.seed} << 32U) + number)),
      trader_(*this, options, FastHash("trader", (uint64_t{fleet.scenario.seed} << 32U) + number)) {
}

// Events may keep a download for longer, which must have no more to do with the host.
Host::~Host() { trader_.Stop(); }

void Host::Ask(Table::Query query, bool evicts) {
  evicts_ = evicts;
  queries_.push_back(std::move(query));
  if (queries_.size() == 1) Begin();
}

void Host::Begin() {
  if (killed_) return;
  held_.resize(fleet_.table.size());
  query_.clear();
  for (const ListingPtr& listing : queries_.front()) {
    std::vector<Digest> lacking = listing->hashes();
    if (std::erase_if(lacking, [&](const Digest& hash) { return held_[Table::NumberOf(hash)]; }) ==
        0) {
      query_.push_back(listing);
    } else if (!lacking.empty()) {
      query_.push_back(
          std::make_shared<const fill::peer::Listing>(kTable, listing->kind(), std::move(lacking)));
    }
  }
  chunks_held_.assign(1 + (queries_.front().back()->size() / kColumnsAsked), 0);
  times_ = {};
  times_.asked = now();
  KeepTime();
  if (machine_.far() && fleet_.scenario.connected_ahead && waits_s_.empty()) tier_.ConnectAhead();
  std::vector<Digest> metadata;
  for (const ListingPtr& listing : query_) {
    if (listing->chunks() || !fleet_.scenario.previews) break;
    metadata.insert(metadata.end(), listing->hashes().begin(), listing->hashes().end());
  }
  const bool far = machine_.far() && !trader_.site().large();
  tier_.CheckHead(metadata, far, [this](uint32_t crowd, size_t previewed) {
    times_.head_checked = now();
    head_crowd_ = crowd;
    // A step that came only in part is fetched whole, which is a little worse than a real host.
    size_t step = 0;
    for (; step < query_.size() && query_[step]->size() <= previewed;
         previewed -= query_[step++]->size()) {
      for (uint32_t piece = 0; piece < query_[step]->size(); ++piece) Keep(*query_[step], piece);
    }
    StartStep(step);
  });
}

void Host::Kill() {
  killed_ = true;
  for (const auto& link : links_) link->Close();
}

void Host::KeepTime() {
  if (std::exchange(ticking_, true)) return;
  machine_.At(now() + fill::peer::Trader::kTick, [this] {
    ticking_ = false;
    Tick();
  });
}

void Host::Tick() {
  tier_.Tick();
  trader_.Tick();
  if (tier_.busy() || (!killed_ && (trader_.busy() || !queries_.empty()))) return KeepTime();
  if (killed_ || std::exchange(dozing_, true)) return;
  machine_.At(now() + std::chrono::seconds(1), [this] {
    dozing_ = false;
    KeepTime();
  });
}

size_t Host::links() const {
  return std::ranges::count_if(
      links_, [&](const auto& link) { return !link->closed() && trader_.site().Uses(*link); });
}

void Host::StartStep(size_t step) {
  if (step + 1 == query_.size()) times_.metadata_in = now();
  if (step < query_.size()) {
    trader_.Start(std::make_shared<Errand>(*this, step));
    return;
  }
  times_.chunks_in = now();
  machine_.At(std::max(scanned_at_, now()) + kFinishTime, [this] { Answer(); });
}

// The scan takes each row group once it is whole.
void Host::Keep(const fill::peer::Listing& listing, uint32_t piece) {
  const uint32_t number = Table::NumberOf(listing.hashes()[piece]);
  if (held_[number]) return;
  held_[number] = true;
  ++held_count_;
  if (!listing.chunks() || ++chunks_held_[piece / kColumnsAsked] < kColumnsAsked) return;
  const auto bytes = static_cast<double>(kColumnsAsked * fleet_.scenario.chunk_bytes);
  scanned_at_ = std::max(scanned_at_, now()) + DurationOf(bytes / fleet_.scenario.scan_mb_s / 1e6);
}

void Host::Answer() {
  times_.answered = now();
  if (evicts_) held_.assign(held_.size(), false);
  waits_s_.push_back(Seconds(now() - times_.asked));
  queries_.pop_front();
  if (!queries_.empty()) Begin();
}

void Host::Announce(const std::string& /*table*/, std::vector<uint64_t> keys, Duration distance,
                    std::function<void(const Result<net::Introduction>&)> then) {
  tier_.Announce({.self = {number_, {std::to_string(number_), 1}},
                  .site = site_,
                  .keys = std::move(keys),
                  .distance = distance},
                 std::move(then));
}

void Host::CallSite(net::SiteCall call, std::function<void(const Result<net::Seating>&)> then) {
  if (killed_) return;
  call.self = {number_, {std::format("host-{}", number_), 1}};
  call.label = site_;
  call.pieces = held_count_ + fleet_.scenario.other_chunks;
  // The near hosts stand beside the origins.
  if (!machine_.far()) return then(origin::Rolls::NoSeating(call));
  tier_.CallSite(std::move(call), [this, then = std::move(then)](const net::Seating& seating) {
    then(seating);
    KeepTime();
  });
}

void Host::ListHeld(uint64_t first, uint64_t last, std::function<void(std::vector<uint64_t>)> take,
                    std::function<void()> then) {
  machine_.Work(0, [=, this] {
    std::vector<uint64_t> keys;
    for (uint32_t number = 0; number < held_.size(); ++number) {
      if (!held_[number]) continue;
      const uint64_t key = fill::peer::site::KeyOf(kTable, fleet_.table.HashOf(number).Prefix());
      if (key >= first && key <= last) keys.push_back(key);
    }
    take(std::move(keys));
    then();
  });
}

void Host::Connect(const net::Contact& contact, std::function<void(const LinkPtr&)> then) {
  if (killed_) return;
  const auto open = std::ranges::find_if(
      links_, [&](const auto& link) { return link->host() == contact.host && !link->closed(); });
  if (open != links_.end()) {
    then(*open);
    return;
  }
  dialling_[contact.host].push_back(std::move(then));
  if (dialling_[contact.host].size() > 1) return;
  Host& other = *fleet_.hosts[contact.host];
  const auto near = std::make_shared<Link>(*this, other);
  const auto far = std::make_shared<Link>(other, *this);
  Link::Join(near, far);
  Handshake(near->out(), far->out(), [=, this, &other] {
    near->out()->Say(0, [=, &other] { other.Adopt(far); });
    const LinkPtr link = Adopt(near) ? near : nullptr;
    const auto waiting = dialling_.extract(near->host());
    for (const auto& waiter : waiting.mapped()) waiter(link);
  });
}

bool Host::Adopt(const std::shared_ptr<Link>& link) {
  links_.push_back(link);
  if (killed_) link->Close();
  const auto is_open = [](const auto& other) { return !other->closed(); };
  if (static_cast<size_t>(std::ranges::count_if(links_, is_open)) > kLinksMax) {
    const auto unused = std::ranges::find_if(
        links_, [&](const auto& other) { return is_open(other) && !trader_.Uses(*other); });
    (*unused)->Close();
  }
  return !link->closed();
}

void Host::Look(const ListingPtr& listing, std::function<void(const std::vector<bool>&)> then) {
  machine_.Work(0, [this, listing, then = std::move(then)] {
    std::vector<bool> has;
    held_.resize(fleet_.table.size());
    for (const Digest& hash : listing->hashes()) has.push_back(held_[Table::NumberOf(hash)]);
    then(has);
  });
}

void Host::Load(const ListingPtr& listing, uint32_t piece, uint64_t /*size_guess*/,
                std::function<void(const std::optional<Parcel>&)> then) {
  const Digest& hash = listing->hashes()[piece];
  const uint64_t bytes = held_[Table::NumberOf(hash)] ? fleet_.table.Find(hash).wire_bytes : 0;
  machine_.Work(static_cast<double>(bytes) * kLoadSecondsPerByte,
                [bytes, then = std::move(then)] { then(Parcel{.size = bytes}); });
}

}  // namespace lacuna::sim::herd
