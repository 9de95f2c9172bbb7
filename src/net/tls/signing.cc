#include "net/tls/signing.h"

#include <openssl/pem.h>

#include <format>

#include "base/bytes.h"
#include "net/address.h"

namespace lacuna::net {
namespace {

using std::chrono::seconds;

// A machine whose clock is behind still accepts a certificate made just now.
constexpr seconds kBackdating = std::chrono::days(1);

using NamePtr = Owned<X509_NAME, X509_NAME_free>;
using TimePtr = Owned<ASN1_TIME, ASN1_TIME_free>;
using IntegerPtr = Owned<ASN1_INTEGER, ASN1_INTEGER_free>;

template <typename Write>
std::string ToPem(const Write& write) {
  const BioPtr bio(BIO_new(BIO_s_mem()));
  LACUNA_CHECK(write(bio.get()) == 1);
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(bio.get(), &data));
  return {data, size};
}

KeyPtr NewKey() {
  KeyPtr key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  LACUNA_CHECK(key);
  return key;
}

TimePtr TimeIn(seconds offset) { return TimePtr(X509_gmtime_adj(nullptr, offset.count())); }

IntegerPtr SerialFromHex(const std::string& hex) {
  IntegerPtr serial(s2i_ASN1_INTEGER(nullptr, ("0x" + hex).c_str()));
  LACUNA_CHECK(serial);
  return serial;
}

NamePtr Subject(std::string_view unit, std::string_view common_name) {
  NamePtr name(X509_NAME_new());
  const auto add = [&](int field, std::string_view value) {
    LACUNA_CHECK(X509_NAME_add_entry_by_NID(name.get(), field, MBSTRING_ASC,
                                            reinterpret_cast<const unsigned char*>(value.data()),
                                            static_cast<int>(value.size()), -1, 0) == 1);
  };
  add(NID_organizationalUnitName, unit);
  add(NID_commonName, common_name.substr(0, ub_common_name));
  return name;
}

CertificatePtr NewCertificate(const NamePtr& subject, const KeyPtr& key, seconds lifetime) {
  CertificatePtr certificate(X509_new());
  X509* raw = certificate.get();
  // The leading byte keeps the number positive and of one length.
  const IntegerPtr serial = SerialFromHex("01" + HexEncode(RandomBytes(15)));
  LACUNA_CHECK(X509_set_version(raw, X509_VERSION_3) && X509_set_serialNumber(raw, serial.get()) &&
               X509_set_subject_name(raw, subject.get()) && X509_set_pubkey(raw, key.get()) &&
               X509_set1_notBefore(raw, TimeIn(-kBackdating).get()) &&
               X509_set1_notAfter(raw, TimeIn(lifetime).get()));
  return certificate;
}

using Extensions = std::vector<std::pair<int, std::string>>;

void Sign(X509* certificate, Extensions extensions, X509* issuer, const KeyPtr& issuer_key) {
  LACUNA_CHECK(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_nconf_nid(nullptr, &context, kind, value.c_str()));
    LACUNA_CHECK(extension && X509_add_ext(certificate, extension.get(), -1));
  }
  LACUNA_CHECK(X509_sign(certificate, issuer_key.get(), EVP_sha256()) > 0);
}

// None of the parts can hold a comma: they are validated or percent-encoded.
std::string AlternativeNames(const CertificateRequest& request) {
  std::string names;
  for (const std::string& uri : IdentityUris(request.identity)) names += ",URI:" + uri;
  for (const std::string& address : request.addresses) {
    names += (IsIpAddress(address) ? ",IP:" : ",DNS:") + address;
  }
  if (request.identity.role == Role::kCatalog) names += std::format(",DNS:{}", kCatalogPeerName);
  return names.substr(1);
}

}  // namespace

KeyedCertificate NewRoot(std::string_view purpose, seconds lifetime) {
  KeyedCertificate root{.key = NewKey()};
  root.certificate =
      NewCertificate(Subject(purpose, "Lacuna " + HexEncode(RandomBytes(6))), root.key, lifetime);
  Sign(root.certificate.get(),
       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
        {NID_key_usage, "critical,keyCertSign,cRLSign"}},
       root.certificate.get(), root.key);
  return root;
}

KeyedCertificate NewLeaf(const CertificateRequest& request, const KeyedCertificate& root) {
  KeyedCertificate leaf{.key = NewKey()};
  leaf.certificate = NewCertificate(Subject(RoleName(request.identity.role), request.identity.name),
                                    leaf.key, request.lifetime);
  Sign(leaf.certificate.get(),
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, "clientAuth,serverAuth"},
        {NID_subject_alt_name, AlternativeNames(request)}},
       root.certificate.get(), root.key);
  return leaf;
}

std::string CertificatePem(const CertificatePtr& certificate) {
  return ToPem([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate.get()); });
}

std::string KeyPem(const KeyPtr& key) {
  return ToPem([&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string RevocationPem(const Revocations& revocations, const KeyedCertificate& root) {
  const X509* issuer = root.certificate.get();
  const CrlPtr list(X509_CRL_new());
  // The list only grows, so its length serves as its number.
  const IntegerPtr number = SerialFromHex(std::format("{:x}", revocations.size()));
  const TimePtr now = TimeIn(seconds(0));
  LACUNA_CHECK(X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) &&
               X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer)) &&
               X509_CRL_set1_lastUpdate(list.get(), now.get()) &&
               X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(issuer)) &&
               X509_CRL_add1_ext_i2d(list.get(), NID_crl_number, number.get(), 0, 0));
  for (const std::string& serial : revocations) {
    X509_REVOKED* entry = X509_REVOKED_new();
    LACUNA_CHECK(X509_REVOKED_set_serialNumber(entry, SerialFromHex(serial).get()) &&
                 X509_REVOKED_set_revocationDate(entry, now.get()) &&
                 X509_CRL_add0_revoked(list.get(), entry));
  }
  LACUNA_CHECK(X509_CRL_sign(list.get(), root.key.get(), EVP_sha256()) > 0);
  return ToPem([&](BIO* bio) { return PEM_write_bio_X509_CRL(bio, list.get()); });
}

}  // namespace lacuna::net
