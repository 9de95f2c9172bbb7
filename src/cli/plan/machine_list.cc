#include "cli/plan/machine_list.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <ranges>
#include <set>
#include <utility>

#include "base/text.h"
#include "cli/config_file.h"

namespace lacuna::cli {
namespace {

using net::Role;
using Settings = std::map<std::string, std::string>;
using Words = std::vector<std::string>;

constexpr uint16_t kOriginPort = 7700;
constexpr uint16_t kPeerPort = 7701;
constexpr uint16_t kCatalogPort = 2379;
constexpr size_t kProblemsShownMax = 20;

template <typename... Args>
Error Bad(std::format_string<Args...> format, Args&&... args) {
  return Fail(Code::kInvalid, Reason::kBadMachineList, format, std::forward<Args>(args)...);
}

// Double quotes keep spaces and '#' in a word.
Result<Words> SplitWords(std::string_view line) {
  Words words(1);
  bool quoted = false;
  for (const char c : line) {
    if (c == '#' && !quoted) break;
    if (c == '"') {
      quoted = !quoted;
    } else if (!quoted && (c == ' ' || c == '\t')) {
      words.emplace_back();
    } else {
      words.back() += c;
    }
  }
  if (quoted) return Bad("a quote is not closed");
  std::erase(words, "");
  return words;
}

Result<Settings> ParseSettings(std::span<const std::string> words, Role role,
                               const RoleKeys& keys) {
  Words known = keys.contains(role) ? keys.at(role) : Words();
  if (role == Role::kHost || role == Role::kPublisher) known.emplace_back("read");
  if (role == Role::kPublisher) known.emplace_back("publish");
  if (role == Role::kCatalog) known.insert(known.end(), {"site", "rack"});
  Settings settings;
  for (const std::string& word : words) {
    const size_t equals = word.find('=');
    if (equals == std::string::npos || equals + 1 == word.size()) {
      return Bad("'{}' is not KEY=VALUE; put a value with spaces in double quotes",
                 Printable(word));
    }
    const std::string key = ConfigKey(word.substr(0, equals));
    if (std::ranges::count(known, key) == 0) {
      return Bad("the role {} has no setting '{}'{}", net::RoleName(role), Printable(key),
                 DidYouMean(key, known));
    }
    if (!settings.emplace(key, word.substr(equals + 1)).second) {
      return Bad("'{}' is given twice; separate several values with commas", key);
    }
  }
  return settings;
}

Result<net::Address> ParseAddress(const std::string& text, Role role) {
  const uint16_t usual = role == Role::kOrigin    ? kOriginPort
                         : role == Role::kCatalog ? kCatalogPort
                                                  : kPeerPort;
  if (net::IsIpAddress(text) || net::IsDnsName(text)) return net::Address{text, usual};
  LACUNA_ASSIGN(
      net::Address address,
      net::Address::Parse(text.ends_with(']') ? std::format("{}:{}", text, usual) : text));
  if (address.port == 0 || (role == Role::kCatalog && address.port == UINT16_MAX)) {
    return Bad("'{}' has a port that can't be used", text);
  }
  return address;
}

Words TakeGrants(Settings& settings, const std::string& key) {
  Words tables;
  if (const auto grants = settings.extract(key)) {
    boost::split(tables, ToLower(grants.mapped()), boost::is_any_of(","));
  }
  return tables;
}

// A node's line, or one of defaults.
struct Line {
  size_t number = 0;
  Role role = Role::kHost;
  Words leading;  // The words before the settings.
  Settings settings;

  bool has_defaults() const { return leading.size() == 2 && leading[0] == "*"; }
};

Result<Line> ParseLine(Words words, size_t number, const RoleKeys& keys) {
  const auto is_setting = [](const std::string& word) { return word.find('=') != word.npos; };
  const auto leading = static_cast<size_t>(std::ranges::find_if(words, is_setting) - words.begin());
  if (leading == 0 || leading > 3) return Bad("write a node as NAME ROLE HOST[:PORT] KEY=VALUE...");
  LACUNA_ASSIGN(const Role role,
                net::ParseRole(leading > 1 ? Printable(ToLower(words[1])) : "host"));
  LACUNA_ASSIGN(Settings settings, ParseSettings(std::span(words).subspan(leading), role, keys));
  words.resize(leading);
  return Line{number, role, std::move(words), std::move(settings)};
}

// A key's first default holds from the top of the list, wherever it stands. A further one takes
// over for the lines below it.
class Planner {
 public:
  explicit Planner(std::span<const Line> lines) {
    for (const Line& line : lines) {
      if (line.has_defaults()) {
        defaults_[line.role].insert(line.settings.begin(), line.settings.end());
      } else {
        last_lines_[line.role] = line.number;
      }
    }
  }

  Status Add(const Line& line) {
    return line.has_defaults() ? ChangeDefaults(line) : AddNode(line);
  }

  std::vector<Machine> machines;

 private:
  Status ChangeDefaults(const Line& line) {
    for (const auto& [key, value] : line.settings) {
      const std::string before = std::exchange(defaults_[line.role][key], value);
      if (before != value && last_lines_[line.role] < line.number) {
        return Bad("'{}' already has the default '{}', and no {} follows to take this one", key,
                   Printable(before), net::RoleName(line.role));
      }
    }
    return {};
  }

  Status AddNode(const Line& line) {
    const Role role = line.role;
    const Words& words = line.leading;
    Machine machine{.line = line.number, .identity = {role, words[0]}, .settings = line.settings};
    machine.settings.insert(defaults_[role].begin(), defaults_[role].end());
    machine.identity.read_tables = TakeGrants(machine.settings, "read");
    machine.identity.publish_tables = TakeGrants(machine.settings, "publish");
    AddDefaultGrants(machine.identity);
    LACUNA_TRY(net::Authority::Validate({machine.identity}));
    // A publisher listens nowhere, so its name need not be a machine's.
    if (words.size() == 3 || role != Role::kPublisher) {
      LACUNA_ASSIGN(machine.address, ParseAddress(words[words.size() == 3 ? 2 : 0], role));
      LACUNA_TRY(net::Authority::Validate({machine.identity, {machine.address.host}}));
    }
    if (role == Role::kCatalog) LACUNA_TRY(net::CheckLabels(machine.labels()));
    LACUNA_TRY(ClaimNameAndPorts(machine));
    machines.push_back(std::move(machine));
    return {};
  }

  Status Claim(const std::string& what, size_t line) {
    const auto [first, added] = claimed_.emplace(ToLower(what), line);
    return added ? Status() : Bad("{} is already used on line {}", what, first->second);
  }

  Status ClaimNameAndPorts(const Machine& machine) {
    LACUNA_TRY(Claim(std::format("the name '{}'", machine.identity.name), machine.line));
    const Role role = machine.identity.role;
    const int ports = role == Role::kPublisher ? 0 : role == Role::kCatalog ? 2 : 1;
    for (int i = 0; i < ports; ++i) {
      LACUNA_TRY(ClaimPort(
          machine, {machine.address.host, static_cast<uint16_t>(machine.address.port + i)}));
    }
    if (!machine.settings.contains("metrics_listen")) return {};
    // One that is no address is refused with the node's other settings.
    const auto metrics = net::Address::Parse(machine.settings.at("metrics_listen"));
    if (!metrics.ok() || metrics->port == 0) return {};
    return ClaimPort(machine, *metrics);
  }

  // A wildcard takes the port on every address of the machine.
  Status ClaimPort(const Machine& machine, const net::Address& address) {
    const auto is_any = [](const std::string& host) { return host == "0.0.0.0" || host == "::"; };
    const std::string host = ToLower(address.host);
    auto& users = ports_[{ToLower(machine.address.host), address.port}];
    for (const auto& [other, line] : users) {
      if (other != host && !is_any(other) && !is_any(host)) continue;
      return Bad("port {} on {} is already used on line {}", address.port, machine.address.host,
                 line);
    }
    users[host] = machine.line;
    return {};
  }

  std::map<Role, size_t> last_lines_;
  std::map<Role, Settings> defaults_;
  std::map<std::string, size_t> claimed_;
  // By machine and port: the line that listens on each address.
  std::map<std::pair<std::string, uint16_t>, std::map<std::string, size_t>> ports_;
};

Status CheckShape(const std::vector<Machine>& machines) {
  const auto count = [&](Role role) {
    return std::ranges::count(machines, role, [](const Machine& m) { return m.identity.role; });
  };
  if (count(Role::kOrigin) == 0) {
    return Bad("it lists no origin; add a line such as: origin-1 origin 10.0.0.1");
  }
  if (count(Role::kOrigin) > 1 && count(Role::kCatalog) == 0) {
    return Bad("several origins need a catalog; add three lines such as: etcd-1 catalog 10.0.0.1");
  }
  return {};
}

// Such a tier would start, and protect less than its author meant.
std::map<size_t, std::string> FindUnlabelled(const std::vector<Machine>& machines) {
  std::map<size_t, std::string> problems;
  const auto is_origin = [](const Machine& machine) {
    return machine.identity.role == Role::kOrigin;
  };
  std::set<std::string> sites;
  for (const Machine& machine : machines | std::views::filter(is_origin))
    sites.insert(machine.labels().site);
  const std::string key = sites.size() > 1 ? "site" : "rack";
  const auto has_key = [&](const Machine& machine) {
    return is_origin(machine) && machine.settings.contains(key);
  };
  const auto labelled = std::ranges::find_if(machines, has_key);
  for (const Machine& machine : machines | std::views::filter(is_origin)) {
    if (labelled == machines.end() || has_key(machine)) continue;
    problems[machine.line] = std::format("{} has no {}, though the origin on line {} has one",
                                         machine.identity.name, key, labelled->line);
  }
  return problems;
}

}  // namespace

net::Labels Machine::labels() const {
  const auto value = [&](const char* key) {
    return settings.contains(key) ? settings.at(key) : "";
  };
  return {value("site"), value("rack")};
}

Status RefuseBadLines(const std::map<size_t, std::string>& problems) {
  if (problems.empty()) return {};
  std::string shown;
  for (const auto& [number, problem] : problems | std::views::take(kProblemsShownMax)) {
    shown += std::format("\n  line {}: {:.300}", number, problem);
  }
  return Bad("{} bad line{}, so nothing was written:{}", problems.size(),
             problems.size() > 1 ? "s" : "", shown);
}

void AddDefaultGrants(net::Identity& identity) {
  if (!identity.read_tables.empty() || !identity.publish_tables.empty()) return;
  if (identity.role == Role::kHost) identity.read_tables.emplace_back(net::kAllTables);
  if (identity.role == Role::kPublisher) identity.publish_tables.emplace_back(net::kAllTables);
}

Result<std::vector<Machine>> ParseMachineList(std::string_view bytes, const RoleKeys& keys) {
  std::string text = DecodeTextFile(bytes);
  boost::replace_all(text, "\xc2\xa0", " ");  // No-break spaces come with text from a web page.
  Words texts;
  boost::split(texts, text, boost::is_any_of("\n"));
  std::map<size_t, std::string> problems;  // By line.
  std::vector<Line> lines;
  for (size_t number = 1; number <= texts.size(); ++number) {
    Result<Words> words = SplitWords(texts[number - 1]);
    if (words.ok() && words->empty()) continue;
    Result<Line> line = words.ok() ? ParseLine(*std::move(words), number, keys) : words.error();
    if (line.ok()) {
      lines.push_back(*std::move(line));
    } else {
      problems[number] = line.error().message;
    }
  }
  Planner planner(lines);
  for (const Line& line : lines) {
    if (const Status added = planner.Add(line); !added.ok()) {
      problems[line.number] = added.error().message;
    }
  }
  LACUNA_TRY(RefuseBadLines(problems));
  LACUNA_TRY(CheckShape(planner.machines));
  LACUNA_TRY(RefuseBadLines(FindUnlabelled(planner.machines)));
  return std::move(planner.machines);
}

}  // namespace lacuna::cli
