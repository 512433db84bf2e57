#include "sync/server.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/check.h"
#include "sync/chunk_server.h"
#include "sync/engine_source.h"
#include "sync/lease_table.h"
#include "sync/throttle.h"
#include "sync/wire.h"

namespace tallyfold {
namespace {

// An engine in this process never times out.
constexpr Duration kNoTimeout{};
// On a slow disk a full batch would come too late.
constexpr Duration kBatchTime = std::chrono::milliseconds(200);
constexpr Duration kLongestWaitForMemory = std::chrono::seconds(10);

template <typename Reply>
Result<std::string> Encoded(const Result<Reply>& reply) {
  if (!reply.ok()) return reply.status();
  return wire::Encode(*reply);
}

}  // namespace

class SyncServer::Parts {
 public:
  Parts(Engine& engine, Runtime& runtime, SyncServerOptions options)
      : engine_(engine),
        runtime_(runtime),
        reply_bytes_(options.reply_bytes),
        source_("this node", engine),
        leases_(engine, runtime, options.leases),
        throttle_(runtime, std::move(options.throttle)),
        chunks_(engine, source_, throttle_, runtime) {}

  Result<std::string> OnCall(NodeId from, std::string_view bytes) {
    const Result<wire::Request> request = wire::DecodeRequest(bytes);
    if (!request.ok()) return Status(Code::kInvalid, request.status().message());
    if (const Phase phase = engine_.phase(); phase != Phase::kLive) {
      return Error(Code::kNotReady, "the node's stores are {}", PhaseName(phase));
    }
    TF_ASSIGN(std::string reply,
              std::visit([&](const auto& fields) { return Answer(from, fields); }, *request));
    served_bytes_ += reply.size();
    return reply;
  }

  Counters counters() const { return {.served_bytes = served_bytes_, .leases = leases_.size()}; }
  LeaseHolders lease_holders() const { return leases_.holders(); }

 private:
  Result<std::string> Answer(NodeId, const wire::DescribeRequest& request) {
    if (request.protocol != wire::kSyncProtocol) {
      return Error(Code::kMismatch,
                   "this command is of {} release than the node, and speaks another protocol: run "
                   "it with the node's release",
                   request.protocol < wire::kSyncProtocol ? "an earlier" : "a later");
    }
    return Encoded(source_.Describe(kNoTimeout));
  }

  Result<std::string> Answer(NodeId from, const wire::LeaseRequest& request) {
    TF_TRY(leases_.Renew(from, request.version));
    return Encoded(source_.Lease(request, kNoTimeout));
  }

  Result<std::string> Answer(NodeId from, const wire::ReleaseRequest& request) {
    leases_.Release(from, request.version);
    return std::string();
  }

  Result<std::string> Answer(NodeId from, ChunkRequest request) {
    TF_TRY(leases_.RenewForChunk(from, request));
    request.limit_bytes = std::min(request.limit_bytes, reply_bytes_);
    return chunks_.Serve(request);
  }

  Result<std::string> Answer(NodeId, HistoryRequest request) {
    request.limit_bytes = std::min(request.limit_bytes, reply_bytes_);
    // Most versions are small, and finding a version's size takes reads of its own.
    const bool only_small = std::exchange(request.only_small, true);
    bool is_large = false;
    const auto read = [&] {
      const Time deadline = runtime_.Now() + kBatchTime;
      const Result<HistoryBatch> batch =
          source_.ReadHistoryUntil(request, [&] { return runtime_.Now() >= deadline; });
      is_large = batch.ok() && batch->versions.empty();
      return Encoded(batch);
    };
    Result<std::string> small = throttle_.Run(read);
    if (!is_large || only_small) return small;
    request.only_small = false;
    TF_ASSIGN(const std::unique_ptr<Pin> loan, BorrowToSend(Next(request.after)));
    return throttle_.Run(read);
  }

  Result<std::string> Answer(NodeId, const wire::RecordsRequest& request) {
    TF_ASSIGN(const std::unique_ptr<Pin> loan, BorrowToSend(request.version));
    return throttle_.Run([&] { return Encoded(source_.ReadRecords(request, kNoTimeout)); });
  }

  Result<std::string> Answer(NodeId, const RootsRequest& request) {
    return throttle_.Run([&] { return Encoded(source_.ReadShardRoots(request, kNoTimeout)); });
  }

  Result<std::string> Answer(NodeId, sealed::ExcerptRequest request) {
    request.limit_bytes = std::min(request.limit_bytes, reply_bytes_);
    return throttle_.Run([&] { return Encoded(source_.ReadExcerpt(request, kNoTimeout)); });
  }

  Result<std::string> Answer(NodeId, const sealed::MarksRequest& request) {
    return throttle_.Run([&] { return source_.ReadMarks(request, kNoTimeout); });
  }

  Result<std::string> Answer(NodeId, const wire::LandmarksRequest& request) {
    return throttle_.Run([&] { return source_.ReadLandmarks(request.anchor, kNoTimeout); });
  }

  Result<std::string> Answer(NodeId, const wire::ReadBackRequest& request) {
    return Encoded(engine_.ReadBack(request.ticket));
  }

  // Encoding the records takes up to half as much again as reading them. If the version cannot be
  // read, the source says why.
  Result<std::unique_ptr<Pin>> BorrowToSend(Version version) const {
    const Result<std::shared_ptr<const Snapshot>> snapshot = engine_.ReadAt(version);
    if (!snapshot.ok()) return std::unique_ptr<Pin>();
    TF_ASSIGN(const Snapshot::ReadingBytes reading, (*snapshot)->BytesToRead());
    const Time deadline = runtime_.Now() + kLongestWaitForMemory;
    Result<std::unique_ptr<Pin>> loan =
        engine_.Borrow({.bytes = reading.version + reading.version / 2,
                        .given_up = [&] { return runtime_.Now() > deadline; },
                        .to_send = true});
    if (loan.ok()) return loan;
    return Error(Code::kOverloaded, "the memory to read version {} is in use", Number(version));
  }

  Engine& engine_;
  Runtime& runtime_;
  const std::size_t reply_bytes_;
  EngineSource source_;
  LeaseTable leases_;
  Throttle throttle_;
  ChunkServer chunks_;
  std::atomic<std::uint64_t> served_bytes_ = 0;
};

SyncServer::SyncServer(Engine& engine, Runtime& runtime, SyncServerOptions options)
    : parts_(std::make_unique<Parts>(engine, runtime, std::move(options))) {}

SyncServer::~SyncServer() = default;

Result<std::string> SyncServer::OnCall(NodeId from, std::string_view request) {
  return parts_->OnCall(from, request);
}

SyncServer::Counters SyncServer::counters() const { return parts_->counters(); }

LeaseHolders SyncServer::lease_holders() const { return parts_->lease_holders(); }

}  // namespace tallyfold
