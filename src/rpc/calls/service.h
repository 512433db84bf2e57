#pragma once

#include <google/protobuf/message.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/check.h"
#include "rpc/calls/admission.h"
#include "rpc/calls/server_call.h"

namespace tallyfold {

// Above every legal request that has no list.
inline constexpr std::size_t kMostPlainRequestItems = 64;

// The entries of an encoded request's lists, and its unknown fields. Each grows tenfold when it is
// parsed, so a request with more than `most_items` is kInvalid. So is one of this API's own
// with any unknown field, which might have changed what its sender meant.
Result<std::size_t> CountItems(std::string_view bytes, const google::protobuf::Descriptor& type,
                               std::size_t most_items);

// Empties `bytes`.
Status ParseRequest(std::string& bytes, google::protobuf::Message& request);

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
    // Beyond this a request is refused unread. Its kind has a limit too.
    std::size_t most_bytes = kSmallRequestBytes;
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
      // The request is counted only until the call finishes.
      static_cast<void>(Request(std::move(request)));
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

  // The handler finishes the call, then or later. A request that has lists takes much memory once
  // it is parsed, so its handler takes it encoded, as a std::string.
  template <typename Request>
  void Add(const Method& method, Manner manner,
           const std::function<void(const std::shared_ptr<ServerCall>&, Request&)>& handle) {
    const auto serve = [handle](const std::shared_ptr<ServerCall>& call, std::string& bytes) {
      if constexpr (std::is_same_v<Request, std::string>) {
        std::string request = std::exchange(bytes, {});
        handle(call, request);
      } else {
        Request request;
        Status parsed = CountItems(bytes, *Request::descriptor(), kMostPlainRequestItems).status();
        if (parsed.ok()) parsed = ParseRequest(bytes, request);
        if (!parsed.ok()) return call->Finish(parsed);
        handle(call, request);
      }
    };
    TF_CHECK(routes_.emplace(method.path, Route{method, manner, serve}).second);
  }

 private:
  std::map<std::string, Route> routes_;
};

}  // namespace tallyfold
