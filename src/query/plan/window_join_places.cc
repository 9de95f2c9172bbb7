#include "query/plan/window_join_places.h"

#include <utility>

#include "query/order/kept_text.h"
#include "query/types/vector_values.h"

namespace lacuna::query {
namespace {

constexpr size_t kFanOut = 8;

}  // namespace

PlaceTree::PlaceTree(duck::ClientContext& context, const WindowJoinSpec& spec,
                     const AsofIndex& index, const duck::Expression& place)
    : entries_(index.entries().data()),
      arena_(duck::BufferAllocator::Get(context)),
      places_(index.entries().size(), duck::string_t(""), context) {
  if (places_.empty()) return;
  const WindowPiece all = {0, index.entries()};
  duck::ExpressionExecutor executor(context, place);
  WindowPairs pairs(context, spec, index);
  pairs.Start(nullptr, {&all, 1});
  for (size_t done = 0; pairs.Next(); done += pairs.pairs.size()) {
    duck::Vector keys(duck::LogicalType::BLOB);
    executor.ExecuteExpression(pairs.pairs, keys);
    ForEachValue<duck::string_t>(
        {&keys, 1}, pairs.pairs.size(),
        [&](size_t row, duck::string_t key) { places_[done + row] = KeptText(key, "", arena_); });
  }
  for (size_t nodes = places_.size() / kFanOut; nodes > 0; nodes /= kFanOut) {
    CountedVector<Ends> above(nodes, context);
    for (size_t node = 0; node < nodes * kFanOut; ++node)
      Widen(above[node / kFanOut], levels_.size(), node);
    levels_.push_back(std::move(above));
  }
}

void PlaceTree::Widen(Ends& ends, size_t level, size_t node) const {
  const Ends more = level > 0 ? levels_[level - 1][node] : Ends{&places_[node], &places_[node]};
  if (more.first == nullptr || more.first->Empty()) return;
  if (ends.first == nullptr || *more.first < *ends.first) ends.first = more.first;
  if (ends.last == nullptr || *ends.last < *more.last) ends.last = more.last;
}

void PlaceTree::AddEnds(std::span<const AsofIndex::Entry> window,
                        std::vector<const AsofIndex::Entry*>& ends) const {
  Ends found;
  size_t begin = window.data() - entries_;
  size_t end = begin + window.size();
  for (size_t level = 0; begin < end; ++level, begin /= kFanOut, end /= kFanOut) {
    while (begin < end && begin % kFanOut != 0) Widen(found, level, begin++);
    while (begin < end && end % kFanOut != 0) Widen(found, level, --end);
  }
  for (const duck::string_t* place : {found.first, found.last}) {
    if (place != nullptr) ends.push_back(entries_ + (place - places_.data()));
  }
}

}  // namespace lacuna::query
