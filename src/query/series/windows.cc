#include "query/series/windows.h"

#include <algorithm>
#include <limits>

#include "query/prune/key_set.h"

namespace lacuna::query {
namespace {

using Span = WindowCover::Span;

constexpr size_t kWindowsWatchedMax = 65'536;
constexpr int64_t kEarliest = std::numeric_limits<int64_t>::min();
constexpr int64_t kLatest = std::numeric_limits<int64_t>::max();

void Merge(std::vector<Span>& spans) {
  std::ranges::sort(spans, {}, &Span::first);
  size_t count = 0;
  for (const Span span : spans) {
    if (count > 0 && span.first <= spans[count - 1].last) {
      spans[count - 1].last = std::max(spans[count - 1].last, span.last);
    } else {
      spans[count++] = span;
    }
  }
  spans.resize(count);
}

}  // namespace

void WindowReader::Read(duck::DataChunk& values, WindowEnds ends, const KeyReader::Lookup& lookup) {
  duck::DataChunk starts;
  for (size_t i = 0; i + 1 < values.ColumnCount(); ++i) starts.data.emplace_back(values.data[i]);
  starts.SetCardinality(values.size());
  rows_.Read(starts, /*reversed=*/false, lookup);
  duck::UnifiedVectorFormat end;
  values.data.back().ToUnifiedFormat(values.size(), end);
  lasts_.resize(values.size());
  KeySet::Widen(end, values.data.back().GetType().InternalType(), values.size(), lasts_.data());
  for (size_t row = 0; row < values.size(); ++row) {
    if (!end.validity.RowIsValid(end.sel->get_index(row)) ||
        (ends.open_end && __builtin_sub_overflow(lasts_[row], 1, &lasts_[row])) ||
        lasts_[row] < rows_.times[row]) {
      rows_.keys[row] = kNoKey;
    }
  }
}

bool WindowCover::Observe(duck::DataChunk& values) {
  const MutexLock lock(mutex_);
  windows_ += values.size();
  if (windows_ > kWindowsWatchedMax) {
    spans_.clear();
    return false;
  }
  reader_.Read(values, ends_,
               [&keys = keys_](std::string_view key, size_t) { return keys.Add(key); });
  spans_.resize(keys_.keys().size());
  for (size_t row = 0; row < values.size(); ++row) {
    if (reader_.keys()[row] == kNoKey) continue;
    spans_[reader_.keys()[row]].push_back(
        {ends_.prevailing ? kEarliest : reader_.starts()[row], reader_.lasts()[row]});
  }
  return true;
}

std::span<const Span> WindowCover::SpansOf(std::string_view key) {
  const MutexLock lock(mutex_);
  if (!std::exchange(merged_, true)) std::ranges::for_each(spans_, Merge);
  const uint32_t number = keys_.Find(key);
  return number == kNoKey ? std::span<const Span>() : spans_[number];
}

void CoverCursor::Seek(int64_t time) {
  const auto next = std::ranges::lower_bound(spans_, time, {}, &Span::last);
  covered_ = next != spans_.end() && next->first <= time;
  alike_ = covered_ ? *next
                    : Span{next == spans_.begin() ? kEarliest : next[-1].last + 1,
                           next == spans_.end() ? kLatest : next->first - 1};
}

}  // namespace lacuna::query
