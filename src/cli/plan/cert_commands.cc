// `lacuna cert ...`: single certificates.
#include <algorithm>
#include <boost/algorithm/string/join.hpp>
#include <iostream>
#include <memory>

#include "base/text.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/plan/issuing.h"
#include "cli/plan/machine_list.h"
#include "net/tls/authority.h"

namespace lacuna::cli {
namespace {

using net::Authority;
using net::IssuedCertificate;

struct Arguments {
  Path authority;
  Path out;
  Path file;
  std::vector<Path> bundles;
  std::string role;
  std::string name_or_serial;
  net::CertificateRequest request;
};

std::string Describe(const IssuedCertificate& certificate) {
  const net::Identity& identity = certificate.identity;
  std::string line = std::format("{} {}", identity.name, net::RoleName(identity.role));
  const auto add = [&](std::string_view key, const std::vector<std::string>& values) {
    if (!values.empty()) line += std::format(" {}={}", key, boost::algorithm::join(values, ","));
  };
  add("read", identity.read_tables);
  add("publish", identity.publish_tables);
  add("address", certificate.addresses);
  return Printable(std::format("{} expires={:%FT%TZ} serial={}{}", line, certificate.expires,
                               certificate.serial, certificate.revoked ? " revoked" : ""));
}

Status Show(const Path& path) {
  std::error_code ignored;
  const Path file = is_directory(path, ignored) ? path / "cert.pem" : path;
  LACUNA_ASSIGN(const IssuedCertificate certificate, net::ReadCertificate(file));
  std::cout << Describe(certificate) << '\n';
  return {};
}

Status RunIssue(const Arguments& arguments) {
  net::CertificateRequest request = arguments.request;
  LACUNA_ASSIGN(request.identity.role, net::ParseRole(arguments.role));
  for (auto* tables : {&request.identity.read_tables, &request.identity.publish_tables}) {
    std::ranges::transform(*tables, tables->begin(), ToLower);
  }
  AddDefaultGrants(request.identity);
  LACUNA_TRY(Authority::Validate(request));
  LACUNA_ASSIGN(const Authority authority, OpenOrCreateAuthority(arguments.authority));
  const Path bundle = arguments.out.empty() ? Path(request.identity.name) : arguments.out;
  if (const auto present = net::ReadCertificate(bundle / "cert.pem");
      present.ok() && present->identity.name != request.identity.name) {
    return Fail(Code::kConflict, Reason::kBundleInUse,
                "{} is the bundle of '{}'; choose another --out", bundle.string(),
                present->identity.name);
  }
  LACUNA_ASSIGN(const net::TlsFiles files, authority.Issue(request, bundle));
  LACUNA_ASSIGN(const auto narrowed, authority.RevokeWiderThan({&request.identity, 1}));
  if (!narrowed.empty()) {
    LACUNA_ASSIGN(const std::string list, PosixFileSystem().ReadFile(authority.revocation_list()));
    LACUNA_TRY(PosixFileSystem().WriteFile(bundle / net::kRevocationFileName, list));
    std::cerr << std::format(
        "Revoked the earlier certificates of {}, which allowed more. Copy out the bundle first, "
        "and then {} to an origin.\n",
        request.identity.name, Printable(authority.revocation_list().string()));
  }
  return Show(files.cert);
}

Status RunRenew(const Arguments& arguments) {
  LACUNA_ASSIGN(const Authority authority, Authority::Open(arguments.authority));
  LACUNA_TRY(authority.LearnRevocations(BundlesIn(arguments.authority / "..")));
  LACUNA_TRY(authority.LearnRevocations(arguments.bundles));
  LACUNA_ASSIGN(const std::vector<IssuedCertificate> issued, authority.List());
  std::vector<net::CertificateRequest> requests;
  std::vector<std::string> old_serials;
  for (const Path& bundle : arguments.bundles) {
    LACUNA_ASSIGN(const IssuedCertificate present, net::ReadCertificate(bundle / "cert.pem"));
    // The grants come from the authority's own record: the bundle has been on another machine.
    const auto record = std::ranges::find(issued, present.serial, &IssuedCertificate::serial);
    if (record == issued.end() || record->revoked) {
      return Fail(Code::kDenied, Reason::kNotRenewable,
                  "the certificate in {} {}, so nothing was renewed; use `lacuna cert issue`",
                  bundle.string(),
                  record == issued.end() ? "is not this authority's" : "is revoked");
    }
    requests.push_back({record->identity, record->addresses, arguments.request.lifetime});
    // Earlier releases wrote grants that these roles ignore.
    net::Identity& identity = requests.back().identity;
    if (identity.role == net::Role::kOrigin || identity.role == net::Role::kCatalog)
      identity.read_tables.clear();
    old_serials.push_back(present.serial);
  }
  for (size_t i = 0; i < requests.size(); ++i) {
    LACUNA_ASSIGN(const net::TlsFiles files, authority.Issue(requests[i], arguments.bundles[i]));
    LACUNA_TRY(Show(files.cert));
    std::cerr << std::format(
        "The old key of {} works until it expires, or until `lacuna cert revoke {}`.\n",
        requests[i].identity.name, old_serials[i]);
  }
  return {};
}

Status RunRevoke(const Arguments& arguments) {
  LACUNA_ASSIGN(const Authority authority, Authority::Open(arguments.authority));
  LACUNA_TRY(authority.LearnRevocations(BundlesIn(arguments.authority / "..")));
  LACUNA_ASSIGN(const auto revoked, authority.Revoke(arguments.name_or_serial));
  std::cout << std::format(
      "Revoked {} of {}. Now copy {} beside ca.pem on an origin, which tells all "
      "other nodes, and on each catalog member.\n",
      Count(revoked.size(), "certificate"), revoked.front().identity.name,
      Printable(authority.revocation_list().string()));
  return {};
}

Status RunList(const Arguments& arguments) {
  LACUNA_ASSIGN(const Authority authority, Authority::Open(arguments.authority));
  LACUNA_ASSIGN(const std::vector<IssuedCertificate> issued, authority.List());
  for (const IssuedCertificate& certificate : issued) std::cout << Describe(certificate) << '\n';
  return {};
}

void AddAuthorityOption(CLI::App& command, Arguments& arguments) {
  command.add_option("--authority", arguments.authority, "The authority's folder")->required();
}

void AddIssue(CLI::App& cert, const std::shared_ptr<Arguments>& arguments) {
  CLI::App& command = AddCommand(
      cert, "issue", "Issue a certificate, creating the authority if there is none",
      "lacuna cert issue desk-7 --role host --read trades,quotes --authority ca\n"
      "lacuna cert issue loader --role publisher --publish trades --authority ca --out /tmp/loader",
      [arguments] { return RunIssue(*arguments); });
  net::CertificateRequest& request = arguments->request;
  command.add_option("NAME", request.identity.name, "Who it is for")->required();
  command.add_option("--role", arguments->role, "host, publisher, origin or catalog")->required();
  AddAuthorityOption(command, *arguments);
  command.add_option("--out", arguments->out, "The bundle's folder (default: NAME)");
  const auto add_list = [&](const char* flag, std::vector<std::string>& values, const char* help) {
    command.add_option(flag, values, help)->delimiter(',')->allow_extra_args(false);
  };
  add_list("--read", request.identity.read_tables, "Tables it may read (a host's default: all)");
  add_list("--publish", request.identity.publish_tables,
           "Tables it may publish and read (a publisher's default: all)");
  add_list("--address", request.addresses, "The machine's names or IP addresses, for etcd");
  AddLifetimeOption(command, request.lifetime);
}

}  // namespace

void AddCertCommands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& cert = CommandGroup(app, "cert", "Issue, renew and revoke certificates");
  AddIssue(cert, arguments);

  CLI::App& renew =
      AddCommand(cert, "renew", "Replace certificates with new ones that say the same",
                 "lacuna cert renew fleet/desk-7 --authority fleet/authority",
                 [arguments] { return RunRenew(*arguments); });
  renew.add_option("BUNDLE", arguments->bundles, "Folders that hold a cert.pem")->required();
  AddAuthorityOption(renew, *arguments);
  AddLifetimeOption(renew, arguments->request.lifetime);

  CLI::App& revoke =
      AddCommand(cert, "revoke", "Shut out a node, or revoke one of its certificates",
                 "lacuna cert revoke desk-7 --authority fleet/authority\n"
                 "lacuna cert revoke 015c1e0f7a9b3d42e68a07c4d1f2b96e --authority fleet/authority",
                 [arguments] { return RunRevoke(*arguments); });
  revoke
      .add_option("NAME_OR_SERIAL", arguments->name_or_serial,
                  "A name, for all its certificates, or one's serial number from `cert list`")
      ->required();
  AddAuthorityOption(revoke, *arguments);

  CLI::App& list = AddCommand(cert, "list", "List what an authority has issued",
                              "lacuna cert list --authority fleet/authority",
                              [arguments] { return RunList(*arguments); });
  AddAuthorityOption(list, *arguments);

  AddCommand(cert, "show", "Print a certificate's role, grants and expiry",
             "lacuna cert show /etc/lacuna/cert.pem", [arguments] { return Show(arguments->file); })
      .add_option("PATH", arguments->file, "A certificate, or a bundle")
      ->required();
}

}  // namespace lacuna::cli
