// A step of the build: prints the source file that defines client/config_keys.h.
#include <iostream>

#include "cli/commands.h"
#include "cli/config_file.h"

int main() {
  CLI::App app;
  lacuna::cli::AddAllCommands(app);
  std::cout << "#include \"cli/client/config_keys.h\"\n"
               "std::span<const char* const> lacuna::cli::AllConfigKeys() {\n"
               "  static constexpr const char* kKeys[] = {\n";
  for (const std::string& key : lacuna::cli::ConfigKeysOf(app)) {
    std::cout << "      \"" << key << "\",\n";
  }
  std::cout << "  };\n  return kKeys;\n}\n";
}
