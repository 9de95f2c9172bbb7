#include "cli/command.h"

#include <malloc.h>

#include <csignal>
#include <iostream>
#include <thread>

#include "base/text.h"
#include "cli/config_file.h"
#include "cli/standard_output.h"

namespace {

// As in $HOME, cache-${USER}, data-$USER, %TEMP%, ~ and ~alice.
bool IsForShell(const std::string& name) {
  if (name.size() > 2 && name.starts_with('%') && name.ends_with('%')) return true;
  if (name.starts_with('~')) return name.find('.') == name.npos;
  const size_t dollar = name.find('$');
  if (dollar == name.npos || dollar + 1 == name.size()) return false;
  const char next = name[dollar + 1];
  return dollar == 0 || next == '{' || (next >= 'A' && next <= 'Z');
}

// Or else it would be made, under that very name.
void RefuseUnexpanded(const lacuna::Path& path) {
  lacuna::Path start;
  for (const lacuna::Path& name : path) {
    start /= name;
    if (!IsForShell(name) || lacuna::PosixFileSystem().Stat(start).ok()) continue;
    throw CLI::ValidationError(std::format(
        "'{}' does not exist, and is not expanded here; write the path in full, or in a config "
        "file start it with ~/",
        lacuna::Printable(name.native())));
  }
}

// CLI11 takes a value of the form [[aabb]] for [ab], so that is how one in brackets must reach it.
std::string WithBracketsEscaped(std::string_view argument) {
  const size_t start = argument.starts_with("--") ? argument.find('=') + 1 : 0;
  const std::string_view value = argument.substr(start);
  if (!value.starts_with("[[") || !value.ends_with("]]")) return std::string(argument);
  std::string escaped(argument.substr(0, start));
  for (const char c : value) escaped.append(2, c);
  return escaped;
}

}  // namespace

template <>
bool CLI::detail::lexical_cast<lacuna::Path>(const std::string& input, lacuna::Path& output) {
  output = lacuna::cli::LocalPath(input);
  RefuseUnexpanded(output);
  return true;
}

namespace lacuna::cli {
namespace {

int ExitCode(Code code) {
  switch (code) {
    case Code::kMissing:
      return kExitMissing;
    case Code::kStale:
      return kExitStale;
    case Code::kCancelled:
      return kExitInterrupted;
    default:
      return kExitError;
  }
}

// Ends the command by the exception that CLI11 uses to carry an exit code.
void ExitOnError(const Status& status) {
  if (status.ok()) return;
  const Error& error = status.error();
  PrintError(error);
  throw CLI::RuntimeError(ExitCode(error.code));
}

std::string Unknown(const CLI::App& command, const std::string& word) {
  if (command.get_require_subcommand_min() == 0 && !word.starts_with('-')) {
    return std::format("'{}' is one argument too many; put SQL or a path with spaces in quotes",
                       word);
  }
  std::vector<std::string> names;
  for (const CLI::App* child : command.get_subcommands({})) names.push_back(child->get_name());
  for (const CLI::Option* option : command.get_options()) names.push_back(option->get_name());
  return std::format("'{}' is not a command or option here{}", word, DidYouMean(word, names));
}

// What is wrong with the arguments. For a bare `lacuna` or `lacuna cert`, it is the help.
std::string UsageError(const CLI::App& app, const CLI::ParseError& error) {
  const CLI::App* command = &app;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  const bool is_group = command->get_require_subcommand_min() > 0;
  const std::vector<std::string> unknown = app.remaining(true);
  if (is_group && (unknown.empty() || unknown.front() == "help")) return app.help();
  const std::string complaint = unknown.empty() ? error.what() : Unknown(*command, unknown.front());
  return std::format("lacuna: usage: {}\nAdd --help for the commands and options.\n",
                     Printable(complaint));
}

// It is most likely a shell variable that is not set, and must not pass for the default.
void RefuseEmptyValues(const CLI::App& command) {
  for (const CLI::Option* option : command.get_options()) {
    if (std::ranges::count(option->results(), "") > 0 &&
        !option->get_type_name().ends_with(kOrEmpty))
      throw CLI::ValidationError(option->get_name(), "must not be empty");
  }
}

Status RunWithConfig(const Path& file, CLI::App& command, const std::function<Status()>& run) {
  if (!file.empty()) LACUNA_TRY(ApplyConfigFile(file, command));
  Status status = run();
  if (status.ok() || status.error().reason != Reason::kSettingMissing || file.empty()) {
    return status;
  }
  // It may be another role's file, found in a default place.
  return WithContext(file.string(), status.error());
}

}  // namespace

CLI::App& AddPlainCommand(CLI::App& parent, const std::string& name, const std::string& summary,
                          const std::string& examples, std::function<Status()> run) {
  return *parent.add_subcommand(name, summary)
              ->footer("Examples:\n" + examples)
              ->callback([&parent, name, run = std::move(run)] {
                RefuseEmptyValues(*parent.get_subcommand(name));
                ExitOnError(run());
              });
}

CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& summary,
                     const std::string& examples, std::function<Status()> run) {
  auto config = std::make_shared<Path>();
  CLI::App& command = AddPlainCommand(
      parent, name, summary, examples, [&parent, name, config, run = std::move(run)] {
        return RunWithConfig(config->empty() ? DefaultConfigFile() : *config,
                             *parent.get_subcommand(name), run);
      });
  command
      .add_option(
          "--config", *config,
          "Config file (default: ~/.config/lacuna/config.toml, then /etc/lacuna/config.toml)")
      ->type_name("FILE")
      ->envname("LACUNA_CONFIG");
  return command;
}

CLI::App& CommandGroup(CLI::App& parent, const std::string& name, const std::string& summary) {
  if (CLI::App* group = parent.get_subcommand_no_throw(name)) return *group;
  return *parent.add_subcommand(name, summary)->require_subcommand(1);
}

CLI::Option* Setting(CLI::App& command, const std::string& name, Path& value,
                     const std::string& help) {
  return Setting<Path>(command, name, value, help)->type_name(kPathType);
}

CLI::Option* Setting(CLI::App& command, const std::string& name, Duration& value,
                     const std::string& help) {
  return DurationOption(command, "--" + name, value, help)->group(kSettingsGroup);
}

Path LocalPath(const std::string& text) {
  // One slash is enough, since programs that tidy paths make that of two.
  const size_t end =
      text.find_first_not_of("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789+.-");
  if (end == 0 || end == std::string::npos || text.compare(end, 2, ":/") != 0) return text;
  // The rest may hold a password.
  throw CLI::ValidationError(
      std::format("an address that starts with {0}:// can't be used here; give a path on this "
                  "machine (for a folder named {0}:, start with ./)",
                  text.substr(0, end)));
}

CLI::Option* DurationOption(CLI::App& command, const std::string& flag, Duration& value,
                            const std::string& help) {
  return DurationOption(command, flag, [&value](Duration given) { value = given; }, help);
}

CLI::Option* DurationOption(CLI::App& command, const std::string& flag,
                            std::function<void(Duration)> take, const std::string& help) {
  const auto store = [take = std::move(take), flag](const std::string& text) {
    const Result<Duration> parsed = ParseDuration(text);
    if (!parsed.ok()) throw CLI::ValidationError(flag, parsed.error().message);
    take(*parsed);
  };
  return command.add_option_function<std::string>(flag, store, help)->type_name("TIME");
}

CLI::Validator AsSize() {
  const auto convert = [](std::string& text) -> std::string {
    const Result<uint64_t> parsed = ParseSize(text);
    if (!parsed.ok()) return parsed.error().message;
    text = std::to_string(*parsed);
    return "";
  };
  return {convert, "SIZE"};
}

Status RequireSetting(bool present, const std::string& name) {
  if (present) return {};
  return Fail(Code::kInvalid, Reason::kSettingMissing,
              "'{}' is not set; pass --{}, or name a config file with --config or LACUNA_CONFIG",
              ConfigKey(name), name);
}

std::stop_token StopOnSignal() {
  static const std::stop_token token = [] {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGINT);
    sigaddset(&signals, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    const std::stop_source source;
    std::thread([signals, source] {
      int signal = 0;
      sigwait(&signals, &signal);
      source.request_stop();
      sigwait(&signals, &signal);
      std::_Exit(kExitInterrupted);
    }).detach();
    return source.get_token();
  }();
  return token;
}

void WaitUntilStopped(const std::stop_token& stop, Duration trim_interval) {
  // Each of malloc's arenas keeps the most that its threads ever needed at once. Threads take turns
  // at all kinds of work, so a daemon would creep up to that peak in every arena.
  while (SleepFor(trim_interval, stop)) ::malloc_trim(0);
}

void PrintError(const Error& error) {
  std::string label = "error";
  if (error.code == Code::kMissing) {
    label = std::format("refused as missing ({})", error.reason.name());
  }
  if (error.code == Code::kStale) label = std::format("refused as stale ({})", error.reason.name());
  std::cerr << std::format("lacuna: {}: {}\n", label, PrintableLines(error.message));
}

int RunProgram(CLI::App& app, int argc, char** argv) {
  ReserveStandardStreams();
  // A closed socket or pipe must be an error for the code that writes to it.
  std::signal(SIGPIPE, SIG_IGN);
  // So must a file that passes the limit of `ulimit -f`.
  std::signal(SIGXFSZ, SIG_IGN);
  // A launcher may have left it ignored, and no child's exit status could then be read.
  std::signal(SIGCHLD, SIG_DFL);
  app.require_subcommand(1);
  app.set_version_flag("--version", "lacuna " LACUNA_VERSION);
  app.get_formatter()->enable_footer_formatting(false);
  try {
    std::vector<std::string> last_first;
    bool in_options = true;
    for (const std::string_view word : std::span(argv, argc).subspan(1)) {
      in_options = in_options && word != "--";
      // CLI11 takes `--flag=` for `--flag`, and so the next word for its value.
      if (in_options && word.starts_with("--") && word.find('=') == word.size() - 1) {
        last_first.emplace_back(word.substr(0, word.size() - 1));
        last_first.emplace_back();
      } else {
        last_first.push_back(WithBracketsEscaped(word));
      }
    }
    std::ranges::reverse(last_first);
    app.parse(std::move(last_first));
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() != 0) {
      std::cerr << UsageError(app, error);
      return kExitUsage;
    }
    app.exit(error);  // Prints the help or the version.
  }
  if (const Status stored = ConfirmStandardOutput(); !stored.ok()) {
    PrintError(WithContext("the command has run, but its output is lost", stored.error()));
    return kExitError;
  }
  return 0;
}

}  // namespace lacuna::cli
