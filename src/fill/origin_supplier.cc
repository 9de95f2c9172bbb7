#include "fill/origin_supplier.h"

#include <algorithm>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include "base/parallel.h"

namespace lacuna::fill {
namespace {

// One thread decrypts, hashes and writes about 5 Gbit/s, so a faster link needs several.
constexpr size_t kStreamsMax = 6;
constexpr uint64_t kStreamBytesMin = uint64_t{16} << 20;
constexpr size_t kBlockPiecesMax = 32;

Status FetchBatch(net::Tier& tier, Order& order, std::span<const uint32_t> places,
                  const net::Limit& limit, const std::function<void(uint32_t)>& delivered) {
  const net::ItemSink sink = [&](size_t at, std::string bytes) -> Status {
    LACUNA_TRY(order.Deliver(places[at], std::move(bytes), Source::kOrigin));
    if (delivered) delivered(places[at]);
    return {};
  };

  if (order.kind() == PieceKind::kChunk) {
    std::vector<net::FileRange> ranges;
    for (const uint32_t place : places) {
      const Piece& piece = order.pieces()[place];
      const format::ByteRange range = piece.footer->chunk_range(piece.index);
      ranges.push_back({piece.footer->id(), range.offset, range.length});
    }
    return tier.ReadChunks(order.table(), ranges, sink, limit);
  }
  const auto kind =
      order.kind() == PieceKind::kFooter ? net::BlobKind::kFile : net::BlobKind::kPage;
  std::vector<net::BlobId> blobs;
  for (const uint32_t place : places) blobs.push_back({kind, order.pieces()[place].hash});
  return tier.GetMetadata(order.table(), blobs, sink, limit);
}

}  // namespace

Status FetchFromOrigins(net::Tier& tier, Order& order, std::span<const uint32_t> places,
                        const net::Limit& limit, const std::function<void(uint32_t)>& delivered) {
  uint64_t bytes = 0;
  for (const uint32_t place : places) bytes += order.pieces()[place].length;
  const size_t streams =
      std::min({bytes / kStreamBytesMin, kStreamsMax, CoreCount(), places.size()});
  if (limit.crowded || streams <= 1) return FetchBatch(tier, order, places, limit, delivered);

  // In blocks: the scan wants pieces roughly in order, and writes to one file take turns.
  const size_t block = std::min(kBlockPiecesMax, places.size() / streams);
  std::vector<std::vector<uint32_t>> shares(streams);
  for (size_t i = 0; i < places.size(); ++i) shares[i / block % streams].push_back(places[i]);
  return ParallelFor(streams, streams, [&](size_t stream) {
    return FetchBatch(tier, order, shares[stream], limit, delivered);
  });
}

void OriginSupplier::Supply(std::shared_ptr<Order> order) {
  workers_.Run([this, order = std::move(order)] {
    std::vector<uint32_t> places(order->pieces().size());
    std::iota(places.begin(), places.end(), 0);
    if (const Status status = FetchFromOrigins(tier_, *order, places, {.stop = order->stop()});
        !status.ok()) {
      order->Fail(status.error());
    }
  });
}

}  // namespace lacuna::fill
