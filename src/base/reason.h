// Why something failed, in a word that programs can act on.
#pragma once

#include <cstdint>
#include <iosfwd>
#include <string>
#include <string_view>

namespace lacuna {

// One of reason_list.h, or a name that this release does not know. A node of another release may
// send such a name, and it must reach the user unchanged.
class Reason {
 public:
  enum Known : uint16_t {
    kOther,
#define LACUNA_REASON(enumerator, name) enumerator,
#include "base/reason_list.h"
#undef LACUNA_REASON
  };

  Reason() = default;
  Reason(Known known) : known_(known) {}  // NOLINT(google-explicit-constructor)
  // For a name that came from outside the process.
  static Reason Named(std::string_view name);

  Known known() const { return known_; }
  // Short and stable, in snake_case.
  std::string_view name() const;

  bool operator==(Known known) const { return known_ == known; }
  bool operator==(const Reason&) const = default;

 private:
  Known known_ = kOther;
  std::string other_;
};

std::ostream& operator<<(std::ostream& out, const Reason& reason);

}  // namespace lacuna
