#include "host/wire/request.h"

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "host/wire/frames.h"
#include "host/wire/request_json.h"

namespace lacuna::host {
namespace {

// Ordinary queries are never kept out by large ones. The server's threads bound their number.
constexpr uint64_t kUncountedBytesMax = uint64_t{64} << 10;

bool IsText(const Json& value) { return value.is_string(); }

// Its memory is reserved before it is read.
struct CountedBody {
  std::string bytes;
  std::shared_ptr<void> reservation;
};

Result<CountedBody> ReadDeclared(net::BlockingExchange& exchange, RequestMemory& memory,
                                 uint64_t limit) {
  // One that is over the limit fails in ReadBody.
  const uint64_t declared = exchange.request().content_length.value_or(0);
  CountedBody body;
  LACUNA_ASSIGN(body.reservation,
                memory.Reserve(declared > kUncountedBytesMax && declared <= limit ? declared : 0));
  LACUNA_ASSIGN(body.bytes, exchange.ReadBody(limit));
  return body;
}

Result<CountedBody> ReadUndeclared(net::BlockingExchange& exchange, RequestMemory& memory,
                                   uint64_t limit) {
  const auto steps = std::make_shared<std::vector<std::shared_ptr<void>>>();
  CountedBody body{.reservation = steps};
  for (uint64_t counted = 0;;) {
    LACUNA_ASSIGN(const std::string_view piece, exchange.ReadSome());
    if (piece.empty()) return body;
    const uint64_t size = body.bytes.size() + piece.size();
    if (size > limit) {
      return Fail(Code::kInvalid, Reason::kTooLarge, "the request is larger than the limit of {}",
                  FormatSize(limit));
    }
    if (size > counted + kUncountedBytesMax) {
      LACUNA_ASSIGN(steps->emplace_back(), memory.Reserve(size - std::exchange(counted, size)));
    }
    body.bytes += piece;
  }
}

}  // namespace

Result<Request> Request::Read(net::BlockingExchange& exchange, RequestMemory& memory) {
  const bool framed = exchange.request().headers.Find("Content-Type") == kFramesType;
  const uint64_t limit =
      framed ? memory.bytes_max() : std::min(memory.bytes_max(), kJsonRequestBytesMax);
  LACUNA_ASSIGN(CountedBody counted, exchange.request().content_length
                                         ? ReadDeclared(exchange, memory, limit)
                                         : ReadUndeclared(exchange, memory, limit));
  auto& [body, reservation] = counted;
  if (body.empty()) return Request();
  LACUNA_ASSIGN(Request request, framed ? FromFrames(body) : FromJson(body));
  request.reservation_ = std::move(reservation);
  return request;
}

Result<Request> Request::FromJson(std::string_view text) {
  Request request;
  LACUNA_ASSIGN(request.object_, ParseRequestJson(text));
  return request;
}

Result<Request> Request::FromFrames(std::string_view bytes) {
  std::optional<Frame> frame = TakeFrame(bytes);
  if (!frame || frame->kind != FrameKind::kRequest) {
    return BadRequest("a request in frames must start with a whole 'Q' frame");
  }
  LACUNA_ASSIGN(Request request, FromJson(frame->payload));
  while ((frame = TakeFrame(bytes))) {
    if (frame->kind == FrameKind::kTable) {
      request.table_streams.emplace_back(frame->payload);
    } else if (frame->kind == FrameKind::kParams && !request.params_stream) {
      request.params_stream = frame->payload;
    } else {
      return BadRequest("only 'T' frames and one 'A' frame may follow the 'Q' frame");
    }
  }
  if (!bytes.empty()) return BadRequest("the request's last frame is cut short");
  return request;
}

std::string Request::Text(const std::string& key, const std::string& otherwise) {
  const Json* value = Take(key, IsText, "a string");
  return value != nullptr ? value->get<std::string>() : otherwise;
}

std::vector<std::string> Request::Texts(const std::string& key) {
  const Json* value = Take(
      key, [](const Json& list) { return list.is_array() && std::ranges::all_of(list, IsText); },
      "an array of strings");
  return value != nullptr ? value->get<std::vector<std::string>>() : std::vector<std::string>();
}

bool Request::Flag(const std::string& key) {
  const Json* value =
      Take(key, [](const Json& flag) { return flag.is_boolean(); }, "true or false");
  return value != nullptr && value->get<bool>();
}

uint64_t Request::Count(const std::string& key, uint64_t otherwise) {
  const Json* value =
      Take(key, [](const Json& count) { return count.is_number_unsigned(); }, "a whole number");
  return value != nullptr ? value->get<uint64_t>() : otherwise;
}

uint64_t Request::Size(const std::string& key, uint64_t otherwise) {
  const auto is_size = [](const Json& size) {
    return size.is_number_unsigned() ||
           (size.is_string() && ParseSize(size.get<std::string>()).ok());
  };
  const Json* value = Take(key, is_size, "a number of bytes, or a size such as \"500G\"");
  if (value == nullptr) return otherwise;
  return value->is_string() ? *ParseSize(value->get<std::string>()) : value->get<uint64_t>();
}

Json Request::Any(const std::string& key) {
  const Json* value = Take(key, [](const Json&) { return true; }, "");
  return value != nullptr ? *value : Json();
}

Status Request::Check() const {
  LACUNA_TRY(status_);
  for (const auto& [key, value] : object_.items()) {
    if (std::ranges::find(known_keys_, key) != known_keys_.end()) continue;
    return BadRequest("this call has no key '{:.100}'{}", key, DidYouMean(key, known_keys_));
  }
  return {};
}

const Json* Request::Take(const std::string& key, Test has_type, std::string_view type_name) {
  known_keys_.push_back(key);
  const auto found = object_.find(key);
  if (found == object_.end() || found->is_null()) return nullptr;
  if (has_type(*found)) return &*found;
  if (status_.ok())
    status_ = BadRequest("'{}' must be {}, not {:.100}", key, type_name, Dump(*found));
  return nullptr;
}

}  // namespace lacuna::host
