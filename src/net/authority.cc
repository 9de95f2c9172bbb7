#include "net/authority.h"

#include <openssl/pem.h>

#include <algorithm>
#include <format>
#include <tuple>

#include "base/bytes.h"
#include "base/file.h"
#include "base/text.h"
#include "format/token.h"
#include "net/address.h"
#include "net/x509.h"

namespace lacuna::net {

struct Authority::State {
  Path folder;
  std::vector<CertificatePtr> certificates;  // The first one signs.
  KeyPtr key;

  X509* certificate() const { return certificates.front().get(); }
};

namespace {

using std::chrono::seconds;

constexpr std::string_view kCertificateFile = "ca.pem";
constexpr std::string_view kKeyFile = "ca-key.pem";
constexpr std::string_view kLockFile = "lock";
constexpr std::string_view kIssuedFolder = "issued";
constexpr seconds kAuthorityLifetime = std::chrono::days(20 * 365);
// A machine whose clock is behind still accepts a certificate made just now.
constexpr seconds kBackdating = std::chrono::days(1);
// Keeps a certificate under OpenSSL's limit of 100 KB.
constexpr size_t kGrantsMax = 500;
constexpr size_t kNameBytesMax = 253;

using NamePtr = Owned<X509_NAME, X509_NAME_free>;
using TimePtr = Owned<ASN1_TIME, ASN1_TIME_free>;
using IntegerPtr = Owned<ASN1_INTEGER, ASN1_INTEGER_free>;

// The OpenSSL calls checked with LACUNA_CHECK get validated input, and fail only without memory.

template <typename Write>
std::string ToPem(const Write& write) {
  const BioPtr bio(BIO_new(BIO_s_mem()));
  LACUNA_CHECK(write(bio.get()) == 1);
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(bio.get(), &data));
  return {data, size};
}

std::string CertificatePem(const X509* certificate) {
  return ToPem([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); });
}

std::string KeyPem(const KeyPtr& key) {
  return ToPem([&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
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
  const Role role = request.identity.role;
  if (role == Role::kOrigin || role == Role::kCatalog) {
    names += std::format(",DNS:{}", kCatalogClientName);
  }
  if (role == Role::kCatalog) names += std::format(",DNS:{}", kCatalogPeerName);
  return names.substr(1);
}

std::string RevocationPem(const Revocations& revocations, X509* issuer, const KeyPtr& key) {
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
  LACUNA_CHECK(X509_CRL_sign(list.get(), key.get(), EVP_sha256()) > 0);
  return ToPem([&](BIO* bio) { return PEM_write_bio_X509_CRL(bio, list.get()); });
}

Result<std::unique_ptr<File>> LockFolder(const Path& folder) {
  LACUNA_ASSIGN(auto lock, PosixFileSystem().Open(folder / kLockFile, OpenMode::kCreate));
  if (!lock->Lock().ok()) {
    return Fail(Code::kConflict, "authority_busy",
                "another command is changing the authority in {}; try again", folder.string());
  }
  return lock;
}

bool IsReserved(std::string_view address) { return ToLower(address).ends_with(".lacuna.invalid"); }

bool Exists(const Path& path) { return PosixFileSystem().Stat(path).ok(); }

Status ValidateGrants(const Identity& identity) {
  if (identity.role != Role::kPublisher && !identity.publish_tables.empty()) {
    return Fail(Code::kInvalid, "bad_grant", "'{}' has the role {}, and only a publisher publishes",
                identity.name, RoleName(identity.role));
  }
  if (identity.read_tables.size() + identity.publish_tables.size() > kGrantsMax) {
    return Fail(Code::kInvalid, "bad_grant", "'{}' has more than {} grants; grant '*' instead",
                identity.name, kGrantsMax);
  }
  for (const auto* grants : {&identity.read_tables, &identity.publish_tables}) {
    for (const std::string& table : *grants) {
      LACUNA_TRY(table == kAllTables ? Status() : format::CheckTableName(table));
    }
  }
  return {};
}

}  // namespace

Authority::Authority(std::shared_ptr<const State> state) : state_(std::move(state)) {}

Result<Authority> Authority::Create(const Path& folder) {
  FileSystem& files = PosixFileSystem();
  const Error exists = Fail(
      Code::kConflict, "authority_exists",
      "{} already holds an authority's ca.pem; use it, or choose a new folder", folder.string());
  if (Exists(folder / kCertificateFile)) return exists;
  LACUNA_TRY(files.MakeDirectories(folder / kIssuedFolder));
  LACUNA_ASSIGN(const auto lock, LockFolder(folder));
  if (Exists(folder / kCertificateFile)) return exists;
  // The certificate is written last, so a key without one is from a creation that was cut short,
  // unless it has issued something.
  LACUNA_ASSIGN(const auto issued, files.List(folder / kIssuedFolder));
  if (!issued.empty()) {
    return Fail(Code::kConflict, "authority_exists",
                "the authority in {} has lost its ca.pem; copy it back from any bundle",
                folder.string());
  }

  const KeyPtr key = NewKey();
  const CertificatePtr certificate = NewCertificate(
      Subject("authority", "Lacuna " + HexEncode(RandomBytes(6))), key, kAuthorityLifetime);
  Sign(certificate.get(),
       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
        {NID_key_usage, "critical,keyCertSign,cRLSign"}},
       certificate.get(), key);
  LACUNA_TRY(files.WriteFile(folder / kKeyFile, KeyPem(key)));
  LACUNA_TRY(
      files.WriteFile(folder / kRevocationFileName, RevocationPem({}, certificate.get(), key)));
  LACUNA_TRY(files.WriteFile(folder / kCertificateFile, CertificatePem(certificate.get())));
  return Open(folder);
}

Result<Authority> Authority::Open(const Path& folder) {
  if (!Exists(folder / kKeyFile)) {
    return Fail(Code::kNotFound, "no_authority",
                "{} holds no authority ({} is absent); name the folder that issued the "
                "cluster's certificates",
                folder.string(), kKeyFile);
  }
  auto state = std::make_shared<State>();
  state->folder = folder;
  LACUNA_ASSIGN(state->certificates, ReadCertificates(folder / kCertificateFile));
  LACUNA_ASSIGN(state->key, ReadKey(folder / kKeyFile));
  if (X509_check_private_key(state->certificate(), state->key.get()) != 1) {
    return Fail(Code::kInvalid, "bad_credentials",
                "the key and the certificate in {} don't belong together; restore the folder",
                folder.string());
  }
  return Authority(std::move(state));
}

Result<Authority> Authority::OpenOrCreate(const Path& folder) {
  return Exists(folder / kCertificateFile) ? Open(folder) : Create(folder);
}

Status Authority::Validate(const CertificateRequest& request) {
  const std::string& name = request.identity.name;
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.' || c == '@';
  };
  if (name.empty() || name.size() > kNameBytesMax || name.front() == '.' || name.front() == '-' ||
      !std::ranges::all_of(name, allowed)) {
    return Fail(Code::kInvalid, "bad_name",
                "'{}' can't name a certificate; use up to {} letters, digits and . - _ @",
                Printable(name), kNameBytesMax);
  }
  for (const std::string& address : request.addresses) {
    if (IsReserved(address) || (!IsIpAddress(address) && !IsDnsName(address))) {
      return Fail(Code::kInvalid, "bad_address",
                  "'{}' is not a machine's IP address or DNS name (give it without a port)",
                  Printable(address));
    }
  }
  if (request.lifetime <= seconds(0) || request.lifetime > kAuthorityLifetime) {
    return Fail(Code::kInvalid, "bad_lifetime",
                "a lifetime of {} s is not possible; give from one second to 20 years",
                request.lifetime.count());
  }
  return ValidateGrants(request.identity);
}

Result<TlsFiles> Authority::Issue(const CertificateRequest& request, const Path& bundle) const {
  LACUNA_TRY(Validate(request));
  FileSystem& files = PosixFileSystem();
  const TlsFiles paths = {
      .ca = bundle / kCertificateFile, .cert = bundle / "cert.pem", .key = bundle / "key.pem"};
  if (Exists(bundle / kKeyFile)) {
    return Fail(Code::kInvalid, "bad_bundle",
                "{} holds an authority's key, which must reach no node; choose another folder",
                bundle.string());
  }
  LACUNA_ASSIGN(const std::string ca, files.ReadFile(state_->folder / kCertificateFile));
  LACUNA_ASSIGN(const std::string revoked, files.ReadFile(revocation_list()));
  if (const auto present = files.ReadFile(paths.ca);
      present.ok() && present->find(CertificatePem(state_->certificate())) == std::string::npos) {
    return Fail(Code::kConflict, "other_authority",
                "{} belongs to another authority; remove that bundle or choose another folder",
                paths.ca.string());
  }

  const Identity& identity = request.identity;
  const KeyPtr key = NewKey();
  const CertificatePtr certificate =
      NewCertificate(Subject(RoleName(identity.role), identity.name), key, request.lifetime);
  Sign(certificate.get(),
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature"},
        {NID_ext_key_usage, "clientAuth,serverAuth"},
        {NID_subject_alt_name, AlternativeNames(request)}},
       state_->certificate(), state_->key);
  const std::string pem = CertificatePem(certificate.get());

  LACUNA_TRY(files.MakeDirectories(bundle));
  // The record comes first, so that no certificate exists which can't be revoked.
  LACUNA_TRY(
      files.WriteFile(state_->folder / kIssuedFolder / (SerialOf(*certificate) + ".pem"), pem));
  LACUNA_TRY(files.WriteFile(paths.ca, ca));
  LACUNA_TRY(files.WriteFile(bundle / kRevocationFileName, revoked));
  LACUNA_TRY(files.WriteFile(paths.key, KeyPem(key)));
  LACUNA_TRY(files.WriteFile(paths.cert, pem));
  return paths;
}

Result<size_t> Authority::Revoke(std::string_view name) const {
  LACUNA_ASSIGN(const auto lock, LockFolder(state_->folder));
  LACUNA_ASSIGN(Revocations revocations, ReadRevocations(revocation_list(), state_->certificates));
  LACUNA_ASSIGN(const std::vector<IssuedCertificate> issued, List());
  size_t count = 0;
  std::vector<std::string> names;
  for (const IssuedCertificate& certificate : issued) {
    names.push_back(certificate.identity.name);
    if (certificate.identity.name != name) continue;
    revocations.insert(certificate.serial);
    ++count;
  }
  if (count == 0) {
    return Fail(Code::kNotFound, "no_certificate", "no certificate was issued to '{}'{}",
                Printable(name), DidYouMean(name, names));
  }
  LACUNA_TRY(PosixFileSystem().WriteFile(
      revocation_list(), RevocationPem(revocations, state_->certificate(), state_->key)));
  return count;
}

Result<std::vector<IssuedCertificate>> Authority::List() const {
  LACUNA_ASSIGN(const Revocations revocations,
                ReadRevocations(revocation_list(), state_->certificates));
  LACUNA_ASSIGN(const auto names, PosixFileSystem().List(state_->folder / kIssuedFolder));
  std::vector<IssuedCertificate> issued;
  for (const std::string& name : names) {
    if (!name.ends_with(".pem")) continue;
    LACUNA_ASSIGN(IssuedCertificate next, ReadCertificate(state_->folder / kIssuedFolder / name));
    next.revoked = revocations.contains(next.serial);
    issued.push_back(std::move(next));
  }
  std::ranges::sort(issued, {}, [](const IssuedCertificate& certificate) {
    return std::tie(certificate.identity.name, certificate.expires, certificate.serial);
  });
  return issued;
}

Path Authority::revocation_list() const { return state_->folder / kRevocationFileName; }

Result<IssuedCertificate> ReadCertificate(const Path& file) {
  LACUNA_ASSIGN(const auto certificates, ReadCertificates(file));
  const X509& certificate = *certificates.front();
  Result<Identity> identity = IdentityOf(certificate);
  if (!identity.ok()) return WithContext(file.string(), identity.error());
  std::vector<std::string> addresses = AddressesOf(certificate);
  std::erase_if(addresses, IsReserved);
  return IssuedCertificate{.identity = *std::move(identity),
                           .addresses = std::move(addresses),
                           .serial = SerialOf(certificate),
                           .expires = ExpiryOf(certificate)};
}

}  // namespace lacuna::net
