#pragma once

// How requests stay within the node's memory, from their first byte to their answer.
//
// gRPC gives no sign of a message until it has all of it, whatever its size, and a read cannot be
// paused. So every read starts at once, and nearly all end at once. A thread watches those that do
// not: it measures their connections, and ends the calls that arrivals.h refuses. A whole request
// is counted by its true size before it is parsed, since parsing makes several copies.

#include <google/protobuf/message_lite.h>
#include <grpcpp/server_context.h>
#include <grpcpp/support/byte_buffer.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "rpc/arrivals.h"
#include "rpc/connection_meter.h"
#include "rpc/turnstile.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// Each kind has its own room, so that strangers cannot starve submitters.
enum class RequestKind : std::uint8_t { kSubmission, kQuestion };

// A question up to this size is not counted once it is whole. Only a batch may be larger.
inline constexpr std::size_t kSmallRequestBytes = 64 << 10;

// Any thread may use it. It must outlive the server's handlers.
class Reception {
  struct Waiting;

 public:
  using Ticket = std::list<Waiting>::iterator;

  // `memory_bytes` is the bound on the whole process. `purge` makes the allocator give its free
  // pages back to the kernel.
  Reception(std::uint64_t memory_bytes, std::function<void()> purge, Runtime& runtime);
  ~Reception();

  // These go before and after the read of a call's one request, whether or not that succeeds. The
  // request counts for as long as the pass is kept. One that is refused is emptied.
  Ticket Begin(RequestKind kind, grpc::ServerContext& call);
  Result<Turnstile::Pass> End(Ticket ticket, grpc::ByteBuffer& bytes);
  // For a call that is refused unread. Its bytes still come over its connection for a while.
  void TurnAway(const grpc::ServerContext& call);

  // Empties `bytes`.
  Status Parse(RequestKind kind, grpc::ByteBuffer& bytes, google::protobuf::MessageLite& request);

 private:
  struct Room {
    ArrivalLimits limits;
    Turnstile whole_requests;
    Turnstile large_request{"large requests", 1};
    std::size_t exempt_bytes = 0;
    std::string_view items;  // What a request holds a list of.
    std::size_t most_items = 0;
  };

  struct Waiting {
    Room& room;
    grpc::ServerContext& call;
    Arrival arrival;
  };

  // Returns whether requests are arriving on the connection already. Needs the lock.
  bool NoteNewcomer(const std::string& connection);
  void Drop(grpc::ByteBuffer& bytes, std::uint64_t size);
  void Watch();
  // These let go of the lock while they measure.
  void ForgetClosedConnections(std::unique_lock<std::mutex>& lock);
  void Sweep(std::unique_lock<std::mutex>& lock);

  Runtime& runtime_;
  const std::function<void()> purge_;
  const std::uint64_t purge_bytes_;
  std::atomic<std::uint64_t> dropped_bytes_ = 0;  // Since the last purge.
  std::array<Room, 2> rooms_;                     // Indexed by RequestKind.
  ConnectionMeter meter_;                         // Only the watcher uses it.

  std::mutex mutex_;  // Guards everything below.
  std::condition_variable wake_;
  std::list<Waiting> waiting_;  // Oldest first.
  // For each connection, its last reading and the requests that have been read whole since then.
  std::map<std::string, std::uint64_t> explained_bytes_;
  std::size_t open_connections_ = 0;  // When the closed ones were last forgotten.
  bool watching_ = false;
  bool begun_lately_ = false;  // Keeps the watcher up, so that steady calls need not wake it.
  bool stopping_ = false;
  std::unique_ptr<Thread> watcher_;
};

}  // namespace tallyfold
