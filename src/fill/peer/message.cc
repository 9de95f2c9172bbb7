#include "fill/peer/message.h"

#include <limits>
#include <utility>

#include "base/bytes.h"
#include "base/format_tag.h"
#include "format/token.h"

namespace lacuna::fill::peer {
namespace {

constexpr std::string_view kMagic = "LPP1";
// The low byte is the type, and the rest the length of the body.
constexpr size_t kHeadBytes = sizeof(uint32_t);

// Runs of neighbouring pieces. Each is its distance from the last run, doubled; the low bit says
// that a count of further pieces follows.
void WritePieceSet(ByteWriter& writer, const PieceSet& pieces) {
  writer.Varint(pieces.size());
  uint32_t next = 0;
  for (size_t at = 0; at < pieces.size();) {
    uint32_t run = 1;
    while (at + run < pieces.size() && pieces[at + run] == pieces[at] + run) ++run;
    writer.Varint((uint64_t{pieces[at] - next} * 2) + (run > 1 ? 1 : 0));
    if (run > 1) writer.Varint(run - 1);
    next = pieces[at] + run;
    at += run;
  }
}

PieceSet ReadPieceSet(ByteReader& reader) {
  const uint64_t count = reader.Varint();
  PieceSet pieces;
  for (uint64_t next = 0; reader.ok() && pieces.size() < count;) {
    const uint64_t head = reader.Varint();
    const uint64_t further = head % 2 == 1 ? reader.Varint() : 0;
    next += head / 2;
    if (further >= kListPiecesMax || next + further >= kListPiecesMax) reader.Reject();
    for (uint64_t i = 0; reader.ok() && i <= further; ++i) {
      pieces.push_back(static_cast<uint32_t>(next++));
    }
  }
  if (pieces.size() != count) reader.Reject();
  return pieces;
}

// Each message lists its fields once, for both directions.
void Fields(auto& visit, Hello& m) { visit(kMagic, m.host, m.site); }
void Fields(auto& visit, Want& m) { visit(m.stream, m.table, m.kind, m.list); }
void Fields(auto& visit, List& m) { visit(m.stream, m.hashes); }
void Fields(auto& visit, Request& m) { visit(m.stream, m.piece); }
void Fields(auto& visit, Done& m) { visit(m.stream); }
void Fields(auto& visit, AskList& m) { visit(m.stream); }
void Fields(auto& visit, Offer& m) { visit(m.stream, m.pieces); }
void Fields(auto& visit, Data& m) { visit(m.stream, m.piece, m.bytes_after, m.bytes); }
void Fields(auto& visit, Decline& m) { visit(m.stream, m.piece, m.busy); }
void Fields(auto& visit, Ready& m) { visit(m.stream); }
void Fields(auto& visit, Closed& m) { visit(m.stream); }
void Fields(auto& visit, SiteClaim& m) { visit(m.stream, m.lot, m.pieces); }
void Fields(auto& visit, Revocations& m) { visit(m.stream, m.digest, m.lists); }
void Fields(auto& visit, SiteNote& m) { visit(m.bytes); }

struct FieldWriter {
  void operator()(const auto&... fields) { (Put(fields), ...); }

  void Put(uint32_t value) { out.Varint(value); }
  void Put(uint64_t value) { out.Varint(value); }
  void Put(bool value) { out.U8(value ? 1 : 0); }
  void Put(PieceKind kind) { out.U8(static_cast<uint8_t>(kind)); }
  void Put(std::string_view bytes) { out.String(bytes); }
  void Put(const Digest& digest) { out.Hash(digest); }
  void Put(const PieceSet& pieces) { WritePieceSet(out, pieces); }
  void Put(const std::vector<Digest>& hashes) {
    out.Varint(hashes.size());
    for (const Digest& hash : hashes) out.Hash(hash);
  }

  ByteWriter out;
};

struct FieldReader {
  void operator()(auto&... fields) { (Get(fields), ...); }

  void Get(uint32_t& value) {
    const uint64_t wide = in.Varint();
    if (wide > std::numeric_limits<uint32_t>::max()) in.Reject();
    value = static_cast<uint32_t>(wide);
  }
  void Get(uint64_t& value) { value = in.Varint(); }
  void Get(bool& value) { value = in.U8() != 0; }
  void Get(PieceKind& kind) {
    const uint8_t value = in.U8();
    if (value < static_cast<uint8_t>(PieceKind::kRoot) ||
        value > static_cast<uint8_t>(PieceKind::kChunk)) {
      in.Reject();
    } else {
      kind = static_cast<PieceKind>(value);
    }
  }
  void Get(const std::string_view& constant) {
    if (in.String() != constant) in.Reject();
  }
  void Get(std::string_view& bytes) { bytes = in.String(); }
  void Get(std::string& text) { text = in.String(); }
  void Get(Digest& digest) { digest = in.Hash(); }
  void Get(PieceSet& pieces) { pieces = ReadPieceSet(in); }
  void Get(std::vector<Digest>& hashes) {
    hashes.resize(in.Count(Digest::kSize));
    for (Digest& hash : hashes) hash = in.Hash();
  }

  ByteReader in;
};

template <size_t... kTypes>
Message EmptyMessage(size_t type, std::index_sequence<kTypes...> /*types*/) {
  Message message;
  ((type == kTypes ? static_cast<void>(message.emplace<kTypes>()) : void()), ...);
  return message;
}

void AppendFramed(std::string& out, size_t type, std::string_view body, size_t bytes_to_follow) {
  LACUNA_CHECK(body.size() + bytes_to_follow <= kMessageBytesMax);
  ByteWriter head;
  head.U32(static_cast<uint32_t>(((body.size() + bytes_to_follow) << 8U) | type));
  out.append(head.view()).append(body);
}

bool IsSound(const Message& message) {
  if (const auto* hello = std::get_if<Hello>(&message)) {
    return hello->site.size() <= net::kSiteBytesMax;
  }
  if (const auto* want = std::get_if<Want>(&message)) {
    return format::CheckTableName(want->table).ok();
  }
  const auto* list = std::get_if<List>(&message);
  return list == nullptr || list->hashes.size() <= kListPiecesMax;
}

}  // namespace

Digest ListId(std::string_view table, PieceKind kind, const std::vector<Digest>& hashes) {
  FieldWriter writer;
  writer(table, kind, hashes);
  return Sha256(writer.out.view());
}

void AppendMessage(std::string& out, Message message) {
  FieldWriter body;
  std::visit([&](auto& typed) { Fields(body, typed); }, message);
  AppendFramed(out, message.index(), body.out.view(), 0);
}

void AppendDataHead(std::string& out, const Data& data) {
  FieldWriter body;
  body(data.stream, data.piece, data.bytes_after, uint64_t{data.bytes.size()});
  AppendFramed(out, Message(data).index(), body.out.view(), data.bytes.size());
}

Result<std::optional<Message>> TakeMessage(std::string_view& bytes) {
  if (bytes.size() < kHeadBytes) return std::nullopt;
  const uint32_t head = ByteReader(bytes).U32();
  const size_t type = head & 0xffU;
  const size_t length = head >> 8U;
  constexpr size_t kTypes = std::variant_size_v<Message>;
  if (type >= kTypes || length > kMessageBytesMax) {
    return Fail(Code::kCorrupt, Reason::kBadMessage, "a message has type {} and {} bytes", type,
                length);
  }
  if (bytes.size() < kHeadBytes + length) return std::nullopt;

  FieldReader reader{ByteReader(bytes.substr(kHeadBytes, length))};
  Message message = EmptyMessage(type, std::make_index_sequence<kTypes>());
  if (std::holds_alternative<Hello>(message)) {
    LACUNA_TRY(
        RefuseOtherFormat(Code::kCorrupt, "its greeting", ByteReader(reader.in).String(), kMagic));
  }
  std::visit([&](auto& typed) { Fields(reader, typed); }, message);
  if (!reader.in.done() || !IsSound(message)) {
    return Fail(Code::kCorrupt, Reason::kBadMessage, "a message of type {} is malformed", type);
  }
  bytes.remove_prefix(kHeadBytes + length);
  return message;
}

std::optional<DataStart> PeekDataStart(std::string_view bytes) {
  FieldReader reader{ByteReader(bytes)};
  const uint32_t head = reader.in.U32();
  Data data;
  uint64_t length = 0;
  reader(data.stream, data.piece, data.bytes_after, length);
  if (!reader.in.ok() || (head & 0xffU) != Message(data).index()) return std::nullopt;
  data.bytes = reader.in.rest();
  const size_t rest_bytes = kHeadBytes + (head >> 8U) - bytes.size();
  // What does not add up is left for TakeMessage() to refuse.
  if (length != data.bytes.size() + rest_bytes || data.bytes_after > UINT64_MAX - rest_bytes) {
    return std::nullopt;
  }
  data.bytes_after += rest_bytes;
  return DataStart{data, rest_bytes};
}

}  // namespace lacuna::fill::peer
