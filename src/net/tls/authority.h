// A cluster's certificate authority: a folder that issues and revokes certificates.
// docs/node-formats.md describes the folder and the certificates.
#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "net/tls/identity.h"
#include "net/tls/tls.h"

namespace lacuna::net {

// etcd knows nothing of roles. So origins and catalog members have a root of their own, and a
// catalog member's bundle has that root alone in this file, for etcd to trust.
inline constexpr std::string_view kTierAuthorityFileName = "tier-ca.pem";
// Only catalog members' certificates carry this name, for etcd's --peer-cert-allowed-hostname.
inline constexpr std::string_view kCatalogPeerName = "catalog-peer.lacuna.invalid";

struct CertificateRequest {
  Identity identity;
  // IP addresses and DNS names of the machine. etcd checks them; Lacuna's nodes check the role.
  std::vector<std::string> addresses;
  std::chrono::seconds lifetime = std::chrono::days(365);
};

struct IssuedCertificate {
  Identity identity;
  std::vector<std::string> addresses;
  std::string serial;  // Hexadecimal.
  std::chrono::sys_seconds expires;
  bool revoked = false;
};

// Issue() may be called from many threads at once.
class Authority {
 public:
  // Fails with kConflict, changing nothing, if `folder` already holds an authority.
  static Result<Authority> Create(const std::filesystem::path& folder);
  static Result<Authority> Open(const std::filesystem::path& folder);
  static Result<Authority> OpenOrCreate(const std::filesystem::path& folder);

  // Checks a request without issuing anything.
  static Status Validate(const CertificateRequest& request);

  // Writes ca.pem, cert.pem, key.pem (mode 0600) and revoked.pem into `bundle`, creating it if
  // need be. Files that are there are replaced, which is how a certificate is renewed.
  Result<TlsFiles> Issue(const CertificateRequest& request,
                         const std::filesystem::path& bundle) const;

  // Revokes every certificate issued to that name so far, or else the one with that serial number,
  // and returns them. All nodes obey once revocation_list() is beside one running node's ca.pem.
  Result<std::vector<IssuedCertificate>> Revoke(std::string_view name_or_serial) const;
  // Revokes each certificate that has the name of one of `identities`, and a role or a grant that
  // it lacks. Returns the names that lost one.
  Result<std::set<std::string>> RevokeWiderThan(std::span<const Identity> identities) const;

  // Takes in what the lists in these bundles revoke, which this folder lacks if it was put back
  // from a backup. A list that is absent, or that it has not signed, counts for nothing.
  Status LearnRevocations(std::span<const std::filesystem::path> bundles) const;

  // Everything issued, by name and then by expiry.
  Result<std::vector<IssuedCertificate>> List() const;

  std::filesystem::path revocation_list() const;

 private:
  struct State;
  Status AddRevocations(const std::set<std::string>& serials) const;
  explicit Authority(std::shared_ptr<const State> state);

  std::shared_ptr<const State> state_;
};

// Describes the certificate in a PEM file, without verifying it. `revoked` is left false.
Result<IssuedCertificate> ReadCertificate(const std::filesystem::path& file);

}  // namespace lacuna::net
