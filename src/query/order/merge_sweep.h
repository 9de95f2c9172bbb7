// Sorts parts by going through the range of the first key, holding only the parts that reach the
// place where it is. If those don't fit in memory, it reads them several times, and keeps a
// narrower range of their rows each time.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "query/order/block.h"
#include "query/order/parts.h"
#include "query/order/sweep_plan.h"

namespace lacuna::query {

// Thread-safe. Rows that tie keep the order of the parts.
class MergeSweep {
 public:
  // One thread's means.
  struct Hands {
    std::unique_ptr<Parts::Reader> reader;
    BlockBuilder builder;
    std::optional<BlockBuilder> keys;
  };
  // Some consecutive rows of the result: those of `order`, or else from `begin` to `end`.
  struct Piece {
    uint64_t number = 0;
    std::shared_ptr<const Block> block;
    RowList order;
    size_t begin = 0;
    size_t end = 0;
  };

  // `shape` must outlive it.
  MergeSweep(duck::ClientContext& context, const BlockShape& shape, std::unique_ptr<Parts> input);
  ~MergeSweep();

  const SweepPlan& plan() const { return plan_; }
  // Empty at the end.
  std::optional<Piece> Next(Hands& hands);

 private:
  struct Cut;
  struct Run;
  struct Pending;
  struct Pass;

  std::shared_ptr<Pass> NextPass(const Pass& last) LACUNA_REQUIRES(mutex_);
  std::shared_ptr<const Cut> Frontier(size_t round) const;
  void Narrow(Pass& pass) const;
  Cut CutAt(const KeyColumns& keys, size_t row, uint64_t place) const;
  void Load(Pass& pass, size_t step, Hands& hands) const;
  bool AddSome(const Pass& pass, duck::DataChunk& rows, uint64_t place, Hands& hands,
               KeyColumns* samples) const;
  void Settle(Pass& pass) const;
  void Divide(Pass& pass) const;
  Piece Merge(const Pass& pass, size_t index) const;

  duck::ClientContext& context_;
  duck::Allocator& allocator_;
  const BlockShape& shape_;
  BlockShape only_keys_;
  const std::unique_ptr<Parts> input_;
  const SweepPlan plan_;
  Mutex mutex_;
  std::shared_ptr<Pass> pass_ LACUNA_GUARDED_BY(mutex_);  // null at the end
  size_t rounds_begun_ LACUNA_GUARDED_BY(mutex_) = 0;
};

}  // namespace lacuna::query
