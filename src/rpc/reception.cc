#include "rpc/reception.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>
#include <grpc/grpc.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include <algorithm>
#include <chrono>
#include <set>
#include <utility>
#include <vector>

#include "base/check.h"
#include "replica/wire.h"
#include "rpc/answers.h"
#include "rpc/errors.h"
#include "rpc/node_status.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using google::protobuf::MessageLite;
using google::protobuf::internal::WireFormatLite;

// A part can be overdrawn by what the node reads in about two of these.
constexpr Duration kSweepInterval = 2ms;
// The largest batch is about 40 MiB.
constexpr std::uint64_t kMaxQuestionBytes = 48 << 20;

// Counts the entries of the list that is a request's first field. A small entry grows tenfold when
// it is parsed, so a request with far too many must be refused before that.
std::size_t CountItems(grpc::ByteBuffer& bytes) {
  grpc::ProtoBufferReader reader(&bytes);
  google::protobuf::io::CodedInputStream input(&reader);
  std::size_t count = 0;
  while (const std::uint32_t tag = input.ReadTag()) {
    if (!WireFormatLite::SkipField(&input, tag)) break;
    if (WireFormatLite::GetTagFieldNumber(tag) == 1) ++count;
  }
  return count;
}

std::uint64_t ResidentBytes() {
  v1::Process process;
  DescribeProcess(process);
  return process.resident_bytes();
}

// Unlike ServerContext::TryCancel, this tells the client why.
void EndCall(grpc_call* call, const Status& reason) {
  const grpc::Status status = ToGrpc(reason);
  grpc_call_cancel_with_status(call, static_cast<grpc_status_code>(status.error_code()),
                               status.error_message().c_str(), nullptr);
}

}  // namespace

Reception::Reception(std::uint64_t memory_bytes, std::function<void()> purge, Runtime& runtime)
    : runtime_(runtime),
      purge_(std::move(purge)),
      purge_bytes_(memory_bytes / 32),
      rooms_{{{.limits = {.work = "submissions",
                          .calls = 512,
                          .part_bytes = memory_bytes / 16,
                          .request_bytes = wire::kMaxMessageBytes},
               .whole_requests = {"bytes of submissions", memory_bytes / 16},
               .items = "transactions",
               .most_items = kMaxBlockTransactions},
              {.limits = {.work = "requests",
                          .calls = 512,
                          .part_bytes = memory_bytes / 32,
                          .request_bytes = kMaxQuestionBytes},
               .whole_requests = {"bytes of large requests", memory_bytes / 32},
               .exempt_bytes = kSmallRequestBytes,
               .items = "keys",
               .most_items = kMaxBatchKeys}}},
      watcher_(runtime.Spawn("reception", [this] { Watch(); })) {}

Reception::~Reception() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  wake_.notify_one();
}

Reception::Ticket Reception::Begin(RequestKind kind, grpc::ServerContext& call) {
  Arrival arrival{.connection = call.peer()};
  const std::lock_guard lock(mutex_);
  arrival.has_company = NoteNewcomer(arrival.connection);
  begun_lately_ = true;
  if (!std::exchange(watching_, true)) wake_.notify_one();
  Room& room = rooms_[static_cast<std::size_t>(kind)];
  return waiting_.insert(waiting_.end(), {room, call, std::move(arrival)});
}

void Reception::TurnAway(const grpc::ServerContext& call) {
  const std::string connection = call.peer();
  const std::lock_guard lock(mutex_);
  NoteNewcomer(connection);
}

bool Reception::NoteNewcomer(const std::string& connection) {
  bool shared = false;
  for (Waiting& other : waiting_) {
    if (other.arrival.connection == connection) other.arrival.has_company = shared = true;
  }
  return shared;
}

Result<Turnstile::Pass> Reception::End(Ticket ticket, grpc::ByteBuffer& bytes) {
  std::unique_lock lock(mutex_);
  Room& room = ticket->room;
  const Arrival arrival = std::move(ticket->arrival);
  waiting_.erase(ticket);
  const std::uint64_t size = bytes.Valid() ? bytes.Length() : arrival.bytes;
  explained_bytes_[arrival.connection] += size - std::min(size, arrival.bytes);
  lock.unlock();

  // A client that was told of a refusal relies on it, even if its last byte came just in time.
  Status status = arrival.refusal;
  if (status.ok() && !bytes.Valid()) {
    status = Error(Code::kInternal, "the call ended before its request");
  }
  if (status.ok()) {
    // Among the others, a large request would never find room on a busy node.
    const bool large = size > room.limits.part_bytes / 2;
    Turnstile::Pass pass(large ? room.large_request : room.whole_requests);
    if (large && !pass.Take(1).ok()) {
      status = Error(Code::kOverloaded, "another large request is under way");
    } else if (!large && size > room.exempt_bytes) {
      status = pass.Take(size);
    }
    if (status.ok()) return pass;
  }
  Drop(bytes, size);
  return status;
}

Status Reception::Parse(RequestKind kind, grpc::ByteBuffer& bytes, MessageLite& request) {
  const Room& room = rooms_[static_cast<std::size_t>(kind)];
  const std::uint64_t size = bytes.Length();
  Status status;
  if (size > kSmallRequestBytes && CountItems(bytes) > room.most_items) {
    status = Error(Code::kInvalid, "a request holds at most {} {}", room.most_items, room.items);
  } else if (!grpc::SerializationTraits<MessageLite>::Deserialize(&bytes, &request).ok()) {
    status = Error(Code::kInternal, "the request cannot be parsed");
  }
  if (!status.ok() || size > room.limits.part_bytes) Drop(bytes, size);
  return status;
}

// Each of the allocator's arenas keeps its free pages for a second, and a flood passes through all
// of them in less. Ordinary requests do not come here, since the next ones use their pages again.
void Reception::Drop(grpc::ByteBuffer& bytes, std::uint64_t size) {
  bytes.Clear();
  if (size <= kSmallRequestBytes || dropped_bytes_.fetch_add(size) + size < purge_bytes_) return;
  dropped_bytes_ = 0;
  purge_();
}

void Reception::Watch() {
  std::unique_lock lock(mutex_);
  for (;;) {
    wake_.wait(lock, [this] { return watching_ || stopping_; });
    if (wake_.wait_for(lock, kSweepInterval, [this] { return stopping_; })) return;
    watching_ = std::exchange(begun_lately_, false) || !waiting_.empty();
    if (!waiting_.empty()) Sweep(lock);
    if (explained_bytes_.size() > 2 * open_connections_ + 256) ForgetClosedConnections(lock);
  }
}

void Reception::ForgetClosedConnections(std::unique_lock<std::mutex>& lock) {
  std::set<std::string> connections;
  for (const auto& [connection, bytes] : explained_bytes_) connections.insert(connection);
  lock.unlock();
  const auto open = meter_.BytesRead(connections);
  lock.lock();
  for (const std::string& connection : connections) {
    if (!open.contains(connection)) explained_bytes_.erase(connection);
  }
  open_connections_ = open.size();
}

void Reception::Sweep(std::unique_lock<std::mutex>& lock) {
  std::set<std::string> connections;
  for (const Waiting& waiting : waiting_) connections.insert(waiting.arrival.connection);
  lock.unlock();
  const auto readings = meter_.BytesRead(connections);
  lock.lock();

  const Time now = runtime_.Now();
  std::vector<std::pair<grpc_call*, Status>> refused;
  for (const Room& room : rooms_) {
    std::vector<Arrival*> arrivals;
    std::vector<Waiting*> calls;
    for (Waiting& waiting : waiting_) {
      if (&waiting.room != &room || !waiting.arrival.refusal.ok()) continue;
      const auto reading = readings.find(waiting.arrival.connection);
      if (reading != readings.end()) {
        waiting.arrival.Observe(reading->second, explained_bytes_[reading->first], now);
      }
      arrivals.push_back(&waiting.arrival);
      calls.push_back(&waiting);
    }
    JudgeArrivals(std::move(arrivals), room.limits, now, ResidentBytes);
    for (Waiting* waiting : calls) {
      if (waiting->arrival.refusal.ok()) continue;
      grpc_call_ref(waiting->call.c_call());
      refused.emplace_back(waiting->call.c_call(), waiting->arrival.refusal);
    }
  }
  for (const auto& [connection, reading] : readings) explained_bytes_[connection] = reading;

  lock.unlock();
  for (const auto& [call, reason] : refused) {
    EndCall(call, reason);
    grpc_call_unref(call);
  }
  lock.lock();
}

}  // namespace tallyfold
