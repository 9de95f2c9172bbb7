#include "net/roots.h"

namespace lacuna::net {

Result<std::vector<format::Root>> ReadRoots(Tier& tier, const std::string& table,
                                            std::span<const format::Token> tokens) {
  std::vector<BlobId> blobs;
  blobs.reserve(tokens.size());
  for (const format::Token& token : tokens) blobs.push_back({BlobKind::kPage, token.root});
  std::vector<format::Root> roots(tokens.size());
  LACUNA_TRY(tier.GetMetadata(table, blobs, [&](size_t i, const std::string& bytes) -> Status {
    LACUNA_ASSIGN(roots[i], format::Root::Parse(bytes, tokens[i]));
    return {};
  }));
  return roots;
}

}  // namespace lacuna::net
