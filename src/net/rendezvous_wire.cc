#include "net/rendezvous_wire.h"

#include "base/format_tag.h"
#include "base/hash.h"

namespace lacuna::net {
namespace {

constexpr std::string_view kAnnouncementMagic = "LRA1";
constexpr std::string_view kIntroductionMagic = "LRI1";

void WriteWords(ByteWriter& writer, std::span<const uint64_t> words) {
  writer.Varint(words.size());
  for (const uint64_t word : words) writer.U64(word);
}

std::vector<uint64_t> ReadWords(ByteReader& reader, size_t count_max) {
  const size_t count = reader.Count(sizeof(uint64_t));
  if (count > count_max) reader.Reject();
  std::vector<uint64_t> words(reader.ok() ? count : 0);
  for (uint64_t& word : words) word = reader.U64();
  return words;
}

void WriteAddress(ByteWriter& writer, const Address& address) {
  writer.String(address.host);
  writer.U16(address.port);
}

Address ReadAddress(ByteReader& reader) {
  Address address{.host = std::string(reader.String()), .port = reader.U16()};
  if (!address.host.empty() && !IsIpAddress(address.host) && !IsDnsName(address.host)) {
    reader.Reject();
  }
  return address;
}

Error Malformed(std::string_view what) {
  return Fail(Code::kInvalid, "bad_message",
              "the rendezvous {} is malformed; check that hosts and origins run the same release",
              what);
}

}  // namespace

// Runs of neighbouring pieces. Each is its distance from the last run, doubled; the low bit says
// that a count of further pieces follows.
void WritePieceSet(ByteWriter& writer, std::span<const uint32_t> pieces) {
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
    if (further >= kSwarmPiecesMax || next + further >= kSwarmPiecesMax) reader.Reject();
    for (uint64_t i = 0; reader.ok() && i <= further; ++i) {
      pieces.push_back(static_cast<uint32_t>(next++));
    }
  }
  if (pieces.size() != count) reader.Reject();
  return pieces;
}

uint64_t SwarmKey(std::span<const uint64_t> keys) {
  return Sha256({reinterpret_cast<const char*>(keys.data()), keys.size_bytes()}).Prefix();
}

std::string EncodeAnnouncement(const Announcement& announcement) {
  ByteWriter writer;
  writer.Raw(kAnnouncementMagic);
  writer.U64(announcement.host);
  WriteAddress(writer, announcement.address);
  writer.String(announcement.site);
  WriteWords(writer, announcement.linked);
  writer.U8(announcement.metadata ? 1 : 0);
  writer.U64(announcement.swarm);
  WriteWords(writer, announcement.keys);
  writer.U32(announcement.round);
  WritePieceSet(writer, announcement.unsourced);
  writer.U8(announcement.starved ? 1 : 0);
  return writer.Take();
}

Result<Announcement> DecodeAnnouncement(std::string_view bytes) {
  LACUNA_TRY(RefuseOtherFormat(Code::kInvalid, "the announcement", bytes, kAnnouncementMagic));
  ByteReader reader(bytes);
  if (reader.Raw(kAnnouncementMagic.size()) != kAnnouncementMagic) reader.Reject();
  Announcement announcement{.host = reader.U64(),
                            .address = ReadAddress(reader),
                            .site = std::string(reader.String()),
                            .linked = ReadWords(reader, kContactsMax),
                            .metadata = reader.U8() != 0,
                            .swarm = reader.U64(),
                            .keys = ReadWords(reader, kSwarmPiecesMax),
                            .round = reader.U32(),
                            .unsourced = ReadPieceSet(reader),
                            .starved = reader.U8() != 0};
  if (!reader.done() || announcement.site.size() > kSiteBytesMax) return Malformed("announcement");
  return announcement;
}

std::string EncodeIntroduction(const Introduction& introduction) {
  ByteWriter writer;
  writer.Raw(kIntroductionMagic);
  writer.U8(introduction.send_keys ? 1 : 0);
  writer.Varint(introduction.contacts.size());
  for (const Contact& contact : introduction.contacts) {
    writer.U64(contact.host);
    WriteAddress(writer, contact.address);
  }
  WritePieceSet(writer, introduction.lease);
  writer.U8(introduction.more ? 1 : 0);
  return writer.Take();
}

Result<Introduction> DecodeIntroduction(std::string_view bytes) {
  LACUNA_TRY(RefuseOtherFormat(Code::kInvalid, "the introduction", bytes, kIntroductionMagic));
  ByteReader reader(bytes);
  if (reader.Raw(kIntroductionMagic.size()) != kIntroductionMagic) reader.Reject();
  Introduction introduction{.send_keys = reader.U8() != 0};
  const size_t contacts = reader.Count();
  if (contacts > kContactsMax) reader.Reject();
  for (size_t i = 0; reader.ok() && i < contacts; ++i) {
    introduction.contacts.push_back({.host = reader.U64(), .address = ReadAddress(reader)});
  }
  introduction.lease = ReadPieceSet(reader);
  introduction.more = reader.U8() != 0;
  if (!reader.done()) return Malformed("reply");
  return introduction;
}

}  // namespace lacuna::net
