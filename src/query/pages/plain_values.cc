#include "query/pages/plain_values.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace lacuna::query {
namespace {

// Names the methods that the engine keeps for its subclasses.
struct Conversions : duck::ColumnReader {
  using Buffer = duck::shared_ptr<duck::ResizeableBuffer>;
  using Read = void (ColumnReader::*)(Buffer&, uint8_t*, duck::idx_t, duck::idx_t, duck::Vector&);

  static Read read() { return &Conversions::Plain; }
  static auto skip() { return &Conversions::PlainSkip; }
};

struct KeptBuffer : duck::VectorBuffer {
  explicit KeptBuffer(duck::shared_ptr<duck::ResizeableBuffer> own)
      : VectorBuffer(duck::VectorBufferType::OPAQUE_BUFFER), buffer(std::move(own)) {}

  duck::shared_ptr<duck::ResizeableBuffer> buffer;
};

// The engine's constructor would branch on the length of each short text.
duck::string_t TextOf(const char* start, uint32_t length) {
  if (length > duck::string_t::INLINE_LENGTH) return {start, length};
  unsigned __int128 bits = 0;
  std::memcpy(&bits, start - sizeof length, sizeof bits);
  const size_t unused = 8 * (duck::string_t::INLINE_LENGTH - length);
  return std::bit_cast<duck::string_t>(bits << unused >> unused);
}

}  // namespace

bool ReadPlainValues(duck::ColumnReader& engine, duck::ByteBuffer& bytes, PlainRows rows,
                     duck::Vector* out) {
  try {
    if (out == nullptr) {
      uint8_t* levels = rows.levels != nullptr ? rows.levels + rows.first : nullptr;
      (engine.*Conversions::skip())(bytes, levels, rows.count);
      return true;
    }
    auto view = duck::make_shared_ptr<duck::ResizeableBuffer>();
    static_cast<duck::ByteBuffer&>(*view) = bytes;
    (engine.*Conversions::read())(view, rows.levels, rows.count, rows.first, *out);
    bytes = {view->ptr, view->len};
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

bool ReadPlainText(duck::ByteBuffer& bytes, PlainRows rows, duck::Vector& out) {
  auto* texts = duck::FlatVector::GetData<duck::string_t>(out);
  duck::ByteBuffer rest = bytes;
  for (size_t row = rows.first; row < rows.first + rows.count; ++row) {
    if (rows.levels != nullptr && rows.levels[row] == 0) {
      duck::FlatVector::Validity(out).SetInvalid(row);
      continue;
    }
    if (!rest.check_available(sizeof(uint32_t))) return false;
    const auto length = rest.unsafe_read<uint32_t>();
    if (!rest.check_available(length)) return false;
    texts[row] = TextOf(duck::char_ptr_cast(rest.ptr), length);
    rest.unsafe_inc(length);
  }
  bytes = rest;
  return true;
}

void KeepForText(duck::Vector& text, duck::shared_ptr<duck::ResizeableBuffer> buffer) {
  duck::StringVector::AddBuffer(text, duck::make_buffer<KeptBuffer>(std::move(buffer)));
}

}  // namespace lacuna::query
