#include "net/roots.h"

#include <algorithm>

#include "base/bytes.h"
#include "net/roots_wire.h"

namespace lacuna::net {

Result<std::vector<format::Root>> ReadRoots(Tier& tier, const std::string& table,
                                            std::span<const format::Token> tokens) {
  std::vector<BlobId> blobs;
  blobs.reserve(tokens.size());
  for (const format::Token& token : tokens) blobs.push_back({BlobKind::kPage, token.root});
  std::vector<Result<format::Root>> parsed(tokens.size(), format::Root());
  LACUNA_TRY(tier.GetMetadata(table, blobs, [&](size_t i, const std::string& bytes) -> Status {
    Result<format::Root> root = format::Root::Parse(bytes, tokens[i]);
    // A later release's root is no damaged copy, and no other origin has a better one.
    if (!root.ok() && root.error().reason != Reason::kUnknownFormat) return root.error();
    parsed[i] = std::move(root);
    return {};
  }));
  std::vector<format::Root> roots;
  for (Result<format::Root>& root : parsed) {
    LACUNA_ASSIGN(roots.emplace_back(), std::move(root));
  }
  return roots;
}

std::vector<std::optional<format::Root>> GatherRoots(Tier& tier,
                                                     std::span<const format::Token> tokens,
                                                     const Limit& limit) {
  std::vector<std::optional<format::Root>> roots;
  while (roots.size() < tokens.size()) {
    const auto asked =
        tokens.subspan(roots.size(), std::min(tokens.size() - roots.size(), kRootsAtOnceMax));
    const std::string request = ToJson(RootsRequest{{asked.begin(), asked.end()}});
    const auto items =
        DecodeRoots(tier.Post(asked.front().root, kRootsPath, request, limit), asked.size());
    if (items.empty()) break;
    for (size_t i = 0; i < items.size(); ++i) {
      Result<format::Root> root = format::Root::Parse(items[i], asked[i]);
      roots.push_back(root.ok() ? std::optional(*std::move(root)) : std::nullopt);
    }
  }
  roots.resize(tokens.size());
  return roots;
}

std::vector<std::string> DecodeRoots(const Result<std::string>& reply, size_t most) {
  const Result<std::string> bytes = reply.ok() ? Decompress(*reply, kRequestBytesMax) : reply;
  std::vector<std::string> items;
  if (!bytes.ok()) return items;
  for (ByteReader in(*bytes); !in.rest().empty() && items.size() < most;)
    items.emplace_back(in.String());
  return items;
}

}  // namespace lacuna::net
