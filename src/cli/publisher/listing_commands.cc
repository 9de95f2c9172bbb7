// `tables`, `log`, `files` and `schema`.
#include <iostream>

#include "base/text.h"
#include "cli/command.h"
#include "cli/publisher/output.h"
#include "cli/tier_options.h"

namespace lacuna::cli {
namespace {

using Rows = std::vector<std::vector<std::string>>;

struct TablesArguments {
  ConnectionSettings connection;
  bool json = false;
};

struct LogArguments : TableArguments {
  uint64_t limit = 20;
  bool all = false;
};

struct FilesArguments : TableArguments {
  FileSelection selection;
  bool names_only = false;
};

struct SchemaArguments : TableArguments {
  std::string version;
};

Json SnapshotJson(const net::Version& version, const format::Root& root) {
  const format::Summary& total = root.tree.summary;
  Json json = VersionJson(version);
  json.update({{"files", total.files},
               {"row_groups", total.row_groups},
               {"rows", total.rows},
               {"bytes", total.bytes},
               {"columns", root.columns.size()},
               {"files_added", root.files_added},
               {"files_removed", root.files_removed},
               {"remarks", root.remarks}});
  return json;
}

std::string TimeOf(const net::Version& version) { return FormatWallMicros(version.time_ms * 1000); }

Status RunTables(const TablesArguments& arguments) {
  LACUNA_ASSIGN(const net::TierOptions options, LoadTierOptions(arguments.connection));
  net::Tier tier(options);
  LACUNA_ASSIGN(const net::TableList tables, tier.Tables());
  Json json = Json::array();
  Rows rows = {{"TABLE", "VERSION", "FILES", "ROWS", "SIZE", "COLUMNS", "PUBLISHED"}};
  for (const net::Version& head : tables.heads) {
    LACUNA_ASSIGN(const auto snapshot, publish::Table(tier, head.token.table, "").Open(head));
    const format::Summary& total = snapshot.root.tree.summary;
    json.push_back(SnapshotJson(head, snapshot.root));
    rows.push_back({head.token.table, std::to_string(head.token.number), WithCommas(total.files),
                    WithCommas(total.rows), FormatSize(total.bytes),
                    std::to_string(snapshot.root.columns.size()), TimeOf(head)});
  }
  if (!arguments.json && tables.heads.empty()) {
    std::cerr << "lacuna: there are no tables yet; make one with `lacuna publish TABLE PATH`\n";
    return {};
  }
  std::cout << (arguments.json ? JsonText(json) : LayOut(rows, "lrrrrrl")) << '\n';
  return {};
}

Status RunLog(Session& session, const LogArguments& arguments) {
  publish::Table& table = session.table();
  LACUNA_ASSIGN(const net::Version head, table.Resolve(""));
  const uint64_t count = arguments.all ? head.token.number : arguments.limit;
  LACUNA_ASSIGN(const auto versions,
                table.tier().History(table.name(), {head.token.number, count}));
  std::vector<format::Token> readable;
  for (const net::Version& version : versions) {
    if (!version.expired) readable.push_back(version.token);
  }
  LACUNA_ASSIGN(const std::vector<format::Root> roots, table.Roots(readable));
  Json json = Json::array();
  Rows rows = {{"TIME", "OPERATION", "FILES", "ROWS", "PUBLISHER", "STATE", "TOKEN"}};
  auto root = roots.begin();
  for (const net::Version& version : versions) {
    rows.push_back({TimeOf(version), version.operation, "", "", version.publisher, "expired",
                    version.token.ToString()});
    json.push_back(version.expired ? VersionJson(version) : SnapshotJson(version, *root));
    if (version.expired) continue;
    rows.back()[2] = WithCommas(root->tree.summary.files);
    rows.back()[3] = WithCommas(root->tree.summary.rows);
    for (const auto& [key, value] : root->remarks)
      rows.back()[1] += std::format(", {} {}", key, value);
    rows.back()[5] = version.kept ? "kept" : "";
    ++root;
  }
  LACUNA_TRY(session.Print(arguments.json ? JsonText(json) : LayOut(rows, "llrrlll")));
  if (versions.size() < head.token.number) {
    session.Tell(std::format("add --all for {}",
                             Count(head.token.number - versions.size(), "older version")));
  }
  return {};
}

Json FileJson(const format::FileEntry& file) {
  Json partition = Json::object();
  for (const format::PartitionValue& value : file.partition) {
    partition[value.column] = value.text ? Json(*value.text) : Json();
  }
  return {{"name", file.name},     {"id", file.id.Hex()},
          {"rows", file.rows},     {"row_groups", file.row_groups},
          {"bytes", file.size},    {"footer_bytes", file.footer_size},
          {"partition", partition}};
}

Status RunFiles(Session& session, const FilesArguments& arguments) {
  LACUNA_ASSIGN(const publish::Snapshot snapshot,
                session.table().Open(arguments.selection.version));
  LACUNA_ASSIGN(const auto files, session.Select(snapshot.root, arguments.selection));
  const std::string token = snapshot.version.token.ToString();
  if (arguments.json) {
    Json list = Json::array();
    for (const format::FileEntry& file : files) list.push_back(FileJson(file));
    return session.Print(JsonText({{"token", token}, {"files", std::move(list)}}));
  }
  Rows rows = {{"ROWS", "ROW GROUPS", "SIZE", "NAME"}};
  for (const format::FileEntry& file : files) {
    if (arguments.names_only) {
      std::cout << file.name << '\n';  // Names have no control characters.
    } else {
      rows.push_back(
          {WithCommas(file.rows), WithCommas(file.row_groups), FormatSize(file.size), file.name});
    }
  }
  if (rows.size() > 1) {
    LACUNA_TRY(session.Print(LayOut(rows, "rrrl")));
  }
  session.Tell(std::format("{} of {} in {}", WithCommas(files.size()),
                           Count(snapshot.root.tree.summary.files, "file"), token));
  return {};
}

Status RunSchema(Session& session, const SchemaArguments& arguments) {
  LACUNA_ASSIGN(const publish::Snapshot snapshot, session.table().Open(arguments.version));
  Json columns = Json::array();
  Rows rows = {{"COLUMN", "TYPE", "SINCE", ""}};
  for (const format::Column& column : snapshot.root.columns) {
    std::string remark = column.partition ? "from folders" : "";
    std::vector<std::string> former;
    for (const format::StoredColumnName& stored : column.stored_names) {
      if (format::SameColumnName(stored.name, column.name)) continue;
      former.push_back(stored.name);
      remark += std::format("{}was {}", remark.empty() ? "" : ", ", stored.name);
    }
    columns.push_back({{"name", column.name},
                       {"type", column.type},
                       {"since", column.added_at},
                       {"partition", column.partition},
                       {"former_names", former}});
    rows.push_back({column.name, column.type, std::to_string(column.added_at), remark});
  }
  const format::Root& root = snapshot.root;
  if (arguments.json) {
    return session.Print(JsonText({{"token", snapshot.version.token.ToString()},
                                   {"columns", columns},
                                   {"dropped", root.dropped_columns},
                                   {"properties", root.properties}}));
  }
  LACUNA_TRY(session.Print(LayOut(rows, "llrl")));
  for (const std::string& name : root.dropped_columns) session.Tell("dropped: " + name);
  for (const auto& [key, value] : root.properties) session.Tell(key + ": " + value);
  return {};
}

void AddTables(CLI::App& app) {
  auto arguments = std::make_shared<TablesArguments>();
  CLI::App& command = AddCommand(app, "tables", "List the tables that this certificate may read",
                                 "lacuna tables\nlacuna tables --json",
                                 [arguments] { return RunTables(*arguments); });
  command.add_flag("--json", arguments->json, "Print the result as JSON");
  AddConnectionSettings(command, arguments->connection);
}

void AddLog(CLI::App& app) {
  auto arguments = std::make_shared<LogArguments>();
  CLI::App& command =
      AddTableCommand(app, "log", "List a table's versions, newest first",
                      "lacuna log ticks\nlacuna log ticks --all --json", *arguments,
                      [arguments](Session& session) { return RunLog(session, *arguments); });
  CLI::Option* limit = command.add_option("-n,--limit", arguments->limit, "How many to show")
                           ->capture_default_str()
                           ->check(CLI::Range(1, 1'000'000'000));
  command.add_flag("--all", arguments->all, "Show them all")->excludes(limit);
}

void AddFiles(CLI::App& app) {
  auto arguments = std::make_shared<FilesArguments>();
  CLI::App& command = AddTableCommand(
      app, "files", "List the files of a version",
      "lacuna files ticks\n"
      "lacuna files ticks --at 41 --names --where \"ts::DATE = '2027-01-05'\" > old.txt",
      *arguments, [arguments](Session& session) { return RunFiles(session, *arguments); });
  AddVersionOption(command, arguments->selection.version);
  AddFileFilterOptions(command, arguments->selection);
  command.add_flag("--names", arguments->names_only, "Print only names, one a line")
      ->excludes("--json");
}

void AddSchema(CLI::App& app) {
  auto arguments = std::make_shared<SchemaArguments>();
  CLI::App& command =
      AddTableCommand(app, "schema", "List the columns of a version",
                      "lacuna schema ticks\nlacuna schema ticks --at 41 --json", *arguments,
                      [arguments](Session& session) { return RunSchema(session, *arguments); });
  AddVersionOption(command, arguments->version);
}

}  // namespace

void AddListingCommands(CLI::App& app) {
  AddTables(app);
  AddLog(app);
  AddFiles(app);
  AddSchema(app);
}

}  // namespace lacuna::cli
