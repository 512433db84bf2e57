#pragma once

#include "cli/common/command.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// What differs between the programs that are built from these commands.
struct ProgramContext {
  // Goes into EngineOptions. Empty is the built-in layout.
  StateOpener open_state;
};

// The whole `tallyfold` program. It ends the process itself, with the command's exit code.
int RunProgram(int argc, char** argv, const ProgramContext& context);

// Each of these adds one group of commands. The context outlives their actions.
void AddClusterCommands(Command program);
void AddSubmitCommand(Command program);
void AddSignCommand(Command program);
void AddReadCommands(Command program);
void AddExportCommand(Command program);
void AddVerifyProofCommand(Command program);
void AddLoadCommand(Command program);
void AddChaosCommands(Command program);
void AddSetupCommands(Command program, const ProgramContext& context);
void AddCardCommands(Command program);
void AddMembersCommands(Command program);
void AddUpgradeCommands(Command program);
void AddAdminCommands(Command program);
void AddAdoptCommand(Command program);
void AddBackupCommands(Command program, const ProgramContext& context);
void AddReplayCommand(Command program, const ProgramContext& context);
void AddInspectCommands(Command program, const ProgramContext& context);
void AddBenchCommand(Command program, const ProgramContext& context);

void AddStatusCommand(Command program);
void AddDiffCommand(Command program);

}  // namespace tallyfold
