#include <unistd.h>

#include <cerrno>
#include <iostream>

#include "cli/client/commands.h"
#include "cli/client/config_keys.h"
#include "cli/command.h"
#include "cli/config_file.h"

int main(int argc, char** argv) {
  using namespace lacuna::cli;
  CLI::App app("", "lacuna");
  AddClientCommands(app);
  if (argc > 1 && app.get_subcommand_no_throw(argv[1]) != nullptr) {
    DeclareConfigKeys(app, AllConfigKeys());
    return RunProgram(app, argc, argv);
  }
  const lacuna::Path core =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("lacuna-core");
  ::execv(core.c_str(), argv);
  std::cerr << "lacuna: error: " << lacuna::SystemError(errno, "run", core).message << '\n';
  return kExitError;
}
