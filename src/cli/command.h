// What every command is built from. A command keeps its arguments in a shared struct:
//
//   auto arguments = std::make_shared<Arguments>();
//   CLI::App& command = AddCommand(app, "log", "List a table's versions", "lacuna log ticks",
//                                  [arguments] { return RunLog(*arguments); });
//   command.add_option("TABLE", arguments->table)->required();
//   Setting(command, "disk-budget", arguments->disk_budget_bytes, "...")->transform(AsSize());
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <stop_token>
#include <string>

#include "base/clock.h"
#include "base/file.h"
#include "base/result.h"

// Every option that is read into a Path refuses a URL, which would pass for a relative path.
template <>
bool CLI::detail::lexical_cast<lacuna::Path>(const std::string& input, lacuna::Path& output);

namespace lacuna::cli {

inline constexpr int kExitError = 1;
inline constexpr int kExitUsage = 2;
inline constexpr int kExitMissing = 3;
inline constexpr int kExitStale = 4;
inline constexpr int kExitInterrupted = 130;

// The help group of the options that are also config keys.
inline constexpr const char* kSettingsGroup = "Settings (also config keys, with _ for -)";

// Ends the type name of an option whose value may be empty. No other's may, on the command line.
inline constexpr const char* kOrEmpty = "|''";

// Adds a command with --config. Settings that no flag gave are read from the config file before
// `run` is called. Its error goes to standard error and decides the exit code. `examples` has one
// command line per line.
CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& summary,
                     const std::string& examples, std::function<Status()> run);

// The same, for a command that has no settings and so reads no config file.
CLI::App& AddPlainCommand(CLI::App& parent, const std::string& name, const std::string& summary,
                          const std::string& examples, std::function<Status()> run);

// The command that groups others, such as `cluster`; made on first use.
CLI::App& CommandGroup(CLI::App& parent, const std::string& name, const std::string& summary);

// Adds --`name`, which is also a config key. Settings can't be ->required(): use RequireSetting.
template <typename T>
CLI::Option* Setting(CLI::App& command, const std::string& name, T& value,
                     const std::string& help) {
  return command.add_option("--" + name, value, help)->group(kSettingsGroup);
}
// In a config file, a relative path starts from the file's folder.
CLI::Option* Setting(CLI::App& command, const std::string& name, Path& value,
                     const std::string& help);
CLI::Option* Setting(CLI::App& command, const std::string& name, Duration& value,
                     const std::string& help);

// Throws CLI::ValidationError if the text is a URL.
Path LocalPath(const std::string& text);

// An option that takes a length of time, as in "90s".
CLI::Option* DurationOption(CLI::App& command, const std::string& flag, Duration& value,
                            const std::string& help);
CLI::Option* DurationOption(CLI::App& command, const std::string& flag,
                            std::function<void(Duration)> take, const std::string& help);
// For ->transform() on an integer option that takes a size, as in "1.5 TiB".
CLI::Validator AsSize();

// An error that says how to give the setting, unless it is `present`.
Status RequireSetting(bool present, const std::string& name);

// Stops on the first SIGINT or SIGTERM; a second one ends the process. Call it before any thread
// starts.
std::stop_token StopOnSignal();
// For a daemon's main thread. Meanwhile it gives freed memory back to the system now and then.
void WaitUntilStopped(const std::stop_token& stop,
                      Duration trim_interval = std::chrono::minutes(1));

// To standard error.
void PrintError(const Error& error);

// Parses the command line, runs the command and returns the exit code.
int RunProgram(CLI::App& app, int argc, char** argv);

}  // namespace lacuna::cli
