#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "rpc/endpoint.h"
#include "rpc/identity.h"
#include "tallyfold/runtime.h"
#include "tallyfold/status.h"

namespace grpc {
class ChannelInterface;
class ClientContext;
class Status;
}  // namespace grpc

namespace tallyfold {

struct ClientOptions {
  std::vector<Endpoint> nodes;
  TlsIdentity identity;  // Reads need none.
  std::size_t first_node = 0;
  // How long one node may take. It doubles each time that a request runs out of it.
  Duration attempt_timeout = std::chrono::seconds(5);
  // How long to keep going round the nodes. With zero, each is asked once.
  Duration patience = std::chrono::seconds(15);
  // When false, it gives up after two seconds if it cannot connect to any node.
  bool outlast_outages = false;
};

// Sends each request to the node that answered last, and fails over to the others. So a request may
// be delivered more than once: give it only reads, numbered transactions, and blocks with an
// `after_version`. One thread at a time may call it.
class Client {
 public:
  explicit Client(ClientOptions options);

  // For example: client.Call(&v1::Ledger::Stub::GetBatch, request).
  template <typename Stub, typename Request, typename Reply>
  Result<Reply> Call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
                     const Request& request) {
    Reply reply;
    Status status = FailOver([&](const Channel& channel, grpc::ClientContext& context) {
      return (Stub(channel).*method)(&context, request, &reply);
    });
    if (!status.ok()) return status;
    return reply;
  }

  // Attempts that failed and were followed by another.
  std::uint64_t retries() const { return retries_; }

 private:
  using Channel = std::shared_ptr<grpc::ChannelInterface>;
  using Attempt = std::function<grpc::Status(const Channel&, grpc::ClientContext&)>;

  struct Answer {
    Status status;
    bool connected = false;
  };

  Status FailOver(const Attempt& attempt);
  Answer AskCurrentNode(const Attempt& attempt, Duration timeout);

  const ClientOptions options_;
  std::size_t current_;
  Channel channel_;  // To the current node, or null.
  std::uint64_t retries_ = 0;
};

}  // namespace tallyfold
