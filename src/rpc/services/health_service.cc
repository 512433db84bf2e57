// gRPC's standard health check. It runs on the server's loop, so a watcher costs no thread, and a
// node whose threads are all taken still answers.

#include <chrono>
#include <vector>

#include "grpc/health/v1/health.pb.h"
#include "rpc/services/services.h"

namespace tallyfold {
namespace {

using Request = grpc::health::v1::HealthCheckRequest;
using Response = grpc::health::v1::HealthCheckResponse;

constexpr Duration kWatchInterval = std::chrono::milliseconds(100);

bool IsKnown(const Request& request) {
  return request.service().empty() || request.service() == "tallyfold.v1.Ledger";
}

void Tell(ServerCall& call, Response::ServingStatus health) {
  Response response;
  response.set_status(health);
  call.Send(ToOutgoing(response));
}

class HealthService final : public Service {
 public:
  explicit HealthService(const ServiceContext& context) : ready_(context.ready) {
    AddCall<Request, Response>(
        {"/grpc.health.v1.Health/Check", Right::kNone},
        [this](auto& /*call*/, auto& request, auto& response) { return Check(request, response); },
        Manner::kPrompt);
    Add<Request>({"/grpc.health.v1.Health/Watch", Right::kNone}, Manner::kPrompt,
                 std::bind_front(&HealthService::Watch, this));
  }

 private:
  struct Watcher {
    std::weak_ptr<ServerCall> call;  // It lasts as long as its stream.
    Response::ServingStatus told;
  };

  Response::ServingStatus Health() const {
    return ready_() ? Response::SERVING : Response::NOT_SERVING;
  }

  Status Check(const Request& request, Response& response) const {
    if (!IsKnown(request)) return Error(Code::kNotFound, "no such service");
    response.set_status(Health());
    return {};
  }

  void Watch(const std::shared_ptr<ServerCall>& call, const Request& request) {
    if (!IsKnown(request)) return Tell(*call, Response::SERVICE_UNKNOWN);
    std::vector<Watcher>& watchers = call->caller().is_listed() ? listed_ : strangers_;
    if (watchers.empty()) LookLater(call->loop(), watchers);
    Tell(*call, watchers.emplace_back(Watcher{call, Health()}).told);
  }

  void LookLater(IoLoop& loop, std::vector<Watcher>& watchers) {
    loop.After(kWatchInterval, [this, &loop, &watchers] {
      std::erase_if(watchers, [](const Watcher& watcher) { return watcher.call.expired(); });
      if (watchers.empty()) return;
      const Response::ServingStatus health = Health();
      for (Watcher& watcher : watchers) {
        if (std::exchange(watcher.told, health) != health) Tell(*watcher.call.lock(), health);
      }
      LookLater(loop, watchers);
    });
  }

  const std::function<bool()> ready_;
  // Each kind of caller has its own loop, which alone uses its list.
  std::vector<Watcher> listed_;
  std::vector<Watcher> strangers_;
};

}  // namespace

std::unique_ptr<Service> NewHealthService(const ServiceContext& context) {
  return std::make_unique<HealthService>(context);
}

}  // namespace tallyfold
