#include <limits>

#include "base/check.h"
#include "rpc/errors.h"
#include "rpc/services.h"
#include "sync/server.h"
#include "tallyfold/v1/admin.grpc.pb.h"

namespace tallyfold {
namespace {

using grpc::ServerContext;

// Stands for the operator where the replica expects a member.
constexpr NodeId kOperator{std::numeric_limits<std::uint32_t>::max()};

class AdminService final : public v1::Admin::Service {
 public:
  explicit AdminService(ServiceContext context) : context_(std::move(context)) {}

  grpc::Status ClearHalt(ServerContext* call, const v1::ClearHaltRequest* /*request*/,
                         v1::ClearHaltReply* /*reply*/) override {
    return OnReplica(*call, [](Replica& replica) { return replica.ClearHalt(); });
  }

  grpc::Status Resync(ServerContext* call, const v1::ResyncRequest* /*request*/,
                      v1::ResyncReply* /*reply*/) override {
    return OnReplica(*call, [](Replica& replica) { return replica.Resync(); });
  }

  grpc::Status Export(ServerContext* call, const v1::Payload* request,
                      v1::Payload* reply) override {
    return OnReplica(*call, [&](Replica& replica) -> Status {
      const std::string& question = request->data();
      if (!IsSyncRequest(question)) {
        return Error(Code::kInvalid, "this is not a request for a snapshot or for history");
      }
      TF_ASSIGN(*reply->mutable_data(), replica.OnCall(kOperator, question));
      return {};
    });
  }

  grpc::Status InjectFault(ServerContext* call, const v1::InjectFaultRequest* request,
                           v1::InjectFaultReply* reply) override {
    const auto inject = [&]() -> Status {
      TF_TRY(context_.access->RequireAdmin(*call));
      if (!context_.inject_fault) {
        return Error(Code::kDenied, "this node was not started with --allow-faults");
      }
      TF_ASSIGN(*reply->mutable_result(), context_.inject_fault(request->command()));
      return {};
    };
    return ToGrpc(inject());
  }

 private:
  grpc::Status OnReplica(const ServerContext& call,
                         const std::function<Status(Replica&)>& action) const {
    const Status allowed = context_.access->RequireAdmin(call);
    if (!allowed.ok()) return ToGrpc(allowed);
    if (context_.replica == nullptr) {
      return ToGrpc(Error(Code::kInvalid, "an ordering stub stores nothing"));
    }
    return ToGrpc(action(*context_.replica));
  }

  const ServiceContext context_;
};

}  // namespace

std::unique_ptr<grpc::Service> NewAdminService(const ServiceContext& context) {
  return std::make_unique<AdminService>(context);
}

}  // namespace tallyfold
