#include "fill/peer/site/note.h"

#include "base/bytes.h"
#include "base/hash.h"

namespace lacuna::fill::peer::site {
namespace {

constexpr uint64_t kStates = 4;

void WriteNumbers(ByteWriter& out, const std::vector<uint64_t>& numbers) {
  out.Varint(numbers.size());
  for (const uint64_t number : numbers) out.U64(number);
}

std::vector<uint64_t> ReadNumbers(ByteReader& in, size_t count_min, size_t count_max) {
  std::vector<uint64_t> numbers(in.Count(sizeof(uint64_t)));
  for (uint64_t& number : numbers) number = in.U64();
  if (numbers.size() < count_min || numbers.size() > count_max) in.Reject();
  return numbers;
}

template <typename Enum>
Enum ReadEnum(ByteReader& in, Enum last) {
  const uint8_t value = in.U8();
  if (value <= static_cast<uint8_t>(last)) return static_cast<Enum>(value);
  in.Reject();
  return last;
}

void Write(ByteWriter& out, const Ask& ask) {
  out.U64(ask.id);
  net::WriteContact(out, ask.from);
  WriteNumbers(out, ask.keys);
  out.U16(static_cast<uint16_t>(ask.claimable));
  out.U16(static_cast<uint16_t>(ask.take));
  out.Varint(ask.fill_bytes);
  out.U8(ask.first ? 1 : 0);
  out.U8(ask.stalled ? 1 : 0);
  out.U32(ask.fresh_ms);
  WriteNumbers(out, ask.gone);
  WriteNumbers(out, ask.lacking);
  out.U32(ask.overdue_ms);
}

Ask ReadAsk(ByteReader& in) {
  return {.id = in.U64(),
          .from = net::ReadContact(in),
          .keys = ReadNumbers(in, 1, kNoteKeysMax),
          .claimable = in.U16(),
          .take = in.U16(),
          .fill_bytes = in.Varint(),
          .first = in.U8() != 0,
          .stalled = in.U8() != 0,
          .fresh_ms = in.U32(),
          .gone = ReadNumbers(in, 0, kNoteHostsMax),
          .lacking = ReadNumbers(in, 0, kNoteHostsMax),
          .overdue_ms = in.U32()};
}

void Write(ByteWriter& out, const Answer& answer) {
  out.U64(answer.id);
  out.U64(answer.to);
  out.U32(answer.crowd);
  out.Varint(answer.sources.size());
  for (const net::Contact& source : answer.sources) net::WriteContact(out, source);
  out.Varint(answer.findings.size());
  for (const Finding& finding : answer.findings) {
    out.Varint((finding.source * kStates) + static_cast<uint8_t>(finding.state));
  }
}

Answer ReadAnswer(ByteReader& in) {
  Answer answer{.id = in.U64(), .to = in.U64(), .crowd = in.U32()};
  answer.sources.resize(in.Count(sizeof(net::HostId)));
  for (net::Contact& source : answer.sources) source = net::ReadContact(in);
  answer.findings.resize(in.Count());
  for (Finding& finding : answer.findings) {
    const uint64_t both = in.Varint();
    finding = {static_cast<Finding::State>(both % kStates), static_cast<uint32_t>(both / kStates)};
    const bool nameless = finding.state == Finding::State::kHeld && finding.source == 0;
    if (nameless || both / kStates > answer.sources.size()) in.Reject();
  }
  return answer;
}

void Write(ByteWriter& out, const Tell& tell) {
  net::WriteContact(out, tell.from);
  out.U8(static_cast<uint8_t>(tell.news));
  WriteNumbers(out, tell.keys);
}

Tell ReadTell(ByteReader& in) {
  return {net::ReadContact(in), ReadEnum(in, Tell::News::kGivenUp),
          ReadNumbers(in, 1, kNoteKeysMax)};
}

void Write(ByteWriter& out, Signal signal) { out.U8(static_cast<uint8_t>(signal)); }

}  // namespace

Key KeyOf(std::string_view table, uint64_t hash_prefix) {
  return hash_prefix ^ (FastHash(table) >> 16U);
}

std::string EncodeNote(const Note& note) {
  ByteWriter out;
  out.U8(note.direct ? 1 : 0);
  out.U16(static_cast<uint16_t>(note.seats));
  WriteNumbers(out, note.path);
  out.U8(static_cast<uint8_t>(note.body.index()));
  std::visit([&](const auto& body) { Write(out, body); }, note.body);
  return out.Take();
}

Result<Note> DecodeNote(std::string_view bytes) {
  ByteReader in(bytes);
  Note note{.direct = in.U8() != 0, .seats = in.U16(), .path = ReadNumbers(in, 0, kNoteHostsMax)};
  switch (in.U8()) {
    case 0:
      note.body = ReadAsk(in);
      break;
    case 1:
      note.body = ReadAnswer(in);
      break;
    case 2:
      note.body = ReadTell(in);
      break;
    case 3:
      note.body = ReadEnum(in, Signal::kLeaving);
      break;
    default:
      in.Reject();
  }
  if (!in.done()) return Fail(Code::kCorrupt, Reason::kBadMessage, "a site's note is malformed");
  return note;
}

}  // namespace lacuna::fill::peer::site
