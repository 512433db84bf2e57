#include <set>

#include "rpc/links/strand.h"
#include "rpc/services/services.h"

namespace tallyfold {
namespace {

// Releases before 0.3.0 reach their peers through these two gRPC methods, and log the reason for a
// denial.
class OlderPeerService final : public Service {
 public:
  OlderPeerService(std::function<std::string(NodeId)> name_of, Runtime& runtime)
      : name_of_(std::move(name_of)), runtime_(runtime) {
    for (const char* path : {"/tallyfold.v1.Peer/Link", "/tallyfold.v1.Peer/Call"}) {
      Add<v1::NodeStatus>(
          {path, Right::kNone}, Manner::kUnread,
          [this](const auto& call, auto& /*request*/) { call->Finish(Refuse(call->caller())); });
    }
  }

 private:
  Status Refuse(const Caller& caller) {
    TF_ASSIGN(const NodeId member, caller.RequireMember());
    if (named_.insert(member).second) {
      runtime_.Log(Severity::kWarning,
                   fmt::format("refusing {}: {}", name_of_(member), links::kOtherRelease));
    }
    return Error(Code::kDenied,
                 "a release before 0.3.0 cannot talk to this newer member: upgrade it");
  }

  const std::function<std::string(NodeId)> name_of_;
  Runtime& runtime_;
  std::set<NodeId> named_;
};

}  // namespace

std::unique_ptr<Service> NewOlderPeerService(std::function<std::string(NodeId)> name_of,
                                             Runtime& runtime) {
  return std::make_unique<OlderPeerService>(std::move(name_of), runtime);
}

}  // namespace tallyfold
