#include "origin/replication/new_links.h"

#include <algorithm>

#include "base/bytes.h"
#include "origin/catalog/messages.h"

namespace lacuna::origin {
namespace {

constexpr std::string_view kMagic = "LNL1";
constexpr uint64_t kReplyBytesSoft = uint64_t{16} << 20;  // The asker reads the other pages itself.
constexpr Duration kSilenceMax = std::chrono::seconds(10);

struct NewLinksRequest {
  std::string table;
  std::vector<Digest> roots;
  Digest base;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NewLinksRequest, table, roots, base)

// No page's digest vouches for these, so they get a checksum of their own.
std::string Encode(const LinksById& pages) {
  ByteWriter out;
  out.Raw(kMagic);
  for (const auto& [id, links] : pages) {
    if (out.size() > kReplyBytesSoft) break;
    out.Hash(id);
    for (const std::vector<Digest>* digests : {&links->pages, &links->files}) {
      out.Varint(digests->size());
      for (const Digest& digest : *digests) out.Hash(digest);
    }
  }
  out.U64(FastHash(out.view()));
  return net::Compress(out.view());
}

LinksById Decode(std::string_view reply) {
  const Result<std::string> bytes = net::Decompress(reply, net::kRequestBytesMax);
  if (!bytes) return {};
  ByteReader in(*bytes);
  if (in.Raw(kMagic.size()) != kMagic) return {};
  LinksById pages;
  while (in.rest().size() > sizeof(uint64_t)) {
    const auto links = std::make_shared<PageLinks>();
    pages[in.Hash()] = links;
    for (std::vector<Digest>* digests : {&links->pages, &links->files}) {
      digests->resize(in.Count(Digest::kSize));
      for (Digest& digest : *digests) digest = in.Hash();
    }
  }
  const uint64_t checksum = FastHash({bytes->data(), bytes->size() - in.rest().size()});
  return in.U64() == checksum && in.done() ? pages : LinksById();
}

}  // namespace

Result<std::string> ReportNewLinks(Core& core, std::string_view request) {
  LACUNA_ASSIGN(const auto asked, net::FromJson<NewLinksRequest>(request));
  LACUNA_TRY(format::CheckTableName(asked.table));
  return Encode(core.graph().LoadBeyond(asked.table, asked.roots, asked.base));
}

LinksById AskForNewLinks(Core& core, const std::string& table, const std::vector<Digest>& roots,
                         const Digest& base) {
  Peers& peers = core.peers();
  const auto placement = peers.placement();
  if (placement->active() <= placement->copies(BlobKind::kPage)) return {};
  const auto address = [&](size_t member) { return placement->members()[member].address; };
  const auto is_well = [&](size_t member) { return peers.IsWell(address(member)); };
  const std::string reader = address(placement->Rank(Sha256(table), is_well).front());
  const std::string request = net::ToJson(NewLinksRequest{table, roots, base});
  const auto answers =
      peers.Ask(peers.ToOthers({reader}, kNewLinksPath, request), {.silence = kSilenceMax});
  return !answers.empty() && answers.front() ? Decode(*answers.front()) : LinksById();
}

}  // namespace lacuna::origin
