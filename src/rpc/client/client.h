#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "rpc/client/hedges.h"
#include "rpc/client/liveness.h"
#include "rpc/client/node_ranking.h"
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
  // The same options, for this node and no other.
  ClientOptions Only(const Endpoint& node) const;

  std::vector<Endpoint> nodes;
  TlsIdentity identity;
  std::size_t first_node = 0;
  // How long one node may take. It doubles each time that a request runs out of it.
  Duration attempt_timeout = std::chrono::seconds(5);
  // How long to keep going round the nodes. With zero, each is asked once.
  Duration patience = std::chrono::seconds(15);
  // When false, it gives up after two seconds if it cannot connect to any node.
  bool outlast_outages = false;
  // Sends a request to a second node as well, once its answer is later than usual, or as soon as
  // its node answers no ping and another does.
  bool hedge = false;
  // As the book learns of handovers, new validators join `nodes`, and retired ones leave it.
  bool follows_validators = false;
  // Copies of these options share these four.
  std::shared_ptr<CardBook> book;
  std::shared_ptr<NodeRanking> ranking = std::make_shared<NodeRanking>();
  std::shared_ptr<Hedges> hedges = std::make_shared<Hedges>();
  std::shared_ptr<Liveness> liveness = std::make_shared<Liveness>();
};

// Sends each request to the node that answered last, and fails over to the others. So a request may
// be delivered more than once: give it only reads, numbered transactions, and blocks with an
// `after_version`. One thread at a time may call it.
//
// One node alone may keep old history, or list this client. So the error is kPruned or kDenied only
// if every node gave one of those, and until then the others are waited for. Nor does one node's
// kNotFound or kInvalid end a read, while another that could contradict it has yet to answer.
class Client {
 public:
  explicit Client(ClientOptions options);

  template <typename Stub, typename Request, typename Reply>
  using Method = grpc::Status (Stub::*)(grpc::ClientContext*, const Request&, Reply*);
  // Judges a reply on the caller's thread. If it gives an error, another node is asked.
  template <typename Reply>
  using Check = std::type_identity_t<std::function<Status(const Reply&)>>;

  // For example: client.Call(&v1::Ledger::Stub::GetBatch, request).
  template <typename Stub, typename Request, typename Reply>
  Result<Reply> Call(Method<Stub, Request, Reply> method, const Request& request,
                     const Check<Reply>& check = {}) {
    return Send(method, request, check, {.hedge = true}).reply;
  }

  // The same, at any node but the one of that name. kDenied if no other lists this client.
  template <typename Stub, typename Request, typename Reply>
  Result<Reply> CallAnother(Method<Stub, Request, Reply> method, const Request& request,
                            const Check<Reply>& check, std::string_view heard) {
    return Send(method, request, check, {.hedge = true, .heard = heard}).reply;
  }

  template <typename Reply>
  struct Delivery {
    Result<Reply> reply;
    // Some attempt, other than one that gave the reply, may have taken effect or may yet.
    bool in_doubt = false;
  };
  // The same, for a request that changes something.
  template <typename Stub, typename Request, typename Reply>
  Delivery<Reply> Deliver(Method<Stub, Request, Reply> method, const Request& request,
                          const Check<Reply>& check, bool may_hedge) {
    return Send(method, request, check, {.hedge = may_hedge, .refusal_is_doubt = true});
  }

  // The node that gave the last reply, or whose reply is being checked. It is asked first.
  std::size_t current() const { return current_; }
  const Endpoint& current_node() const { return options_.nodes[current_]; }
  // Connects to the current node ahead of a request, if that works within an attempt's time.
  void Connect();
  // Only a hint, since another client's nodes may be those of another epoch.
  void MoveTo(std::size_t node);
  // A large reply takes as long as a large request, and its copies crowd a link as much.
  void ExpectRepliesOf(std::size_t bytes) { expected_reply_bytes_ = bytes; }
  // For when the next requests are of a slower kind than the last.
  void ForgetPace() { usual_.reset(); }
  // Attempts beyond each request's first.
  std::uint64_t retries() const { return retries_; }

 private:
  using Channel = std::shared_ptr<grpc::ChannelInterface>;
  struct Manner {
    bool hedge = false;
    bool refusal_is_doubt =
        false;               // The caller concludes nothing from it, so one node's is enough.
    std::string_view heard;  // The name of a node that is not to be asked.
  };
  struct Errand {
    std::function<void(std::size_t nodes)> prepare;
    // Several threads may call it at once, each for another node.
    std::function<grpc::Status(std::size_t node, const Channel&, grpc::ClientContext&)> send;
    std::function<Status(std::size_t node)> check;
    std::size_t bytes = 0;
    Manner manner;
  };
  struct Verdict {
    Status status;
    bool in_doubt = false;
    bool reached_a_node = false;  // Some node has said why it failed.
  };
  class Tour;

  template <typename Stub, typename Request, typename Reply>
  Delivery<Reply> Send(Method<Stub, Request, Reply> method, const Request& request,
                       const Check<Reply>& check, const Manner& manner) {
    std::vector<std::optional<Reply>> replies;
    const Verdict verdict = FailOver(
        {.prepare = [&](std::size_t nodes) { replies.resize(nodes); },
         .send =
             [&](std::size_t node, const Channel& channel, grpc::ClientContext& context) {
               return (Stub(channel).*method)(&context, request, &replies[node].emplace());
             },
         .check = [&](std::size_t node) { return check ? check(*replies[node]) : Status(); },
         .bytes = request.ByteSizeLong() + expected_reply_bytes_,
         .manner = manner});
    if (!verdict.status.ok()) return {verdict.status, verdict.in_doubt};
    return {*std::move(replies[current_]), verdict.in_doubt};
  }

  Verdict FailOver(const Errand& errand);
  Verdict TourEachEpoch(const Errand& errand);
  // Gives whether the nodes have changed.
  bool FollowValidators();

  ClientOptions options_;
  std::uint64_t followed_changes_ = 0;  // Of the book.
  std::size_t current_;
  // To the current node and a few others. A handshake costs more than hundreds of requests, so a
  // client that is late because its machine is busy must not make one for each second attempt.
  std::map<std::size_t, Channel> channels_;
  std::map<std::size_t, NodeRanking::Clock::time_point> asked_at_;
  std::optional<Duration> usual_;  // How long answers take, smoothed.
  std::size_t expected_reply_bytes_ = 0;
  std::uint64_t retries_ = 0;
};

}  // namespace tallyfold
