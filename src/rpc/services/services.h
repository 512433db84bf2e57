#pragma once

// The gRPC services of a member. Whatever they are given must outlive them.

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "replica/replica.h"
#include "rpc/calls/service.h"
#include "rpc/cards/card_book.h"
#include "rpc/memory/headroom.h"
#include "rpc/memory/read_room.h"
#include "settlement/orphan_holds.h"
#include "tallyfold/v1/status.pb.h"

namespace tallyfold {

struct ServiceContext {
  Replica* replica = nullptr;      // Null on an ordering stub, which has no ledger to answer from.
  std::uint64_t memory_bytes = 0;  // The bound on the whole process.
  std::optional<std::uint64_t> hot_versions;  // Set if older ones may lie on a cold volume.
  BlockLimit block_limit;
  Headroom* headroom = nullptr;
  Spill spill;
  const CardBook* book = nullptr;
  OrphanHolds orphans;
  std::function<v1::NodeStatus()> status;
  std::function<bool()> ready;
  std::function<Result<std::uint64_t>()> reload;  // Gives the serial of the member's card.
  // Empty unless the operator has allowed faults.
  std::function<Result<std::string>(std::string_view command)> inject_fault;
};

std::unique_ptr<Service> NewLedgerService(const ServiceContext& context);
std::unique_ptr<Service> NewAdminService(const ServiceContext& context);
std::unique_ptr<Service> NewHealthService(const ServiceContext& context);
std::unique_ptr<Service> NewReflectionService();
// Refuses members of the release before links, and names them in the log.
std::unique_ptr<Service> NewOlderPeerService(std::function<std::string(NodeId)> name_of,
                                             Runtime& runtime);

}  // namespace tallyfold
