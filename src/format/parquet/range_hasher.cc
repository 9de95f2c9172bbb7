#include "format/parquet/range_hasher.h"

#include <algorithm>

#include "base/parallel.h"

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

// Chunks that touch are hashed as a run, so that small ones cost one read. The gaps have one hash,
// and so one thread.
Result<RangeHasher::Hashes> HashRanges(const ByteSource& file, uint64_t length,
                                       std::span<const ByteRange> ranges, size_t threads_max) {
  constexpr uint64_t kRunBytes = uint64_t{4} << 20;
  struct Run {
    ByteRange bytes;
    std::vector<uint32_t> chunks;
  };
  std::vector<Run> runs;
  Sha256Stream gaps;
  uint64_t end = 0;
  const auto hash_gap_until = [&](uint64_t offset) {
    return file.Slice(end, offset - end).Stream(offset - end, [&](std::string_view piece) {
      gaps.Update(piece);
      return Status();
    });
  };
  for (const uint32_t index : InFileOrder(ranges)) {
    const ByteRange& range = ranges[index];
    if (runs.empty() || range.offset != end || runs.back().bytes.length >= kRunBytes) {
      LACUNA_TRY(hash_gap_until(range.offset));
      runs.push_back({{range.offset, 0}});
    }
    runs.back().bytes.length += range.length;
    runs.back().chunks.push_back(index);
    end = range.end();
  }
  LACUNA_TRY(hash_gap_until(length));

  RangeHasher::Hashes all{{}, gaps.Finish()};
  const Chunk empty{0, 0, Sha256(""), FastHash("")};
  for (const ByteRange& range : ranges)
    all.chunks.push_back({range.offset, range.length, empty.sha256, empty.xxh3});
  LACUNA_TRY(ParallelFor(runs.size(), threads_max, [&](size_t i) -> Status {
    const auto& [bytes, chunks] = runs[i];
    std::vector<ByteRange> within;
    within.reserve(chunks.size());
    for (const uint32_t index : chunks)
      within.push_back({ranges[index].offset - bytes.offset, ranges[index].length});
    RangeHasher hasher(within);
    LACUNA_TRY(
        file.Slice(bytes.offset, bytes.length).Stream(bytes.length, [&](std::string_view piece) {
          hasher.Update(piece);
          return Status();
        }));
    const RangeHasher::Hashes hashes = std::move(hasher).Finish();
    for (size_t place = 0; place < chunks.size(); ++place) {
      all.chunks[chunks[place]].sha256 = hashes.chunks[place].sha256;
      all.chunks[chunks[place]].xxh3 = hashes.chunks[place].xxh3;
    }
    return {};
  }));
  return all;
}

}  // namespace lacuna::format
