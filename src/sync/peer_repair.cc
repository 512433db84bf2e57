#include "sync/peer_repair.h"

#include <utility>

#include "base/check.h"
#include "merkle/ledger_leaves.h"
#include "sealed/records/boundary.h"
#include "sync/checks.h"
#include "sync/chunk_fetch.h"
#include "sync/chunk_plan.h"
#include "sync/snapshot_sync.h"

namespace tallyfold {

PeerRepair::PeerRepair(SyncSession& session, const Header& anchor, Version newest)
    : session_(session), anchor_(anchor), newest_(newest) {}

Result<VersionRecords> PeerRepair::FetchRecords(Version version) {
  // A source that has pruned one version may hold the next that is asked for.
  session_.pool().Reconsider();
  TF_ASSIGN(AnchoredRecords records, tallyfold::FetchRecords(session_, version, anchor_));
  return std::move(records.version);
}

Status PeerRepair::AnchorRunsAt(Version version, const Hash& header) {
  if (HeaderHash(run_anchor_) == header) return {};
  session_.pool().Reconsider();
  return session_.pool().Ask([&](Source& source, Duration timeout) -> Result<std::size_t> {
    TF_ASSIGN(const AnchoredRecords records,
              source.ReadRecords({.version = version, .anchor = version}, timeout));
    if (HeaderHash(records.version.header) != header) {
      return Error(Code::kCorrupt, "got another header for version {}", Number(version));
    }
    run_anchor_ = records.version.header;
    return records.version.records.write_sets.bytes().size();
  });
}

// A path to the commit point would need the peer's later files, which it may have lost in turn.
Result<std::vector<VersionRecords>> PeerRepair::FetchRun(Version first, Version last,
                                                         const Hash& last_header) {
  TF_TRY(AnchorRunsAt(last, last_header));
  const HistoryRequest request{.after = Previous(first),
                               .last = last,
                               .anchor = last,
                               .limit_bytes = session_.piece_bytes(),
                               .with_records = true};
  HistoryBatch batch;
  session_.pool().Reconsider();
  const Status asked =
      session_.pool().Ask([&](Source& source, Duration timeout) -> Result<std::size_t> {
        TF_ASSIGN(batch, source.ReadHistory(request, timeout));
        TF_TRY(CheckHistory(batch, request, run_anchor_));
        return batch.bytes();
      });
  // A batch starts after a version that its source holds, so none has that source's floor.
  if (asked.code() != Code::kPruned) TF_TRY(asked);
  std::vector<VersionRecords> run;
  for (HistoryVersion& version : batch.versions) {
    if (!asked.ok() || version.records == nullptr) break;
    run.push_back(*std::exchange(version.records, nullptr));
  }
  if (!run.empty()) return run;
  session_.pool().Reconsider();
  TF_ASSIGN(AnchoredRecords alone, tallyfold::FetchRecords(session_, first, run_anchor_));
  run.push_back(std::move(alone.version));
  return run;
}

Result<ByteList> PeerRepair::FetchShardRoots(std::span<const Header> headers) {
  ByteList encoded;
  session_.pool().Reconsider();
  TF_TRY(session_.pool().Ask([&](Source& source, Duration timeout) -> Result<std::size_t> {
    TF_ASSIGN(encoded, source.ReadShardRoots({headers.front().version, headers.size()}, timeout));
    TF_TRY(sealed::CheckShardRoots(encoded, headers).status());
    return encoded.bytes().size();
  }));
  return encoded;
}

Result<EntryList> PeerRepair::FetchEntries(const Header& header, const Prefix& prefix) {
  constexpr std::size_t kMostJoinedBytes = 8 << 20;
  constexpr std::size_t kLongestDividedPrefix = 56;
  session_.pool().Reconsider();
  EntryList entries;
  std::vector<Prefix> missing = {prefix};  // The leftmost is at the back.
  while (!missing.empty()) {
    const Prefix asked = missing.back();
    missing.pop_back();
    TF_ASSIGN(const Chunk chunk, FetchChunk(session_, header, asked));
    entries.key_hashes.insert(entries.key_hashes.end(), chunk.entries.key_hashes.begin(),
                              chunk.entries.key_hashes.end());
    entries.keys.Append(chunk.entries.keys);
    entries.values.Append(chunk.entries.values);
    const std::vector<Prefix> rest = Uncovered(asked, std::span(&chunk.prefix, 1));
    missing.insert(missing.end(), rest.rbegin(), rest.rend());
    // Names can be chosen to crowd one prefix.
    if (!missing.empty() && entries.size() > 1 && prefix.length < kLongestDividedPrefix &&
        entries.keys.bytes().size() + entries.values.bytes().size() > kMostJoinedBytes) {
      return Error(Code::kOverloaded, "a part of the state is too large to fetch at once");
    }
  }
  return entries;
}

}  // namespace tallyfold
