// All the revocation lists that a node has come across, from its bundle or from other nodes.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "net/tls/x509.h"

namespace lacuna::net {

// Revocation is for good, so it only grows. The lists are kept as they were signed, so that they
// can be passed on and need not be taken on trust. Not thread-safe.
class KnownRevocations {
 public:
  // Takes each list in `pem`, and returns whether any revokes something new. Fails, changing
  // nothing, unless `authorities` signed them all. `source` names the text in errors.
  Result<bool> Add(std::string_view pem, std::span<const CertificatePtr> authorities,
                   std::string_view source);

  const Revocations& serials() const { return serials_; }
  // The lists that together revoke serials(). Usually there is one, the newest.
  std::string Pem() const;
  // Equal on nodes whose serials() are.
  const std::string& digest() const { return digest_; }

 private:
  std::vector<RevocationList> lists_;
  Revocations serials_;
  std::string digest_;
};

}  // namespace lacuna::net
