// `lacuna cluster plan`: a bundle for each line of a list of machines.
#include <iostream>
#include <memory>
#include <ranges>

#include "base/text.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/config_file.h"
#include "cli/node/setting_checks.h"
#include "cli/plan/bundles.h"
#include "cli/plan/issuing.h"
#include "cli/plan/machine_list.h"
#include "cli/tier_options.h"
#include "cli/user_file.h"
#include "origin/catalog/voters.h"
#include "origin/upkeep/protection.h"

namespace lacuna::cli {
namespace {

struct Arguments {
  Path file;
  Path out;
  Path authority;
  std::chrono::seconds lifetime = net::CertificateRequest().lifetime;
  bool renew = false;
};

RoleKeys KeysOfRoles(CLI::App& app) {
  RoleKeys keys;
  for (const auto& [role, name] :
       {std::pair(net::Role::kHost, "host"), std::pair(net::Role::kOrigin, "origin"),
        std::pair(net::Role::kPublisher, "publish")}) {
    keys[role] = ConfigKeysOf(*app.get_subcommand(name));
  }
  keys[net::Role::kPublisher].emplace_back("socket");  // For a user who also queries.
  return keys;
}

Status CheckSettings(net::Role role, const SettingTexts& settings) {
  if (role == net::Role::kHost) return CheckHostSettings(settings);
  if (role == net::Role::kOrigin) return CheckOriginSettings(settings);
  if (role != net::Role::kPublisher) return {};
  CLI::App program;
  AddPublishCommands(program);
  CLI::App& publish = *program.get_subcommand("publish");
  LACUNA_TRY(ApplySettings(settings, publish));
  return ParseAddresses(publish.get_option("--origins")->results()).status();
}

std::string Several(const std::set<std::string>& names) {
  constexpr size_t kShownMax = 10;
  std::string text;
  for (const std::string& name : names | std::views::take(kShownMax)) {
    text += (text.empty() ? "" : ", ") + name;
  }
  if (names.size() > kShownMax) text += std::format(" and {} more", names.size() - kShownMax);
  return text;
}

std::string WhatItSurvives(const std::vector<Machine>& machines) {
  origin::Exposure tier;
  for (const Machine& machine : machines) {
    const std::string address = machine.address.ToString();
    if (machine.identity.role == net::Role::kOrigin) {
      tier.roster.seats[address].labels = machine.labels();
    } else if (machine.identity.role == net::Role::kCatalog) {
      tier.catalog.push_back({.address = address, .labels = machine.labels()});
    }
  }
  tier.roster = origin::WithVotesSettled(tier.roster);
  return origin::ProtectionOf(tier).line;
}

Status RunPlan(const Arguments& arguments, const RoleKeys& keys) {
  LACUNA_ASSIGN(const std::string text, ReadUserFile(arguments.file));
  const Result<std::vector<Machine>> machines = ParseMachineList(text, keys);
  if (!machines.ok()) return WithContext(arguments.file.string(), machines.error());
  if (const Status checked = CheckConfigs(*machines, CheckSettings); !checked.ok())
    return WithContext(arguments.file.string(), checked.error());
  LACUNA_ASSIGN(const net::Authority authority,
                OpenOrCreateAuthority(arguments.authority.empty() ? arguments.out / "authority"
                                                                  : arguments.authority));
  LACUNA_ASSIGN(
      const BundleReport report,
      WriteBundles(*machines, authority, {arguments.out, arguments.lifetime, arguments.renew}));
  std::cout << std::format("{} bundles are in {}, {} of them with a new certificate.\n",
                           machines->size(), Printable(arguments.out.string()), report.issued);
  std::cout << WhatItSurvives(*machines) << '\n';
  if (!report.narrowed.empty()) {
    std::cout << std::format(
        "Revoked the earlier certificates of {}, which allowed more. Copy out their bundles "
        "first, and then {} to an origin.\n",
        Several(report.narrowed), Printable(authority.revocation_list().string()));
  }
  if (!report.unlisted.empty()) {
    std::cerr << std::format(
        "lacuna: no longer listed, but still let in until `lacuna cert revoke`: {}\n",
        Several(report.unlisted));
  }
  return {};
}

}  // namespace

void AddPlanCommand(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = AddCommand(
      CommandGroup(app, "cluster", "Start a local cluster, or look after the origins"), "plan",
      "Write a config and certificates for each line of NAME ROLE HOST[:PORT] KEY=VALUE...",
      "lacuna cluster plan machines.txt --out fleet\n"
      "lacuna cluster plan machines.txt --out fleet --renew",
      [arguments, &app] { return RunPlan(*arguments, KeysOfRoles(app)); });
  command.add_option("MACHINES", arguments->file, "The list of machines")->required();
  command.add_option("--out", arguments->out, "Gets one folder for each node")->required();
  command.add_option("--authority", arguments->authority,
                     "The authority's folder, created if need be (default: OUT/authority)");
  command.add_flag("--renew", arguments->renew, "Replace every certificate");
  AddLifetimeOption(command, arguments->lifetime);
}

}  // namespace lacuna::cli
