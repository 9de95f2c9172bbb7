// Failure domains: the sites, or the racks, that a tier must be able to lose one of.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "net/wire.h"

namespace lacuna::net {

// Immutable. The domains are the sites if every active member names one and they name several.
// Otherwise they are the racks, on the same terms. Otherwise there are none: one label counts as
// none, and so do the labels of a tier that is still being given them.
class Domains {
 public:
  enum class Level : uint8_t { kNone, kRack, kSite };

  explicit Domains(std::span<const Member> members);

  Level level() const { return level_; }
  // "site" or "rack". Empty if there are none.
  std::string_view noun() const;
  // Of those that have an active member: 0, or at least 2.
  size_t count() const { return names_.size(); }
  // Such as "site east". `domain` is below count().
  const std::string& Name(size_t domain) const { return names_[domain]; }

  // Absent for a stranger, and for a retiring member that shares no domain with an active one.
  std::optional<size_t> Of(const std::string& address) const;
  // The same for any machine, such as a member of etcd.
  std::optional<size_t> At(const Labels& labels) const;
  // The Name() of the domain in which such a machine stands, be that a new one. Empty if its labels
  // do not say, or there are no domains.
  std::string NameFor(const Labels& labels) const;
  // Whether they say, or need not.
  bool CanPlace(const Labels& labels) const;

  // How many domains have one of these origins.
  size_t Spanned(const std::set<std::string>& addresses) const;
  // Whether one of these origins is left after the loss of any one domain.
  bool SurvivesAnyOne(const std::set<std::string>& addresses) const;

 private:
  Level level_ = Level::kNone;
  std::vector<std::string> names_;  // Sorted.
  std::map<std::string, size_t> of_;
};

// "SITE", "SITE/RACK" or "/RACK", and "/" for neither.
Result<Labels> ParseLabels(std::string_view text);
inline std::string FormatLabels(const Labels& labels) {
  return labels.rack.empty() && !labels.site.empty() ? labels.site
                                                     : labels.site + "/" + labels.rack;
}

// A site or a rack is named by up to 64 letters, digits and any of "-_.". Empty means unnamed.
Status CheckLabels(const Labels& labels);

}  // namespace lacuna::net
