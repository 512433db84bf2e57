#include "cli/common/target_options.h"

namespace tallyfold {

void AddTargetOptions(Command& command, TargetArguments& arguments) {
  command.Add("--cluster", arguments.cluster, "A directory with the network's genesis.toml")
      .Named("DIR");
  command.Add("--config", arguments.config, "In place of --cluster: one member's node.toml")
      .Named("FILE");
  command.Add("--node", arguments.node, "Ask only this member").Named("NAME");
  command.Add("--identity", arguments.identity, "Holds tls.crt and tls.key, if DIR/client does not")
      .Named("DIR");
  command.Add("--timeout", arguments.timeout, "How long to keep trying one request");
}

}  // namespace tallyfold
