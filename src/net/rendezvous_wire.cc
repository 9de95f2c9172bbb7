#include "net/rendezvous_wire.h"

#include "base/bytes.h"
#include "base/format_tag.h"

namespace lacuna::net {
namespace {

constexpr std::string_view kAnnouncementMagic = "LRA2";
constexpr std::string_view kIntroductionMagic = "LRI2";

Error Malformed(std::string_view what) {
  return Fail(Code::kInvalid, Reason::kBadMessage,
              "the rendezvous {} is malformed; check that hosts and origins run the same release",
              what);
}

}  // namespace

void WriteContact(ByteWriter& writer, const Contact& contact) {
  writer.U64(contact.host);
  writer.String(contact.address.host);
  writer.U16(contact.address.port);
}

Contact ReadContact(ByteReader& reader) {
  Contact contact{reader.U64(), {.host = std::string(reader.String()), .port = reader.U16()}};
  const std::string& name = contact.address.host;
  if (!name.empty() && !IsIpAddress(name) && !IsDnsName(name)) reader.Reject();
  return contact;
}

std::string EncodeAnnouncement(const Announcement& announcement) {
  ByteWriter writer;
  writer.Raw(kAnnouncementMagic);
  WriteContact(writer, announcement.self);
  writer.String(announcement.site);
  writer.String(announcement.client);
  writer.Varint(announcement.keys.size());
  for (const uint64_t key : announcement.keys) writer.U64(key);
  if (announcement.distance > Duration()) {
    writer.U32(static_cast<uint32_t>(announcement.distance / std::chrono::microseconds(1)));
  }
  return writer.Take();
}

Result<Announcement> DecodeAnnouncement(std::string_view bytes) {
  LACUNA_TRY(RefuseOtherFormat(Code::kInvalid, "the announcement", bytes, kAnnouncementMagic));
  ByteReader reader(bytes);
  if (reader.Raw(kAnnouncementMagic.size()) != kAnnouncementMagic) reader.Reject();
  Announcement announcement{.self = ReadContact(reader),
                            .site = std::string(reader.String()),
                            .client = std::string(reader.String()),
                            .keys = std::vector<uint64_t>(reader.Count(sizeof(uint64_t)))};
  for (uint64_t& key : announcement.keys) key = reader.U64();
  if (reader.ok() && !reader.done()) {
    announcement.distance = std::chrono::microseconds(reader.U32());
    if (announcement.distance == Duration()) reader.Reject();
  }
  if (!reader.done() || announcement.site.size() > kSiteBytesMax ||
      announcement.keys.size() > kKeysMax) {
    return Malformed("announcement");
  }
  return announcement;
}

std::string EncodeIntroduction(const Introduction& introduction) {
  ByteWriter writer;
  writer.Raw(kIntroductionMagic);
  writer.U32(introduction.rank);
  writer.Varint(introduction.contacts.size());
  for (const Contact& contact : introduction.contacts) WriteContact(writer, contact);
  return writer.Take();
}

Result<Introduction> DecodeIntroduction(std::string_view bytes) {
  LACUNA_TRY(RefuseOtherFormat(Code::kInvalid, "the introduction", bytes, kIntroductionMagic));
  ByteReader reader(bytes);
  if (reader.Raw(kIntroductionMagic.size()) != kIntroductionMagic) reader.Reject();
  Introduction introduction{.rank = reader.U32()};
  const size_t contacts = reader.Count();
  if (contacts > kContactsMax) reader.Reject();
  for (size_t i = 0; reader.ok() && i < contacts; ++i) {
    introduction.contacts.push_back(ReadContact(reader));
  }
  if (!reader.done()) return Malformed("reply");
  return introduction;
}

}  // namespace lacuna::net
