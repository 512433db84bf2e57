#include "cli/program.h"

namespace tallyfold {

int RunProgram(int argc, char** argv, const ProgramContext& context) {
  return ParseAndRun(argc, argv, [&](Command program) {
    // The help lists the commands in this order.
    AddClusterCommands(program);
    AddSubmitCommand(program);
    AddReadCommands(program);
    AddLoadCommand(program);
    AddSetupCommands(program, context);
    AddStatusCommand(program);
    AddAdminCommands(program);
    AddDiffCommand(program);
    AddBackupCommands(program, context);
    AddReplayCommand(program, context);
    AddInspectCommands(program, context);
    AddBenchCommand(program, context);
  });
}

}  // namespace tallyfold
