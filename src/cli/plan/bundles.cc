#include "cli/plan/bundles.h"

#include <toml++/toml.h>

#include <algorithm>
#include <atomic>
#include <boost/algorithm/string/join.hpp>
#include <map>
#include <set>
#include <sstream>

#include "base/parallel.h"
#include "base/text.h"
#include "cli/etcd_flags.h"
#include "cli/plan/issuing.h"

namespace lacuna::cli {
namespace {

using net::Role;

constexpr std::string_view kConfigFile = "config.toml";
constexpr std::string_view kBanner =
    "# Written by `lacuna cluster plan`, which replaces it. Put changes in the list of machines.\n";
// The work is mostly waiting for syncs.
constexpr size_t kThreads = 32;

CatalogMember MemberOf(const Machine& machine) {
  const net::Address peer{machine.address.host, static_cast<uint16_t>(machine.address.port + 1)};
  return {machine.identity.name, machine.address, peer};
}

Status WriteIfChanged(const Path& path, const std::string& bytes) {
  const Result<std::string> present = PosixFileSystem().ReadFile(path);
  return present.ok() && *present == bytes ? Status() : PosixFileSystem().WriteFile(path, bytes);
}

class Configs {
 public:
  explicit Configs(const std::vector<Machine>& machines) {
    for (const Machine& machine : machines) {
      if (machine.identity.role == Role::kOrigin) origins_.push_back(machine.address.ToString());
      if (machine.identity.role != Role::kCatalog) continue;
      catalog_.push_back(machine.address.ToString());
      catalog_labels_.push_back(net::FormatLabels(machine.labels()));
      has_catalog_labels_ = has_catalog_labels_ || machine.labels() != net::Labels();
    }
  }

  toml::table Of(const Machine& machine) const {
    toml::table config{{"ca", "ca.pem"}, {"cert", "cert.pem"}, {"key", "key.pem"}};
    const Role role = machine.identity.role;
    const std::string listen = ListenAddressFor(machine.address).ToString();
    if (role == Role::kOrigin) {
      config.insert("data", "data");
      config.insert("listen", listen);
      config.insert("advertise", machine.address.ToString());
      if (!catalog_.empty()) config.insert("catalog", catalog_);
      if (has_catalog_labels_) config.insert("catalog_labels", catalog_labels_);
    } else if (role == Role::kHost) {
      config.insert("data", "data");
      config.insert("socket", "socket");
      config.insert("peer_listen", listen);
      if (listen != machine.address.ToString())
        config.insert("peer_advertise", machine.address.ToString());
    }
    if (role != Role::kOrigin || !catalog_.empty()) config.insert("origins", origins_);
    for (const auto& [key, value] : machine.settings) config.insert_or_assign(key, value);
    return config;
  }

 private:
  toml::array origins_;
  toml::array catalog_;
  toml::array catalog_labels_;
  bool has_catalog_labels_ = false;
};

SettingTexts TextsOf(const toml::table& config) {
  SettingTexts texts;
  for (const auto& [key, value] : config) {
    std::string& text = texts[std::string(key.str())] = value.value_or("");
    if (!value.is_array()) continue;
    for (const toml::node& item : *value.as_array())
      text.append(text.empty() ? "" : ",").append(item.value_or(""));
  }
  return texts;
}

class Writer {
 public:
  Writer(const std::vector<Machine>& machines, const net::Authority& authority,
         const BundleOptions& options, const std::vector<net::IssuedCertificate>& issued)
      : authority_(authority), options_(options), configs_(machines) {
    for (const Machine& machine : machines) {
      if (machine.identity.role == Role::kCatalog) members_.push_back(MemberOf(machine));
    }
    for (const net::IssuedCertificate& certificate : issued) {
      std::set<std::string>& serials = unrevoked_[certificate.identity.name];
      if (!certificate.revoked) serials.insert(certificate.serial);
    }
  }

  Status Check(const Machine& machine) const {
    const std::string& name = machine.identity.name;
    if (const auto found = unrevoked_.find(name);
        found != unrevoked_.end() && found->second.empty()) {
      return Fail(Code::kConflict, Reason::kRevoked,
                  "line {}: '{}' has been shut out; remove the line, or let it back in with "
                  "`lacuna cert issue`",
                  machine.line, name);
    }
    const Path config = options_.out / name / kConfigFile;
    if (const auto text = PosixFileSystem().ReadFile(config);
        text.ok() && !text->starts_with(kBanner)) {
      return Fail(Code::kConflict, Reason::kForeignConfig,
                  "{} was not written by this command; move it, or choose another --out",
                  config.string());
    }
    return {};
  }

  Status Write(const Machine& machine) {
    const Path folder = options_.out / machine.identity.name;
    net::CertificateRequest request{.identity = machine.identity, .lifetime = options_.lifetime};
    if (!machine.address.host.empty()) request.addresses = {machine.address.host};
    if (options_.renew || !StillFits(folder, request)) {
      LACUNA_TRY(authority_.Issue(request, folder));
      ++issued_;
    }
    if (machine.identity.role == Role::kCatalog) {
      const std::vector<std::string> flags = EtcdFlags(MemberOf(machine), members_, {});
      LACUNA_TRY(WriteIfChanged(folder / "etcd.args", boost::algorithm::join(flags, "\n") + "\n"));
    }
    std::ostringstream text;
    text << kBanner << toml::toml_formatter(configs_.Of(machine), toml::format_flags::none) << '\n';
    return WriteIfChanged(folder / kConfigFile, text.str());
  }

  size_t issued() const { return issued_; }

  std::set<std::string> Unlisted(const std::vector<Machine>& machines) const {
    std::set<std::string> names;
    for (const auto& [name, serials] : unrevoked_) {
      const auto config = PosixFileSystem().ReadFile(options_.out / name / kConfigFile);
      if (!serials.empty() && config.ok() && config->starts_with(kBanner)) names.insert(name);
    }
    for (const Machine& machine : machines) names.erase(machine.identity.name);
    return names;
  }

 private:
  bool StillFits(const Path& folder, const net::CertificateRequest& request) const {
    const auto present = net::ReadCertificate(folder / "cert.pem");
    const auto serials = unrevoked_.find(request.identity.name);
    const auto loaded =
        net::TlsContext::Load({folder / "ca.pem", folder / "cert.pem", folder / "key.pem"});
    return present.ok() && present->identity == request.identity &&
           present->addresses == request.addresses && serials != unrevoked_.end() &&
           serials->second.contains(present->serial) && loaded.ok() &&
           (*loaded)->expires() > std::chrono::system_clock::now();
  }

  const net::Authority& authority_;
  const BundleOptions& options_;
  const Configs configs_;
  std::vector<CatalogMember> members_;
  std::map<std::string, std::set<std::string>> unrevoked_;  // Serials, by name.
  std::atomic<size_t> issued_ = 0;
};

}  // namespace

Status CheckConfigs(const std::vector<Machine>& machines, const ConfigCheck& check) {
  const Configs configs(machines);
  std::map<size_t, std::string> problems;
  std::set<std::string> told;  // A bad default is in every config of its role.
  for (const Machine& machine : machines) {
    const Status status = check(machine.identity.role, TextsOf(configs.Of(machine)));
    if (status.ok() || !told.insert(status.error().message).second) continue;
    problems[machine.line] = std::format("{} would not start: {}", machine.identity.name,
                                         Printable(status.error().message));
  }
  return RefuseBadLines(problems);
}

Result<BundleReport> WriteBundles(const std::vector<Machine>& machines,
                                  const net::Authority& authority, const BundleOptions& options) {
  LACUNA_TRY(authority.LearnRevocations(BundlesIn(options.out)));
  LACUNA_ASSIGN(const auto issued, authority.List());
  Writer writer(machines, authority, options, issued);
  for (const Machine& machine : machines) LACUNA_TRY(writer.Check(machine));
  LACUNA_TRY(PosixFileSystem().MakeDirectories(options.out));
  LACUNA_TRY(ParallelFor(machines.size(), kThreads,
                         [&](size_t index) { return writer.Write(machines[index]); }));

  // After the new ones exist, or a run that is cut short would leave a machine shut out.
  std::vector<net::Identity> identities(machines.size());
  std::ranges::transform(machines, identities.begin(), &Machine::identity);
  LACUNA_ASSIGN(std::set<std::string> narrowed, authority.RevokeWiderThan(identities));
  LACUNA_ASSIGN(const std::string list, PosixFileSystem().ReadFile(authority.revocation_list()));
  LACUNA_TRY(ParallelFor(machines.size(), kThreads, [&](size_t index) {
    return WriteIfChanged(options.out / identities[index].name / net::kRevocationFileName, list);
  }));
  return BundleReport{writer.issued(), std::move(narrowed), writer.Unlisted(machines)};
}

}  // namespace lacuna::cli
