// How Lacuna's facts sit in X.509 objects, for the code that writes them and the code that
// reads them.
#pragma once

#include <openssl/x509v3.h>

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

namespace lacuna::net {

template <typename T, void (*kFree)(T*)>
struct OpenSslDeleter {
  void operator()(T* object) const { kFree(object); }
};
template <typename T, void (*kFree)(T*)>
using Owned = std::unique_ptr<T, OpenSslDeleter<T, kFree>>;

using BioPtr = Owned<BIO, BIO_free_all>;
using CertificatePtr = Owned<X509, X509_free>;
using CrlPtr = Owned<X509_CRL, X509_CRL_free>;
using KeyPtr = Owned<EVP_PKEY, EVP_PKEY_free>;

// Errors name the file. There is at least one certificate.
Result<std::vector<CertificatePtr>> ReadCertificates(const std::filesystem::path& file);
Result<KeyPtr> ReadKey(const std::filesystem::path& file);

// The URIs, among the subject's alternative names, that carry an identity.
std::vector<std::string> IdentityUris(const Identity& identity);
// Fails with kDenied on a certificate that has none.
Result<Identity> IdentityOf(const X509& certificate);

// The IP addresses and DNS names among them.
std::vector<std::string> AddressesOf(const X509& certificate);

std::string SerialOf(const X509& certificate);
std::chrono::sys_seconds ExpiryOf(const X509& certificate);

using Revocations = std::set<std::string>;  // Serial numbers.

struct RevocationList {
  std::string pem;
  Revocations serials;
};

// There is at least one list. Fails, naming `source`, unless one of `authorities` signed each.
Result<std::vector<RevocationList>> ParseRevocations(std::string_view pem,
                                                     std::span<const CertificatePtr> authorities,
                                                     std::string_view source);
// The same, for a file with one list.
Result<Revocations> ReadRevocations(const std::filesystem::path& file,
                                    std::span<const CertificatePtr> authorities);

}  // namespace lacuna::net
