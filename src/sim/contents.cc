#include "sim/contents.h"

#include <algorithm>
#include <utility>

namespace lacuna::sim {
namespace {

constexpr uint64_t kSectorBytes = 512;
constexpr uint64_t kTearPercent = 15;

// Calls `visit(block number, offset in the block, length, bytes done)` for each block of a range.
template <typename Visit>
void ForEachBlock(uint64_t offset, uint64_t length, const Visit& visit) {
  for (uint64_t done = 0; done < length;) {
    const uint64_t start = (offset + done) % kBlockBytes;
    const uint64_t count = std::min(length - done, kBlockBytes - start);
    visit((offset + done) / kBlockBytes, start, count, done);
    done += count;
  }
}

}  // namespace

Contents::BlockPtr Contents::At(const Blocks& blocks, uint64_t number) {
  const auto found = blocks.find(number);
  return found == blocks.end() ? nullptr : found->second;
}

void Contents::Put(Blocks& blocks, uint64_t number, BlockPtr block) {
  if (block) {
    blocks[number] = std::move(block);
  } else {
    blocks.erase(number);
  }
}

void Contents::Change(uint64_t number, BlockPtr block) {
  unsynced_[number].push_back(block);
  Put(cached_, number, std::move(block));
}

void Contents::SetSize(uint64_t size) {
  size_ = size;
  unsynced_sizes_.push_back(size);
}

void Contents::Read(uint64_t offset, std::span<char> buffer) const {
  ForEachBlock(offset, buffer.size(),
               [&](uint64_t number, uint64_t start, uint64_t count, uint64_t done) {
                 if (const BlockPtr block = At(cached_, number)) {
                   std::copy_n(block->data() + start, count, buffer.data() + done);
                 } else {
                   std::fill_n(buffer.data() + done, count, '\0');
                 }
               });
}

void Contents::Write(uint64_t offset, std::string_view bytes) {
  ForEachBlock(offset, bytes.size(),
               [&](uint64_t number, uint64_t start, uint64_t count, uint64_t done) {
                 const BlockPtr old = At(cached_, number);
                 auto block = old ? std::make_shared<Block>(*old) : std::make_shared<Block>();
                 std::ranges::copy(bytes.substr(done, count), block->data() + start);
                 Change(number, std::move(block));
               });
  if (!bytes.empty() && offset + bytes.size() > size_) SetSize(offset + bytes.size());
}

void Contents::Punch(uint64_t offset, uint64_t length) {
  ForEachBlock(offset, length, [&](uint64_t number, uint64_t start, uint64_t count, uint64_t) {
    const BlockPtr old = At(cached_, number);
    if (!old) return;
    std::shared_ptr<Block> block;
    if (count < kBlockBytes) {
      block = std::make_shared<Block>(*old);
      std::fill_n(block->data() + start, count, '\0');
    }
    Change(number, std::move(block));
  });
}

void Contents::Clip(uint64_t size) {
  const uint64_t first_gone = (size + kBlockBytes - 1) / kBlockBytes;
  cached_.erase(cached_.lower_bound(first_gone), cached_.end());
  durable_.erase(durable_.lower_bound(first_gone), durable_.end());
  unsynced_.erase(unsynced_.lower_bound(first_gone), unsynced_.end());
  Punch(size, (first_gone * kBlockBytes) - size);
  for (uint64_t& unsynced : unsynced_sizes_) unsynced = std::min(unsynced, size);
  durable_size_ = std::min(durable_size_, size);
}

void Contents::Resize(uint64_t size) {
  if (size < size_) {
    before_truncation_ = std::make_shared<const Contents>(*this);
    Clip(size);
  }
  SetSize(size);
}

void Contents::Sync() {
  for (const auto& [number, versions] : unsynced_) Put(durable_, number, versions.back());
  unsynced_.clear();
  durable_size_ = size_;
  before_truncation_.reset();
  unsynced_sizes_.clear();
}

void Contents::FailSync(Random& random) {
  // Sometimes every block was written, and only the flush or its reply failed.
  const uint64_t written_percent = random.Percent(40) ? 100 : 40;
  // Punches are the journal's business, which a failure to write data does not undo.
  std::erase_if(unsynced_, [&](const auto& entry) {
    const BlockPtr& newest = entry.second.back();
    if (newest && random.Percent(written_percent)) durable_[entry.first] = newest;
    return newest != nullptr;
  });
}

Contents::BlockPtr Contents::Tear(const BlockPtr& before, const BlockPtr& after, Random& random) {
  auto torn = before ? std::make_shared<Block>(*before) : std::make_shared<Block>();
  for (uint64_t start = 0; start < kBlockBytes; start += kSectorBytes) {
    if (random.Percent(50)) std::copy_n(after->data() + start, kSectorBytes, torn->data() + start);
  }
  return torn;
}

Contents Contents::AfterCut(Random& random, uint64_t keep_percent) const {
  if (before_truncation_ && !random.Percent(keep_percent)) {
    return before_truncation_->AfterCut(random, keep_percent);
  }
  Contents left;
  left.cached_ = durable_;
  for (const auto& [number, versions] : unsynced_) {
    for (const BlockPtr& version : versions) {
      if (!random.Percent(keep_percent)) continue;
      const bool torn = version && keep_percent < 100 && random.Percent(kTearPercent);
      Put(left.cached_, number, torn ? Tear(At(left.cached_, number), version, random) : version);
    }
  }
  uint64_t size = durable_size_;
  for (const uint64_t unsynced : unsynced_sizes_) {
    if (random.Percent(keep_percent)) size = unsynced;
  }
  // Whatever lies past the surviving size is gone.
  left.Clip(size);
  left.unsynced_.clear();
  left.durable_ = left.cached_;
  left.size_ = left.durable_size_ = size;
  return left;
}

}  // namespace lacuna::sim
