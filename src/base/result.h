// Errors as values. Anything that a disk, peer, file or user can cause is returned; only our own
// bugs abort.
#pragma once

#include <cstdint>
#include <format>
#include <optional>
#include <source_location>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/reason.h"

namespace lacuna {

enum class Code : uint8_t {
  kInvalid,      // Bad input: SQL, a file, a name, a message.
  kNotFound,     // No such table, file or blob.
  kDenied,       // The certificate or the file's mode does not allow it.
  kConflict,     // Another commit or process got there first.
  kMissing,      // Refusal: the version is acceptable, but its bytes can't be had or kept.
  kStale,        // Refusal: the version can't be vouched for.
  kOverloaded,   // The other side asked us to come back later.
  kUnavailable,  // The other side can't be reached, or did not answer in time.
  kCorrupt,      // Bytes differ from their hash or break their format.
  kNoSpace,      // A disk or a budget is full.
  kIo,           // Any other failure of a file call.
  kCancelled,
};

struct Error {
  Code code = Code::kInvalid;
  Reason reason;
  std::string message;  // A sentence that names the bad value and says what to do.
};

// For Fail(). It is out of line because each file that formats inline takes seconds longer to
// build.
Error FormatError(Code code, Reason reason, std::string_view format, std::format_args args);

template <typename... Args>
[[nodiscard]] Error Fail(Code code, Reason reason, std::format_string<Args...> format,
                         Args&&... args) {
  return FormatError(code, std::move(reason), format.get(), std::make_format_args(args...));
}

// The same error, with "`context`: " before its message.
[[nodiscard]] Error WithContext(std::string_view context, Error error);

[[noreturn]] void Abort(std::string_view what,
                        std::source_location where = std::source_location::current());

// Asserts against our own bugs, in release builds too.
#define LACUNA_CHECK(condition) \
  (static_cast<bool>(condition) ? static_cast<void>(0) : ::lacuna::Abort(#condition))

// Success (`return {};`) or an error.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Error error) : error_(std::move(error)) {}  // NOLINT(google-explicit-constructor)

  bool ok() const { return !error_.has_value(); }
  explicit operator bool() const { return ok(); }
  const Error& error() const {
    if (!error_.has_value()) Abort("error() of a success");
    return *error_;
  }

 private:
  std::optional<Error> error_;
};

// A value or an error. Reading the side that is absent aborts.
template <typename T>
class [[nodiscard]] Result {
 public:
  template <typename U = T>
    requires(std::is_convertible_v<U, T> && !std::is_same_v<std::remove_cvref_t<U>, Error> &&
             !std::is_same_v<std::remove_cvref_t<U>, Result>)
  Result(U&& value)  // NOLINT(google-explicit-constructor)
      : state_(std::in_place_index<0>, std::forward<U>(value)) {}
  Result(Error error)  // NOLINT(google-explicit-constructor)
      : state_(std::in_place_index<1>, std::move(error)) {}

  bool ok() const { return state_.index() == 0; }
  explicit operator bool() const { return ok(); }
  Status status() const { return ok() ? Status() : Status(error()); }

  const Error& error() const {
    LACUNA_CHECK(!ok());
    return std::get<1>(state_);
  }
  T& value() & {
    Require();
    return std::get<0>(state_);
  }
  const T& value() const& {
    Require();
    return std::get<0>(state_);
  }
  T value() && { return std::move(value()); }
  T& operator*() & { return value(); }
  const T& operator*() const& { return value(); }
  T operator*() && { return std::move(value()); }
  T* operator->() { return &value(); }
  const T* operator->() const { return &value(); }

 private:
  void Require() const {
    if (!ok()) Abort(error().message);
  }

  std::variant<T, Error> state_;
};

// Returns the error of a Status or Result from the enclosing function.
#define LACUNA_TRY(...)                                                                            \
  do {                                                                                             \
    if (const auto& lacuna_tried = (__VA_ARGS__); !lacuna_tried.ok()) return lacuna_tried.error(); \
  } while (false)

#define LACUNA_JOIN_TOKENS(a, b) a##b
#define LACUNA_JOIN(a, b) LACUNA_JOIN_TOKENS(a, b)

// `LACUNA_ASSIGN(auto file, Open(path));` takes a Result's value or returns its error.
// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define LACUNA_ASSIGN(target, ...)                                                         \
  auto LACUNA_JOIN(result_, __LINE__) = (__VA_ARGS__);                                     \
  if (!LACUNA_JOIN(result_, __LINE__).ok()) return LACUNA_JOIN(result_, __LINE__).error(); \
  target = std::move(LACUNA_JOIN(result_, __LINE__).value())
// NOLINTEND(bugprone-macro-parentheses)

}  // namespace lacuna
