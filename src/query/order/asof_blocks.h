// The right side of an ASOF join, of which only the parts that were used last are in memory.
#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "query/order/block.h"
#include "query/order/parts.h"
#include "query/scan/key_numbers.h"

namespace lacuna::query {

// Thread-safe. A *moment* is a time, with its bits inverted if the join looks ahead. So a row's
// match is always the one with the highest moment that is not above its own.
class AsofBlocks {
 public:
  // A part's rows by key, and then by ascending time.
  struct Loaded {
    struct Run {
      uint32_t begin = 0;
      uint32_t end = 0;  // before the rows that have no time
    };
    Run RunOf(uint32_t key) const {
      return key - first_key < runs.size() ? runs[key - first_key] : Run();
    }

    Block block;
    uint32_t first_key = 0;
    std::vector<Run> runs;
  };

  class Part {
   public:
    // `values` are those of the key, in the default Ranking.
    bool MayHave(uint32_t key, std::span<const Rank> values) const;

    uint32_t number = 0;
    int64_t first = 0;  // The moments of its rows lie between these.
    int64_t last = 0;
    int64_t first_so_far = 0;  // the lowest `first` of it and the parts before it

   private:
    friend class AsofBlocks;
    std::vector<std::pair<Rank, Rank>> key_ranges_;
    std::atomic<bool> was_read_ = false;  // The next two don't change afterwards.
    uint32_t first_key_ = 0;
    std::vector<bool> has_key_;
    Mutex loading_;
    std::shared_ptr<const Loaded> loaded_;  // under AsofBlocks::mutex_, as is the next
    std::list<Part*>::iterator use_;
  };

  // `shape` must outlive it. Its groups are the keys, and its order is the ascending time.
  AsofBlocks(duck::ClientContext& context, const BlockShape& shape, std::unique_ptr<Parts> input,
             bool looks_ahead);

  // By falling `last`.
  const std::vector<std::unique_ptr<Part>>& parts() const { return parts_; }
  // Numbers keys that a Grouper has made.
  std::vector<uint32_t> Number(std::span<const std::string> keys);
  std::unique_ptr<Parts::Reader> NewReader() { return input_->NewReader(); }
  // Throws duck::OutOfMemoryException if parts have to be read again and again.
  std::shared_ptr<const Loaded> Load(Part& part, Parts::Reader& reader, BlockBuilder& builder);

 private:
  std::shared_ptr<const Loaded> Read(Part& part, Parts::Reader& reader, BlockBuilder& builder);

  const std::unique_ptr<Parts> input_;
  const uint64_t bytes_max_;
  std::vector<std::unique_ptr<Part>> parts_;
  Mutex keys_mutex_;
  KeyNumbers keys_ LACUNA_GUARDED_BY(keys_mutex_);
  Mutex mutex_;
  std::list<Part*> by_use_ LACUNA_GUARDED_BY(mutex_);  // the latest first
  uint64_t bytes_ LACUNA_GUARDED_BY(mutex_) = 0;
  int64_t readings_left_ LACUNA_GUARDED_BY(mutex_) = 0;
};

}  // namespace lacuna::query
