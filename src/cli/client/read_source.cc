#include "cli/client/read_source.h"

#include <utility>

#include "base/check.h"
#include "cli/common/target_options.h"
#include "node/host/console.h"
#include "node/host/stored_ledger.h"

namespace tallyfold {

void ReadSource::AddOptions(Command& command) {
  AddTargetOptions(command, nodes);
  command.Add("--data", data, "In place of nodes: a stopped node's or a restored directory")
      .Named("DIR");
  command.Add("--genesis", genesis, "With --data: what every answer is proved against")
      .Named("FILE");
  command.AddSize("--memory", memory_bytes, "With --data: the bound on the whole process");
}

Result<Target> ReadSource::Open() const {
  if (data.empty() && genesis.empty()) return ResolveTarget(nodes);
  if (data.empty() || genesis.empty() || !nodes.cluster.empty() || !nodes.config.empty() ||
      !nodes.node.empty()) {
    return Error(Code::kInvalid, "give --data and --genesis together, and name no node with them");
  }
  TF_ASSIGN(StoredLedger ledger, OpenStoredLedger({.directory = data,
                                                   .genesis = genesis,
                                                   .memory_bytes = memory_bytes,
                                                   .timeout = nodes.timeout,
                                                   .lists_state = lists_state}));
  PrintNote(fmt::format("{} ends at version {}. The ledger may have later ones.", data,
                        Number(ledger.newest)));
  return std::move(ledger.target);
}

}  // namespace tallyfold
