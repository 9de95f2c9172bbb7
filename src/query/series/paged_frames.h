// Runs a fold (folds.h) inside the engine's own window operator, which can spill.
//
// That operator sorts several partitions into one numbered run of rows, keeps the run in pages, and
// asks for one frame at a time.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "duckdb/common/types/column/column_data_collection.hpp"
#include "query/series/fold_slider.h"
#include "query/series/folds.h"

namespace lacuna::query {

// A call's arguments, by row. The last argument is the hash of the row's partition. For one thread.
class PagedRows {
 public:
  explicit PagedRows(const duck::WindowPartitionInput& rows);

  // As Fold::Read, and it skips the rows that the call's FILTER drops.
  void Read(const auto& fold, size_t row, const auto& visit) {
    if (!passes_.RowIsValid(row)) return;
    const Page& page = PageOf(row);
    fold.Read(page.arguments, row - page.first, visit);
  }
  // The first row of the partition that has `row`.
  int64_t StartOfPartition(size_t row);

 private:
  struct Page {
    size_t first = 0;
    size_t count = 0;
    FoldArguments arguments;
    duck::ColumnDataScanState scan;
    duck::DataChunk values;
    std::array<std::array<bool, STANDARD_VECTOR_SIZE>, FoldArguments().size()> nulls{};
  };

  const Page& PageOf(size_t row) {
    return row - pages_[0]->first < pages_[0]->count ? *pages_[0] : TurnTo(row);
  }
  const Page& TurnTo(size_t row);
  duck::hash_t PartitionOf(size_t row);

  const duck::ColumnDataCollection& all_;
  const duck::vector<duck::column_t> columns_;
  const duck::ValidityMask& passes_;
  // For a frame's start, middle and end, and one more. The latest to be used comes first.
  std::array<std::unique_ptr<Page>, 4> pages_;
  RowSpan in_partition_ = {0, 0};  // from the start of one, as far as it is known to reach
};

// Computes one call's frames. For one thread and one run of rows.
class PagedSlider {
 public:
  virtual ~PagedSlider() = default;
  // A frame has several parts if the call has EXCLUDE.
  virtual void Compute(const duck::SubFrames& parts, duck::Vector& results, size_t row) = 0;
};

using PagedSliderMaker =
    std::function<std::unique_ptr<PagedSlider>(const duck::WindowPartitionInput&)>;

// Makes the engine compute the call's frames with those sliders.
void UsePagedSliders(duck::ClientContext& context, duck::BoundWindowExpression& call,
                     PagedSliderMaker make);

template <typename Fold>
class PagedFoldSlider final : public PagedSlider {
 public:
  PagedFoldSlider(duck::ClientContext& context, const duck::WindowPartitionInput& rows, Fold fold)
      : context_(context), rows_(rows), fold_(fold) {}

  void Compute(const duck::SubFrames& parts, duck::Vector& results, size_t row) override {
    while (sliders_.size() < parts.size()) sliders_.emplace_back(context_);
    const auto input = [this](int64_t at, const auto& visit) { rows_.Read(fold_, at, visit); };
    typename Fold::State all{};
    bool is_first = true;
    for (size_t i = 0; i < parts.size(); ++i) {
      if (parts[i].start >= parts[i].end) continue;
      const RowSpan part = {static_cast<int64_t>(parts[i].start),
                            static_cast<int64_t>(parts[i].end)};
      sliders_[i].ForEachState(fold_, {&part, 1}, -rows_.StartOfPartition(part.begin), input,
                               [&](size_t /*frame*/, const Fold::State& state) {
                                 all = is_first ? state : fold_.Join(all, state);
                               });
      is_first = false;
    }
    if (!fold_.Finish(all, duck::FlatVector::GetData<typename Fold::Result>(results)[row]))
      duck::FlatVector::SetNull(results, row, true);
  }

 private:
  duck::ClientContext& context_;
  PagedRows rows_;
  const Fold fold_;
  std::vector<FoldSlider<Fold>> sliders_;  // by part
};

}  // namespace lacuna::query
