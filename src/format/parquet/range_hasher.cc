#include "format/parquet/range_hasher.h"

#include <algorithm>

namespace lacuna::format {

std::vector<uint32_t> InFileOrder(std::span<const ByteRange> ranges) {
  std::vector<uint32_t> order;
  order.reserve(ranges.size());
  for (uint32_t index = 0; index < ranges.size(); ++index) {
    if (ranges[index].length > 0) order.push_back(index);
  }
  const auto offset = [&](uint32_t index) { return ranges[index].offset; };
  if (!std::ranges::is_sorted(order, {}, offset)) std::ranges::stable_sort(order, {}, offset);
  return order;
}

RangeHasher::RangeHasher(std::span<const ByteRange> ranges) : order_(InFileOrder(ranges)) {
  const Digest empty_sha256 = Sha256("");
  const uint64_t empty_xxh3 = FastHash("");
  chunks_.reserve(ranges.size());
  for (const ByteRange& range : ranges) {
    chunks_.push_back({range.offset, range.length, empty_sha256, empty_xxh3});
  }
}

void RangeHasher::Update(std::string_view piece) {
  const auto take_until = [&](uint64_t end) {
    const std::string_view part = piece.substr(0, end - std::min(end, position_));
    piece.remove_prefix(part.size());
    position_ += part.size();
    return part;
  };
  while (!piece.empty() && next_ < order_.size()) {
    Chunk& chunk = chunks_[order_[next_]];
    if (position_ < chunk.offset) gaps_.Update(take_until(chunk.offset));
    const std::string_view part = take_until(chunk.offset + chunk.length);
    sha256_.Update(part);
    xxh3_.Update(part);
    if (position_ == chunk.offset + chunk.length) {
      chunk.sha256 = sha256_.Finish();
      chunk.xxh3 = xxh3_.Finish();
      ++next_;
    }
  }
  gaps_.Update(piece);
}

RangeHasher::Hashes RangeHasher::Finish() && {
  LACUNA_CHECK(next_ == order_.size());
  return {std::move(chunks_), gaps_.Finish()};
}

}  // namespace lacuna::format
