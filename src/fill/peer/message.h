// What hosts say to each other. docs/peer-protocol.md has the layout.
//
// Either end of a link may download. It opens a stream for a list of pieces, and both ends then
// name a piece by its place in that list. Stream numbers are the downloader's.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "fill/piece.h"
#include "net/rendezvous_wire.h"

namespace lacuna::fill::peer {

inline constexpr uint32_t kListPiecesMax = 16'384;
inline constexpr size_t kMessageBytesMax = (kListPiecesMax * Digest::kSize) + 64;

// Places in a list of pieces, ascending.
using PieceSet = std::vector<uint32_t>;

// The first message each way.
struct Hello {
  net::HostId host = 0;
  std::string site;
  bool operator==(const Hello&) const = default;
};

// From the downloader.

// Opens a stream. The list itself follows only if the other end asks: in a herd, it has the same.
struct Want {
  uint32_t stream = 0;
  std::string table;
  PieceKind kind = PieceKind::kChunk;
  Digest list;  // ListId()
  bool operator==(const Want&) const = default;
};
struct List {
  uint32_t stream = 0;
  std::vector<Digest> hashes;
  bool operator==(const List&) const = default;
};
// Only for a piece that was offered. It is answered by Data, Decline or Closed.
struct Request {
  uint32_t stream = 0;
  uint32_t piece = 0;
  bool operator==(const Request&) const = default;
};
struct Done {
  uint32_t stream = 0;
  bool operator==(const Done&) const = default;
};
// Only hosts of 0.3.0 send it, and it is passed over.
struct SiteClaim {
  uint32_t stream = 0;
  uint32_t lot = 0;
  PieceSet pieces;
  bool operator==(const SiteClaim&) const = default;
};

// From the uploader.

struct AskList {
  uint32_t stream = 0;
  bool operator==(const AskList&) const = default;
};
// Pieces that are verified and stored. Nothing is ever promised, so waits can't form a cycle. The
// first offer to a host of the same site may be empty.
struct Offer {
  uint32_t stream = 0;
  PieceSet pieces;
  bool operator==(const Offer&) const = default;
};
// The next part of a piece. Metadata is compressed. `bytes` points into what was decoded.
struct Data {
  uint32_t stream = 0;
  uint32_t piece = 0;
  uint64_t bytes_after = 0;  // Still to come.
  std::string_view bytes;
  bool operator==(const Data&) const = default;
};
struct Decline {
  uint32_t stream = 0;
  uint32_t piece = 0;
  bool busy = false;  // Ask nothing until Ready. Otherwise the piece is gone.
  bool operator==(const Decline&) const = default;
};
struct Ready {
  uint32_t stream = 0;
  bool operator==(const Ready&) const = default;
};
// Nothing more will come on the stream.
struct Closed {
  uint32_t stream = 0;
  bool operator==(const Closed&) const = default;
};

// From either end.

// Ready for this stream, which is never opened, says that the sender knows of revocations that the
// other may not. Earlier releases pass that over, but would shun a host for a new type of message.
inline constexpr uint32_t kRevocationsStream = UINT32_MAX;
// With no lists, it answers that Ready, and asks for the other's lists if their digest differs.
struct Revocations {
  uint32_t stream = kRevocationsStream;
  std::string digest;
  std::string lists;
  bool operator==(const Revocations&) const = default;
};

// A site::Note. It goes only to hosts that an origin has seated, so never to one of 0.3.0.
struct SiteNote {
  std::string bytes;
  bool operator==(const SiteNote&) const = default;
};

// A message's type on the wire is its place here, so add only at the end.
using Message = std::variant<Hello, Want, List, Request, Done, AskList, Offer, Data, Decline, Ready,
                             Closed, SiteClaim, Revocations, SiteNote>;

Digest ListId(std::string_view table, PieceKind kind, const std::vector<Digest>& hashes);

void AppendMessage(std::string& out, Message message);
// All of the message but `data.bytes`, which must follow. It spares them a copy.
void AppendDataHead(std::string& out, const Data& data);

// Takes the first message off `bytes`, or returns nothing if it is not all there yet. Fails with
// kCorrupt.
Result<std::optional<Message>> TakeMessage(std::string_view& bytes);

// A Data message of which only the start has come.
struct DataStart {
  Data data;  // As if the message ended there, and another one brought the rest.
  size_t rest_bytes = 0;
};
// For `bytes` of which TakeMessage() could make nothing yet.
std::optional<DataStart> PeekDataStart(std::string_view bytes);

}  // namespace lacuna::fill::peer
