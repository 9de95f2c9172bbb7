// Containers whose memory counts towards the engine's limit.
#pragma once

#include <cstddef>
#include <vector>

#include "duckdb/storage/buffer_manager.hpp"
#include "query/duck.h"

namespace lacuna::query {

// NOLINTBEGIN(readability-identifier-naming,google-explicit-constructor): the library's interface
template <typename T>
struct CountedAllocator {
  using value_type = T;

  CountedAllocator(duck::ClientContext& context) : engine(&duck::BufferAllocator::Get(context)) {}
  CountedAllocator(duck::Allocator& allocator) : engine(&allocator) {}
  template <typename Other>
  CountedAllocator(const CountedAllocator<Other>& other) : engine(other.engine) {}

  T* allocate(size_t count) {
    return reinterpret_cast<T*>(engine->AllocateData(count * sizeof(T)));
  }
  void deallocate(T* items, size_t count) {
    engine->FreeData(reinterpret_cast<duck::data_ptr_t>(items), count * sizeof(T));
  }
  bool operator==(const CountedAllocator&) const = default;

  duck::Allocator* engine;
};
// NOLINTEND(readability-identifier-naming,google-explicit-constructor)

// Construct one from a ClientContext.
template <typename T>
using CountedVector = std::vector<T, CountedAllocator<T>>;

}  // namespace lacuna::query
