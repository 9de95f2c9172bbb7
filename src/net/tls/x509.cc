#include "net/tls/x509.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <format>
#include <optional>

#include "base/bytes.h"
#include "base/file.h"
#include "base/format_tag.h"
#include "net/percent.h"

namespace lacuna::net {
namespace {

// A URI is this, a key, a colon and a percent-encoded value.
constexpr std::string_view kUriPrefix = "lacuna:v1:";
constexpr std::string_view kUriTag = kUriPrefix.substr(0, kUriPrefix.size() - 1);

std::string_view View(const ASN1_STRING* text) {
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)),
          static_cast<size_t>(ASN1_STRING_length(text))};
}

BioPtr InMemory(std::string_view bytes) {
  BioPtr bio(BIO_new(BIO_s_mem()));
  BIO_write(bio.get(), bytes.data(), static_cast<int>(bytes.size()));
  return bio;
}

Result<BioPtr> OpenPem(const Path& file) {
  LACUNA_ASSIGN(const std::string bytes, PosixFileSystem().ReadFile(file));
  return InMemory(bytes);
}

Error NotPem(const Path& file, std::string_view what) {
  ERR_clear_error();
  return Fail(Code::kInvalid, Reason::kBadCredentials,
              "{} is not {} in PEM form; copy it again from the bundle that `lacuna cert` wrote",
              file.string(), what);
}

// `wanted` is a type whose value is a string of bytes.
std::vector<std::string> AlternativeNames(const X509& certificate, int wanted) {
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> values;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    int type = 0;
    const void* name = GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), i), &type);
    if (type == wanted) values.emplace_back(View(static_cast<const ASN1_STRING*>(name)));
  }
  return values;
}

RevocationList Describe(X509_CRL* list) {
  const BioPtr bio(BIO_new(BIO_s_mem()));
  LACUNA_CHECK(PEM_write_bio_X509_CRL(bio.get(), list) == 1);
  RevocationList described{.pem = std::string(BIO_ctrl_pending(bio.get()), '\0')};
  BIO_read(bio.get(), described.pem.data(), static_cast<int>(described.pem.size()));
  const auto* entries = X509_CRL_get_REVOKED(list);
  for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i) {
    described.serials.insert(
        HexEncode(View(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, i)))));
  }
  return described;
}

}  // namespace

Result<std::vector<CertificatePtr>> ReadCertificates(const Path& file) {
  LACUNA_ASSIGN(const BioPtr bio, OpenPem(file));
  std::vector<CertificatePtr> certificates;
  while (X509* next = PEM_read_bio_X509(bio.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(next);
  }
  if (certificates.empty()) return NotPem(file, "a certificate");
  ERR_clear_error();
  return certificates;
}

Result<KeyPtr> ReadKey(const Path& file) {
  LACUNA_ASSIGN(const BioPtr bio, OpenPem(file));
  // Without this, OpenSSL would ask the terminal for the password of an encrypted key.
  const auto no_password = [](char* /*buffer*/, int /*size*/, int /*writing*/, void* /*data*/) {
    return -1;
  };
  KeyPtr key(PEM_read_bio_PrivateKey(bio.get(), nullptr, no_password, nullptr));
  if (!key) return NotPem(file, "an unencrypted private key");
  return key;
}

std::vector<std::string> IdentityUris(const Identity& identity) {
  std::vector<std::string> uris;
  const auto add = [&](std::string_view key, std::string_view value) {
    uris.push_back(std::format("{}{}:{}", kUriPrefix, key, PercentEncode(value)));
  };
  add("role", RoleName(identity.role));
  add("name", identity.name);
  for (const std::string& table : identity.read_tables) add("read", table);
  for (const std::string& table : identity.publish_tables) add("publish", table);
  return uris;
}

Result<Identity> IdentityOf(const X509& certificate) {
  Identity identity;
  std::vector<std::string> roles;
  for (std::string_view uri : AlternativeNames(certificate, GEN_URI)) {
    LACUNA_TRY(RefuseOtherFormat(Code::kDenied, "the certificate", uri, kUriTag));
    if (!uri.starts_with(kUriPrefix)) continue;
    uri.remove_prefix(kUriPrefix.size());
    const size_t colon = uri.find(':');
    const std::string_view key = uri.substr(0, colon);
    const std::string value = PercentDecode(uri.substr(colon + 1)).value_or("");
    if (key == "role") roles.push_back(value);
    if (key == "name") identity.name = value;
    if (key == "read") identity.read_tables.push_back(value);
    if (key == "publish") identity.publish_tables.push_back(value);
  }
  const Result<Role> role = ParseRole(roles.size() == 1 ? roles.front() : "");
  if (!role.ok() || identity.name.empty()) {
    return Fail(Code::kDenied, Reason::kBadCertificate,
                "the certificate has no Lacuna role and name; issue one with `lacuna cert issue`");
  }
  identity.role = *role;
  return identity;
}

std::vector<std::string> AddressesOf(const X509& certificate) {
  std::vector<std::string> addresses = AlternativeNames(certificate, GEN_DNS);
  for (const std::string& raw : AlternativeNames(certificate, GEN_IPADD)) {
    if (raw.size() != sizeof(in_addr) && raw.size() != sizeof(in6_addr)) continue;
    std::array<char, INET6_ADDRSTRLEN> text{};
    const int family = raw.size() == sizeof(in_addr) ? AF_INET : AF_INET6;
    addresses.emplace_back(inet_ntop(family, raw.data(), text.data(), text.size()));
  }
  return addresses;
}

std::string SerialOf(const X509& certificate) {
  return HexEncode(View(X509_get0_serialNumber(&certificate)));
}

std::chrono::sys_seconds ExpiryOf(const X509& certificate) {
  std::tm parts{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &parts) != 1) return {};
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&parts)));
}

Result<std::vector<RevocationList>> ParseRevocations(std::string_view pem,
                                                     std::span<const CertificatePtr> authorities,
                                                     std::string_view source) {
  const BioPtr bio = InMemory(pem);
  std::vector<RevocationList> lists;
  while (const CrlPtr list{PEM_read_bio_X509_CRL(bio.get(), nullptr, nullptr, nullptr)}) {
    const bool genuine = std::ranges::any_of(authorities, [&](const CertificatePtr& authority) {
      return X509_CRL_verify(list.get(), X509_get0_pubkey(authority.get())) == 1;
    });
    ERR_clear_error();
    if (!genuine) {
      return Fail(Code::kInvalid, Reason::kBadCredentials,
                  "{} is not signed by this cluster's authority; copy it again from there", source);
    }
    lists.push_back(Describe(list.get()));
  }
  if (lists.empty()) return NotPem(source, "a revocation list");
  ERR_clear_error();
  return lists;
}

Result<Revocations> ReadRevocations(const Path& file, std::span<const CertificatePtr> authorities) {
  LACUNA_ASSIGN(const std::string pem, PosixFileSystem().ReadFile(file));
  LACUNA_ASSIGN(auto lists, ParseRevocations(pem, authorities, file.string()));
  return std::move(lists.front().serials);
}

}  // namespace lacuna::net
