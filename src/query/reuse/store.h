// Where a query finds what earlier ones have computed, and leaves what it computes.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"

namespace lacuna::query {

// What a query did not have to scan.
struct Reused {
  uint64_t row_groups = 0;
  uint64_t bytes = 0;   // of their chunks
  bool answer = false;  // The whole answer was known.
};

// Says that the chunks which this query has asked for of some files are held, with their footers,
// and so is all that some other claims cover. See mirror/store/standing_claims.h.
struct NewClaim {
  Digest key;
  std::string note;
  std::optional<Digest> page;  // That is held too.
  std::vector<Digest> files;
  std::vector<Digest> children;  // The keys of those other claims.
};

struct NewClaims {
  std::string table;
  Digest series;                  // They take the place of earlier claims of the same series.
  std::vector<NewClaim> claims;   // Children come before their parents.
  std::vector<Digest> relied_on;  // These earlier ones stay with them.
};

// A key is the hash of all that its value depends on. The store adds the user and the build, checks
// what it returns, and may lose any value at any time. Thread-safe.
class ReuseStore {
 public:
  virtual ~ReuseStore() = default;

  // In the order asked.
  virtual std::vector<std::optional<std::string>> Find(std::span<const Digest> keys) = 0;
  virtual void Keep(const Digest& key, std::string_view value) = 0;
  // Adds to the query's stats.
  virtual void Count(const Reused& reused) = 0;
  // The answer depends on more than the request and its versions, such as the time or chance.
  virtual void NoteUnrepeatable() = 0;

  // Call it before asking the Source for anything that is to be claimed.
  virtual void PrepareToClaim() {}
  // The note of each claim that stands, in the order asked.
  virtual std::vector<std::optional<std::string>> FindClaims(std::span<const Digest> keys) {
    return std::vector<std::optional<std::string>>(keys.size());
  }
  // Has the effects of a fill of all that these claims cover, or returns false if one has fallen.
  virtual bool RelyOn(std::span<const Digest> /*keys*/, const Reused& /*covered*/) { return false; }
  // Those whose chunks are all held when the answer is released stand from then on.
  virtual void Claim(const NewClaims& /*claims*/) {}
};

}  // namespace lacuna::query
