// follow, unfollow and watch.

#include <memory>
#include <string>

#include "cli/client/commands.h"
#include "cli/client/report.h"
#include "cli/command.h"
#include "cli/user_file.h"

namespace lacuna::cli {
namespace {

struct FollowArguments {
  Reporter reporter;
  std::string sql;
  std::string name;
  std::string time_zone = "UTC";
};

struct WatchArguments {
  HostLink link;
  std::string table;
  std::string after;
  uint64_t count = 0;
};

std::string Listed(const Json& names) {
  std::string text;
  for (const Json& name : names)
    text += (text.empty() ? "" : ", ") + Printable(name.get<std::string>());
  return text;
}

Status RunWatch(const WatchArguments& arguments) {
  std::string last = arguments.after;
  bool cut_off = false;
  for (uint64_t printed = 0; arguments.count == 0 || printed < arguments.count;) {
    LACUNA_ASSIGN(const Json reply,
                  arguments.link.Call("watch", {{"table", arguments.table}, {"after", last}}));
    if (!std::exchange(cut_off, !reply.at("problem").is_null()) && cut_off) {
      std::cerr << "lacuna: still watching, but " << TextAt(reply, "problem") << '\n';
    }
    if (reply.at("version") == last) continue;
    last = reply.at("version");
    if (!(std::cout << last << '\n' << std::flush))
      return SystemError(errno, "write", "the output");
    ++printed;
  }
  return {};
}

void AddFollow(CLI::App& app) {
  auto arguments = std::make_shared<FollowArguments>();
  CLI::App& command = AddCommand(
      app, "follow", "Fetch what a query needs whenever its tables change, before it is asked",
      "lacuna follow \"SELECT ts, price FROM ticks WHERE ts > now() - INTERVAL 1 DAY\" --name day",
      [arguments]() -> Status {
        LACUNA_ASSIGN(const std::string sql, ReadSqlArgument(arguments->sql));
        const Json request = {
            {"sql", sql}, {"name", arguments->name}, {"time_zone", arguments->time_zone}};
        return arguments->reporter.Run("follow", request, [](const Json& reply) {
          return std::format("Following {} as '{}'\n", Listed(reply.at("tables")),
                             TextAt(reply, "name"));
        });
      });
  command
      .add_option("SQL", arguments->sql,
                  "One read-only statement, or - to read it from standard input")
      ->required();
  command.add_option("--name", arguments->name, "For `lacuna unfollow` (default: a number)");
  command.add_option("--time-zone", arguments->time_zone, "As in America/New_York (default: UTC)");
  arguments->reporter.AddOptions(command);
}

void AddUnfollow(CLI::App& app) {
  auto arguments = std::make_shared<FollowArguments>();
  CLI::App& command =
      AddCommand(app, "unfollow", "End a `lacuna follow`", "lacuna unfollow day", [arguments] {
        return arguments->reporter.Run(
            "unfollow", {{"name", arguments->name}}, [](const Json& reply) {
              return std::format("No longer following '{}'\n", TextAt(reply, "name"));
            });
      });
  command.add_option("NAME", arguments->name, "As `lacuna status` lists it, or the same SQL")
      ->required();
  arguments->reporter.AddOptions(command);
}

void AddWatch(CLI::App& app) {
  auto arguments = std::make_shared<WatchArguments>();
  CLI::App& command = AddCommand(
      app, "watch", "Print a table's latest token, and then each new one as it is published",
      "lacuna watch ticks\nlacuna watch ticks --after \"$TOKEN\" --count 1",
      [arguments] { return RunWatch(*arguments); });
  command.add_option("TABLE", arguments->table, "The table")->required();
  command.add_option("--after", arguments->after, "Print nothing while this token is the latest")
      ->type_name(std::string("TOKEN") + kOrEmpty);
  command.add_option("--count", arguments->count, "Stop after this many tokens (default: never)");
  arguments->link.AddSettings(command);
}

}  // namespace

void AddFollowCommands(CLI::App& app) {
  AddFollow(app);
  AddUnfollow(app);
  AddWatch(app);
}

std::string DescribeFollowing(const Json& status) {
  std::string text;
  // A host that is still running the release before says nothing of it.
  if (!status.contains("following")) return text;
  const Json& following = status.at("following");
  for (const Json& table : following.at("tables")) {
    const Json& columns = table.at("columns");
    text += std::format("Follows  {}: {}", TextAt(table, "name"),
                        columns.empty() ? "no habit now" : Listed(columns));
    if (!table.at("filtered_by").empty()) text += " for some " + Listed(table.at("filtered_by"));
    text += std::format("\n         fetched {} ahead, of which queries read {}\n",
                        SizeAt(table, "bytes_fetched"), SizeAt(table, "bytes_read"));
  }
  for (const Json& query : following.at("queries")) {
    text += std::format("Follows  '{}': {}\n", TextAt(query, "name"), TextAt(query, "sql"));
    if (!query.at("problem").is_null())
      text += "         failed: " + TextAt(query, "problem") + '\n';
  }
  return text;
}

}  // namespace lacuna::cli
