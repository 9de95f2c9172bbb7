// Which sets of origins are enough to confirm a change, and whose votes count. Pure.
// journal/voters.md gives the reasons.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "net/domains.h"
#include "origin/catalog/records.h"

namespace lacuna::origin {

// Each reads the catalog and syncs for every change. Any four may be lost at once.
inline constexpr size_t kVotersMax = 9;
// A commit needs three origins anyway, so fewer votes would only bar some threes from making one.
inline constexpr size_t kVotersKept = 5;

inline size_t Majority(size_t count) { return (count / 2) + 1; }

// Immutable. It ignores any address that is not an active origin's.
class Quorum {
 public:
  // Only a change to a table has to be on as many origins as a blob.
  enum class Of : uint8_t { kTable, kTier };

  explicit Quorum(const Roster& roster);

  const std::set<std::string>& active() const { return active_; }
  const std::set<std::string>& voters() const { return voters_; }

  // Any two such sets meet, even under two rosters in a row.
  bool HasMostVotes(const std::set<std::string>& origins) const;
  // Whether a change that these have stored is confirmed: they have most votes, and stand in two
  // domains if the tier has any.
  bool Confirms(const std::set<std::string>& origins, Of change) const;
  // Why they don't, as "only ... stored the `what`", with the way out where that is not plain.
  std::string Shortfall(const std::set<std::string>& origins, Of change,
                        std::string_view what) const;

 private:
  size_t Least(Of change) const;

  std::set<std::string> active_;
  std::set<std::string> voters_;
  net::Domains domains_;
};

// Whether commits go on if only these origins run.
bool CanConfirm(const Roster& roster, const std::set<std::string>& origins);

// Up to kVotersMax active origins vote, spread evenly over the domains. One that is `down` gets no
// vote, and keeps its own only among the last kVotersKept. A domain without which the others could
// go on has fewer votes than they have together. This gives the roster with one vote changed
// towards that, or nothing once it holds, or before the switch. A majority must have stored each
// such roster before the next is made.
std::optional<Roster> WithNextVote(Roster roster, const std::set<std::string>& down = {});
// The end of those steps.
Roster WithVotesSettled(Roster roster);

}  // namespace lacuna::origin
