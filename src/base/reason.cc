#include "base/reason.h"

#include <algorithm>
#include <iterator>
#include <ostream>

namespace lacuna {
namespace {

// In the order of Reason::Known.
constexpr std::string_view kNames[] = {
    "",
#define LACUNA_REASON(enumerator, name) name,
#include "base/reason_list.h"
#undef LACUNA_REASON
};

}  // namespace

Reason Reason::Named(std::string_view name) {
  const auto* const found = std::ranges::find(kNames, name);
  if (found != std::end(kNames)) return static_cast<Known>(found - std::begin(kNames));
  Reason reason;
  reason.other_ = name;
  return reason;
}

std::string_view Reason::name() const { return known_ == kOther ? other_ : kNames[known_]; }

std::ostream& operator<<(std::ostream& out, const Reason& reason) { return out << reason.name(); }

}  // namespace lacuna
