// gRPC's built-in health service would start a pool of polling threads in every node.

#include <chrono>
#include <optional>
#include <thread>

#include "grpc/health/v1/health.pb.h"
#include "rpc/guarded_service.h"
#include "rpc/services.h"
#include "rpc/turnstile.h"

namespace tallyfold {
namespace {

using Request = grpc::health::v1::HealthCheckRequest;
using Response = grpc::health::v1::HealthCheckResponse;

class HealthService final : public GuardedService {
 public:
  explicit HealthService(const ServiceContext& context)
      : GuardedService(*context.reception), ready_(context.ready) {
    AddCall<Request, Response>(
        {"/grpc.health.v1.Health/Check"},
        [this](auto& /*call*/, auto& request, auto& response) { return Check(request, response); });
    AddStream<Request, Response>({"/grpc.health.v1.Health/Watch"},
                                 std::bind_front(&HealthService::Watch, this));
  }

 private:
  Status Check(const Request& request, Response& response) const {
    response.set_status(HealthOf(request));
    if (response.status() != Response::SERVICE_UNKNOWN) return {};
    return Error(Code::kNotFound, "no such service");
  }

  Status Watch(const grpc::ServerContext& call, const Request& request,
               grpc::internal::WriterInterface<Response>& writer) {
    TF_ASSIGN(const Turnstile::Pass pass, watches_.Enter());
    Response response;
    while (!call.IsCancelled()) {
      if (const auto health = HealthOf(request); health != response.status()) {
        response.set_status(health);
        if (!writer.Write(response)) break;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    return Error(Code::kCancelled, "the watch has ended");
  }

  Response::ServingStatus HealthOf(const Request& request) const {
    if (!request.service().empty() && request.service() != "tallyfold.v1.Ledger") {
      return Response::SERVICE_UNKNOWN;
    }
    return ready_() ? Response::SERVING : Response::NOT_SERVING;
  }

  const std::function<bool()> ready_;
  Turnstile watches_{"health watches", 64};
};

}  // namespace

std::unique_ptr<GuardedService> NewHealthService(const ServiceContext& context) {
  return std::make_unique<HealthService>(context);
}

}  // namespace tallyfold
