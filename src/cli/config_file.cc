#include "cli/config_file.h"

#include <toml++/toml.h>

#include <algorithm>
#include <cstdlib>
#include <set>
#include <sstream>
#include <vector>

#include "base/text.h"
#include "cli/command.h"
#include "cli/user_file.h"

namespace lacuna::cli {
namespace {

std::vector<CLI::Option*> SettingsOf(CLI::App& command) {
  return command.get_options(
      [](const CLI::Option* option) { return option->get_group() == kSettingsGroup; });
}

Status CheckKeys(const toml::table& table, CLI::App& command) {
  CLI::App* program = &command;
  while (program->get_parent() != nullptr) program = program->get_parent();
  const std::vector<std::string> keys = ConfigKeysOf(*program);
  for (const auto& [key, value] : table) {
    const auto line = key.source().begin.line;
    if (value.is_table()) {
      return Fail(Code::kInvalid, Reason::kBadConfig,
                  "line {}: '{}' starts a section, and this file has none; write each setting as "
                  "key = value",
                  line, key.str());
    }
    if (std::ranges::find(keys, key.str()) == keys.end()) {
      return Fail(Code::kInvalid, Reason::kUnknownKey, "line {}: unknown key '{}'{}", line,
                  key.str(), DidYouMean(key.str(), keys));
    }
  }
  return {};
}

Path ResolvePath(const std::string& text, const Path& folder) {
  if (text.empty()) throw CLI::ValidationError("a path must not be empty");
  if (!text.starts_with("~/")) return folder / LocalPath(text);
  const char* home = std::getenv("HOME");
  if (home == nullptr) throw CLI::ValidationError("HOME is not set, so write the path without ~");
  return Path(home) / text.substr(2);
}

void AddValues(const toml::node& node, const Path& folder, CLI::Option& option) {
  if (const toml::array* values = node.as_array()) {
    for (const toml::node& value : *values) AddValues(value, folder, option);
  } else if (const auto text = node.value_exact<std::string>()) {
    const bool is_path = option.get_type_name().starts_with(kPathType);
    option.add_result(is_path ? ResolvePath(*text, folder).string() : *text);
  } else {
    std::ostringstream printed;
    printed << toml::node_view(node);
    option.add_result(printed.str());
  }
}

Status ApplyTable(const toml::table& table, const Path& folder, CLI::App& command) {
  for (CLI::Option* option : SettingsOf(command)) {
    const toml::node* node = table.get(ConfigKey(option->get_single_name()));
    if (node == nullptr || !option->empty()) continue;
    try {
      AddValues(*node, folder, *option);
      if (!option->empty()) option->run_callback();
    } catch (const CLI::Error& error) {
      const Error bad{Code::kInvalid, Reason::kBadConfig, error.what()};
      const auto line = node->source().begin.line;
      return line == 0 ? bad : WithContext(std::format("line {}", line), bad);
    }
  }
  return {};
}

Status Apply(const std::string& text, const Path& folder, CLI::App& command) {
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return Fail(Code::kInvalid, Reason::kBadConfig,
                "line {}: {}; the file is UTF-8 TOML, as in disk_budget = \"500G\"",
                error.source().begin.line, error.description());
  }
  LACUNA_TRY(CheckKeys(table, command));
  return ApplyTable(table, folder, command);
}

}  // namespace

std::string ConfigKey(std::string flag_name) {
  std::ranges::replace(flag_name, '-', '_');
  return flag_name;
}

std::vector<std::string> ConfigKeysOf(CLI::App& command) {
  std::set<std::string> keys;
  for (const CLI::Option* option : SettingsOf(command)) {
    keys.insert(ConfigKey(option->get_single_name()));
  }
  for (CLI::App* child : command.get_subcommands({})) {
    for (std::string& key : ConfigKeysOf(*child)) keys.insert(std::move(key));
  }
  return {keys.begin(), keys.end()};
}

void DeclareConfigKeys(CLI::App& program, std::span<const char* const> keys) {
  CLI::App& holder = *program.add_subcommand("other-settings")->group("")->disabled();
  for (const char* key : keys) holder.add_option(std::string("--") + key)->group(kSettingsGroup);
}

Path DefaultConfigFile() {
  std::vector<Path> places = {"/etc/lacuna/config.toml"};
  if (const char* home = std::getenv("HOME")) {
    places.insert(places.begin(), Path(home) / ".config/lacuna/config.toml");
  }
  const auto found = std::ranges::find_if(
      places, [](const Path& place) { return PosixFileSystem().Stat(place).ok(); });
  return found == places.end() ? Path() : *found;
}

Status ApplySettings(const SettingTexts& settings, CLI::App& command) {
  toml::table table;
  for (const auto& [key, value] : settings) table.insert(key, value);
  return ApplyTable(table, ".", command);
}

Status ApplyConfigFile(const Path& path, CLI::App& command) {
  LACUNA_ASSIGN(const std::string text, ReadUserFile(path));
  const Status status = Apply(text, std::filesystem::absolute(path).parent_path(), command);
  if (!status.ok()) return WithContext(path.string(), status.error());
  return {};
}

}  // namespace lacuna::cli
