#include "cli/commands.h"

#include "cli/client/commands.h"
#include "cli/shell/shell.h"

namespace lacuna::cli {

void AddAllCommands(CLI::App& app) {
  AddClientCommands(app);
  AddShellCommand(app);
  AddPublishCommands(app);
  AddLostCommand(app);
  AddGenerateCommand(app);
  AddHostCommands(app);
  AddPostgresCommand(app);
  AddClusterCommands(app);
  AddOriginCommands(app);
  AddCertCommands(app);
  AddPlanCommand(app);
}

}  // namespace lacuna::cli
