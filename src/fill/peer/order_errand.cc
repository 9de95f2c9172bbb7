#include "fill/peer/order_errand.h"

#include <ranges>
#include <utility>
#include <vector>

#include "fill/origin_fetch.h"
#include "net/wire.h"

namespace lacuna::fill::peer {
namespace {

ListingPtr ListingOf(const Order& order, uint32_t first) {
  std::vector<Digest> hashes;
  for (const Piece& piece :
       order.pieces() | std::views::drop(first) | std::views::take(kListPiecesMax)) {
    hashes.push_back(piece.hash);
  }
  return std::make_shared<const Listing>(order.table(), order.kind(), std::move(hashes));
}

// Blocks.
Status DeliverFromPeer(Order& order, size_t place, std::string bytes, Shelf& shelf) {
  const Piece& piece = order.pieces()[place];
  if (order.kind() == PieceKind::kChunk) {
    LACUNA_TRY(order.Deliver(place, std::move(bytes), Source::kPeer));
    shelf.NoteChunk(order.table(), piece);
    return {};
  }
  LACUNA_ASSIGN(std::string plain,
                net::Decompress(bytes, piece.length == 0 ? format::kPageBytesMax : piece.length));
  LACUNA_TRY(order.Deliver(place, std::move(plain), Source::kPeer));
  shelf.NoteCompressed(order.table(), piece.hash,
                       std::make_shared<const std::string>(std::move(bytes)));
  return {};
}

class OrderErrand final : public Errand {
 public:
  OrderErrand(ErrandMeans means, std::shared_ptr<Order> order, uint32_t first,
              std::function<void()> then)
      : means_(means),
        order_(std::move(order)),
        first_(first),
        listing_(ListingOf(*order_, first)),
        then_(std::move(then)) {}

  const ListingPtr& listing() const override { return listing_; }
  uint64_t length(uint32_t piece) const override { return order_->pieces()[first_ + piece].length; }
  bool ahead() const override { return order_->ahead(); }
  bool abandoned() const override { return order_->stop().stop_requested(); }

  void ReadFromOrigins(Read read) override {
    std::vector<uint32_t> places = std::move(read.pieces);
    for (uint32_t& place : places) place += first_;
    const net::Limit limit{.stop = read.stop, .crowded = read.crowded, .spare = read.spare};
    // Callbacks hold the download, so only the loop may have the last copy of one.
    auto on_stored = std::make_shared<std::function<void(uint32_t)>>(std::move(read.on_stored));
    const auto delivered = [means = means_, order = order_, first = first_,
                            tell = on_stored.get()](uint32_t place) {
      if (order->kind() == PieceKind::kChunk) {
        means.shelf.NoteChunk(order->table(), order->pieces()[place]);
      }
      means.loop.Post([tell, piece = place - first] { (*tell)(piece); });
    };
    means_.loop.CallOrigin(
        [&tier = means_.tier, order = order_, places = std::move(places), limit, delivered] {
          return FetchFromOrigins(tier, *order, places, limit, delivered);
        },
        [on_stored = std::move(on_stored), on_end = std::move(read.on_end)](const Status& status) {
          on_end(status);
        });
  }

  void Store(uint32_t piece, std::string bytes, std::function<void(const Status&)> then) override {
    const uint64_t size = bytes.size();
    means_.loop.Store(
        size,
        [&shelf = means_.shelf, order = order_, place = first_ + piece,
         bytes = std::move(bytes)]() mutable {
          return DeliverFromPeer(*order, place, std::move(bytes), shelf);
        },
        std::move(then));
  }

  void End(const Status& status) override {
    if (status.ok()) {
      then_();
    } else if (!abandoned()) {
      order_->Fail(status.error());
    }
  }

 private:
  const ErrandMeans means_;
  const std::shared_ptr<Order> order_;
  const uint32_t first_;
  const ListingPtr listing_;
  const std::function<void()> then_;
};

}  // namespace

std::shared_ptr<Errand> MakeErrand(ErrandMeans means, std::shared_ptr<Order> order, uint32_t first,
                                   std::function<void()> then) {
  return std::make_shared<OrderErrand>(means, std::move(order), first, std::move(then));
}

}  // namespace lacuna::fill::peer
