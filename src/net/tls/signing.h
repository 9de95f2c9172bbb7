// Making certificates and revocation lists. The input must have been validated: these functions
// fail only for want of memory, and then abort.
#pragma once

#include <chrono>
#include <string>
#include <string_view>

#include "net/tls/authority.h"
#include "net/tls/x509.h"

namespace lacuna::net {

struct KeyedCertificate {
  CertificatePtr certificate;
  KeyPtr key;
};

KeyedCertificate NewRoot(std::string_view purpose, std::chrono::seconds lifetime);
KeyedCertificate NewLeaf(const CertificateRequest& request, const KeyedCertificate& root);

std::string CertificatePem(const CertificatePtr& certificate);
std::string KeyPem(const KeyPtr& key);
std::string RevocationPem(const Revocations& revocations, const KeyedCertificate& root);

}  // namespace lacuna::net
