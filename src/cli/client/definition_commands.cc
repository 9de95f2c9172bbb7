// define, undefine and definitions.

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <memory>
#include <string>
#include <vector>

#include "cli/client/commands.h"
#include "cli/client/report.h"
#include "cli/client/result_output.h"
#include "cli/command.h"
#include "cli/user_file.h"

namespace lacuna::cli {
namespace {

struct DefinitionArguments {
  Reporter reporter;
  std::vector<Path> files;
  std::string hash;
};

std::string DescribeDefinitions(const Json& reply) {
  size_t width = 0;
  for (const Json& one : reply.at("definitions"))
    width = std::max(width, TextAt(one, "name").size());
  std::string text;
  for (const Json& one : reply.at("definitions")) {
    text += std::format("{:{}}  {:5}  {:6}  {}, line {}\n", TextAt(one, "name"), width,
                        TextAt(one, "kind"), one.at("own") == true ? "yours" : "team's",
                        TextAt(one, "file"), CountAt(one, "line"));
  }
  return text.empty() ? "There are no definitions. `lacuna define FILE` adds your own.\n" : text;
}

Result<std::string> ReadSql(const Path& file) {
  LACUNA_ASSIGN(const std::string bytes, ReadUserFile(file));
  std::string text = DecodeTextFile(bytes);
  const std::string valid = boost::locale::conv::utf_to_utf<char>(text);
  if (valid == text) return text;
  const auto bad = std::ranges::mismatch(valid, text).in1;
  return Fail(Code::kInvalid, Reason::kBadSql,
              "{}, line {}: this is not UTF-8; save the file as UTF-8", file.string(),
              1 + std::count(valid.begin(), bad, '\n'));
}

Status RunDefine(const DefinitionArguments& arguments) {
  std::vector<std::string> names;
  for (const Path& file : arguments.files) {
    names.push_back(file.filename());
    if (std::ranges::count(names, names.back()) == 1) continue;
    return Fail(Code::kInvalid, Reason::kBadRequest,
                "two files are named {}, so one would replace the other; rename one", names.back());
  }
  for (const Path& file : arguments.files) {
    LACUNA_ASSIGN(const std::string sql, ReadSql(file));
    const Json request = {{"name", file.filename().native()}, {"sql", sql}};
    LACUNA_TRY(arguments.reporter.Run("define", request, DescribeDefinitions));
  }
  return {};
}

Status RunUndefine(const DefinitionArguments& arguments) {
  for (const Path& file : arguments.files) {
    LACUNA_TRY(arguments.reporter.Run(
        "undefine", {{"name", file.filename().native()}},
        [](const Json& reply) { return std::format("Removed {}\n", TextAt(reply, "name")); }));
  }
  return {};
}

Status RunDefinitions(const DefinitionArguments& arguments) {
  if (!arguments.hash.empty()) {
    return arguments.reporter.Run("definitions", {{"hash", arguments.hash}}, [](const Json& reply) {
      const std::string sql = reply.at("sql");
      return TerminalWidth() > 0 ? PrintableLines(sql) : sql;
    });
  }
  LACUNA_ASSIGN(const Json reply, arguments.reporter.link.Call("definitions", Json::object()));
  std::cout << (arguments.reporter.json ? host::Dump(reply, 2) + '\n' : DescribeDefinitions(reply))
            << std::flush;
  std::string problems;
  for (const std::string problem : reply.at("problems"))
    problems += (problems.empty() ? "" : "\n") + problem;
  return problems.empty() ? Status() : Error{Code::kInvalid, Reason::kBadSql, problems};
}

}  // namespace

void AddDefinitionCommands(CLI::App& app) {
  auto arguments = std::make_shared<DefinitionArguments>();
  CLI::App& define =
      AddCommand(app, "define", "Give this host a file of your own views and macros, or update one",
                 "lacuna define prices.sql", [arguments] { return RunDefine(*arguments); });
  define.add_option("FILE", arguments->files, "SQL with CREATE VIEW and CREATE MACRO")->required();
  CLI::App& undefine =
      AddCommand(app, "undefine", "Remove a file that `lacuna define` gave the host",
                 "lacuna undefine prices.sql", [arguments] { return RunUndefine(*arguments); });
  undefine.add_option("FILE", arguments->files, "As `lacuna definitions` lists it")->required();
  CLI::App& list = AddCommand(app, "definitions",
                              "List and check your views and macros, or print those of an answer",
                              "lacuna definitions\nlacuna definitions \"$HASH\" > used.sql",
                              [arguments] { return RunDefinitions(*arguments); });
  list.add_option("HASH", arguments->hash, "As an answer named it");
  for (CLI::App* command : {&define, &undefine, &list}) arguments->reporter.AddOptions(*command);
}

}  // namespace lacuna::cli
