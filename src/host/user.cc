#include "host/user.h"

#include <pwd.h>

#include <vector>

namespace lacuna::host {

std::string User::Name() const {
  passwd entry{};
  passwd* found = nullptr;
  std::vector<char> text(16 << 10);
  ::getpwuid_r(id, &entry, text.data(), text.size(), &found);
  return found != nullptr ? found->pw_name : std::to_string(id);
}

Status User::CheckIsOwner(std::string_view act) const {
  if (is_owner()) return {};
  return Fail(Code::kDenied, Reason::kNotOwner,
              "others use this host too, so only its owner may {}; ask {}", act, User().Name());
}

std::string User::PinName(const std::string& pin) const {
  if (is_owner()) return pin;
  const std::string prefix = Name() + '/';
  return pin.starts_with(prefix) ? pin : prefix + pin;
}

}  // namespace lacuna::host
