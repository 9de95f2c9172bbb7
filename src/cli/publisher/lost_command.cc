// `lacuna lost`: the files that no origin can give.
#include <fmt/ranges.h>

#include <memory>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/publisher/output.h"
#include "format/schema.h"
#include "publish/loss/damage.h"

namespace lacuna::cli {
namespace {

struct LostArguments : TableArguments {
  std::string version;
};

struct Loss {
  net::Version version;
  publish::Damage damage;
  std::vector<std::string> files;
  std::set<std::string> filters;  // By their files' names.

  bool breaks_version() const { return !files.empty() || damage.has_lost_pages(); }
  bool empty() const { return !breaks_version() && filters.empty(); }
};

Result<Loss> LossOf(net::Tier& tier, const net::Version& version) {
  publish::Table table(tier, version.token.table, "");
  LACUNA_ASSIGN(publish::Damage damage, publish::SurveyPages(table, version));
  LACUNA_ASSIGN(std::vector<std::string> files, publish::ListLostFiles(table, damage));
  std::vector<format::FileEntry> entries;
  for (auto& file : std::exchange(damage.files, {})) entries.push_back(std::move(file.entry));
  LACUNA_ASSIGN(auto filters, publish::ListLostFilters(table, entries, damage.silent));
  return Loss{version, std::move(damage), std::move(files), std::move(filters)};
}

// A head can expire while it is looked at, and what is then freed is no loss.
Result<Loss> LossOfHead(net::Tier& tier, const net::Version& listed) {
  LACUNA_ASSIGN(Loss first, LossOf(tier, listed));
  if (first.empty()) return first;
  publish::Table table(tier, listed.token.table, "");
  Result<Loss> checked = table.OnLiveHead([&]() -> Result<Loss> {
    LACUNA_ASSIGN(const net::Version head, table.Resolve(""));
    LACUNA_ASSIGN(Loss loss, head.token == listed.token ? first : LossOf(tier, head));
    Error freed = Fail(Code::kMissing, Reason::kNotHere,
                       "{} expired while it was checked; try again", head.token.ToString());
    if (!loss.empty() && table.IsHeadFreed(freed)) return freed;
    return loss;
  });
  if (!checked.ok() && checked.error().reason == Reason::kTableDropped) return first;
  return checked;
}

Json JsonOf(const Loss& loss) {
  return {{"token", loss.version.token.ToString()},
          {"files", loss.files},
          {"filters", loss.filters},
          {"files_without_names", loss.damage.NamelessFiles()},
          {"root_lost", !loss.damage.root},
          {"pages", loss.damage.lost_pages()},
          {"silent_origins", loss.damage.silent}};
}

std::string AdviceOn(const Loss& loss) {
  const publish::Damage& damage = loss.damage;
  const std::string name =
      std::format("{}@{}", loss.version.token.table, loss.version.token.number);
  std::string advice;
  if (!damage.root) {
    advice = name + " has lost its root, and so all its files";
  } else {
    advice = std::format("{} has lost {} and {}", name,
                         Count(loss.files.size() + damage.NamelessFiles(), "file"),
                         Count(damage.lost_pages(), "page"));
  }
  if (damage.NamelessFiles() > 0) {
    advice += std::format(", and with them the names of {} of those files", damage.NamelessFiles());
  }
  if (!damage.silent.empty()) {
    advice +=
        fmt::format(", unless they are on {}. Start those origins, or `lacuna cluster forget` them",
                    fmt::join(damage.silent, ", "));
  }
  const bool has_names = damage.root && damage.NamelessFiles() == 0 && damage.lost_move_pages == 0;
  return advice + ". To mend it, restore a backup or publish " +
         (has_names ? "the originals again" : "the whole table with --replace-all");
}

Result<std::vector<net::Version>> VersionsAskedFor(PublisherSession& session,
                                                   const LostArguments& arguments) {
  if (arguments.table.empty()) {
    LACUNA_ASSIGN(net::TableList tables, session.table().tier().Tables());
    return std::move(tables.heads);
  }
  LACUNA_TRY(format::CheckTableName(arguments.table));
  LACUNA_ASSIGN(net::Version version, session.table().Resolve(arguments.version));
  return std::vector{std::move(version)};
}

// A table that is stopped is in no list.
Status CheckNoneIsStopped(net::Tier& tier) {
  LACUNA_ASSIGN(const net::ClusterStatus status, tier.GetClusterStatus());
  std::set<std::string> stopped;
  for (const net::OriginStatus& origin : status.origins)
    stopped.insert(origin.conflicts.begin(), origin.conflicts.end());
  if (stopped.empty()) return {};
  return Fail(
      Code::kConflict, Reason::kTableConflict,
      "these tables have two histories, and were not checked: {}; see `lacuna cluster status`",
      fmt::format("{}", fmt::join(stopped, ", ")));
}

Status RunLost(PublisherSession& session, const LostArguments& arguments) {
  LACUNA_ASSIGN(const auto versions, VersionsAskedFor(session, arguments));
  Json damaged = Json::array();
  for (const net::Version& version : versions) {
    const auto loss_of = arguments.version.empty() ? LossOfHead : LossOf;
    LACUNA_ASSIGN(const Loss loss, loss_of(session.table().tier(), version));
    if (loss.empty()) continue;
    damaged.push_back(JsonOf(loss));
    if (arguments.json) continue;
    const std::string prefix = arguments.table.empty() ? version.token.table + "\t" : "";
    for (const std::string& file : loss.files) LACUNA_TRY(session.Print(prefix + Printable(file)));
    if (loss.breaks_version()) session.Tell(AdviceOn(loss));
    // They stay out of the list, which may be given to --remove-list.
    for (const std::string& file : loss.filters) {
      session.Tell(std::format(
          "{0} has lost the filters of {1}; `lacuna index {0} --filters` makes them again",
          version.token.table, Printable(file)));
    }
  }
  if (arguments.json) {
    LACUNA_TRY(session.Print(JsonText(damaged)));
  } else if (damaged.empty()) {
    session.Tell("nothing is lost of " + Count(versions.size(), "table"));
  }
  return arguments.table.empty() ? CheckNoneIsStopped(session.table().tier()) : Status();
}

}  // namespace

void AddLostCommand(CLI::App& app) {
  auto arguments = std::make_shared<LostArguments>();
  CLI::App& command = AddTierCommand(
      app, "lost", "List the files that no origin can give",
      "lacuna lost\nlacuna lost ticks > lost.txt", *arguments,
      [arguments](PublisherSession& session) { return RunLost(session, *arguments); });
  CLI::Option* table =
      command.add_option("TABLE", arguments->table, "Only this table (default: all)");
  AddVersionOption(command, arguments->version);
  command.get_option("--at")->needs(table);
}

}  // namespace lacuna::cli
