// HTTP/1.1 messages, as the server and the clients see them. Needs neither Asio nor OpenSSL.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace lacuna::net {

// Names compare without case. Control characters are sent as spaces, so that no value can start
// a header of its own. The library sets Content-Length, Transfer-Encoding and Connection itself.
class Headers {
 public:
  using Field = std::pair<std::string, std::string>;

  Headers() = default;
  Headers(std::initializer_list<Field> fields) : fields_(fields) {}

  void Add(std::string name, std::string value);
  std::optional<std::string_view> Find(std::string_view name) const;
  const std::vector<Field>& fields() const { return fields_; }

 private:
  std::vector<Field> fields_;
};

struct RequestHead {
  std::string method = "GET";
  std::string target = "/";  // Path and query, percent-encoded.
  Headers headers;
  std::optional<uint64_t> content_length;  // Absent: the body is chunked.

  // The target up to any '?', still percent-encoded.
  std::string_view Path() const;
};

struct ResponseHead {
  int status = 200;
  Headers headers;
  std::optional<uint64_t> content_length;  // Absent: the body is chunked.
};

struct Response {
  int status = 200;
  Headers headers;
  std::string body;
};

// Returns the next piece of a body, valid until the next call, and an empty piece at the end.
using BodySource = std::function<Result<std::string_view>()>;
// Takes the next piece of a body, valid during the call. An error ends the transfer.
using BodySink = std::function<Status(std::string_view)>;

struct Request {
  std::string method = "GET";
  std::string target = "/";
  Headers headers;
  std::string_view body;  // Must outlive the call.
  // If set, it supplies the body instead: `source_length` bytes, or chunked if that is absent.
  BodySource source;
  std::optional<uint64_t> source_length;
};

// Takes a response as it arrives. An error from either function ends the call with that error.
struct ResponseSink {
  std::function<Status(const ResponseHead&)> on_head;
  BodySink on_body;
  // May say where the body's next bytes belong. They may then be read straight into that place, and
  // given to `on_body` there.
  std::function<std::span<char>()> room;
};

// A sink that fills `response`, and fails with kInvalid past `body_bytes_max`.
ResponseSink CollectInto(Response& response, uint64_t body_bytes_max);

struct CallOptions {
  Deadline deadline = Deadline::max();  // For the whole call.
  // The longest that the other side may neither send nor accept a byte.
  std::chrono::milliseconds stall_timeout = std::chrono::seconds(30);
  uint64_t response_bytes_max = uint64_t{256} << 20;  // Only where the body is collected.
  std::stop_token stop;
  // A pooled connection is used only if it has worked since then. Otherwise a new one is made.
  Deadline worked_since = Deadline::min();
  // While it is true the response is left unread, so that the server has to wait.
  std::function<bool()> held;
  // Called before the request is sent a second time, since the first may have arrived too.
  std::function<void()> on_repeat;
};

}  // namespace lacuna::net
