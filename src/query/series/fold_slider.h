// Gives the state of a fold (folds.h) for each frame of a moving window.
//
// A frame is cut in two at its *middle*. The rows from there on are added forwards to one state,
// the tail. The rows before it are added backwards, and each keeps its state, which is a head. A
// frame's state is its first row's head joined to the tail, so a row costs about three steps,
// however wide the frame is.
//
// The middle is the frame's roundest place in its partition: rows 90 to 190 are cut at 128. It goes
// by the frame alone, and not by which frames came before. So floats round in the same way whatever
// operator or thread computes a frame, and wherever that thread began.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

#include "query/counted.h"
#include "query/series/frame.h"

namespace lacuna::query {

// Frames may come in any order, but only those that move forwards are quick.
template <typename Fold>
class FoldSlider {
 public:
  using State = Fold::State;

  explicit FoldSlider(duck::ClientContext& context) : heads_(context), block_ends_(context) {}

  // The first row that later frames can need, if they move forwards.
  int64_t FirstNeeded(bool only_grows) const { return only_grows ? last_.end : last_.begin; }

  // Calls visit(i, state) for each frame. input(row, add) calls add(value) unless it skips the row.
  // A row's place in its partition is its number plus `shift`.
  void ForEachState(const Fold fold, std::span<const RowSpan> frames, int64_t shift,
                    const auto input, const auto visit) {
    // Copies, which the compiler knows that no result overwrites.
    State tail = tail_;
    int64_t middle = middle_;
    int64_t end = last_.end;
    for (size_t i = 0; i < frames.size(); ++i) {
      const RowSpan frame = frames[i];
      const int64_t wanted = Roundest(frame.begin + shift, frame.end + shift) - shift;
      if (wanted != middle || frame.end < end) {
        middle = end = wanted;
        tail = {};
        ForgetHeads();
      }
      for (; end < frame.end; ++end) input(end, [&](auto row) { fold.Add(tail, row); });
      if (frame.begin == middle) {
        visit(i, tail);
        continue;
      }
      const size_t back = middle - frame.begin - 1;
      if (back - first_head_ >= head_count_) MakeHeads(fold, middle, back, input);
      visit(i, fold.Join(heads_[back - first_head_], tail));
    }
    tail_ = tail;
    middle_ = middle;
    if (!frames.empty()) last_ = frames.back();
  }

  void Slide(const Fold fold, std::span<const RowSpan> frames, int64_t shift, const auto input,
             FlatValues out) {
    ForEachState(fold, frames, shift, input, [=](size_t i, const State& state) {
      out.nulls[i] = !fold.Finish(state, out.As<typename Fold::Result>()[i]);
    });
  }

 private:
  // Only one block of heads is held, so that a frame of a billion rows takes little memory.
  static constexpr size_t kBlockRows = 8192;

  // The number from `low` to `high` that ends in the most zero bits.
  static int64_t Roundest(uint64_t low, uint64_t high) {
    return static_cast<int64_t>(high & -std::bit_floor((low - 1) ^ high));
  }

  void ForgetHeads() {
    first_head_ = head_count_ = 0;
    block_ends_.clear();
  }

  // Makes the heads from the start of the block that has head `back`, as far as that one.
  void MakeHeads(const Fold fold, int64_t middle, size_t back, const auto input) {
    const size_t block = back / kBlockRows;
    const size_t first = std::min(block, block_ends_.size()) * kBlockRows;
    if (const size_t room = std::min(back + 1, kBlockRows); heads_.size() < room)
      heads_.resize(room);
    State head = first == 0 ? State{} : block_ends_[(first / kBlockRows) - 1];
    for (size_t next = first; next <= back; ++next) {
      input(middle - 1 - static_cast<int64_t>(next), [&](auto row) {
        State one{};
        fold.Add(one, row);
        head = fold.Join(one, head);
      });
      heads_[next % kBlockRows] = head;
      if (next + 1 == (block_ends_.size() + 1) * kBlockRows) block_ends_.push_back(head);
    }
    first_head_ = block * kBlockRows;
    head_count_ = back + 1 - first_head_;
  }

  // Heads are numbered from the middle backwards.
  CountedVector<State> heads_;  // from `first_head_` on
  size_t first_head_ = 0;
  size_t head_count_ = 0;
  CountedVector<State> block_ends_;  // the last head of each block
  State tail_{};                     // from `middle_` to the end of `last_`
  int64_t middle_ = 0;
  RowSpan last_ = {0, 0};
};

}  // namespace lacuna::query
