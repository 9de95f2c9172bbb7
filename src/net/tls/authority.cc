#include "net/tls/authority.h"

#include <algorithm>
#include <format>
#include <map>
#include <tuple>

#include "base/file.h"
#include "base/text.h"
#include "format/token.h"
#include "net/address.h"
#include "net/tls/signing.h"

namespace lacuna::net {

struct Authority::State {
  Path folder;
  KeyedCertificate fleet;  // Signs for hosts and publishers, and signs the revocation list.
  KeyedCertificate tier;   // Signs for origins and catalog members.
};

namespace {

using std::chrono::seconds;

constexpr std::string_view kCertificateFile = "ca.pem";
constexpr std::string_view kKeyFile = "ca-key.pem";
constexpr std::string_view kTierKeyFile = "tier-key.pem";
constexpr std::string_view kLockFile = "lock";
constexpr std::string_view kIssuedFolder = "issued";
constexpr seconds kAuthorityLifetime = std::chrono::days(20 * 365);
// Keeps a certificate under OpenSSL's limit of 100 KB.
constexpr size_t kGrantsMax = 500;
constexpr size_t kNameBytesMax = 253;

Result<std::unique_ptr<File>> LockFolder(const Path& folder) {
  LACUNA_ASSIGN(auto lock, PosixFileSystem().Open(folder / kLockFile, OpenMode::kCreate));
  if (!lock->Lock().ok()) {
    return Fail(Code::kConflict, Reason::kAuthorityBusy,
                "another command is changing the authority in {}; try again", folder.string());
  }
  return lock;
}

bool IsReserved(std::string_view address) { return ToLower(address).ends_with(".lacuna.invalid"); }

bool Exists(const Path& path) { return PosixFileSystem().Stat(path).ok(); }

// Takes a serial number as `cert list` prints it, or as openssl does.
std::string PlainSerial(std::string_view text) {
  std::string serial = ToLower(text);
  if (constexpr std::string_view kLabel = "serial="; serial.starts_with(kLabel)) {
    serial.erase(0, kLabel.size());
  }
  std::erase(serial, ':');
  return serial.erase(0, serial.find_first_not_of('0'));
}

Result<KeyedCertificate> ReadRoot(const Path& folder, std::string_view key_file) {
  LACUNA_ASSIGN(auto certificates, ReadCertificates(folder / kCertificateFile));
  LACUNA_ASSIGN(KeyPtr key, ReadKey(folder / key_file));
  for (CertificatePtr& certificate : certificates) {
    if (EVP_PKEY_eq(X509_get0_pubkey(certificate.get()), key.get()) == 1) {
      return KeyedCertificate{std::move(certificate), std::move(key)};
    }
  }
  return Fail(Code::kInvalid, Reason::kBadCredentials,
              "{} and {} in {} don't belong together; restore the folder", key_file,
              kCertificateFile, folder.string());
}

Status ValidateGrants(const Identity& identity) {
  if (identity.role != Role::kPublisher && !identity.publish_tables.empty()) {
    return Fail(Code::kInvalid, Reason::kBadGrant,
                "'{}' has the role {}, and only a publisher publishes", identity.name,
                RoleName(identity.role));
  }
  if (std::ranges::any_of(identity.read_tables, [&](const std::string& table) {
        return identity.role == Role::kCatalog ||
               (identity.role == Role::kOrigin && table != kAllTables);
      })) {
    return Fail(Code::kInvalid, Reason::kBadGrant,
                "'{}' has the role {}, which no grant changes: an origin reads every table, and a "
                "catalog member none",
                identity.name, RoleName(identity.role));
  }
  if (identity.read_tables.size() + identity.publish_tables.size() > kGrantsMax) {
    return Fail(Code::kInvalid, Reason::kBadGrant,
                "'{}' has more than {} grants; grant '*' instead", identity.name, kGrantsMax);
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
      Code::kConflict, Reason::kAuthorityExists,
      "{} already holds an authority's ca.pem; use it, or choose a new folder", folder.string());
  if (Exists(folder / kCertificateFile)) return exists;
  LACUNA_TRY(files.MakeDirectories(folder / kIssuedFolder));
  LACUNA_ASSIGN(const auto lock, LockFolder(folder));
  if (Exists(folder / kCertificateFile)) return exists;
  // The certificate is written last, so a key without one is from a creation that was cut short,
  // unless it has issued something.
  LACUNA_ASSIGN(const auto issued, files.List(folder / kIssuedFolder));
  if (!issued.empty()) {
    return Fail(Code::kConflict, Reason::kAuthorityExists,
                "the authority in {} has lost its ca.pem; copy it back from any bundle",
                folder.string());
  }

  const KeyedCertificate fleet = NewRoot("fleet authority", kAuthorityLifetime);
  const KeyedCertificate tier = NewRoot("tier authority", kAuthorityLifetime);
  LACUNA_TRY(files.WriteFile(folder / kKeyFile, KeyPem(fleet.key)));
  LACUNA_TRY(files.WriteFile(folder / kTierKeyFile, KeyPem(tier.key)));
  LACUNA_TRY(files.WriteFile(folder / kRevocationFileName, RevocationPem({}, fleet)));
  LACUNA_TRY(files.WriteFile(folder / kCertificateFile,
                             CertificatePem(fleet.certificate) + CertificatePem(tier.certificate)));
  return Open(folder);
}

Result<Authority> Authority::Open(const Path& folder) {
  if (!Exists(folder / kKeyFile)) {
    return Fail(Code::kNotFound, Reason::kNoAuthority,
                "{} holds no authority ({} is absent); name the folder that issued the "
                "cluster's certificates",
                folder.string(), kKeyFile);
  }
  auto state = std::make_shared<State>();
  state->folder = folder;
  LACUNA_ASSIGN(state->fleet, ReadRoot(folder, kKeyFile));
  LACUNA_ASSIGN(state->tier, ReadRoot(folder, kTierKeyFile));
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
    return Fail(Code::kInvalid, Reason::kBadName,
                "'{}' can't name a certificate; use up to {} letters, digits and . - _ @",
                Printable(name), kNameBytesMax);
  }
  for (const std::string& address : request.addresses) {
    if (IsReserved(address) || (!IsIpAddress(address) && !IsDnsName(address))) {
      return Fail(Code::kInvalid, Reason::kBadAddress,
                  "'{}' is not a machine's IP address or DNS name (give it without a port)",
                  Printable(address));
    }
  }
  if (request.lifetime <= seconds(0) || request.lifetime > kAuthorityLifetime) {
    return Fail(Code::kInvalid, Reason::kBadLifetime,
                "a lifetime of {} s is not possible; give from one second to 20 years",
                request.lifetime.count());
  }
  return ValidateGrants(request.identity);
}

Result<TlsFiles> Authority::Issue(const CertificateRequest& request, const Path& bundle) const {
  LACUNA_TRY(Validate(request));
  FileSystem& files = PosixFileSystem();
  TlsFiles paths = {
      .ca = bundle / kCertificateFile, .cert = bundle / "cert.pem", .key = bundle / "key.pem"};
  if (Exists(bundle / kKeyFile)) {
    return Fail(Code::kInvalid, Reason::kBadBundle,
                "{} holds an authority's key, which must reach no node; choose another folder",
                bundle.string());
  }
  LACUNA_ASSIGN(const std::string ca, files.ReadFile(state_->folder / kCertificateFile));
  LACUNA_TRY(LearnRevocations({&bundle, 1}));
  LACUNA_ASSIGN(const std::string revoked, files.ReadFile(revocation_list()));
  if (const auto present = files.ReadFile(paths.ca);
      present.ok() &&
      present->find(CertificatePem(state_->fleet.certificate)) == std::string::npos) {
    return Fail(Code::kConflict, Reason::kOtherAuthority,
                "{} belongs to another authority; remove that bundle or choose another folder",
                paths.ca.string());
  }

  const Role role = request.identity.role;
  const bool in_tier = role == Role::kOrigin || role == Role::kCatalog;
  const auto [certificate, key] = NewLeaf(request, in_tier ? state_->tier : state_->fleet);
  const std::string pem = CertificatePem(certificate);

  LACUNA_TRY(files.MakeDirectories(bundle));
  // The record comes first, so that no certificate exists which can't be revoked.
  LACUNA_TRY(
      files.WriteFile(state_->folder / kIssuedFolder / (SerialOf(*certificate) + ".pem"), pem));
  LACUNA_TRY(files.WriteFile(paths.ca, ca));
  if (role == Role::kCatalog) {
    LACUNA_TRY(
        files.WriteFile(bundle / kTierAuthorityFileName, CertificatePem(state_->tier.certificate)));
  }
  LACUNA_TRY(files.WriteFile(bundle / kRevocationFileName, revoked));
  LACUNA_TRY(files.WriteFile(paths.key, KeyPem(key)));
  LACUNA_TRY(files.WriteFile(paths.cert, pem));
  return paths;
}

Status Authority::AddRevocations(const Revocations& serials) const {
  LACUNA_ASSIGN(const auto lock, LockFolder(state_->folder));
  LACUNA_ASSIGN(Revocations revocations,
                ReadRevocations(revocation_list(), {&state_->fleet.certificate, 1}));
  revocations.insert(serials.begin(), serials.end());
  return PosixFileSystem().WriteFile(revocation_list(), RevocationPem(revocations, state_->fleet));
}

Status Authority::LearnRevocations(std::span<const Path> bundles) const {
  const std::span signer(&state_->fleet.certificate, 1);
  Revocations found;
  for (const Path& bundle : bundles) {
    if (auto listed = ReadRevocations(bundle / kRevocationFileName, signer)) found.merge(*listed);
  }
  LACUNA_ASSIGN(const Revocations known, ReadRevocations(revocation_list(), signer));
  return std::ranges::includes(known, found) ? Status() : AddRevocations(found);
}

Result<std::vector<IssuedCertificate>> Authority::Revoke(std::string_view name_or_serial) const {
  LACUNA_ASSIGN(std::vector<IssuedCertificate> issued, List());
  std::vector<std::string> names;
  names.reserve(issued.size());
  for (const IssuedCertificate& certificate : issued) names.push_back(certificate.identity.name);
  const bool is_name = std::ranges::find(names, name_or_serial) != names.end();
  std::erase_if(issued, [&](const IssuedCertificate& certificate) {
    return is_name ? certificate.identity.name != name_or_serial
                   : PlainSerial(certificate.serial) != PlainSerial(name_or_serial);
  });
  if (issued.empty()) {
    return Fail(Code::kNotFound, Reason::kNoCertificate,
                "no certificate was issued to '{}' or has that serial number{}",
                Printable(name_or_serial), DidYouMean(name_or_serial, names));
  }
  Revocations serials;
  for (IssuedCertificate& certificate : issued) {
    serials.insert(certificate.serial);
    certificate.revoked = true;
  }
  LACUNA_TRY(AddRevocations(serials));
  return issued;
}

Result<std::set<std::string>> Authority::RevokeWiderThan(
    std::span<const Identity> identities) const {
  std::map<std::string_view, const Identity*> allowed;
  for (const Identity& identity : identities) allowed[identity.name] = &identity;
  LACUNA_ASSIGN(const std::vector<IssuedCertificate> issued, List());
  Revocations serials;
  std::set<std::string> names;
  for (const IssuedCertificate& certificate : issued) {
    const auto now = allowed.find(certificate.identity.name);
    if (certificate.revoked || now == allowed.end() ||
        now->second->Includes(certificate.identity)) {
      continue;
    }
    serials.insert(certificate.serial);
    names.insert(certificate.identity.name);
  }
  if (!serials.empty()) {
    LACUNA_TRY(AddRevocations(serials));
  }
  return names;
}

Result<std::vector<IssuedCertificate>> Authority::List() const {
  LACUNA_ASSIGN(const Revocations revocations,
                ReadRevocations(revocation_list(), {&state_->fleet.certificate, 1}));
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
