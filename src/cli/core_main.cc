#include "cli/command.h"
#include "cli/commands.h"
#include "cli/logging.h"
#include "host/worker/protocol.h"
#include "host/worker/template.h"

int main(int argc, char** argv) {
  using namespace lacuna::cli;
  StartLogging();
  if (argc == 2 && argv[1] == lacuna::host::kTemplateFlag) return lacuna::host::RunTemplate();
  CLI::App app("Answers SQL from partial local copies of large Parquet tables.", "lacuna");
  AddAllCommands(app);
  return RunProgram(app, argc, argv);
}
