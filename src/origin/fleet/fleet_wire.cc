#include "origin/fleet/fleet_wire.h"

#include "base/bytes.h"
#include "base/format_tag.h"

namespace lacuna::origin {
namespace {

constexpr std::string_view kMagic = "LFN1";

// All but the hosts.
struct Preamble {
  std::string release;
  FleetCursor next;
  bool more = false;
  std::vector<PublishNote> publishes;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Preamble, release, next, more, publishes)

}  // namespace

std::string EncodeNews(const FleetNews& news, Deadline now) {
  ByteWriter writer;
  writer.Raw(kMagic);
  writer.String(net::ToJson(Preamble{news.release, news.next, news.more, news.publishes}));
  writer.Varint(news.hosts.size());
  for (const SightingPtr& host : news.hosts) {
    writer.String(host->name);
    writer.U32(net::SummaryMs(now - host->heard));
    writer.String(host->summary ? net::EncodeSummary(*host->summary) : "");
  }
  return writer.Take();
}

Result<FleetNews> DecodeNews(std::string_view bytes, Deadline now) {
  LACUNA_TRY(RefuseOtherFormat(Code::kInvalid, "the news of the fleet", bytes, kMagic));
  ByteReader reader(bytes);
  if (reader.Raw(kMagic.size()) != kMagic) reader.Reject();
  LACUNA_ASSIGN(const auto preamble, net::FromJson<Preamble>(reader.String()));
  FleetNews news{preamble.release, preamble.next, preamble.more, {}, preamble.publishes};
  for (size_t left = reader.Count(); left > 0 && reader.ok(); --left) {
    Sighting host{std::string(reader.String()), now - std::chrono::milliseconds(reader.U32())};
    if (const std::string_view summary = reader.String(); !summary.empty()) {
      LACUNA_ASSIGN(host.summary, net::DecodeSummary(summary));
    }
    news.hosts.push_back(std::make_shared<const Sighting>(std::move(host)));
  }
  if (reader.done()) return news;
  return Fail(Code::kInvalid, Reason::kBadMessage, "the news of the fleet is malformed");
}

}  // namespace lacuna::origin
