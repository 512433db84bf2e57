#include "cli/program.h"

namespace tallyfold {

int RunProgram(int argc, char** argv, [[maybe_unused]] const ProgramContext& context) {
  return ParseAndRun(argc, argv, [&]([[maybe_unused]] Command program) {
    // The help lists the commands in this order.
  });
}

}  // namespace tallyfold
