#include "sync/genesis_repair.h"

#include <cstdint>
#include <mutex>
#include <vector>

#include "base/check.h"
#include "engine/repair/frame_source.h"
#include "merkle/sparse_tree.h"
#include "merkle/verify.h"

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
  if (IsVouchedFor(header, prefix)) return EntriesUnder(genesis_, prefix);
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

// The proof of anything in a subtree's sibling has the subtree's hash. The node keeps those of two
// levels for every version, and so needs none of the lost values for them.
bool GenesisRepair::IsVouchedFor(const Header& header, const Prefix& prefix) const {
  constexpr std::size_t kProbeBits = 48;
  for (const std::size_t depth : {16, 10}) {
    if (!own_ || prefix.length < depth) continue;
    const std::uint64_t index = prefix.bits.top() >> (64 - depth);
    const Prefix probe = Prefix::Of(Prefix::Nth(index ^ 1, depth).bits, kProbeBits);
    const Result<std::optional<Chunk>> beside = own_(probe);
    if (!beside.ok() || !*beside || (*beside)->prefix != probe ||
        (*beside)->siblings.size() < depth || !VerifyChunk(header.state_root, **beside).ok()) {
      continue;
    }
    const Result<EntryList> entries = EntriesUnder(genesis_, Prefix::Nth(index, depth));
    return entries.ok() && RootOf(*entries, depth).hash == (*beside)->siblings[depth - 1];
  }
  return false;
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
