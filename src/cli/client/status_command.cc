#include <algorithm>
#include <fstream>
#include <memory>
#include <string>
#include <vector>

#include "cli/client/commands.h"
#include "cli/client/picture.h"
#include "cli/client/report.h"
#include "cli/client/result_output.h"
#include "cli/command.h"

namespace lacuna::cli {
namespace {

constexpr size_t kTablesDrawnMax = 3;
constexpr uint64_t kWidthWithoutTerminal = 100;

struct StatusArguments {
  Reporter reporter;
  std::string table;
  Path svg;
};

std::string DescribeStatus(const Json& status) {
  const Json& queries = status.at("queries");
  std::string text = std::format(
      "Held     {} in {} chunks, and {} of footers\n"
      "Disk     {} of a budget of {}\n"
      "Fetched  {} from origins, {} from peers, {} of metadata; {} carried over\n"
      "Queries  {} answered, {} missing, {} stale, {} failed, {} running\n",
      SizeAt(status, "held_bytes"), CountAt(status, "held_chunks"), SizeAt(status, "footer_bytes"),
      SizeAt(status, "disk_bytes"), SizeAt(status, "disk_budget"),
      SizeAt(status, "chunk_bytes_from_origins"), SizeAt(status, "chunk_bytes_from_peers"),
      SizeAt(status, "metadata_bytes_fetched"), SizeAt(status, "chunk_bytes_carried"),
      CountAt(queries, "answered"), CountAt(queries, "missing"), CountAt(queries, "stale"),
      CountAt(queries, "failed"), CountAt(queries, "running"));
  for (const Json& pin : status.at("pins")) {
    text += std::format("Pin      {}: {} in {} chunks, since {}\n", TextAt(pin, "name"),
                        SizeAt(pin, "bytes"), CountAt(pin, "chunks"), TextAt(pin, "made"));
    if (pin.value("incomplete", false)) {
      text += "         incomplete after damage, until the origins have supplied it again\n";
    }
    for (const Json& token : pin.value("versions", Json::array())) {
      text += std::format("         {}\n", Printable(token.get<std::string>()));
    }
  }
  for (const Json& table : status.at("tables")) {
    text += std::format("Table    {}: {} held", TextAt(table, "name"), SizeAt(table, "held_bytes"));
    if (!table.at("confirmed_age_seconds").is_null()) {
      text += std::format(", latest confirmed {} ago", SecondsAt(table, "confirmed_age_seconds"));
    }
    if (!table.at("floor").is_null()) text += "\n         floor " + TextAt(table, "floor");
    text += '\n';
  }
  text += DescribeFollowing(status);
  if (CountAt(status, "floor_damaged") > 0) {
    text +=
        "The version floor is lost, so latest is refused. See `lacuna accept-history --help`.\n";
  }
  return text;
}

// Those of which most is held come first.
std::vector<std::string> TablesToDraw(const Json& status) {
  auto tables = status.at("tables").get<std::vector<Json>>();
  std::ranges::stable_sort(tables, std::greater(),
                           [](const Json& table) { return CountAt(table, "held_bytes"); });
  std::vector<std::string> names;
  for (const Json& table : tables) {
    if (CountAt(table, "held_bytes") == 0 || names.size() == kTablesDrawnMax) break;
    names.push_back(table.at("name"));
  }
  return names;
}

Status WriteSvg(const StatusArguments& arguments) {
  const HostLink& link = arguments.reporter.link;
  std::string table = arguments.table;
  if (table.empty()) {
    LACUNA_ASSIGN(const Json status, link.Call("status", nullptr));
    const std::vector<std::string> tables = TablesToDraw(status);
    if (tables.empty()) {
      return Fail(Code::kNotFound, Reason::kNotHeld,
                  "this host holds nothing to draw; run a query first");
    }
    table = tables.front();
  }
  LACUNA_ASSIGN(const Json picture,
                link.Call("picture", {{"table", table}, {"width", kCellsForSvg}}));
  std::ofstream file(arguments.svg);
  file << DrawSvg(picture);
  file.close();  // Some file systems report a failed write only here.
  if (!file) return SystemError(errno, "write", arguments.svg);
  return {};
}

Status RunStatus(const StatusArguments& arguments) {
  if (!arguments.svg.empty()) return WriteSvg(arguments);
  std::vector<std::string> tables;
  LACUNA_TRY(arguments.reporter.Run("status", nullptr, [&](const Json& status) {
    tables = arguments.table.empty() ? TablesToDraw(status) : std::vector{arguments.table};
    return DescribeStatus(status);
  }));
  const uint64_t width = TerminalWidth() > 0 ? TerminalWidth() : kWidthWithoutTerminal;
  for (const std::string& table : tables) {
    const Result<Json> picture = arguments.reporter.link.Call(
        "picture", {{"table", table}, {"width", CellsForTerminal(width)}});
    if (picture.ok()) {
      std::cout << '\n' << DrawForTerminal(*picture);
    } else if (!arguments.table.empty() || picture.error().reason != Reason::kNotHeld) {
      return picture.error();
    }
  }
  return {};
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command =
      AddCommand(app, "status", "Show what this host holds, with a picture of its holes",
                 "lacuna status\nlacuna status ticks --svg mirror.svg\nlacuna status --json",
                 [arguments] { return RunStatus(*arguments); });
  command.add_option("TABLE", arguments->table,
                     "The table or version to draw (default: those of which most is held)");
  arguments->reporter.AddOptions(command);
  command.add_option("--svg", arguments->svg, "Write the picture to this file instead")
      ->type_name("FILE")
      ->excludes("--json");
}

}  // namespace lacuna::cli
