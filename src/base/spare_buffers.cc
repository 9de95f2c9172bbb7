#include "base/spare_buffers.h"

#include <bit>
#include <map>
#include <utility>

#include "base/mutex.h"

namespace lacuna {
namespace {

constexpr size_t kBufferBytesMin = size_t{32} << 10U;
constexpr size_t kBufferBytesMax = size_t{8} << 20U;
constexpr size_t kSpareBytesMax = size_t{64} << 20U;

struct Spares {
  Mutex mutex;
  std::multimap<size_t, std::string> by_capacity LACUNA_GUARDED_BY(mutex);
  size_t bytes LACUNA_GUARDED_BY(mutex) = 0;
};

Spares& TheSpares() {
  static auto* const spares = new Spares;  // NOLINT(*-owning-memory): threads outlive main()
  return *spares;
}

void Keep(std::string buffer) {
  const size_t bytes = buffer.capacity();
  if (bytes < kBufferBytesMin || bytes > kBufferBytesMax) return;
  Spares& spares = TheSpares();
  const MutexLock lock(spares.mutex);
  if (spares.bytes + bytes > kSpareBytesMax) return;
  spares.bytes += bytes;
  // The one that was used last is the likeliest to be in a cache, so it goes first.
  spares.by_capacity.emplace_hint(spares.by_capacity.lower_bound(bytes), bytes, std::move(buffer));
}

}  // namespace

std::string TakeBuffer(size_t bytes) {
  std::string buffer;
  if (bytes >= kBufferBytesMin && bytes <= kBufferBytesMax) {
    Spares& spares = TheSpares();
    const MutexLock lock(spares.mutex);
    const auto found = spares.by_capacity.lower_bound(bytes);
    if (found != spares.by_capacity.end() && found->first <= 2 * bytes) {
      spares.bytes -= found->first;
      return std::move(spares.by_capacity.extract(found).mapped());
    }
    // Rounded up, so that it will also fit the next chunk of about this size.
    const size_t step = std::bit_floor(bytes) / 8;
    bytes = (bytes + step - 1) / step * step;
  }
  buffer.reserve(bytes);
  return buffer;
}

std::shared_ptr<const std::string> ShareBuffer(std::string buffer) {
  const auto keep = [](std::string* used) { Keep(std::move(*std::unique_ptr<std::string>(used))); };
  return std::shared_ptr<std::string>(new std::string(std::move(buffer)), keep);
}

void FreeSpareBuffers() {
  Spares& spares = TheSpares();
  const MutexLock lock(spares.mutex);
  spares.by_capacity.clear();
  spares.bytes = 0;
}

}  // namespace lacuna
