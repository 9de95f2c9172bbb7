// HTTP/1.1 framing, apart from any socket, so that the server and both clients share it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "net/http/http.h"

namespace lacuna::net {

inline constexpr size_t kHeadBytesMax = 64 << 10;

// Turns a connection's bytes into messages. Call Next(); on kNeedBytes read into Space() and
// report it with Filled(). After kEnd, the following Next() starts on the next message.
class MessageReader {
 public:
  enum class Kind : uint8_t { kRequests, kResponses, kResponsesToHead };
  enum class Event : uint8_t { kNeedBytes, kHead, kBody, kEnd };

  static Kind ForResponseTo(const Request& request) {
    return request.method == "HEAD" ? Kind::kResponsesToHead : Kind::kResponses;
  }

  explicit MessageReader(Kind kind);
  ~MessageReader();

  // Fails with kCorrupt on anything that is not HTTP, and on a response whose end only a closed
  // connection would mark, since that can't be told from one cut short.
  Result<Event> Next();
  std::span<char> Space();
  void Filled(size_t bytes) { end_ += bytes; }
  // In place of those two: `bytes` are the next of bytes_to_come(), and were read elsewhere.
  void Skip(std::string_view bytes);

  // From kHead until the next message starts.
  const RequestHead& request() const;
  const ResponseHead& response() const;
  bool keep_alive() const;
  // After kBody, until the next call of Next() or Space().
  std::string_view body() const;

  // After kNeedBytes: what has yet to come of a body of known length.
  uint64_t bytes_to_come() const;
  bool has_unparsed_bytes() const { return begin_ != end_; }
  // Frees the buffer, which must have no unparsed bytes.
  void Release();

  class Parser;

 private:
  Kind kind_;
  std::unique_ptr<Parser> parser_;
  bool head_reported_ = false;
  bool ended_ = true;
  std::unique_ptr<char[]> buffer_;  // NOLINT(*-avoid-c-arrays): not zeroed, unlike a vector.
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

// Hands one response from a reader to a sink. Returns true at its end, false if it needs bytes.
Result<bool> Deliver(MessageReader& reader, const ResponseSink& sink);

// Frames the pieces of one body, and holds them to the declared length.
class BodyFramer {
 public:
  explicit BodyFramer(std::optional<uint64_t> length) : remaining_(length) {}

  // These append what to send to `out`. It is valid until the next call.
  Status Frame(std::string_view piece, std::vector<std::string_view>& out);
  Status End(std::vector<std::string_view>& out) const;

 private:
  std::optional<uint64_t> remaining_;
  std::string chunk_head_;
};

// Turns a request into successive writes.
class RequestWriter {
 public:
  // `request` must outlive the writer.
  RequestWriter(const Request& request, std::string_view host);

  bool done() const { return done_; }
  // Valid until the next call.
  Result<std::span<const std::string_view>> Next();

 private:
  const Request& request_;
  std::string head_;
  bool head_sent_ = false;
  std::string_view rest_;
  BodyFramer framer_;
  std::vector<std::string_view> pieces_;
  bool done_ = false;
};

bool StatusHasBody(int status);
std::string FormatResponseHead(const ResponseHead& head, bool keep_alive);

}  // namespace lacuna::net
