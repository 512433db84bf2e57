#include "cli/program.h"

#include <sys/resource.h>

namespace tallyfold {
namespace {

// A large state keeps hundreds of files open, and a validator has sockets to hundreds of peers.
void RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

int RunProgram(int argc, char** argv, const ProgramContext& context) {
  RaiseOpenFileLimit();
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
