#pragma once

// Serves gRPC, over nghttp2.
//
// gRPC's own server shows nothing of a message until it holds all of it, whatever its size, and
// does not let its user accept, count or close connections. So it cannot be kept within a bound by
// anyone who answers strangers. Here one thread does all the reading and writing for each kind of
// caller, admission.h decides on each request from its length, and handlers that block run on
// threads of their own.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/calls/lobby.h"
#include "rpc/calls/service.h"
#include "rpc/memory/call_threads.h"
#include "rpc/net/connection.h"

namespace tallyfold {

class CallConnection;

using Routes = std::map<std::string, const Service::Route*, std::less<>>;

// The callers of one kind, with the thread that serves them and the bounds that they share.
// Strangers have their own, so they can neither push out nor hold up a listed client. Only that
// thread may use it.
struct Gallery {
  struct Options {
    std::string_view name;
    std::size_t connections = 0;
    std::uint64_t memory_bytes = 0;
    Lobby::Options reads, streams, submissions, administration;
  };

  Gallery(const Options& options, Runtime& runtime);

  // Each right has its own, so the use of one cannot shut out another. So have streams, which
  // keep their places for as long as they like.
  Lobby& LobbyFor(const Service::Method& method);

  Admission admission;
  Crowd connections;
  Lobby reads, streams, submissions, administration;
  // For each call that has no thread, how to end it. Oldest first.
  std::list<std::function<void()>> seats;
  // The frames that wait for a socket, for each connection that has any, and in all.
  std::map<CallConnection*, std::size_t> queues;
  std::size_t queued_frames = 0;
  IoLoop loop;
};

// What the connections of one server share. Any thread may use it.
struct CallContext {
  std::function<void(std::uint64_t bytes)> on_arrival;
  Routes routes;
  std::optional<CallThreads> threads;
};

// One thread starts and stops it.
class CallServer {
 public:
  struct Options {
    std::uint64_t memory_bytes = 0;      // The bound on the whole process.
    std::optional<std::uint64_t> tasks;  // The system's limit on its threads.
    // If set, it hears the size of each request that begins to arrive, and must not block.
    std::function<void(std::uint64_t bytes)> on_arrival;
  };

  CallServer(const Options& options, Runtime& runtime);
  ~CallServer() { Stop(); }

  void Start(std::vector<std::unique_ptr<Service>> services);
  // Takes a connection whose handshake is complete. Any thread may call it, until Stop.
  void Adopt(const Caller& caller, Socket socket);
  // Closes each connection whose rights differ between the lists, and so ends its calls.
  void Review(const AccessList& before, const AccessList& now);
  // Cancels every call, and waits for their handlers.
  void Stop();

 private:
  std::vector<std::unique_ptr<Service>> services_;
  CallContext context_;
  const Lobby::Options streams_;  // Both galleries share these places.
  Gallery listed_;
  Gallery strangers_;
};

}  // namespace tallyfold
