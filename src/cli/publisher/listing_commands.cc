// `tables`, `log`, `files` and `schema`.
#include <iostream>

#include "base/text.h"
#include "cli/command.h"
#include "cli/publisher/listing_source.h"
#include "cli/publisher/output.h"
#include "format/column_zones.h"
#include "format/instant.h"

namespace lacuna::cli {
namespace {

using Rows = std::vector<std::vector<std::string>>;

struct Arguments {
  ListingSource source;
  std::string table;
  bool json = false;
  uint64_t limit = 20;
  bool all = false;
  FileSelection selection;
};

void Tell(const std::string& text) { std::cerr << std::format("lacuna: {}\n", Printable(text)); }

Status Print(const std::string& text) {
  if (std::cout << text << '\n' << std::flush) return {};
  return Fail(Code::kIo, Reason::kOutputFailed, "can't write to standard output");
}

// Empty for what an expired or lost version lacks.
std::string Commas(const Json& object, const char* key) {
  return object.contains(key) ? WithCommas(object.at(key)) : "";
}

std::string AgeOf(const Json& object) {
  const Json& age = object.at("confirmed_age_seconds");
  if (age.is_null()) return "never";
  const std::chrono::duration<double> seconds(age.get<double>());
  return FormatDuration(std::chrono::duration_cast<Duration>(seconds)) + " ago";
}

void TellIfOffline(const Json& reply) {
  if (!reply.value("offline", false)) return;
  Tell("no origin answers, so this is only what the host knows" +
       (reply.contains("confirmed_age_seconds") ? "; last confirmed: " + AgeOf(reply) : ""));
}

// It names that very version when it is given to --at.
std::string ExactTimeOf(const Json& version) {
  return format::FormatInstant(version.at("time_ms"));
}

Status RunTables(const Arguments& arguments) {
  LACUNA_ASSIGN(const Json reply, arguments.source.Tables());
  TellIfOffline(reply);
  const Json& tables = reply.at("tables");
  for (const Json& head : tables) {
    if (!head.contains("problem")) continue;
    Tell(std::format("table {} can't be read: {}", head.value("table", ""),
                     head.value("problem", "")));
  }
  if (arguments.json) return Print(JsonText(tables));
  if (tables.empty()) {
    Tell("there are no tables yet; make one with `lacuna publish TABLE PATH`");
    return {};
  }
  const bool offline = reply.value("offline", false);
  Rows rows = {{"TABLE", "VERSION", "FILES", "ROWS", "SIZE", "COLUMNS", "PUBLISHED",
                offline ? "CONFIRMED" : ""}};
  for (const Json& head : tables) {
    rows.push_back({head.at("table"), head.at("number").dump(), Commas(head, "files"),
                    Commas(head, "rows"),
                    head.contains("bytes") ? FormatSize(head.at("bytes")) : "",
                    head.contains("columns") ? head.at("columns").dump() : "", ExactTimeOf(head),
                    offline ? AgeOf(head) : ""});
  }
  return Print(LayOut(rows, "lrrrrrll"));
}

std::string StateOf(const Json& version) {
  if (version.at("dropped") == true) return "dropped";
  if (version.at("expired") == true) return "expired";
  std::string state = version.at("kept") == true ? "kept" : "";
  for (const std::string tag : version.at("tags")) state += (state.empty() ? "" : ",") + tag;
  return state;
}

Status RunLog(const Arguments& arguments) {
  LACUNA_ASSIGN(const Json reply,
                arguments.source.Log(arguments.table, arguments.all ? 0 : arguments.limit));
  TellIfOffline(reply);
  const Json& versions = reply.at("versions");
  Rows rows = {{"TIME", "OPERATION", "FILES", "ROWS", "PUBLISHER", "STATE", "TOKEN"}};
  for (const Json& version : versions) {
    std::string operation = version.at("operation");
    const Json remarks = version.value("remarks", Json::object());
    for (const auto& [key, value] : remarks.items()) {
      operation += std::format(", {} {}", key, value.get<std::string>());
    }
    rows.push_back({ExactTimeOf(version), operation, Commas(version, "files"),
                    Commas(version, "rows"), version.at("publisher"), StateOf(version),
                    version.at("token")});
  }
  LACUNA_TRY(Print(arguments.json ? JsonText(versions) : LayOut(rows, "llrrlll")));
  const uint64_t older = versions.back().at("number").get<uint64_t>() - 1;
  if (older > 0 && !arguments.all && !reply.value("offline", false)) {
    Tell(std::format("add --all for {}", Count(older, "older version")));
  }
  return {};
}

Status RunFiles(const Arguments& arguments) {
  LACUNA_ASSIGN(const Json reply, arguments.source.Files(arguments.table, arguments.selection));
  TellIfOffline(reply);
  if (arguments.json) return Print(JsonText(reply));
  // Such a list is given to --remove-list, which would take the other rows of a merged file too.
  for (const Json& file : reply.at("files")) {
    const std::string name = file.at("name");
    if (!arguments.selection.names_only || name.starts_with(arguments.selection.prefix)) continue;
    return Fail(
        Code::kConflict, Reason::kFileCompacted,
        "rows of {0} were merged into '{1}', which may have others too. To take out a folder, "
        "give it to --remove with --split-compacted. To see the files, leave out --names",
        Printable(arguments.selection.prefix), name);
  }
  Rows rows = {{"ROWS", "ROW GROUPS", "SIZE", "NAME"}};
  for (const Json& file : reply.at("files")) {
    if (arguments.selection.names_only) {
      std::cout << file.at("name").get<std::string>() << '\n';  // Names have no control characters.
    } else {
      rows.push_back({Commas(file, "rows"), Commas(file, "row_groups"),
                      FormatSize(file.at("bytes")), file.at("name")});
    }
  }
  if (rows.size() > 1) {
    LACUNA_TRY(Print(LayOut(rows, "rrrl")));
  }
  Tell(std::format("{} of {} in {}", WithCommas(reply.at("files").size()),
                   Count(reply.at("files_in_version"), "file"),
                   reply.at("token").get<std::string>()));
  return {};
}

Status RunSchema(const Arguments& arguments) {
  LACUNA_ASSIGN(const Json reply,
                arguments.source.Schema(arguments.table, arguments.selection.version));
  TellIfOffline(reply);
  if (arguments.json) return Print(JsonText(reply));
  Rows rows = {{"COLUMN", "TYPE", "SINCE", ""}};
  for (const Json& column : reply.at("columns")) {
    std::string remark = column.at("partition") == true ? "from folders" : "";
    for (const std::string former : column.at("former_names")) {
      remark += std::format("{}was {}", remark.empty() ? "" : ", ", former);
    }
    for (const Json& place : column.value("time_zones", Json::array())) {
      remark += std::format("{}in {}", remark.empty() ? "" : ", ",
                            Printable(place.at("zone").get<std::string>()));
    }
    rows.push_back({column.at("name"), column.at("type"), column.at("since").dump(), remark});
  }
  LACUNA_TRY(Print(LayOut(rows, "llrl")));
  for (const std::string name : reply.at("dropped")) Tell("dropped: " + name);
  for (const auto& [key, value] : reply.at("properties").items()) {
    // `lacuna channels`, `live` and `log` show these in words.
    if (key.starts_with("channel") || key == "live" || key.starts_with("sync.")) continue;
    if (key.starts_with(format::kZonePropertyPrefix)) continue;  // The list above has these.
    Tell(key + ": " + value.get<std::string>());
  }
  return {};
}

struct Listing {
  CLI::App& command;
  Arguments& arguments;
};

Listing AddListing(CLI::App& app, const std::string& name, const std::string& summary,
                   const std::string& examples, Status (*run)(const Arguments&)) {
  auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      AddCommand(app, name, summary, examples, [arguments, run] { return run(*arguments); });
  if (run != RunTables) {
    command.add_option("TABLE", arguments->table, "The table's name")->required();
  }
  command.add_flag("--json", arguments->json, "Print the result as JSON");
  arguments->source.AddSettings(command);
  return {command, *arguments};
}

void AddLog(CLI::App& app) {
  const auto [command, arguments] =
      AddListing(app, "log", "List a table's versions, newest first",
                 "lacuna log ticks\nlacuna log ticks --all --json", RunLog);
  CLI::Option* limit = command.add_option("-n,--limit", arguments.limit, "How many to show")
                           ->capture_default_str()
                           ->check(CLI::Range(1, 1'000'000'000));
  command.add_flag("--all", arguments.all, "Show them all")->excludes(limit);
}

void AddFiles(CLI::App& app) {
  const auto [command, arguments] =
      AddListing(app, "files", "List the files of a version",
                 "lacuna files ticks\n"
                 "lacuna files ticks --at 41 --names --where \"ts::DATE = '2027-01-05'\" > old.txt",
                 RunFiles);
  AddVersionOption(command, arguments.selection.version);
  AddFileFilterOptions(command, arguments.selection);
  command.add_flag("--names", arguments.selection.names_only, "Print only names, one a line")
      ->excludes("--json");
}

void AddSchema(CLI::App& app) {
  const auto [command, arguments] =
      AddListing(app, "schema", "List the columns of a version",
                 "lacuna schema ticks\nlacuna schema ticks --at 41 --json", RunSchema);
  AddVersionOption(command, arguments.selection.version);
}

}  // namespace

void AddListingCommands(CLI::App& app) {
  AddListing(app, "tables", "List the tables that you may read",
             "lacuna tables\nlacuna tables --json", RunTables);
  AddLog(app);
  AddFiles(app);
  AddSchema(app);
}

}  // namespace lacuna::cli
