// The frames of a window whose two ends only ever move forwards.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "query/series/earlier_rows.h"
#include "query/series/window_kernel.h"
#include "query/types/bound_values.h"

namespace lacuna::query {

// Rows from `begin` up to `end`, numbered from the start of their partition.
struct RowSpan {
  int64_t begin;
  int64_t end;
};

class Frame {
 public:
  struct Edge {
    enum class Kind : uint8_t { kUnbounded, kRows, kPeers, kRange };
    Kind kind;
    int64_t offset = 0;  // in rows or the key's units, and negative for PRECEDING
  };
  // How far one partition has come.
  struct Progress {
    explicit Progress(duck::ClientContext& context) : keys(context) {}
    EarlierRows<format::Int128> keys;
    RowSpan in_range = {0, 0};
    RowSpan peers = {0, 0};
  };

  // Empty if an end might go back, or the frame has GROUPS or EXCLUDE. Adds to what `kernel` needs.
  static std::optional<Frame> Of(duck::ClientContext& context,
                                 const duck::BoundWindowExpression& call, WindowKernel& kernel);

  bool only_grows() const { return start_.kind == Edge::Kind::kUnbounded; }
  // The frames of the stretch's rows from `first` on. Each row must be asked for once, in order.
  void Find(Progress& progress, const Stretch& stretch, size_t first, std::span<RowSpan> out) const;
  // Ends a stretch.
  void Pass(Progress& progress, const Stretch& stretch) const;
  std::optional<size_t> FirstRowStillNeeded(const Stretch& stretch) const;

 private:
  // Keys rise along a partition. Nulls and infinite times lie beyond the reach of any offset.
  format::Int128 KeyAt(const FlatValues& keys, size_t row) const;
  template <int64_t RowSpan::* kSide>
  void FindSide(Edge edge, Progress& progress, const Stretch& stretch, size_t first,
                std::span<RowSpan> out) const;

  Edge start_{};
  Edge end_{};
  size_t key_argument_ = 0;
  bool descending_ = false;
  bool nulls_first_ = false;
  bool is_time_ = false;
};

}  // namespace lacuna::query
