// A node's credentials, shared by all of its connections.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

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

  // For Stream.
  std::shared_ptr<ssl_ctx_st> native() const;
  bool IsRevoked(const std::string& serial) const;

 private:
  class Impl;
  explicit TlsContext(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace lacuna::net
