#include "rpc/calls/call_server.h"

#include <algorithm>
#include <utility>

#include "rpc/calls/call_connection.h"
#include "rpc/net/listener.h"

namespace tallyfold {
namespace {

// An idle connection takes about a 16th of these.
constexpr std::uint64_t kMemoryPerListedConnection = 512 << 10;
constexpr std::uint64_t kMemoryPerStrangersConnection = 1 << 20;
// More than any service lets in. It bounds the threads, and callers that never take their replies.
constexpr std::uint64_t kMostRunningCalls = 1'200;

}  // namespace

CallServer::CallServer(std::uint64_t memory_bytes, Runtime& runtime)
    : loop_("calls", runtime),
      context_{.loop = loop_, .admission = Admission(memory_bytes)},
      listed_{Crowd(WithinFileLimit(memory_bytes / kMemoryPerListedConnection, 4)),
              {"calls", kMostRunningCalls}},
      strangers_{Crowd(WithinFileLimit(memory_bytes / kMemoryPerStrangersConnection, 8)),
                 {"calls without a listed certificate", kMostRunningCalls / 3}} {
  context_.threads.emplace(runtime);
}

void CallServer::Start(std::vector<std::unique_ptr<Service>> services) {
  services_ = std::move(services);
  for (const auto& service : services_) {
    for (const auto& [path, route] : service->routes()) context_.routes.emplace(path, &route);
  }
}

void CallServer::Adopt(const Caller& caller, Socket socket) {
  loop_.Post([this, caller, socket = std::make_shared<Socket>(std::move(socket))] {
    Gallery& gallery = caller.is_listed() ? listed_ : strangers_;
    gallery.connections.Admit(
        std::make_shared<CallConnection>(context_, gallery, caller, std::move(*socket)));
  });
}

void CallServer::Stop() {
  loop_.Run([this] {
    listed_.connections.CloseAll();
    strangers_.connections.CloseAll();
  });
  context_.threads.reset();
  loop_.Stop();
}

}  // namespace tallyfold
