#include "sync/wire.h"

#include <algorithm>
#include <span>

#include "base/check.h"
#include "merkle/sha256_lanes.h"
#include "merkle/sparse_tree.h"
#include "sync/server.h"

namespace tallyfold::wire {
namespace {

// No accumulator is deeper.
constexpr std::size_t kMaxPathHashes = 64;

void PutVersion(std::string& out, Version version) { PutVarint(out, Number(version)); }
Version ReadVersion(Reader& reader) { return Version{reader.ReadVarint()}; }

void PutHashes(std::string& out, std::span<const Hash> hashes) {
  PutVarint(out, hashes.size());
  for (const Hash& hash : hashes) PutHash(out, hash);
}

std::vector<Hash> ReadHashes(Reader& reader) {
  std::vector<Hash> hashes(reader.ReadCount(sizeof(Hash)));
  for (Hash& hash : hashes) hash = reader.ReadHash();
  return hashes;
}

// An empty item takes a byte on the wire, and eight once it is listed.
ByteList ReadShortList(Reader& reader, std::size_t most_items) {
  if (Reader(reader).ReadVarint() > most_items) reader.Fail();
  return reader.ReadByteList();
}

Header ReadHeader(Reader& reader) {
  const Result<Header> header = DecodeHeader(reader.ReadRaw(kHeaderBytes));
  if (header.ok()) return *header;
  reader.Fail();
  return {};
}

void PutPrefix(std::string& out, const Prefix& prefix) {
  PutVarint(out, prefix.length);
  PutHash(out, prefix.bits);
}

Prefix ReadPrefix(Reader& reader) {
  const std::uint64_t length = reader.ReadVarint();
  const Hash bits = reader.ReadHash();
  if (length <= kMaxTreeDepth && Prefix::Of(bits, length).bits == bits) {
    return Prefix::Of(bits, length);
  }
  reader.Fail();
  return {};
}

// The paths of neighbouring versions end alike, so each is written as its difference from the last.
void PutPath(std::string& out, const AnchorPath& path, const AnchorPath& previous) {
  const auto shared = static_cast<std::size_t>(
      std::mismatch(path.rbegin(), path.rend(), previous.rbegin(), previous.rend()).first -
      path.rbegin());
  PutHashes(out, std::span(path).first(path.size() - shared));
  PutVarint(out, shared);
}

AnchorPath ReadPath(Reader& reader, const AnchorPath& previous) {
  AnchorPath path = ReadHashes(reader);
  const std::uint64_t shared = reader.ReadVarint();
  const bool could_share_more = shared < previous.size() && !path.empty() &&
                                path.back() == previous[previous.size() - shared - 1];
  if (shared > previous.size() || path.size() + shared > kMaxPathHashes || could_share_more) {
    reader.Fail();
    return {};
  }
  const std::span<const Hash> tail = std::span(previous).last(shared);
  path.insert(path.end(), tail.begin(), tail.end());
  return path;
}

HistoryVersion ReadVersionWithBlock(Reader& reader, const Header& parent) {
  HistoryVersion version{ReadHeader(reader)};
  version.block = MakeBlock(version.header.version, parent.block, reader.ReadByteList());
  return version;
}

HistoryVersion ReadVersionWithRecords(Reader& reader, const Header& /*parent*/) {
  Result<VersionRecords> records = DecodeVersionRecords(reader.ReadBytes());
  if (!records.ok()) {
    reader.Fail();
    return {};
  }
  HistoryVersion version{records->header};
  version.records = std::make_shared<const VersionRecords>(*std::move(records));
  return version;
}

Result<HistoryBatch> DecodeBatch(std::string_view bytes,
                                 HistoryVersion (*read_version)(Reader&, const Header&),
                                 std::size_t most_versions = kMaxBatchVersions) {
  Reader reader(bytes);
  HistoryBatch batch;
  batch.parent = ReadHeader(reader);
  const std::size_t count = reader.ReadCount(kHeaderBytes);
  if (count > most_versions) reader.Fail();
  const HistoryVersion parent{.header = batch.parent};
  while (reader.ok() && batch.versions.size() < count) {
    const HistoryVersion& previous = batch.versions.empty() ? parent : batch.last();
    HistoryVersion version = read_version(reader, previous.header);
    version.path = ReadPath(reader, previous.path);
    batch.versions.push_back(std::move(version));
  }
  TF_TRY(reader.Finish("history"));
  return batch;
}

void PutFields(std::string& out, const DescribeRequest& request) {
  if (request.protocol != 0) PutByte(out, request.protocol);
}
void ReadFields(Reader& reader, DescribeRequest& request) {
  const bool is_named = !reader.done();
  request.protocol = is_named ? reader.ReadByte() : 0;
  if (is_named && request.protocol == 0) reader.Fail();
}

void PutFields(std::string& out, const VersionRequest& request) {
  PutVersion(out, request.version);
  PutVersion(out, request.anchor);
}
void ReadFields(Reader& reader, VersionRequest& request) {
  request.version = ReadVersion(reader);
  request.anchor = ReadVersion(reader);
}

void PutFields(std::string& out, const ReleaseRequest& request) {
  PutVersion(out, request.version);
}
void ReadFields(Reader& reader, ReleaseRequest& request) { request.version = ReadVersion(reader); }

void PutFields(std::string& out, const ChunkRequest& request) {
  PutVersion(out, request.version);
  PutPrefix(out, request.prefix);
  PutVarint(out, request.limit_bytes);
}
void ReadFields(Reader& reader, ChunkRequest& request) {
  request.version = ReadVersion(reader);
  request.prefix = ReadPrefix(reader);
  request.limit_bytes = reader.ReadVarint();
}

constexpr std::uint8_t kProveEach = 1;
constexpr std::uint8_t kOnlySmall = 2;
constexpr std::uint8_t kWithRecords = 4;

void PutFields(std::string& out, const HistoryRequest& request) {
  PutVersion(out, request.after);
  PutVersion(out, request.last);
  PutVersion(out, request.anchor);
  PutVarint(out, request.limit_bytes);
  PutByte(out, (request.prove_each ? kProveEach : 0) | (request.only_small ? kOnlySmall : 0) |
                   (request.with_records ? kWithRecords : 0));
}
void ReadFields(Reader& reader, HistoryRequest& request) {
  request.after = ReadVersion(reader);
  request.last = ReadVersion(reader);
  request.anchor = ReadVersion(reader);
  request.limit_bytes = reader.ReadVarint();
  const std::uint8_t flags = reader.ReadByte();
  if (flags > (kProveEach | kOnlySmall | kWithRecords)) reader.Fail();
  request.prove_each = (flags & kProveEach) != 0;
  request.only_small = (flags & kOnlySmall) != 0;
  request.with_records = (flags & kWithRecords) != 0;
}

void PutFields(std::string& out, const RootsRequest& request) {
  PutVersion(out, request.first);
  PutVarint(out, request.count);
}
void ReadFields(Reader& reader, RootsRequest& request) {
  request.first = ReadVersion(reader);
  request.count = reader.ReadVarint();
  if (request.count > kMaxBatchVersions) reader.Fail();
}

void PutFields(std::string& out, const sealed::ExcerptRequest& request) {
  PutVersion(out, request.first);
  PutFixed32(out, request.index);
  PutVersion(out, request.last);
  PutVersion(out, request.anchor);
  PutVarint(out, request.limit_bytes);
}
void ReadFields(Reader& reader, sealed::ExcerptRequest& request) {
  request.first = ReadVersion(reader);
  request.index = reader.ReadFixed32();
  request.last = ReadVersion(reader);
  request.anchor = ReadVersion(reader);
  request.limit_bytes = reader.ReadVarint();
}

void PutFields(std::string& out, const sealed::MarksRequest& request) {
  PutByte(out, request.shard);
  PutVersion(out, request.first);
  PutVersion(out, request.last);
  PutVarint(out, request.limit_bytes);
}
void ReadFields(Reader& reader, sealed::MarksRequest& request) {
  request.shard = reader.ReadByte();
  request.first = ReadVersion(reader);
  request.last = ReadVersion(reader);
  request.limit_bytes = reader.ReadVarint();
}

void PutFields(std::string& out, const ReadBackRequest& request) { PutVarint(out, request.ticket); }
void ReadFields(Reader& reader, ReadBackRequest& request) { request.ticket = reader.ReadVarint(); }

void PutFields(std::string& out, const LandmarksRequest& request) {
  PutVersion(out, request.anchor);
}
void ReadFields(Reader& reader, LandmarksRequest& request) { request.anchor = ReadVersion(reader); }

// An empty request of the kind with this index, if there is one.
template <std::size_t kIndex = 0>
std::optional<Request> RequestOfKind(std::size_t index) {
  if constexpr (kIndex == std::variant_size_v<Request>) {
    return std::nullopt;
  } else {
    if (index == kIndex) return Request(std::in_place_index<kIndex>);
    return RequestOfKind<kIndex + 1>(index);
  }
}

}  // namespace

void PutCommitted(std::string& out, const Committed& committed) {
  out += EncodeHeader(committed.header);
  PutBytes(out, committed.certificate);
}

Committed ReadCommitted(Reader& reader) {
  Committed committed;
  committed.header = ReadHeader(reader);
  const std::string_view certificate = reader.ReadBytes();
  if (certificate.size() > kMaxCertificateBytes) reader.Fail();
  if (reader.ok()) committed.certificate = certificate;
  return committed;
}

std::string Encode(const Request& request) {
  std::string out;
  PutByte(out, static_cast<std::uint8_t>(kFirstSyncRequest + request.index()));
  std::visit([&](const auto& fields) { PutFields(out, fields); }, request);
  return out;
}

Result<Request> DecodeRequest(std::string_view bytes) {
  Reader reader(bytes);
  std::optional<Request> request =
      RequestOfKind(std::size_t{reader.ReadByte()} - kFirstSyncRequest);
  if (!request) return Error(Code::kCorrupt, "unknown kind of sync request");
  std::visit([&](auto& fields) { ReadFields(reader, fields); }, *request);
  TF_TRY(reader.Finish("sync request"));
  return *request;
}

std::string Encode(const Offer& offer) {
  std::string out;
  PutVersion(out, offer.floor);
  PutCommitted(out, offer.newest);
  PutVarint(out, offer.older.size());
  for (const auto& [first, last] : offer.older) {
    PutVersion(out, first);
    PutVersion(out, last);
  }
  PutVarint(out, offer.holes.size());
  for (const auto& [versions, kind, may_close] : offer.holes) {
    PutVersion(out, versions.first);
    PutVersion(out, versions.last);
    PutByte(out, static_cast<std::uint8_t>(kind));
    PutByte(out, may_close);
  }
  return out;
}

Result<Offer> DecodeOffer(std::string_view bytes) {
  Reader reader(bytes);
  Offer offer;
  offer.floor = ReadVersion(reader);
  offer.newest = ReadCommitted(reader);
  const std::size_t count = reader.ReadCount();
  if (count > kMostOfferedSpans) reader.Fail();
  for (CommitPoint below; offer.older.size() < count && reader.ok();) {
    const VersionSpan span{ReadVersion(reader), ReadVersion(reader)};
    if (span.first <= below || span.last < span.first || offer.floor <= span.last) reader.Fail();
    below = offer.older.emplace_back(span).last;
  }
  const std::size_t hole_count = reader.ReadCount();
  if (hole_count > kMostOfferedSpans) reader.Fail();
  while (offer.holes.size() < hole_count && reader.ok()) {
    const Hole hole{{ReadVersion(reader), ReadVersion(reader)},
                    Hole::Kind{reader.ReadByte()},
                    reader.ReadBool()};
    if (hole.versions.last < hole.versions.first || hole.kind > Hole::Kind::kDamaged) reader.Fail();
    offer.holes.push_back(hole);
  }
  TF_TRY(reader.Finish("offer"));
  return offer;
}

std::string Encode(const ReadBackProgress& progress) {
  std::string out;
  PutVarint(out, progress.ticket);
  PutByte(out, static_cast<std::uint8_t>(progress.stage));
  PutVarint(out, progress.checked_bytes);
  return out;
}

Result<ReadBackProgress> DecodeReadBackProgress(std::string_view bytes) {
  Reader reader(bytes);
  ReadBackProgress progress;
  progress.ticket = reader.ReadVarint();
  progress.stage = static_cast<ReadBackProgress::Stage>(reader.ReadByte());
  progress.checked_bytes = reader.ReadVarint();
  if (progress.stage > ReadBackProgress::Stage::kFailed) reader.Fail();
  TF_TRY(reader.Finish("progress of a read-back"));
  return progress;
}

std::string Encode(const ByteList& shard_roots) {
  std::string out;
  PutByteList(out, shard_roots);
  return out;
}

Result<ByteList> DecodeShardRoots(std::string_view bytes) {
  Reader reader(bytes);
  ByteList roots = ReadShortList(reader, kMaxBatchVersions);
  TF_TRY(reader.Finish("shard roots"));
  return roots;
}

std::string Encode(const sealed::Excerpt& excerpt) {
  std::string out;
  PutHashes(out, excerpt.proof);
  PutByteList(out, excerpt.pieces);
  return out;
}

Result<sealed::Excerpt> DecodeExcerpt(std::string_view bytes) {
  Reader reader(bytes);
  sealed::Excerpt excerpt;
  excerpt.proof = ReadHashes(reader);
  if (excerpt.proof.size() > sealed::Excerpt::kMostProofHashes) reader.Fail();
  excerpt.pieces = ReadShortList(reader, sealed::Excerpt::kMostPieces);
  TF_TRY(reader.Finish("excerpt"));
  return excerpt;
}

std::string Encode(const SnapshotHead& head) {
  std::string out = EncodeHeader(head.header);
  PutHashes(out, head.path);
  PutHashes(out, head.frontier);
  return out;
}

Result<SnapshotHead> DecodeSnapshotHead(std::string_view bytes) {
  Reader reader(bytes);
  SnapshotHead head;
  head.header = ReadHeader(reader);
  head.path = ReadHashes(reader);
  head.frontier = ReadHashes(reader);
  TF_TRY(reader.Finish("snapshot head"));
  return head;
}

std::string Encode(const Chunk& chunk) {
  std::string out;
  out.reserve(EntryBytes(chunk.entries));
  PutPrefix(out, chunk.prefix);
  PutHashes(out, chunk.siblings);
  PutByte(out, chunk.outside_leaf ? 1 : 0);
  if (chunk.outside_leaf) {
    PutHash(out, chunk.outside_leaf->key_hash);
    PutHash(out, chunk.outside_leaf->value_hash);
  }
  PutByteList(out, chunk.entries.keys);
  PutByteList(out, chunk.entries.values);
  return out;
}

Result<Chunk> DecodeChunk(std::string_view bytes) {
  return DecodeChunkOfAtMost(bytes.size(), bytes);
}

Result<Chunk> DecodeChunkOfAtMost(std::size_t entry_count, std::string_view bytes) {
  Reader reader(bytes);
  Chunk chunk;
  chunk.prefix = ReadPrefix(reader);
  chunk.siblings = ReadHashes(reader);
  if (reader.ReadBool()) chunk.outside_leaf = {reader.ReadHash(), reader.ReadHash()};
  EntryList& entries = chunk.entries;
  entries.keys = ReadShortList(reader, entry_count);
  entries.values = ReadShortList(reader, entry_count);
  if (entries.keys.size() != entries.values.size()) reader.Fail();
  TF_TRY(reader.Finish("chunk"));
  entries.key_hashes.resize(entries.keys.size());
  Sha256Many(entries.keys, entries.key_hashes);
  return chunk;
}

std::string Encode(const HistoryBatch& batch) {
  std::string out = EncodeHeader(batch.parent);
  // Growing by steps would hold a large block twice. What is not used costs no memory.
  out.reserve(2 * batch.bytes());
  PutVarint(out, batch.versions.size());
  const AnchorPath no_path;
  const AnchorPath* previous = &no_path;
  for (const HistoryVersion& version : batch.versions) {
    if (version.records) {
      PutBytes(out, EncodeVersionRecords(*version.records));
    } else {
      out += EncodeHeader(version.header);
      PutByteList(out, version.block->transactions);
    }
    PutPath(out, version.path, *previous);
    previous = &version.path;
  }
  return out;
}

Result<HistoryBatch> DecodeHistoryBatch(std::string_view bytes) {
  return DecodeBatch(bytes, ReadVersionWithBlock);
}

Result<HistoryBatch> DecodeRecordsBatch(std::string_view bytes) {
  return DecodeBatch(bytes, ReadVersionWithRecords);
}

Result<HistoryBatch> DecodePackedHistory(std::string_view bytes, bool with_records) {
  return DecodeBatch(bytes, with_records ? ReadVersionWithRecords : ReadVersionWithBlock,
                     kMostPackedVersions);
}

std::string Encode(const AnchoredRecords& records) {
  std::string out;
  PutHashes(out, records.path);
  return out + EncodeVersionRecords(records.version);
}

Result<AnchoredRecords> DecodeAnchoredRecords(std::string_view bytes) {
  Reader reader(bytes);
  AnchoredRecords records;
  records.path = ReadHashes(reader);
  const std::string_view version = reader.ReadRaw(reader.rest().size());
  TF_TRY(reader.Finish("records"));
  TF_ASSIGN(records.version, DecodeVersionRecords(version));
  return records;
}

std::uint64_t TransactionsInRecords(std::string_view start) {
  Reader reader(start);
  ReadHashes(reader);
  reader.ReadRaw(2 * kHeaderBytes);
  ReadHashes(reader);
  return reader.ReadVarint();
}

}  // namespace tallyfold::wire
