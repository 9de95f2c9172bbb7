#include "cli/cluster/layout.h"

#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "cli/etcd_flags.h"
#include "cli/node/test_flags.h"
#include "net/tls/authority.h"

namespace lacuna::cli {
namespace {

using net::Role;

constexpr size_t kCatalogMembers = 3;

struct Draft {
  LocalNode node;
  toml::table config;

  std::string Text(std::string_view key) const { return config[key].value_or(std::string()); }
};

Result<toml::table> ParseToml(const std::string& text, std::string_view source) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return Fail(Code::kInvalid, Reason::kBadConfig, "{}: {}", source, error.description());
  }
}

std::string NodeName(Role role, size_t index) {
  return std::format("{}-{}", net::RoleName(role), index);
}

size_t CountExisting(const Path& directory, Role role) {
  size_t count = 0;
  while (exists(directory / NodeName(role, count) / "config.toml")) ++count;
  return count;
}

toml::array ListenAddresses(const std::vector<Draft>& drafts) {
  toml::array addresses;
  for (const Draft& draft : drafts) addresses.push_back(draft.Text("listen"));
  return addresses;
}

Result<std::vector<std::string>> EtcdArgv(const Path& programs, const Draft& member,
                                          const std::vector<Draft>& drafts) {
  std::vector<CatalogMember> members;
  for (const Draft& draft : drafts) {
    LACUNA_ASSIGN(net::Address client, net::Address::Parse(draft.Text("listen")));
    LACUNA_ASSIGN(net::Address peer, net::Address::Parse(draft.Text("peer_listen")));
    members.push_back({draft.node.name, std::move(client), std::move(peer)});
  }
  const auto own = std::ranges::find(members, member.node.name, &CatalogMember::name);
  std::vector<std::string> argv = EtcdFlags(*own, members, member.node.folder);
  argv.insert(argv.begin(), programs / "etcd");
  return argv;
}

class Preparer {
 public:
  Preparer(const ClusterOptions& options, PortKeeper& ports, net::Authority authority)
      : options_(options), ports_(ports), authority_(std::move(authority)) {}

  Result<ClusterLayout> Prepare(size_t origin_count, size_t host_count) {
    LACUNA_ASSIGN(auto members, DraftAll(Role::kCatalog, origin_count > 1 ? kCatalogMembers : 0,
                                         {"listen", "peer_listen"}));
    LACUNA_ASSIGN(auto origins,
                  DraftAll(Role::kOrigin, origin_count, {"listen", "metrics_listen"}));
    LACUNA_ASSIGN(auto hosts, DraftAll(Role::kHost, host_count, {"peer_listen", "metrics_listen"}));
    LACUNA_ASSIGN(Draft publisher, DraftOne(Role::kPublisher, "publisher", {}));
    const toml::array origin_addresses = ListenAddresses(origins);

    ClusterLayout layout{.publisher_config = publisher.node.config()};
    publisher.config.insert("origins", origin_addresses);
    publisher.config.insert("state_dir", "state");
    LACUNA_TRY(Save(publisher, {}));
    for (Draft& member : members) {
      member.node.address = member.Text("listen");
      LACUNA_ASSIGN(member.node.argv, EtcdArgv(programs_, member, members));
      LACUNA_TRY(Save(member, {}));
      layout.nodes.push_back(member.node);
    }
    for (Draft& origin : origins) {
      if (!members.empty()) {
        origin.config.insert("catalog", ListenAddresses(members));
        origin.config.insert("origins", origin_addresses);
      }
      origin.node.address = origin.Text("listen");
      LACUNA_TRY(Save(origin, options_.origin_settings));
      origin.node.metrics_address = origin.Text("metrics_listen");
      layout.nodes.push_back(origin.node);
    }
    for (Draft& host : hosts) {
      host.config.insert("origins", origin_addresses);
      host.config.insert("socket", "socket");
      LACUNA_TRY(Save(host, options_.host_settings));
      host.node.address = host.node.folder / host.Text("socket");
      layout.nodes.push_back(host.node);
    }
    return layout;
  }

 private:
  using Keys = std::initializer_list<std::string_view>;

  Result<std::vector<Draft>> DraftAll(Role role, size_t count, Keys port_keys) {
    std::vector<Draft> drafts;
    for (size_t index = 0; index < count; ++index) {
      LACUNA_ASSIGN(Draft draft, DraftOne(role, NodeName(role, index), port_keys));
      draft.config.insert("data", "data");
      draft.node.argv = {programs_ / "lacuna", std::string(net::RoleName(role)), "--config",
                         draft.node.config()};
      const std::vector<std::string>& test_flags = GivenTestFlags();
      draft.node.argv.insert(draft.node.argv.begin() + 1, test_flags.begin(), test_flags.end());
      drafts.push_back(std::move(draft));
    }
    return drafts;
  }

  Result<Draft> DraftOne(Role role, const std::string& name, Keys port_keys) {
    Draft draft{.node = {.name = name, .role = role, .folder = options_.directory / name}};
    if (exists(draft.node.config())) {
      LACUNA_ASSIGN(const std::string text, PosixFileSystem().ReadFile(draft.node.config()));
      LACUNA_ASSIGN(draft.config, ParseToml(text, draft.node.config().string()));
      for (const std::string_view key : port_keys) ports_.Keep(draft.Text(key));
      return draft;
    }
    net::CertificateRequest request{.identity = {.role = role, .name = name},
                                    .addresses = {"127.0.0.1"}};
    if (role == Role::kHost) request.identity.read_tables.emplace_back(net::kAllTables);
    if (role == Role::kPublisher) request.identity.publish_tables.emplace_back(net::kAllTables);
    LACUNA_TRY(authority_.Issue(request, draft.node.folder));
    draft.config = toml::table{{"ca", "ca.pem"}, {"cert", "cert.pem"}, {"key", "key.pem"}};
    for (const std::string_view key : port_keys) {
      LACUNA_ASSIGN(std::string address, ports_.Choose());
      draft.config.insert(key, std::move(address));
    }
    return draft;
  }

  static Status Save(Draft& draft, const std::vector<std::string>& settings) {
    for (const std::string& line : settings) {
      LACUNA_ASSIGN(const toml::table setting, ParseToml(line, line));
      for (const auto& [key, value] : setting) draft.config.insert_or_assign(key, value);
    }
    std::ostringstream text;
    text << toml::toml_formatter(draft.config, toml::format_flags::none) << '\n';
    return PosixFileSystem().WriteFile(draft.node.config(), text.str());
  }

  const ClusterOptions& options_;
  PortKeeper& ports_;
  const net::Authority authority_;
  const Path programs_ = std::filesystem::read_symlink("/proc/self/exe").parent_path();
};

}  // namespace

Result<ClusterLayout> PrepareCluster(const ClusterOptions& options, PortKeeper& ports) {
  const size_t origins_before = CountExisting(options.directory, Role::kOrigin);
  const size_t hosts_before = CountExisting(options.directory, Role::kHost);
  const size_t origins = options.origins.value_or(std::max<size_t>(origins_before, 1));
  if (origins_before != 0 && origins != origins_before) {
    return Fail(Code::kInvalid, Reason::kClusterDiffers,
                "{} holds a cluster with --origins {}, not {}; leave the flag out or use another "
                "folder",
                options.directory.string(), origins_before, origins);
  }
  LACUNA_ASSIGN(auto authority, net::Authority::OpenOrCreate(options.directory / "authority"));
  return Preparer(options, ports, std::move(authority))
      .Prepare(origins, options.hosts.value_or(std::max<size_t>(hosts_before, 1)));
}

}  // namespace lacuna::cli
