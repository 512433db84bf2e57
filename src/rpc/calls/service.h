#pragma once

#include <google/protobuf/message.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "base/check.h"
#include "rpc/calls/admission.h"
#include "rpc/calls/server_call.h"

namespace tallyfold {

// Above every legal read.
inline constexpr std::size_t kMostRequestItems = 500'000;

// Hears of a large request once it is known to be within its limits, and before it is parsed.
using BeforeParsing = std::function<void(std::size_t items, std::size_t bytes)>;

// Empties `bytes`. A small entry of a list grows tenfold when it is parsed, so a request with far
// too many is refused before that.
Status ParseRequest(std::string& bytes, google::protobuf::Message& request,
                    std::size_t most_items = kMostRequestItems,
                    const BeforeParsing& before = nullptr);

// The replies of most calls are messages. A handler that must keep a claim until its reply has left
// fills in an OutgoingMessage itself.
inline OutgoingMessage ToOutgoing(const google::protobuf::MessageLite& reply) {
  return {reply.SerializeAsString(), nullptr};
}
inline OutgoingMessage ToOutgoing(OutgoingMessage& reply) { return std::move(reply); }

// Some gRPC methods. A subclass adds them in its constructor.
class Service {
 public:
  struct Method {
    const char* path = nullptr;
    Right right = Right::kRead;  // Checked before any of the request is read.
    RequestKind kind = RequestKind::kQuestion;
    // Beyond these a request is refused unread, or unparsed. Its kind has a limit on bytes too.
    std::size_t most_bytes = SIZE_MAX;
    std::size_t most_items = kMostRequestItems;
    BeforeParsing before_parsing = nullptr;
  };

  enum class Manner : std::uint8_t {
    kBlocking,      // One request, handled on a thread of its own.
    kPrompt,        // One request, handled on the loop.
    kUnread,        // Handled on the loop at once, with an empty request.
    kConversation,  // Any number, each handled on the loop. It ends when the caller does.
  };

  struct Route {
    Method method;
    Manner manner = Manner::kBlocking;
    std::function<void(const std::shared_ptr<ServerCall>&, std::string& request)> serve;
  };

  virtual ~Service() = default;

  const std::map<std::string, Route>& routes() const { return routes_; }

 protected:
  template <typename Request, typename Reply>
  void AddCall(const Method& method,
               const std::function<Status(ServerCall&, Request&, Reply&)>& handle,
               Manner manner = Manner::kBlocking) {
    Add<Request>(method, manner, [handle](const auto& call, Request& request) {
      Reply reply;
      const Status status = handle(*call, request, reply);
      call->Finish(status, status.ok() ? std::optional(ToOutgoing(reply)) : std::nullopt);
    });
  }

  // The handler sends its replies with ServerCall::Write.
  template <typename Request>
  void AddStream(const char* path, const std::function<Status(ServerCall&, Request&)>& handle) {
    Add<Request>(
        {path, Right::kRead, RequestKind::kSubscription}, Manner::kBlocking,
        [handle](const auto& call, Request& request) { call->Finish(handle(*call, request)); });
  }

  // The handler finishes the call, then or later.
  template <typename Request>
  void Add(const Method& method, Manner manner,
           const std::function<void(const std::shared_ptr<ServerCall>&, Request&)>& handle) {
    const auto serve = [handle, method](const std::shared_ptr<ServerCall>& call,
                                        std::string& bytes) {
      Request request;
      const Status parsed = ParseRequest(bytes, request, method.most_items, method.before_parsing);
      if (!parsed.ok()) return call->Finish(parsed);
      handle(call, request);
    };
    TF_CHECK(routes_.emplace(method.path, Route{method, manner, serve}).second);
  }

 private:
  std::map<std::string, Route> routes_;
};

}  // namespace tallyfold
