// One query's dealings with the standing claims: see store/standing_claims.h.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/hash.h"
#include "mirror/store/standing_claims.h"
#include "mirror/types.h"

namespace lacuna::mirror {

struct Parts;

// Make it before the query loads the pages that it will claim, and end it before the mirror ends.
// Not thread-safe.
class ClaimHolder {
 public:
  ClaimHolder(Parts& parts, Purpose purpose);
  ClaimHolder(const ClaimHolder&) = delete;
  ClaimHolder& operator=(const ClaimHolder&) = delete;
  ~ClaimHolder();

  // The note of a claim that stands.
  std::optional<std::string> Find(const Digest& key);
  // Counts a use of all that these claims cover, unless one of them has fallen.
  std::optional<StandingClaims::Extent> Use(std::span<const Digest> keys);
  // Makes those of the drafts whose files hold all their chunks now. They are kept, together with
  // the claims that `relied_on` names, as the newest of `series`.
  void Make(const std::string& table, const Digest& series, std::vector<ClaimDraft> drafts,
            std::span<const Digest> relied_on);

 private:
  bool Holds(const std::string& table, const ClaimedFile& claimed);

  Parts& parts_;
  StandingClaims& claims_;
  const Purpose purpose_;
  const uint64_t generation_;
  StandingClaims::Held held_;
};

}  // namespace lacuna::mirror
