// Credentials and servers for tests.
#pragma once

#include <memory>
#include <string>

#include "base/scratch_testing.h"
#include "net/address.h"
#include "net/http/server.h"
#include "net/tls/authority.h"
#include "net/tls/tls.h"

namespace lacuna::net {

// An authority in a folder that is removed afterwards. Failures abort.
class TestAuthority {
 public:
  TestAuthority();

  const Authority& authority() const { return authority_; }
  Path BundleOf(const std::string& name) const { return scratch_.path() / name; }

  // With every grant that the role can have.
  std::shared_ptr<TlsContext> Issue(Role role, const std::string& name) const;
  std::shared_ptr<TlsContext> Issue(const Identity& identity) const;

 private:
  ScratchDirectory scratch_;
  Authority authority_;
};

// On a free loopback port.
ServerOptions LoopbackOptions(std::shared_ptr<TlsContext> tls);
Address AddressOf(const HttpServer& server);

// Whether `condition` came true within 20 seconds.
bool Eventually(const std::function<bool()>& condition);

}  // namespace lacuna::net
