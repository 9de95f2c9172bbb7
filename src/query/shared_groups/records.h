// A group as one piece of memory: a header, the states of its aggregates, and its key.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <vector>

#include "query/duck.h"

namespace lacuna::query {

// The functions take the size of the states, which is a multiple of 8 and the same for all the
// records of a table. A record may be moved by copying its bytes.
struct Record {
  static size_t BytesFor(size_t state_bytes, size_t key_bytes) {
    return sizeof(Record) + state_bytes + duck::AlignValue(key_bytes);
  }

  duck::data_ptr_t states() { return reinterpret_cast<duck::data_ptr_t>(this + 1); }
  std::string_view Key(size_t state_bytes) const {
    return {reinterpret_cast<const char*>(this + 1) + state_bytes, key_bytes};
  }

  uint64_t hash;  // of the key
  uint32_t key_bytes;
  uint32_t number;  // unique in a SharedTable
};

// Copies `bytes` rounded up to a multiple of 8. For so few, a call of memcpy takes longer.
inline void CopyWords(const void* from, size_t bytes, void* to) {
  const auto copy = [=](size_t at, size_t size) {
    std::memcpy(static_cast<char*>(to) + at, static_cast<const char*>(from) + at, size);
  };
  size_t at = 0;
  for (; at + 8 < bytes; at += 16) copy(at, 16);
  if (at < bytes) copy(at, 8);
}

// Records that lie one after another, and never move. For one thread at a time.
class RecordPages {
 public:
  RecordPages(duck::Allocator& allocator, size_t state_bytes)
      : allocator_(&allocator), state_bytes_(state_bytes) {}

  // The caller must set the record's `key_bytes` to the same.
  Record* Allocate(size_t key_bytes) {
    const size_t bytes = Record::BytesFor(state_bytes_, key_bytes);
    if (bytes > static_cast<size_t>(end_ - next_)) TurnPage(bytes);
    bytes_ += bytes;
    return reinterpret_cast<Record*>(std::exchange(next_, next_ + bytes));
  }
  // Forgets the records, and keeps the memory.
  void Rewind();
  size_t bytes() const { return bytes_; }

  // Gives the records in the order of their making.
  class Cursor {
   public:
    explicit Cursor(const RecordPages& pages) : pages_(pages) {}
    // Null at the end.
    Record* Next();

   private:
    const RecordPages& pages_;
    size_t page_ = 0;
    duck::data_ptr_t next_ = nullptr;
    duck::data_ptr_t end_ = nullptr;
  };

 private:
  struct Page {
    duck::AllocatedData memory;
    duck::data_ptr_t end = nullptr;  // of its records, unless it is the last in use
  };

  void TurnPage(size_t bytes_min);

  duck::Allocator* allocator_;
  size_t state_bytes_;
  std::vector<Page> pages_;
  size_t pages_in_use_ = 0;
  duck::data_ptr_t next_ = nullptr;
  duck::data_ptr_t end_ = nullptr;
  size_t bytes_ = 0;
};

inline Record* RecordPages::Cursor::Next() {
  while (next_ == end_) {
    if (page_ == pages_.pages_in_use_) return nullptr;
    const Page& page = pages_.pages_[page_++];
    next_ = const_cast<duck::data_ptr_t>(page.memory.get());  // NOLINT(*-const-cast): states change
    end_ = page_ == pages_.pages_in_use_ ? pages_.next_ : page.end;
  }
  auto* record = reinterpret_cast<Record*>(next_);
  next_ += Record::BytesFor(pages_.state_bytes_, record->key_bytes);
  return record;
}

}  // namespace lacuna::query
