#include "cli/command.h"
#include "cli/commands.h"
#include "cli/logging.h"
#include "cli/node/test_flags.h"
#include "cli/publisher/decoder_process.h"
#include "host/worker/protocol.h"
#include "host/worker/template.h"

int main(int argc, char** argv) {
  using namespace lacuna::cli;
  StartLogging();
  if (argc == 2 && argv[1] == lacuna::host::kTemplateFlag) return lacuna::host::RunTemplate();
  if (argc == 3 && argv[1] == kDecoderFlag) RunDecoder(argv[2]);
  CLI::App app("Answers SQL from partial local copies of large Parquet tables.", "lacuna");
  AddTestFlags(app);
  AddAllCommands(app);
  return RunProgram(app, argc, argv);
}
