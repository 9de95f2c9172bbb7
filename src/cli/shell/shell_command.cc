#include <unistd.h>

#include <boost/algorithm/string/trim.hpp>
#include <cstdlib>
#include <iostream>
#include <memory>
#include <sstream>

#include "cli/client/snapshot.h"
#include "cli/command.h"
#include "cli/shell/line_editor.h"
#include "cli/shell/shell.h"
#include "cli/user_file.h"

namespace lacuna::cli {
namespace {

Status RunScript(Shell& shell) {
  LACUNA_ASSIGN(const std::string script, ReadSqlArgument("-"));
  std::istringstream lines(script);
  for (std::string line; !shell.has_quit() && std::getline(lines, line);)
    LACUNA_TRY(shell.Take(line + '\n'));
  return shell.Finish();
}

void Converse(Shell& shell) {
  const char* home = std::getenv("HOME");
  LineEditor editor(home == nullptr ? Path() : Path(home) / ".lacuna_history",
                    std::bind_front(&Shell::NamesFor, &shell));
  std::cout << "End each statement with a semicolon. Type .help for more.\n" << std::flush;
  std::string entry;
  while (!shell.has_quit()) {
    if (!shell.is_in_statement()) entry.clear();
    const auto line = editor.Read(shell.is_in_statement() ? "   ...> " : "lacuna> ");
    if (!line) return;
    if (line->empty()) shell.DropUnfinished();
    entry += *line;
    if (const Status status = shell.Take(*line); !status.ok()) PrintError(status.error());
    const std::string trimmed = boost::trim_copy(entry);
    if (!shell.is_in_statement() && !trimmed.empty()) editor.Remember(trimmed);
  }
}

Status RunShell(ShellOptions& options) {
  LACUNA_TRY(options.link.Call("status", nullptr));
  LACUNA_ASSIGN(options.at, WithSnapshot(options.at, options.link.socket()));
  Shell shell(options);
  if (::isatty(STDIN_FILENO) == 0) return RunScript(shell);
  Converse(shell);
  return {};
}

}  // namespace

void AddShellCommand(CLI::App& app) {
  auto options = std::make_shared<ShellOptions>();
  CLI::App& command = AddCommand(app, "shell", "Answer SQL at a prompt, or from a script",
                                 "lacuna shell\nlacuna shell --at close < study.sql",
                                 [options] { return RunShell(*options); });
  command.add_option("--at", options->at, "A version to read, as for query")
      ->type_name("VERSION")
      ->allow_extra_args(false);
  command.add_option("--time-zone", options->time_zone, "As in America/New_York (default: UTC)");
  options->link.AddSettings(command);
}

}  // namespace lacuna::cli
