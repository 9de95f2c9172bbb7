#include "fill/origin_fetch.h"

#include <algorithm>
#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "base/executor.h"
#include "base/parallel.h"

namespace lacuna::fill {
namespace {

// One thread decrypts, hashes and writes about 5 Gbit/s, so a faster link needs several.
constexpr size_t kStreamsMax = 8;
constexpr uint64_t kStreamBytesMin = uint64_t{16} << 20;
constexpr size_t kBlockPiecesMax = 32;

// Parsing and storing a footer takes about as long as a gigabit link takes to bring it.
constexpr size_t kFootersStoredAtOnceMax = 8;

using Delivered = std::function<void(uint32_t)>;

net::ItemSink SinkFor(Order& order, std::span<const uint32_t> places, const Delivered& delivered) {
  return [&order, places, &delivered](size_t at, std::string bytes) -> Status {
    LACUNA_TRY(order.Deliver(places[at], std::move(bytes), Source::kOrigin));
    delivered(places[at]);
    return {};
  };
}

Status FetchChunks(net::Tier& tier, Order& order, std::span<const uint32_t> places,
                   const net::Limit& limit, const Delivered& delivered) {
  std::vector<net::FileRange> ranges;
  for (const uint32_t place : places) {
    const Piece& piece = order.pieces()[place];
    const format::ByteRange range = piece.footer->chunk_range(piece.index);
    ranges.push_back({piece.footer->id(), range.offset, range.length});
  }
  return tier.ReadChunks(order.table(), ranges, SinkFor(order, places, delivered), limit);
}

Status FetchBlobs(net::Tier& tier, Order& order, std::span<const uint32_t> places,
                  const net::Limit& limit, const Delivered& delivered) {
  const bool footers = order.kind() == PieceKind::kFooter;
  std::vector<net::BlobId> blobs;
  for (const uint32_t place : places) {
    blobs.push_back(
        {footers ? net::BlobKind::kFile : net::BlobKind::kPage, order.pieces()[place].hash});
  }
  const net::ItemSink deliver = SinkFor(order, places, delivered);
  const size_t threads = std::min({kFootersStoredAtOnceMax, CoreCount(), places.size()});
  if (!footers || threads == 1) return tier.GetMetadata(order.table(), blobs, deliver, limit);

  // The tier has checked each hash, so no other copy could mend a delivery that fails.
  Status stored;
  std::deque<BackgroundValue<Status>> storing;
  const auto wait_until_left = [&](size_t count) {
    for (; storing.size() > count; storing.pop_front()) {
      if (Status status = storing.front().Take(); stored.ok()) stored = std::move(status);
    }
  };
  const auto start_delivery = [&](size_t at, std::string bytes) {
    wait_until_left(threads - 1);
    storing.emplace_back([&deliver, at, bytes = std::move(bytes)]() mutable {
      return deliver(at, std::move(bytes));
    });
    return Status();
  };
  const Status fetched = tier.GetMetadata(order.table(), blobs, start_delivery, limit);
  wait_until_left(0);
  return fetched.ok() ? stored : fetched;
}

}  // namespace

Status FetchFromOrigins(net::Tier& tier, Order& order, std::span<const uint32_t> places,
                        const net::Limit& limit, const std::function<void(uint32_t)>& delivered) {
  if (order.kind() != PieceKind::kChunk) return FetchBlobs(tier, order, places, limit, delivered);
  uint64_t bytes = 0;
  for (const uint32_t place : places) bytes += order.pieces()[place].length;
  const size_t streams =
      std::min({bytes / kStreamBytesMin, kStreamsMax, CoreCount(), places.size()});
  if (streams <= 1) return FetchChunks(tier, order, places, limit, delivered);

  // In blocks: the scan wants pieces roughly in order, and writes to one file take turns.
  const size_t block = std::min(kBlockPiecesMax, places.size() / streams);
  std::vector<std::vector<uint32_t>> shares(streams);
  for (size_t i = 0; i < places.size(); ++i) shares[i / block % streams].push_back(places[i]);
  return ParallelFor(streams, streams, [&](size_t stream) {
    return FetchChunks(tier, order, shares[stream], limit, delivered);
  });
}

}  // namespace lacuna::fill
