// A node's credentials, shared by all of its connections.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "net/tls/identity.h"

struct ssl_ctx_st;

namespace lacuna::net {

// The revocation list has this name, in the folder of the authority's certificate.
inline constexpr std::string_view kRevocationFileName = "revoked.pem";

struct TlsFiles {
  std::filesystem::path ca;
  std::filesystem::path cert;
  std::filesystem::path key;
};

// Of a publisher or a catalog member, which have no metrics of their own.
struct SeenCertificate {
  Role role = Role::kPublisher;
  std::string name;
  std::string serial;
  std::chrono::sys_seconds expires;
};

// Thread-safe. While in use, it looks at its files and the revocation list once a second and
// adopts changes, so renewal and revocation need no restart. A change that does not load (a
// half-copied file, a key that does not match yet) is logged and the last good state is kept.
class TlsContext {
 public:
  static Result<std::shared_ptr<TlsContext>> Load(const TlsFiles& files);
  ~TlsContext();

  // Of this node's own certificate.
  Identity identity() const;
  std::chrono::sys_seconds expires() const;

  // Obeys the lists that an earlier process kept in this data folder, and keeps each new one there.
  void RememberRevocationsIn(const std::filesystem::path& folder);
  // Obeys these lists from now on. Fails unless the authority signed them.
  Status LearnRevocations(std::string_view pem);
  // What another node needs to know all that this one does, in PEM form.
  std::string RevocationLists() const;
  // Equal on nodes that refuse the same certificates. Empty if they refuse none.
  std::string revocations_digest() const;

  // For each name, the last to expire of the certificates that it has shown, unless revoked.
  std::vector<SeenCertificate> SeenCertificates() const;

  // For Stream.
  void NotePeer(SeenCertificate certificate);
  std::shared_ptr<ssl_ctx_st> native() const;
  bool IsRevoked(const std::string& serial) const;

 private:
  class Impl;
  explicit TlsContext(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace lacuna::net
