#include "cli/command.h"
#include "cli/commands.h"
#include "cli/logging.h"

int main(int argc, char** argv) {
  using namespace lacuna::cli;
  StartLogging();
  CLI::App app("Answers SQL from partial local copies of large Parquet tables.", "lacuna");
  AddAllCommands(app);
  return RunProgram(app, argc, argv);
}
