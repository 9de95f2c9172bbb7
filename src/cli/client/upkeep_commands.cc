// verify, evict, unpin and accept-history.

#include <memory>
#include <string>

#include "cli/client/commands.h"
#include "cli/client/report.h"
#include "cli/command.h"

namespace lacuna::cli {
namespace {

struct UpkeepArguments {
  Reporter reporter;
  std::string name;  // Of a table or a pin.
};

struct EvictArguments {
  Reporter reporter;
  std::string table;
  bool all = false;
  bool superseded = false;
  uint64_t keep_bytes = 0;
};

std::string DescribeVerification(const Json& reply) {
  std::string text = std::format("Checked {} in {} of {}\n", SizeAt(reply, "bytes_checked"),
                                 Count(CountAt(reply, "chunks_checked"), "chunk"),
                                 Count(CountAt(reply, "files"), "file"));
  const uint64_t chunks = CountAt(reply, "damaged_chunks");
  const uint64_t files = CountAt(reply, "damaged_files");
  const uint64_t pages = CountAt(reply, "damaged_pages");
  if (reply.at("database_rebuilt") == true) {
    text += "The presence database was damaged, and has been started afresh\n";
  } else if (chunks + files + pages == 0) {
    text += "No damage\n";
  } else {
    text += std::format("Dropped {}, {} and {}; queries will fetch them again\n",
                        Count(chunks, "damaged chunk"), Count(files, "file"), Count(pages, "page"));
  }
  if (CountAt(reply, "bytes_reclaimed") > 0) {
    text += std::format("Reclaimed {}\n", SizeAt(reply, "bytes_reclaimed"));
  }
  return text;
}

std::string DescribeEviction(const Json& reply) {
  return std::format("Evicted {} chunks and freed {}; {} is still held\n",
                     CountAt(reply, "chunks_evicted"), SizeAt(reply, "bytes_freed"),
                     SizeAt(reply, "held_bytes"));
}

std::string DescribeUnpinning(const Json& reply) {
  return std::format("Unpinned '{}'; its chunks stay until they are evicted\n",
                     TextAt(reply, "pin"));
}

std::string DescribeAcceptance(const Json& reply) {
  if (reply.at("floor").is_null()) return "Accepted; the next latest version sets the floor\n";
  return std::format("Accepted; the floor is now {}\n", TextAt(reply, "floor"));
}

void AddVerify(CLI::App& app) {
  auto reporter = std::make_shared<Reporter>();
  reporter->AddOptions(AddCommand(app, "verify", "Check every held byte, and drop what is damaged",
                                  "lacuna verify", [reporter] {
                                    return reporter->Run("verify", Json::object(),
                                                         DescribeVerification, "Checking");
                                  }));
}

void AddEvict(CLI::App& app) {
  auto arguments = std::make_shared<EvictArguments>();
  CLI::App& command = AddCommand(
      app, "evict", "Free held chunks, other than pinned ones",
      "lacuna evict ticks\nlacuna evict --all --superseded\nlacuna evict --all --keep 50G",
      [arguments] {
        if (arguments->table.empty() && !arguments->all) throw CLI::RequiredError("TABLE or --all");
        const Json request = {{"table", arguments->table},
                              {"all", arguments->all},
                              {"superseded", arguments->superseded},
                              {"keep", arguments->keep_bytes}};
        return arguments->reporter.Run("evict", request, DescribeEviction);
      });
  command.add_option("TABLE", arguments->table, "One table");
  command.add_flag("--all", arguments->all, "Every table")->excludes("TABLE");
  command.add_flag("--superseded", arguments->superseded, "Only what no current version has");
  command
      .add_option("--keep", arguments->keep_bytes, "Stop, coldest first, at this much disk space")
      ->transform(AsSize());
  arguments->reporter.AddOptions(command);
}

void AddUnpin(CLI::App& app) {
  auto arguments = std::make_shared<UpkeepArguments>();
  CLI::App& command = AddCommand(app, "unpin", "Let the chunks of `fetch --pin` be evicted again",
                                 "lacuna unpin week", [arguments] {
                                   return arguments->reporter.Run(
                                       "unpin", {{"pin", arguments->name}}, DescribeUnpinning);
                                 });
  command.add_option("NAME", arguments->name, "As `lacuna status` lists it")->required();
  arguments->reporter.AddOptions(command);
}

void AddAcceptHistory(CLI::App& app) {
  auto arguments = std::make_shared<UpkeepArguments>();
  CLI::App& command = AddCommand(
      app, "accept-history", "Follow origins that have gone back in time, lowering the floor",
      "lacuna accept-history ticks\nlacuna accept-history    # after the floor itself was lost",
      [arguments] {
        return arguments->reporter.Run("accept-history", {{"table", arguments->name}},
                                       DescribeAcceptance);
      });
  command.add_option("TABLE", arguments->name, "The table whose latest is refused as stale");
  arguments->reporter.AddOptions(command);
}

}  // namespace

void AddUpkeepCommands(CLI::App& app) {
  AddVerify(app);
  AddEvict(app);
  AddUnpin(app);
  AddAcceptHistory(app);
}

}  // namespace lacuna::cli
