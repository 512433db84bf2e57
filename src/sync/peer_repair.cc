#include "sync/peer_repair.h"

#include <utility>

#include "base/check.h"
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

Result<EntryList> PeerRepair::FetchEntries(const Header& header, const Prefix& prefix) {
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
  }
  return entries;
}

}  // namespace tallyfold
