#include "query/shared_groups/records.h"

#include <algorithm>
#include <bit>

namespace lacuna::query {
namespace {

constexpr size_t kPageBytesMin = size_t{1} << 10;
constexpr size_t kPageBytesMax = size_t{256} << 10;

}  // namespace

void RecordPages::Rewind() {
  pages_in_use_ = 0;
  next_ = end_ = nullptr;
  bytes_ = 0;
}

void RecordPages::TurnPage(size_t bytes_min) {
  if (pages_in_use_ == pages_.size()) pages_.emplace_back();
  Page& page = pages_[pages_in_use_];
  if (page.memory.GetSize() < bytes_min) {
    const size_t usual = std::clamp(std::bit_floor(bytes_ / 2), kPageBytesMin, kPageBytesMax);
    page.memory = allocator_->Allocate(std::max(bytes_min, usual));
  }
  if (pages_in_use_ > 0) pages_[pages_in_use_ - 1].end = next_;
  ++pages_in_use_;
  next_ = page.memory.get();
  end_ = next_ + page.memory.GetSize();
}

}  // namespace lacuna::query
