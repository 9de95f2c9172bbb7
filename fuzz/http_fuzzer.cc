// HTTP framing. However the bytes are split, a stream that is read whole gives the same bodies.
#include <algorithm>
#include <optional>

#include "fuzzer.h"
#include "net/http/codec.h"

namespace lacuna::net {
namespace {

using Event = MessageReader::Event;

// The bodies of the whole messages, unless the stream is refused.
std::optional<std::vector<std::string>> Bodies(MessageReader::Kind kind, std::string_view input,
                                               size_t piece_bytes) {
  MessageReader reader(kind);
  std::vector<std::string> bodies;
  std::string body;
  for (Result<Event> event = reader.Next(); event.ok(); event = reader.Next()) {
    if (*event == Event::kBody) body += reader.body();
    if (*event == Event::kEnd) bodies.push_back(std::exchange(body, {}));
    if (*event != Event::kNeedBytes) continue;
    if (input.empty()) return bodies;
    const std::span<char> space = reader.Space();
    const size_t copied = input.copy(space.data(), std::min(space.size(), piece_bytes));
    LACUNA_CHECK(copied > 0);
    reader.Filled(copied);
    input.remove_prefix(copied);
  }
  return std::nullopt;
}

}  // namespace
}  // namespace lacuna::net

void lacuna::Fuzz(std::string_view input) {
  using Kind = net::MessageReader::Kind;
  for (const Kind kind : {Kind::kRequests, Kind::kResponses}) {
    const auto at_once = net::Bodies(kind, input, input.size());
    const auto in_pieces = net::Bodies(kind, input, 7);
    LACUNA_CHECK(!at_once || !in_pieces || *at_once == *in_pieces);
  }
}
