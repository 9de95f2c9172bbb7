// The body of one call, decoded once.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "host/json.h"
#include "host/wire/request_memory.h"
#include "net/http/server.h"

namespace lacuna::host {

inline constexpr uint64_t kJsonRequestBytesMax = uint64_t{32} << 20;

// Take each key that the call knows, then Check(). A key that is absent or null gives the default,
// and so does one of the wrong type, until Check() reports it.
class Request {
 public:
  // A large body counts against `memory` for as long as the request lives.
  static Result<Request> Read(net::BlockingExchange& exchange, RequestMemory& memory);
  static Result<Request> FromJson(std::string_view text);
  static Result<Request> FromFrames(std::string_view bytes);

  std::string Text(const std::string& key, const std::string& otherwise = "");
  std::vector<std::string> Texts(const std::string& key);
  bool Flag(const std::string& key);
  uint64_t Count(const std::string& key, uint64_t otherwise = 0);
  // A number of bytes, or text such as "500G".
  uint64_t Size(const std::string& key, uint64_t otherwise = 0);
  Json Any(const std::string& key);

  // Fails on the first value of a wrong type, or on a key that was not taken.
  Status Check() const;

  // Arrow IPC streams, from a request in frames.
  std::vector<std::string> table_streams;
  std::optional<std::string> params_stream;

 private:
  using Test = bool (*)(const Json&);
  const Json* Take(const std::string& key, Test has_type, std::string_view type_name);

  std::shared_ptr<void> reservation_;
  Json object_ = Json::object();
  std::vector<std::string> known_keys_;
  Status status_;
};

template <typename... Args>
[[nodiscard]] Error BadRequest(std::format_string<Args...> format, Args&&... args) {
  return Fail(Code::kInvalid, Reason::kBadRequest, format, std::forward<Args>(args)...);
}

}  // namespace lacuna::host
