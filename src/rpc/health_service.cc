// gRPC's built-in health service would start a pool of polling threads in every node.

#include <chrono>
#include <optional>
#include <thread>

#include "grpc/health/v1/health.grpc.pb.h"
#include "rpc/errors.h"
#include "rpc/services.h"
#include "rpc/turnstile.h"

namespace tallyfold {
namespace {

using Request = grpc::health::v1::HealthCheckRequest;
using Response = grpc::health::v1::HealthCheckResponse;

class HealthService final : public grpc::health::v1::Health::Service {
 public:
  explicit HealthService(const ServiceContext& context) : ready_(context.ready) {}

  grpc::Status Check(grpc::ServerContext* /*context*/, const Request* request,
                     Response* response) override {
    response->set_status(HealthOf(*request));
    if (response->status() != Response::SERVICE_UNKNOWN) return grpc::Status::OK;
    return ToGrpc(Error(Code::kNotFound, "no such service"));
  }

  grpc::Status Watch(grpc::ServerContext* context, const Request* request,
                     grpc::ServerWriter<Response>* writer) override {
    const Result<Turnstile::Pass> pass = watches_.Enter();
    if (!pass.ok()) return ToGrpc(pass.status());
    Response response;
    while (!context->IsCancelled()) {
      if (const auto health = HealthOf(*request); health != response.status()) {
        response.set_status(health);
        if (!writer->Write(response)) break;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    return grpc::Status::CANCELLED;
  }

 private:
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

std::unique_ptr<grpc::Service> NewHealthService(const ServiceContext& context) {
  return std::make_unique<HealthService>(context);
}

}  // namespace tallyfold
