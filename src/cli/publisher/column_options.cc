#include "cli/publisher/column_options.h"

#include <string>
#include <vector>

#include "cli/publisher/session.h"

namespace lacuna::cli {

void AddColumnChangeOptions(CLI::App& command, publish::ColumnEdits& edits) {
  const auto read = [&edits](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const size_t equals = text.rfind('=');
      edits.rename.emplace_back(text.substr(0, equals),
                                equals == std::string::npos ? "" : text.substr(equals + 1));
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--rename-column", read, "Rename a column; files may go on using either name")
      ->type_name("OLD=NEW")
      ->allow_extra_args(false);
  command.add_flag("--allow-column-changes", edits.allow_changes,
                   "Take a file that lacks a column and brings a new one, as two changes");
}

}  // namespace lacuna::cli
