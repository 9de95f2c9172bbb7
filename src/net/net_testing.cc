#include "net/net_testing.h"

#include <thread>

namespace lacuna::net {

TestAuthority::TestAuthority() : authority_(*Authority::Create(scratch_.path() / ".authority")) {}

std::shared_ptr<TlsContext> TestAuthority::Issue(Role role, const std::string& name) const {
  Identity identity{.role = role, .name = name, .read_tables = {std::string(kAllTables)}};
  if (role == Role::kPublisher) identity.publish_tables = identity.read_tables;
  return Issue(identity);
}

std::shared_ptr<TlsContext> TestAuthority::Issue(const Identity& identity) const {
  const CertificateRequest request{.identity = identity, .addresses = {"127.0.0.1"}};
  return *TlsContext::Load(*authority_.Issue(request, BundleOf(identity.name)));
}

ServerOptions LoopbackOptions(std::shared_ptr<TlsContext> tls) {
  return {.listen = Address{"127.0.0.1", 0}, .tls = std::move(tls)};
}

Address AddressOf(const HttpServer& server) { return {"127.0.0.1", server.port()}; }

bool Eventually(const std::function<bool()>& condition) {
  const Deadline deadline = After(std::chrono::seconds(20));
  while (!condition()) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

}  // namespace lacuna::net
