#pragma once

// The services of a node, beside the Peer service that PeerTransport brings. Whatever they are
// given must outlive them.

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "replica/replica.h"
#include "rpc/access.h"
#include "rpc/guarded_service.h"
#include "rpc/reception.h"
#include "tallyfold/v1/status.pb.h"

namespace tallyfold {

struct ServiceContext {
  const AccessList* access = nullptr;
  Reception* reception = nullptr;
  Replica* replica = nullptr;      // Null on an ordering stub, which has no ledger to answer from.
  std::uint64_t memory_bytes = 0;  // The bound on the whole process.
  std::function<v1::NodeStatus()> status;
  std::function<bool()> ready;
  // Empty unless the operator has allowed faults.
  std::function<Result<std::string>(std::string_view command)> inject_fault;
};

std::unique_ptr<GuardedService> NewLedgerService(const ServiceContext& context);
std::unique_ptr<GuardedService> NewAdminService(const ServiceContext& context);
std::unique_ptr<GuardedService> NewHealthService(const ServiceContext& context);

}  // namespace tallyfold
