#include "query/series/windows.h"

#include <algorithm>
#include <limits>

#include "query/prune/key_set.h"

namespace lacuna::query {
namespace {

using Span = WindowCover::Span;

constexpr size_t kExactWindowsMax = 65'536;
constexpr size_t kKeysMax = 32'768;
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
        (lasts_[row] < rows_.times[row] && !ends.prevailing)) {
      rows_.keys[row] = kNoKey;
    }
  }
}

bool WindowCover::Observe(duck::DataChunk& values) {
  Share& share = *[this] {
    const MutexLock lock(mutex_);
    return &shares_[std::this_thread::get_id()];
  }();
  const bool roughly = (windows_ += values.size()) > kExactWindowsMax;
  WindowReader& reader = share.reader;
  reader.Read(values, ends_, [&](std::string_view key, size_t) { return share.keys.Add(key); });
  share.spans.resize(share.keys.keys().size());
  for (size_t row = 0; row < values.size(); ++row) {
    if (reader.keys()[row] == kNoKey) continue;
    const int64_t start = reader.starts()[row];
    const Span span = {ends_.prevailing ? kEarliest : start, std::max(start, reader.lasts()[row])};
    std::vector<Span>& known = share.spans[reader.keys()[row]];
    if (roughly && !known.empty()) {
      known.back() = {std::min(known.back().first, span.first),
                      std::max(known.back().last, span.last)};
    } else {
      known.push_back(span);
    }
  }
  return share.spans.size() <= kKeysMax;
}

void WindowCover::MergeShares() {
  for (const auto& [thread, share] : shares_) {
    for (size_t key = 0; key < share.spans.size(); ++key) {
      const uint32_t number = whole_.keys.Add(share.keys.keys()[key]);
      whole_.spans.resize(whole_.keys.keys().size());
      std::ranges::copy(share.spans[key], std::back_inserter(whole_.spans[number]));
    }
  }
  shares_.clear();
  std::ranges::for_each(whole_.spans, Merge);
}

std::span<const Span> WindowCover::SpansOf(std::string_view key) {
  const MutexLock lock(mutex_);
  if (!shares_.empty()) MergeShares();
  const uint32_t number = whole_.keys.Find(key);
  return number == kNoKey ? std::span<const Span>() : whole_.spans[number];
}

void CoverCursor::Seek(int64_t time) {
  const auto next = std::ranges::lower_bound(spans_, time, {}, &Span::last);
  covered_ = next != spans_.end() && next->first <= time;
  alike_ = covered_ ? *next
                    : Span{next == spans_.begin() ? kEarliest : next[-1].last + 1,
                           next == spans_.end() ? kLatest : next->first - 1};
}

}  // namespace lacuna::query
