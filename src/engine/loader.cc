#include "engine/loader.h"

#include <algorithm>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {
namespace {

constexpr std::size_t kHashBits = 8 * sizeof(Hash);
constexpr std::size_t kMaxGenesisPrefixBits = 24;

Status CheckChunk(const Prefix& prefix, const EntryList& entries) {
  if (prefix.length < kShardBits || prefix.length > kHashBits ||
      Prefix::Of(prefix.bits, prefix.length) != prefix) {
    return Error(Code::kInvalid, "a chunk's prefix has {} to {} bits", kShardBits, kHashBits);
  }
  const std::vector<Hash>& hashes = entries.key_hashes;
  if (entries.keys.size() != hashes.size() || entries.values.size() != hashes.size() ||
      std::ranges::adjacent_find(hashes, std::greater_equal()) != hashes.end() ||
      (!hashes.empty() && !(prefix.Contains(hashes.front()) && prefix.Contains(hashes.back())))) {
    return Error(Code::kInvalid, "a chunk's entries must ascend by key hash within its prefix");
  }
  for (std::size_t i = 0; i < hashes.size(); ++i) {
    TF_TRY(CheckEntrySize(entries.keys[i].size() + entries.values[i].size()));
  }
  return {};
}

// Whether the set, whose prefixes do not overlap, has `prefix` or one that holds all of it.
bool HasAround(const std::set<Prefix>& set, const Prefix& prefix) {
  const auto after = set.upper_bound(prefix);
  return after != set.begin() && std::prev(after)->Contains(prefix.bits);
}

bool HasWithin(const std::set<Prefix>& set, const Prefix& prefix) {
  const auto first = set.lower_bound(prefix);
  return first != set.end() && prefix.Contains(first->bits);
}

bool Covers(const std::set<Prefix>& set, const Prefix& prefix) {
  if (set.contains(prefix)) return true;
  return HasWithin(set, prefix) && Covers(set, prefix.Child(false)) &&
         Covers(set, prefix.Child(true));
}

}  // namespace

Status CheckRestoreTarget(const Site& site, const Engine::RestoreTarget& target) {
  const Header& header = target.committed.header;
  if (header.ledger != site.options.ledger ||
      (header.version == Version{0} && header.validators != site.options.validators)) {
    return Error(Code::kMismatch, "the restore's target is of another ledger or validator set");
  }
  if (target.committed.certificate.size() > kMaxCertificateBytes) {
    return Error(Code::kInvalid, "a certificate has at most {} bytes", kMaxCertificateBytes);
  }
  const Result<Frontier> frontier = Frontier::FromPeaks(header.accumulator_size, target.frontier);
  if (!frontier.ok() || frontier->Root() != header.accumulator_root) {
    return Error(Code::kInvalid, "the restore's frontier does not give its accumulator root");
  }
  return {};
}

Result<Header> Loader::Initialize(const GenesisState& genesis) {
  if (!genesis.read || genesis.prefix_length < kShardBits ||
      genesis.prefix_length > kMaxGenesisPrefixBits) {
    return Error(Code::kInvalid, "a genesis is read in prefixes of {} to {} bits", kShardBits,
                 kMaxGenesisPrefixBits);
  }
  State& state = stores_.state();
  TF_TRY(BeginLoad(Version{0}));

  const auto load = [&](const Prefix& prefix) -> Status {
    TF_ASSIGN(const EntryList entries, genesis.read(prefix));
    TF_TRY(CheckChunk(prefix, entries));
    return state.LoadChunk(prefix, entries);
  };
  // Neighbouring calls take different shards, so that the threads share no file.
  const std::size_t per_shard = std::size_t{1} << (genesis.prefix_length - kShardBits);
  site_.workers->ForEach(kShardCount * per_shard, [&](std::size_t call) {
    if (!committer_.error().ok()) return;
    const std::size_t index = call % kShardCount * per_shard + call / kShardCount;
    static_cast<void>(committer_.Latch(load(Prefix::Nth(index, genesis.prefix_length))));
  });
  TF_TRY(committer_.error());
  const Result<Hash> root = state.FinishLoad();
  TF_TRY(committer_.Latch(root.status()));

  const Header header{.ledger = site_.options.ledger,
                      .validators = site_.options.validators,
                      .state_root = *root,
                      .accumulator_root = Frontier().Root()};
  committer_.PrepareFirst(LedgerVersion::Of({.header = header}, {}, {}), Frontier());
  TF_TRY(committer_.Commit(header, {}));
  return header;
}

Status Loader::BeginRestore(const Engine::RestoreTarget& target) {
  TF_TRY(committer_.Amend([&](OverallMarker& marker) {
    marker.phase = Phase::kRestoring;
    marker.committed = target.committed;
    marker.frontier = target.frontier;
  }));
  return BeginLoad(target.committed.header.version);
}

Status Loader::BeginLoad(Version version) {
  return committer_.Latch(stores_.state().BeginLoad(version).status());
}

Status Loader::WriteChunk(const Prefix& prefix, const EntryList& entries) {
  TF_TRY(committer_.error());
  TF_TRY(CheckChunk(prefix, entries));
  {
    const std::lock_guard lock(mutex_);
    if (HasAround(done_, prefix) || Covers(done_, prefix)) return {};
    if (HasWithin(done_, prefix) || HasAround(writing_, prefix) || HasWithin(writing_, prefix)) {
      return Error(Code::kInvalid, "a chunk overlaps another");
    }
    writing_.insert(prefix);
  }
  Status status = committer_.Latch(stores_.state().LoadChunk(prefix, entries));
  const std::lock_guard lock(mutex_);
  writing_.erase(prefix);
  if (status.ok()) done_.insert(prefix);
  return status;
}

std::vector<Prefix> Loader::chunks() const {
  const std::lock_guard lock(mutex_);
  return {done_.begin(), done_.end()};
}

Status Loader::FinishRestore(const Engine::RestoreTarget& target,
                             std::optional<VersionRecords> records) {
  TF_TRY(committer_.error());
  if (const std::lock_guard lock(mutex_); !Covers(done_, Prefix{})) {
    return Error(Code::kInvalid, "the restore still lacks chunks");
  }
  const Header& header = target.committed.header;
  TF_ASSIGN(Frontier frontier, Frontier::FromPeaks(header.accumulator_size, target.frontier));
  Result<LedgerVersion> version =
      !records ? LedgerVersion::Of({.header = header, .start = frontier}, {}, {})
               : LedgerVersion::Checked(*std::move(records), site_.workers.get());
  if (!version.ok() || version->summary.header != header) {
    return Error(Code::kInvalid, "the records are not those of the restore's target");
  }

  const Result<Hash> root = stores_.state().FinishLoad();
  TF_TRY(committer_.Latch(root.status()));
  if (*root != header.state_root) {
    return committer_.Latch(Error(Code::kCorrupt, "the restored state has root {}, and not {}",
                                  ToHex(*root), ToHex(header.state_root)));
  }
  committer_.PrepareFirst(*std::move(version), std::move(frontier));
  return committer_.Commit(header, target.committed.certificate);
}

}  // namespace tallyfold
