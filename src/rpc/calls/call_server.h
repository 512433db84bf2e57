#pragma once

// Serves gRPC, over nghttp2.
//
// gRPC's own server shows nothing of a message until it holds all of it, whatever its size, and
// does not let its user accept, count or close connections. So it cannot be kept within a bound by
// anyone who answers strangers. Here one thread does all the reading and writing, admission.h
// decides on each request from its length, and handlers that block run on threads of their own.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "rpc/call_threads.h"
#include "rpc/calls/service.h"
#include "rpc/net/connection.h"

namespace tallyfold {

// The callers of one kind, with the bounds that they share. Strangers have their own, so they
// cannot push out a listed client. Only the loop's thread may use it.
struct Gallery {
  Crowd connections;
  Turnstile running_calls;
  // For each call that has no thread, how to end it. Oldest first.
  std::list<std::function<void()>> seats;
};

// What the connections of one server share.
struct CallContext {
  IoLoop& loop;
  Admission admission;
  std::map<std::string, const Service::Route*, std::less<>> routes;
  std::optional<CallThreads> threads;
};

// One thread starts and stops it.
class CallServer {
 public:
  // `memory_bytes` is the bound on the whole process.
  CallServer(std::uint64_t memory_bytes, Runtime& runtime);
  ~CallServer() { Stop(); }

  void Start(std::vector<std::unique_ptr<Service>> services);
  // Takes a connection whose handshake is complete. Any thread may call it, until Stop.
  void Adopt(const Caller& caller, Socket socket);
  // Cancels every call, and waits for their handlers.
  void Stop();

 private:
  std::vector<std::unique_ptr<Service>> services_;
  IoLoop loop_;
  CallContext context_;
  Gallery listed_;
  Gallery strangers_;
};

}  // namespace tallyfold
