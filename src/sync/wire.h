#pragma once

// The bytes of sync requests and replies. A backup's files hold the same replies. Decoding checks
// only the form, and anything malformed is kCorrupt.

#include <string>
#include <string_view>
#include <variant>

#include "base/coding.h"
#include "sync/source.h"

namespace tallyfold::wire {

// Every exchange starts with this request, so it names the protocol that its sender speaks.
// Releases up to 0.4.0 named none, which is read as zero.
inline constexpr std::uint8_t kSyncProtocol = 2;
struct DescribeRequest {
  std::uint8_t protocol = kSyncProtocol;
};
struct LeaseRequest : VersionRequest {};
struct ReleaseRequest {
  Version version{};
};
struct RecordsRequest : VersionRequest {};
struct ReadBackRequest {
  std::uint64_t ticket = 0;
};
struct LandmarksRequest {
  Version anchor{};
};

// The first byte is kFirstSyncRequest plus the index here, so new kinds go at the end.
using Request = std::variant<DescribeRequest, LeaseRequest, ReleaseRequest, ChunkRequest,
                             HistoryRequest, RecordsRequest, ReadBackRequest, RootsRequest,
                             sealed::ExcerptRequest, sealed::MarksRequest, LandmarksRequest>;

std::string Encode(const Request& request);
std::string Encode(const Offer& offer);
std::string Encode(const SnapshotHead& head);
std::string Encode(const Chunk& chunk);
std::string Encode(const HistoryBatch& batch);
std::string Encode(const AnchoredRecords& records);
std::string Encode(const ReadBackProgress& progress);
std::string Encode(const ByteList& shard_roots);
std::string Encode(const sealed::Excerpt& excerpt);

Result<Request> DecodeRequest(std::string_view bytes);
Result<Offer> DecodeOffer(std::string_view bytes);
Result<SnapshotHead> DecodeSnapshotHead(std::string_view bytes);
// Key hashes and block hashes are not sent. These two compute them.
Result<Chunk> DecodeChunk(std::string_view bytes);
Result<Chunk> DecodeChunkOfAtMost(std::size_t entry_count, std::string_view bytes);
Result<HistoryBatch> DecodeHistoryBatch(std::string_view bytes);
// For a batch whose versions have records in place of blocks.
Result<HistoryBatch> DecodeRecordsBatch(std::string_view bytes);
// For a backup's file of either kind, which may have more versions than a reply.
Result<HistoryBatch> DecodePackedHistory(std::string_view bytes, bool with_records);
Result<AnchoredRecords> DecodeAnchoredRecords(std::string_view bytes);
// How many transactions the records that begin with these bytes claim to have.
std::uint64_t TransactionsInRecords(std::string_view start);
Result<ReadBackProgress> DecodeReadBackProgress(std::string_view bytes);
Result<ByteList> DecodeShardRoots(std::string_view bytes);
Result<sealed::Excerpt> DecodeExcerpt(std::string_view bytes);

void PutCommitted(std::string& out, const Committed& committed);
Committed ReadCommitted(Reader& reader);

}  // namespace tallyfold::wire
