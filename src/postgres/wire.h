// The messages of PostgreSQL's protocol, version 3.0, as bytes.
#pragma once

#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"

namespace lacuna::postgres {

inline constexpr uint32_t kMessageBytesMax = uint32_t{32} << 20;

// An error of our own, whose reason is its SQLSTATE.
template <typename... Args>
[[nodiscard]] Error SqlError(std::string_view state, std::format_string<Args...> format,
                             Args&&... args) {
  return {Code::kInvalid, Reason::Named(state), std::format(format, std::forward<Args>(args)...)};
}
Error Malformed(std::string_view what);
// For a prepared statement whose columns are no longer those that the client was told.
Error ColumnsChanged();

// Reading past the end gives zeros and empty text, and makes ok() false.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  template <std::integral T>
  T Int() {
    std::make_unsigned_t<T> value = 0;
    for (const char byte : Bytes(sizeof(T))) value = value << 8 | static_cast<uint8_t>(byte);
    return static_cast<T>(value);
  }
  std::string_view Bytes(size_t count);
  // Ends with a NUL.
  std::string_view Text();
  // Starts with its length, which is -1 for null.
  std::optional<std::string_view> Value();

  std::string_view rest() const { return rest_; }
  bool ok() const { return ok_; }
  bool done() const { return ok_ && rest_.empty(); }

 private:
  std::string_view rest_;
  bool ok_ = true;
};

template <std::integral T>
void AppendInt(std::string& out, T value) {
  for (int shift = 8 * (sizeof(T) - 1); shift >= 0; shift -= 8) {
    out += static_cast<char>(static_cast<std::make_unsigned_t<T>>(value) >> shift);
  }
}
// Overwrites the four bytes at `position`.
void SetLength(std::string& out, size_t position, size_t length);

// Appends one message to `out`. It is whole once this is destroyed.
class Message {
 public:
  Message(std::string& out, char kind);
  Message(const Message&) = delete;
  Message& operator=(const Message&) = delete;
  ~Message() { SetLength(out_, start_, out_.size() - start_); }

  template <std::integral T>
  Message& Int(T value) {
    AppendInt(out_, value);
    return *this;
  }
  Message& Bytes(std::string_view bytes);
  // A NUL inside `text` would end it early, and is sent as a space.
  Message& Text(std::string_view text);

 private:
  std::string& out_;
  size_t start_;
};

// Inside an array's braces, in quotes if it needs them.
void AppendArrayItem(std::string& out, std::string_view text);

// A message with no body.
void AppendEmpty(std::string& out, char kind);
// `severity` is ERROR or FATAL.
void AppendError(std::string& out, std::string_view severity, const Error& error);
void AppendNotice(std::string& out, std::string_view text);

struct ParseRequest {
  std::string_view name;
  std::string_view sql;
  std::vector<uint32_t> types;
};
Result<ParseRequest> DecodeParse(std::string_view body);

// No entry means text throughout, and one entry holds for all.
struct Formats {
  std::vector<int16_t> codes;

  bool IsBinary(size_t index) const {
    return !codes.empty() && codes.at(codes.size() == 1 ? 0 : index) == 1;
  }
  bool Fits(size_t count) const { return codes.size() <= 1 || codes.size() == count; }
};

struct BindRequest {
  std::string_view portal;
  std::string_view statement;
  Formats value_formats;
  std::vector<std::optional<std::string_view>> values;
  Formats result_formats;
};
Result<BindRequest> DecodeBind(std::string_view body);

}  // namespace lacuna::postgres
