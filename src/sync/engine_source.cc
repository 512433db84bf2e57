#include "sync/engine_source.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "merkle/sparse_tree.h"

namespace tallyfold {
namespace {

constexpr double kSmallEntryBytes = 64;
// Chunks vary in size, and one that passes the limit has been read for nothing.
constexpr double kChunkFill = 0.9;
// History is read in runs of this many bytes of blocks, and the time is looked at between them.
constexpr std::size_t kRunBytes = 256 << 10;
constexpr std::size_t kRecordBytesPerBlockByte = 4;

std::uint64_t SmallRecordsBytes(const HistoryRequest& request) {
  return 8 * std::clamp<std::uint64_t>(request.limit_bytes, 512 << 10, 2 << 20);
}

Result<AnchorPath> PathOf(const Header& header, const Snapshot& anchor) {
  if (header.version > anchor.header().version) {
    return Error(Code::kInvalid, "version {} is above its anchor", Number(header.version));
  }
  if (header.version == anchor.header().version) return AnchorPath{};
  return anchor.ProveInclusion(header.accumulator_size);
}

Status SetPaths(std::span<HistoryVersion> versions, const Snapshot& anchor) {
  std::vector<std::uint64_t> leaves;
  for (const HistoryVersion& version : versions) {
    if (version.header != anchor.header()) leaves.push_back(version.header.accumulator_size);
  }
  TF_ASSIGN(std::vector<AnchorPath> paths, anchor.ProveInclusions(leaves));
  for (std::size_t i = 0; i < paths.size(); ++i) versions[i].path = std::move(paths[i]);
  return {};
}

}  // namespace

Result<Offer> EngineSource::Describe(Duration) {
  const EngineStatistics statistics = engine_.statistics();
  const std::optional<Committed> newest = engine_.committed();
  const std::vector<VersionSpan>& held = statistics.held;
  if (!newest || held.empty()) return Error(Code::kNotReady, "no version is committed");
  const auto latest = [](const auto& all) {
    return std::vector(all.end() - std::min(all.size(), kMostOfferedSpans), all.end());
  };
  Offer offer{held.back().first, *newest, latest(held), latest(statistics.holes)};
  offer.older.pop_back();
  // An earlier release's archive may have whatever the engine lacks.
  if (statistics.archive_unopened) {
    std::vector<VersionSpan> lacking{{Version{0}, offer.floor}};
    for (const VersionSpan& span : held) lacking = Without(lacking, span);
    for (const VersionSpan& span : lacking) offer.holes.push_back({span, Hole::Kind::kAway, true});
    offer.holes = latest(offer.holes);
  }
  return offer;
}

Result<SnapshotHead> EngineSource::Lease(const VersionRequest& request, Duration) {
  TF_ASSIGN(const auto snapshot, engine_.ReadAt(request.version));
  TF_ASSIGN(const auto anchor, engine_.ReadAt(request.anchor));
  SnapshotHead head{.header = snapshot->header()};
  TF_ASSIGN(head.path, PathOf(head.header, *anchor));
  TF_ASSIGN(head.frontier, snapshot->Frontier());
  return head;
}

Status EngineSource::Release(Version, Duration) { return {}; }

std::size_t EngineSource::LikelyLength(std::size_t limit_bytes) {
  if (state_bytes_ == 0) {
    state_bytes_ = kSmallEntryBytes * static_cast<double>(engine_.statistics().key_count + 1);
  }
  const double chunks = state_bytes_ / (kChunkFill * static_cast<double>(limit_bytes + 1));
  return static_cast<std::size_t>(std::clamp(std::ceil(std::log2(chunks)), 0.0, 48.0));
}

// One chunk moves the estimate only so far, since keys can be ground to crowd one prefix.
void EngineSource::Learn(const Chunk& chunk) {
  const double seen =
      std::ldexp(static_cast<double>(EntryBytes(chunk.entries)), chunk.prefix.length);
  const double before = state_bytes_;
  state_bytes_ = std::max(kSmallEntryBytes, std::clamp(seen, before / 2, before * 2));
}

// Reading a version takes about twice its records.
Status EngineSource::CheckRoomFor(const Snapshot& version) const {
  if (!room_) return {};
  TF_ASSIGN(const Snapshot::ReadingBytes reading, version.BytesToRead());
  return room_->Check(reading.version / 2);
}

Result<Chunk> EngineSource::ReadChunk(const ChunkRequest& request, Duration) {
  return ReadNarrowChunk(request, 0);
}

Result<Chunk> EngineSource::ReadNarrowChunk(const ChunkRequest& request, std::size_t least_length) {
  TF_ASSIGN(const auto snapshot, engine_.ReadAt(request.version));
  const auto export_at = [&](std::size_t length) {
    return snapshot->Export(Prefix::Of(request.prefix.bits, length), request.limit_bytes);
  };

  const std::size_t asked = request.prefix.length;
  std::size_t length = std::max({asked, least_length, LikelyLength(request.limit_bytes)});
  std::optional<Chunk> chunk;
  for (; !chunk; ++length) {
    TF_CHECK(length <= kMaxTreeDepth);
    TF_ASSIGN(chunk, export_at(length));
  }
  Learn(*chunk);

  // Where the tree ends above the guess, the subtree there has one entry at most and always fits.
  const std::size_t enough = std::max(asked, chunk->siblings.size());
  if (enough < chunk->prefix.length) {
    TF_ASSIGN(chunk, export_at(enough));
    TF_CHECK(chunk.has_value());
  }
  return *std::move(chunk);
}

Result<HistoryBatch> EngineSource::ReadHistory(const HistoryRequest& request, Duration) {
  return ReadHistoryUntil(request, [] { return false; });
}

Result<HistoryBatch> EngineSource::ReadHistoryUntil(const HistoryRequest& request,
                                                    const std::function<bool()>& out_of_time) {
  if (request.after >= request.last || request.last > request.anchor) {
    return Error(Code::kInvalid, "no versions lie after {} and up to {} under anchor {}",
                 Number(request.after), Number(request.last), Number(request.anchor));
  }
  HistoryBatch batch;
  // Records bring their parent along, so the file before them may be lost.
  const Result<Header> parent = engine_.HeaderAt(request.after);
  if (!request.with_records || parent.status().code() != Code::kCorrupt) TF_TRY(parent.status());
  batch.parent = parent.ok() ? *parent : Header{.version = request.after};
  TF_ASSIGN(const auto anchor, engine_.ReadAt(request.anchor));

  const Version last = std::min(request.last, Version{Number(request.after) + kMaxBatchVersions});
  Header previous = batch.parent;
  std::size_t bytes = 0;
  do {
    TF_ASSIGN(const auto snapshot, engine_.ReadAt(Next(previous.version)));
    // A large version begins a batch, since only there can it have been given its memory.
    const bool any_size = !request.only_small && batch.versions.empty();
    if (any_size) TF_TRY(CheckRoomFor(*snapshot));
    TF_ASSIGN(std::vector<VersionRecords> run,
              snapshot->RecordsOnward(
                  last, std::min(kRunBytes, request.limit_bytes) * kRecordBytesPerBlockByte,
                  any_size ? UINT64_MAX : SmallRecordsBytes(request)));
    if (run.empty()) break;
    const std::size_t before = batch.versions.size();
    if (before == 0) batch.parent = run.front().parent;
    for (VersionRecords& read : run) {
      HistoryVersion& version = batch.versions.emplace_back(HistoryVersion{read.header});
      if (request.with_records) {
        version.records = std::make_shared<const VersionRecords>(std::move(read));
      } else {
        version.block =
            MakeBlock(read.header.version, previous.block, std::move(read.records.transactions));
      }
      bytes += kHeaderBytes + version.content_bytes();
      previous = version.header;
      if (bytes >= request.limit_bytes) break;
    }
    if (request.prove_each) TF_TRY(SetPaths(std::span(batch.versions).subspan(before), *anchor));
  } while (previous.version < last && bytes < request.limit_bytes && !out_of_time());
  if (!request.prove_each && !batch.versions.empty()) {
    TF_TRY(SetPaths(std::span(batch.versions).last(1), *anchor));
  }
  return batch;
}

Result<ByteList> EngineSource::ReadShardRoots(const RootsRequest& request, Duration) {
  return engine_.ShardRoots(request.first, request.count);
}

Result<sealed::Excerpt> EngineSource::ReadExcerpt(const sealed::ExcerptRequest& request, Duration) {
  return engine_.ExportExcerpt(request);
}

Result<std::string> EngineSource::ReadMarks(const sealed::MarksRequest& request, Duration) {
  return engine_.ExportMarks(request);
}

Result<AnchoredRecords> EngineSource::ReadRecords(const VersionRequest& request, Duration) {
  // Version 0 has no records but its header, which outlasts it.
  if (request.version == Version{0} && request.anchor > Version{0}) {
    TF_ASSIGN(OpeningProof opening, engine_.ProveOpening(request.anchor));
    return AnchoredRecords{.version = {.header = opening.header}, .path = std::move(opening.path)};
  }
  TF_ASSIGN(const auto snapshot, engine_.ReadAt(request.version));
  TF_ASSIGN(const auto anchor, engine_.ReadAt(request.anchor));
  TF_TRY(CheckRoomFor(*snapshot));
  AnchoredRecords records;
  TF_ASSIGN(records.path, PathOf(snapshot->header(), *anchor));
  TF_ASSIGN(records.version, snapshot->ExportRecords());
  return records;
}

}  // namespace tallyfold
