#include "fill/peer/mesh.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <thread>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "fill/peer/download.h"
#include "fill/peer/link_pool.h"
#include "fill/peer/loop.h"
#include "fill/peer/shelf.h"
#include "fill/peer/uploader.h"

namespace lacuna::fill::peer {
namespace {

constexpr Duration kBusyTick = std::chrono::milliseconds(20);
constexpr Duration kIdleTick = std::chrono::seconds(10);

class LoopMesh final : public Mesh, private LinkHandler {
 public:
  LoopMesh(mirror::Mirror& mirror, net::Tier& tier, std::shared_ptr<net::TlsContext> tls,
           const PeerOptions& options, const net::Announcement& self,
           std::optional<net::Socket> listening)
      : shelf_(mirror),
        wake_(loop_.executor()),
        links_(loop_.executor(), std::move(tls), {self.host, self.site}, *this,
               [this](const Link& link) { return InUse(link); }),
        uploader_(loop_, shelf_, options,
                  [this](const LinkPtr& link, const Listing& wanted) { OnInterest(link, wanted); }),
        around_{loop_, tier, shelf_, links_, uploader_, self, closing_.get_token()} {
    if (listening) links_.Listen(*std::move(listening));
    net::Spawn(loop_.executor(), KeepTime());
    thread_ = std::jthread([this] { loop_.Run(); });
  }
  LoopMesh(const LoopMesh&) = delete;
  LoopMesh& operator=(const LoopMesh&) = delete;

  ~LoopMesh() override {
    loop_.Post([this] {
      closing_.request_stop();
      for (const auto& download : Downloads()) download->End();
      links_.Shutdown();
      wake_.Notify();
    });
    thread_.join();
    loop_.StopWorkers();
  }

  void Supply(std::shared_ptr<Order> order) override {
    loop_.Post([this, order = std::move(order)] { StartDownload(order, 0); });
  }

  void NoteRoot(const format::Root& root) override {
    loop_.Post([this, root] { trails_.NoteRoot(root); });
  }

  Traffic traffic() const override {
    return {.chunk_bytes_received = chunk_bytes_received_,
            .metadata_bytes_received = metadata_bytes_received_,
            .bytes_served = uploader_.bytes_served(),
            .links = links_.size()};
  }

 private:
  // A long order is fetched as one swarm after another.
  void StartDownload(const std::shared_ptr<Order>& order, size_t first) {
    if (closing_.stop_requested() || first >= order->pieces().size() ||
        order->stop().stop_requested())
      return;
    const uint32_t stream = (2 * streams_opened_++) + (order->kind() == PieceKind::kChunk ? 1 : 0);
    const auto download =
        std::make_shared<Download>(around_, stream, order, static_cast<uint32_t>(first),
                                   trails_.Follow(order->table(), order->kind(), Clock::now()));
    downloads_[stream] = download;
    loop_.SetRest({});
    uint64_t bytes = 0;
    for (const auto& active : downloads_ | std::views::values) bytes += active->bytes();
    uploader_.gate().Earn(bytes);
    download->Start([this, stream, order, first] {
      trails_.Leave(order->table(), order->kind(), downloads_.at(stream)->trail(), Clock::now());
      downloads_.erase(stream);
      StartDownload(order, first + net::kSwarmPiecesMax);
    });
    Wake();
  }

  // A copy, since a download that ends leaves the map.
  std::vector<std::shared_ptr<Download>> Downloads() const {
    const auto all = downloads_ | std::views::values;
    return {all.begin(), all.end()};
  }

  Duration Slack() const {
    Duration least = downloads_.empty() ? Duration() : Duration::max();
    for (const auto& download : downloads_ | std::views::values) {
      least = std::min(least, download->exchange().slack());
    }
    return least;
  }

  void Wake() {
    if (!std::exchange(busy_, true)) wake_.Notify();
  }

  net::Task<> KeepTime() {
    while (!closing_.stop_requested()) {
      const Deadline now = Clock::now();
      for (const auto& download : Downloads()) download->Tick(now);
      busy_ = uploader_.Tick(now) || !downloads_.empty();
      links_.CloseIdle(now);
      loop_.SetRest(Slack());
      co_await wake_.Wait(now + (busy_ ? kBusyTick : kIdleTick));
    }
  }

  bool InUse(const Link& link) const {
    return uploader_.Serves(link) ||
           std::ranges::any_of(downloads_ | std::views::values, [&](const auto& download) {
             return download->exchange().Has(link);
           });
  }

  void OnInterest(const LinkPtr& link, const Listing& wanted) {
    trails_.NoteCompany(wanted.table());
    for (const auto& download : downloads_ | std::views::values) {
      if (!download->listing().Overlaps(wanted)) continue;
      download->OnInterest(link, wanted);
      const uint64_t mean_bytes = download->bytes() / download->listing().hashes().size();
      uploader_.gate().NoteNeighbourWants(mean_bytes * wanted.hashes().size());
    }
    Wake();
  }

  Status OnMessage(const LinkPtr& link, const Message& message) override {
    // Streams of chunks have odd numbers, so that bytes which come after the end are counted too.
    if (const auto* data = std::get_if<Data>(&message)) {
      (data->stream % 2 == 1 ? chunk_bytes_received_ : metadata_bytes_received_) +=
          data->bytes.size();
    }
    return std::visit([&](const auto& typed) { return Route(link, typed); }, message);
  }

  template <typename Typed>
  Status Route(const LinkPtr& link, const Typed& message) {
    if constexpr (requires { uploader_.On(link, message); }) {
      return uploader_.On(link, message);
    } else if constexpr (requires(Exchange& exchange) { exchange.On(link, message); }) {
      // Messages for a download that has ended were on their way before our Done.
      const auto found = downloads_.find(message.stream);
      if (found == downloads_.end()) return {};
      LACUNA_TRY(found->second->exchange().On(link, message));
      if constexpr (std::is_same_v<Typed, AskList>) found->second->WatchFollowing(Clock::now());
      return {};
    } else {
      return {};
    }
  }

  void OnWriting(Link& link) override { uploader_.OnWriting(link); }
  void OnSent(Link& link, uint32_t stream, uint32_t piece) override {
    uploader_.OnSent(link, stream, piece);
  }
  void OnClosed(Link& link) override {
    uploader_.OnClosed(link);
    for (const auto& download : downloads_ | std::views::values) download->exchange().Remove(link);
  }

  Loop loop_;  // First, since what follows holds its sockets and timers.
  Shelf shelf_;
  net::Signal wake_;
  LinkPool links_;
  Uploader uploader_;
  std::stop_source closing_;
  const Surroundings around_;
  Trails trails_;
  std::map<uint32_t, std::shared_ptr<Download>> downloads_;
  uint32_t streams_opened_ = 0;
  std::atomic<uint64_t> chunk_bytes_received_ = 0;
  std::atomic<uint64_t> metadata_bytes_received_ = 0;
  bool busy_ = false;
  std::jthread thread_;
};

Result<net::Address> ParseSetting(std::string_view name, const std::string& text) {
  auto address = net::Address::Parse(text);
  if (!address.ok()) return WithContext(name, address.error());
  return address;
}

Result<net::Address> Advertised(const PeerOptions& options, const net::Socket& listening) {
  net::Address address = listening.LocalAddress();
  if (!options.advertise.empty()) {
    LACUNA_ASSIGN(const net::Address given, ParseSetting("peer_advertise", options.advertise));
    address = {.host = given.host, .port = given.port == 0 ? address.port : given.port};
  }
  if (address.host == "0.0.0.0" || address.host == "::") address.host.clear();
  return address;
}

}  // namespace

Result<std::unique_ptr<Mesh>> Mesh::Start(mirror::Mirror& mirror, net::Tier& tier,
                                          std::shared_ptr<net::TlsContext> tls,
                                          const PeerOptions& options) {
  if (options.site.size() > net::kSiteBytesMax) {
    return Fail(Code::kInvalid, "bad_site", "the site label has {} bytes; use at most {}",
                options.site.size(), net::kSiteBytesMax);
  }
  net::Announcement self{.host = ByteReader(RandomBytes(sizeof(net::HostId))).U64(),
                         .site = options.site};
  std::optional<net::Socket> listening;
  if (options.serve) {
    LACUNA_ASSIGN(const net::Address address, ParseSetting("peer_listen", options.listen));
    LACUNA_ASSIGN(listening, net::ListenTcp(address));
    LACUNA_ASSIGN(self.address, Advertised(options, *listening));
  }
  return std::make_unique<LoopMesh>(mirror, tier, std::move(tls), options, self,
                                    std::move(listening));
}

}  // namespace lacuna::fill::peer
