// AsofKeys compares rows of any type by their sort keys, which is slow. Where times are integers
// and keys are compared with `=`, these first drop the many rows that can't matter to it.
//
// A row is its keys and then its time. With `reversed`, "earlier" and "later" change places. Each
// sieve may be used by several threads at once.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "query/duck.h"
#include "query/scan/key_numbers.h"

namespace lacuna::query {

// Works out the keys and times of rows. For one thread.
class TimedKeys {
 public:
  void Read(duck::DataChunk& values, bool reversed, const KeyReader::Lookup& lookup);

  std::vector<uint32_t> keys;  // kNoKey also where the time is null
  std::vector<int64_t> times;

 private:
  KeyReader reader_;
};

template <typename State>
class EachThreads {
 public:
  State& Mine() {
    const MutexLock lock(mutex_);
    return states_[std::this_thread::get_id()];
  }

 private:
  Mutex mutex_;
  std::map<std::thread::id, State> states_ LACUNA_GUARDED_BY(mutex_);
};

// Keeps the latest row, and each that is earlier than all of its key that this thread has kept.
// Beyond `keys_max` keys, it keeps only the latest.
class FirstsSieve {
 public:
  FirstsSieve(bool reversed, size_t keys_max) : reversed_(reversed), keys_max_(keys_max) {}

  void Sift(duck::DataChunk& values);

 private:
  struct State {
    TimedKeys rows;
    KeyNumbers numbers{duck::Allocator::DefaultAllocator()};
    std::vector<std::optional<int64_t>> firsts;  // by number
    size_t keys_kept = 0;
  };

  const bool reversed_;
  const size_t keys_max_;
  EachThreads<State> threads_;
};

// Keeps the latest row of each known key that is not after that key's limit.
class StartsSieve {
 public:
  // With `strict`, a row must be before the limit.
  StartsSieve(bool reversed, bool strict) : reversed_(reversed), strict_(strict) {}

  // Each row gives a new key its limit. Not once sifting has begun.
  void AddLimits(duck::DataChunk& values);
  void Sift(duck::DataChunk& values);

 private:
  struct State {
    TimedKeys rows;
    std::vector<uint32_t> latest;  // by number: one more than a row of these values, or 0
  };

  const bool reversed_;
  const bool strict_;
  KeyNumbers numbers_{duck::Allocator::DefaultAllocator()};
  std::vector<int64_t> limits_;  // by number
  EachThreads<State> threads_;
};

}  // namespace lacuna::query
