#include "net/site_wire.h"

#include <bit>

#include "base/bytes.h"
#include "base/format_tag.h"

namespace lacuna::net {
namespace {

using std::chrono::microseconds;

constexpr std::string_view kCallMagic = "LSC1";
constexpr std::string_view kSeatingMagic = "LSS1";

bool IsSeatCount(uint64_t seats) { return seats <= kSeatsMax && std::popcount(seats) <= 1; }

Error Malformed(std::string_view what) {
  return Fail(Code::kInvalid, Reason::kBadMessage,
              "the {} is malformed; check that hosts and origins run the same release", what);
}

}  // namespace

std::string EncodeSiteCall(const SiteCall& call) {
  ByteWriter writer;
  writer.Raw(kCallMagic);
  WriteContact(writer, call.self);
  writer.String(call.label);
  writer.U32(static_cast<uint32_t>(call.distance / microseconds(1)));
  writer.U64(call.number);
  writer.Varint(call.pieces);
  writer.Varint(call.unreachable.size());
  for (const HostId host : call.unreachable) writer.U64(host);
  writer.U16(static_cast<uint16_t>(call.seats));
  writer.Varint(call.keepers.size());
  for (const SiteCall::Keeper& keeper : call.keepers) {
    writer.U16(static_cast<uint16_t>(keeper.seat));
    WriteContact(writer, keeper.contact);
  }
  return writer.Take();
}

Result<SiteCall> DecodeSiteCall(std::string_view bytes) {
  LACUNA_TRY(RefuseOtherFormat(Code::kInvalid, "the site call", bytes, kCallMagic));
  ByteReader reader(bytes);
  if (reader.Raw(kCallMagic.size()) != kCallMagic) reader.Reject();
  SiteCall call{.self = ReadContact(reader),
                .label = std::string(reader.String()),
                .distance = microseconds(reader.U32()),
                .number = reader.U64(),
                .pieces = reader.Varint(),
                .unreachable = std::vector<HostId>(reader.Count(sizeof(HostId)))};
  for (HostId& host : call.unreachable) host = reader.U64();
  call.seats = reader.U16();
  call.keepers.resize(reader.Count(sizeof(HostId)));
  for (SiteCall::Keeper& keeper : call.keepers) {
    keeper = {reader.U16(), ReadContact(reader)};
    if (keeper.seat >= call.seats) reader.Reject();
  }
  if (!reader.done() || call.label.size() > kSiteBytesMax || !IsSeatCount(call.seats)) {
    return Malformed("site call");
  }
  return call;
}

std::string EncodeSeating(const Seating& seating) {
  ByteWriter writer;
  writer.Raw(kSeatingMagic);
  WriteContact(writer, seating.self);
  writer.U64(seating.number);
  writer.U32(static_cast<uint32_t>(seating.period / microseconds(1)));
  writer.Varint(seating.routes.size());
  for (const Contact& route : seating.routes) WriteContact(writer, route);
  writer.Varint(seating.seats.size());
  for (const Seating::Seat& seat : seating.seats) {
    writer.Varint((uint64_t{seat.route} * 2) + (seat.direct ? 1 : 0));
    writer.U16(seat.term);
  }
  writer.U64(seating.rival_number);
  WriteContact(writer, seating.rival);
  return writer.Take();
}

Result<Seating> DecodeSeating(std::string_view bytes) {
  LACUNA_TRY(RefuseOtherFormat(Code::kInvalid, "the seating", bytes, kSeatingMagic));
  ByteReader reader(bytes);
  if (reader.Raw(kSeatingMagic.size()) != kSeatingMagic) reader.Reject();
  Seating seating{.self = ReadContact(reader),
                  .number = reader.U64(),
                  .period = microseconds(reader.U32()),
                  .routes = std::vector<Contact>(reader.Count(sizeof(HostId)))};
  for (Contact& route : seating.routes) route = ReadContact(reader);
  seating.seats.resize(reader.Count());
  for (Seating::Seat& seat : seating.seats) {
    const uint64_t way = reader.Varint();
    if (way / 2 >= seating.routes.size()) reader.Reject();
    seat = {static_cast<uint32_t>(way / 2), way % 2 == 1, reader.U16()};
  }
  seating.rival_number = reader.U64();
  seating.rival = ReadContact(reader);
  if (!reader.done() || !IsSeatCount(seating.seats.size())) return Malformed("seating");
  return seating;
}

}  // namespace lacuna::net
