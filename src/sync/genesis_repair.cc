#include "sync/genesis_repair.h"

#include <cstdint>
#include <mutex>
#include <vector>

#include "base/check.h"
#include "engine/repair/frame_source.h"
#include "merkle/sparse_tree.h"

namespace tallyfold {
namespace {

// A genesis is read in prefixes of its own length, which may be longer or shorter than this one.
Result<EntryList> EntriesUnder(const GenesisState& genesis, const Prefix& prefix) {
  EntryList entries;
  if (prefix.length < genesis.prefix_length) {
    for (const bool right : {false, true}) {
      TF_ASSIGN(const EntryList half, EntriesUnder(genesis, prefix.Child(right)));
      for (std::size_t i = 0; i < half.size(); ++i) {
        entries.Add(half.key_hashes[i], half.keys[i], half.values[i]);
      }
    }
    return entries;
  }
  TF_ASSIGN(const EntryList around, genesis.read(Prefix::Of(prefix.bits, genesis.prefix_length)));
  for (std::size_t i = 0; i < around.size(); ++i) {
    if (!prefix.Contains(around.key_hashes[i])) continue;
    entries.Add(around.key_hashes[i], around.keys[i], around.values[i]);
  }
  return entries;
}

}  // namespace

Result<VersionRecords> GenesisRepair::FetchRecords(Version version) {
  return peers_ == nullptr ? NoPeers(version) : peers_->FetchRecords(version);
}

Result<std::vector<VersionRecords>> GenesisRepair::FetchRun(Version first, Version last,
                                                            const Hash& last_header) {
  return peers_ == nullptr ? NoPeers(first) : peers_->FetchRun(first, last, last_header);
}

Result<ByteList> GenesisRepair::FetchShardRoots(std::span<const Header> headers) {
  return peers_ == nullptr ? NoPeers(headers.front().version) : peers_->FetchShardRoots(headers);
}

Result<EntryList> GenesisRepair::FetchEntries(const Header& header, const Prefix& prefix) {
  Result<EntryList> fetched =
      peers_ == nullptr ? NoPeers(header.version) : peers_->FetchEntries(header, prefix);
  const bool nobody_has_it = peers_ == nullptr || fetched.status().code() == Code::kPruned;
  if (header.version != Version{0} || !nobody_has_it) return fetched;
  // A node that has its ledger need not keep the file of its opening state. It is then no worse off
  // than with any other version that nobody has.
  const Result<Hash> root = Root();
  if (!root.ok()) {
    return Error(fetched.status().code(), "{}, and the genesis cannot stand in: {}",
                 fetched.status().message(), root.status().message());
  }
  if (*root != header.state_root) return fetched;
  return EntriesUnder(genesis_, prefix);
}

Result<Hash> GenesisRepair::Root() {
  const std::lock_guard lock(mutex_);
  if (root_) return *root_;
  const std::size_t length = genesis_.prefix_length;
  std::vector<Subtree> level;
  for (std::uint64_t index = 0; index < std::uint64_t{1} << length; ++index) {
    TF_ASSIGN(const EntryList entries, genesis_.read(Prefix::Nth(index, length)));
    level.push_back(RootOf(entries, length));
  }
  return root_.emplace(JoinLevel(level).hash);
}

}  // namespace tallyfold
