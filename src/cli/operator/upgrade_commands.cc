// `tallyfold upgrade`: readies a member for a release whose protocol differs.

#include <fmt/format.h>

#include <memory>

#include "base/check.h"
#include "cli/common/target_options.h"
#include "cli/operator/card_change.h"
#include "cli/operator/config_check.h"
#include "cli/program.h"
#include "node/host/console.h"
#include "node/host/programs.h"
#include "protocol/own_protocol.h"

namespace tallyfold {
namespace {

Status Stage(const TargetArguments& member) {
  TF_ASSIGN(const Target target, ResolveMember(member));
  if (!target.config) {
    return Error(Code::kInvalid, "run it on the member's own machine, and give its --config");
  }
  TF_ASSIGN(const MemberSetup setup, CheckConfig(*target.config));
  const std::uint64_t present = ProtocolOf(setup.network.cards->chain());
  if (present > OwnProtocol()) {
    return Error(Code::kNewerFormat, "this release speaks protocol {}, and the ledger is at {}",
                 OwnProtocol(), present);
  }
  TF_TRY(StageThisProgram(setup.config));
  TF_ASSIGN(const bool is_running, ReloadIfRunning(target.client));
  if (present == OwnProtocol()) {
    PrintLine(fmt::format(
        "The ledger already speaks protocol {}, so no change is needed. If {} does not serve with "
        "this release, restart it.",
        present, setup.config.name));
    return {};
  }
  PrintLine(fmt::format("{} will hand over to this program once a change names protocol {}.{}",
                        setup.config.name, OwnProtocol(),
                        is_running ? "" : " It does not answer now, so start or reload it."));
  return {};
}

}  // namespace

void AddUpgradeCommands(Command program) {
  Command group = program.Group("upgrade", "Ready a member for this release");
  const auto member = std::make_shared<TargetArguments>();
  Command stage =
      group.Subcommand("stage", "Check a member's files, and let it hand over to this program");
  AddTargetOptions(stage, *member);
  stage.Run([member] { return Stage(*member); });
  group.Subcommand("protocol", "Print the number of this release's protocol").Run([] {
    PrintLine(std::to_string(OwnProtocol()));
    return Status();
  });
}

}  // namespace tallyfold
