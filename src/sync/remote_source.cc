#include "sync/remote_source.h"

#include <utility>

#include "base/check.h"
#include "sync/wire.h"

namespace tallyfold {
namespace {

// A chunk may pass its limit by its proof, and by holding one entry of the largest size.
constexpr std::size_t kChunkSlackBytes = std::size_t{5} << 20;

class RemoteSource final : public Source {
 public:
  RemoteSource(std::string name, RemoteCall call)
      : name_(std::move(name)), call_(std::move(call)) {}

  std::string name() const override { return name_; }

  Result<Offer> Describe(Duration timeout) override {
    const Result<std::string> reply = Call(wire::DescribeRequest{}, timeout);
    // Releases up to 0.4.0 take the name of a protocol for a stray byte.
    if (reply.status().code() == Code::kInvalid) {
      return Error(Code::kMismatch,
                   "it runs an earlier release, which speaks another protocol: upgrade it, or run "
                   "this command with the node's release");
    }
    TF_TRY(reply.status());
    return wire::DecodeOffer(*reply);
  }

  Result<SnapshotHead> Lease(const VersionRequest& request, Duration timeout) override {
    TF_ASSIGN(const std::string reply, Call(wire::LeaseRequest{request}, timeout));
    return wire::DecodeSnapshotHead(reply);
  }

  Status Release(Version version, Duration timeout) override {
    return Call(wire::ReleaseRequest{version}, timeout).status();
  }

  Result<Chunk> ReadChunk(const ChunkRequest& request, Duration timeout) override {
    TF_ASSIGN(const std::string reply, Call(request, timeout));
    if (reply.size() > 2 * request.limit_bytes + kChunkSlackBytes) {
      return Error(Code::kCorrupt, "got a chunk of {} bytes, past the limit", reply.size());
    }
    // Keys differ, so all but a few take three bytes of the limit.
    const std::size_t most_entries = request.limit_bytes / 3 + (1 << 15);
    TF_ASSIGN(Chunk chunk, wire::DecodeChunkOfAtMost(most_entries, reply));
    if (chunk.prefix.length < request.prefix.length) {
      return Error(Code::kCorrupt, "got a wider chunk than was asked for");
    }
    return chunk;
  }

  Result<HistoryBatch> ReadHistory(const HistoryRequest& request, Duration timeout) override {
    Result<std::string> reply = Call(request, timeout);
    // Release 0.3.0 and earlier ones refuse the flag, and are backed up before an upgrade.
    if (request.only_small && reply.status().code() == Code::kInvalid) {
      HistoryRequest plain = request;
      plain.only_small = false;
      reply = Call(plain, timeout);
    }
    TF_TRY(reply.status());
    return request.with_records ? wire::DecodeRecordsBatch(*reply)
                                : wire::DecodeHistoryBatch(*reply);
  }

  Result<AnchoredRecords> ReadRecords(const VersionRequest& request, Duration timeout) override {
    TF_ASSIGN(const std::string reply, Call(wire::RecordsRequest{request}, timeout));
    return wire::DecodeAnchoredRecords(reply);
  }

  Result<ByteList> ReadShardRoots(const RootsRequest& request, Duration timeout) override {
    TF_ASSIGN(const std::string reply, Call(request, timeout));
    return wire::DecodeShardRoots(reply);
  }

  Result<sealed::Excerpt> ReadExcerpt(const sealed::ExcerptRequest& request,
                                      Duration timeout) override {
    TF_ASSIGN(const std::string reply, Call(request, timeout));
    return wire::DecodeExcerpt(reply);
  }

  Result<std::string> ReadMarks(const sealed::MarksRequest& request, Duration timeout) override {
    return Call(request, timeout);
  }

  Result<std::string> ReadLandmarks(Version anchor, Duration timeout) override {
    return Call(wire::LandmarksRequest{anchor}, timeout);
  }

 private:
  Result<std::string> Call(const wire::Request& request, Duration timeout) const {
    return call_(wire::Encode(request), timeout);
  }

  const std::string name_;
  const RemoteCall call_;
};

}  // namespace

std::unique_ptr<Source> NewRemoteSource(std::string name, RemoteCall call) {
  return std::make_unique<RemoteSource>(std::move(name), std::move(call));
}

Result<ReadBackProgress> AskToReadBack(const RemoteCall& call, std::uint64_t ticket,
                                       Duration timeout) {
  TF_ASSIGN(const std::string reply, call(wire::Encode(wire::ReadBackRequest{ticket}), timeout));
  return wire::DecodeReadBackProgress(reply);
}

RemoteCall PeerCall(Transport& transport, NodeId peer) {
  return [&transport, peer](std::string_view request, Duration timeout) {
    return transport.Call(peer, request, timeout);
  };
}

Sources PeerSources(Transport& transport, std::span<const NodeId> peers) {
  Sources sources;
  for (const NodeId peer : peers) {
    sources.push_back(
        NewRemoteSource(fmt::format("peer {}", Number(peer)), PeerCall(transport, peer)));
  }
  return sources;
}

}  // namespace tallyfold
