#include "engine/sealing/sealed_state.h"

#include "base/check.h"
#include "engine/sealing/sealed_ledger.h"
#include "engine/sealing/sealed_reads.h"
#include "sealed/state/state_tree.h"

namespace tallyfold {
namespace {

constexpr std::size_t kEntriesBetweenLooks = 4096;

class FileSource final : public sealed::StateSource {
 public:
  FileSource(const Gate& gate, const View& view, Version version)
      : gate_(gate), files_(view.stores->sealed()), reads_(view, version) {}

  Result<std::vector<Hash>> MarksOf(std::size_t shard) override { return reads_.MarksOf(shard); }

  Status Scan(const Prefix& prefix, const sealed::Stack::Visitor& visit) override {
    std::unique_lock turn(files_.whole_shard_turn(), std::defer_lock);
    if (prefix.length == kShardBits) turn.lock();
    std::size_t count = 0;
    bool is_closing = false;
    TF_TRY(reads_.Scan(prefix, [&](const sealed::Entry& entry) {
      is_closing = count++ % kEntriesBetweenLooks == 0 && gate_.is_closed();
      return !is_closing && visit(entry);
    }));
    return is_closing ? Error(Code::kCancelled, "the stores are closing") : Status();
  }

 private:
  const Gate& gate_;
  SealedFiles& files_;
  SealedReads reads_;
};

}  // namespace

Result<sealed::ShardRoots> SealedState::RootsAt(Version version) const {
  const auto summary = SealedLedger(view_).Summarise(version);
  if (!summary) return Error(Code::kNotFound, "version {} is not sealed", Number(version));
  return summary->end.shard_roots;
}

Result<std::vector<StateProof>> SealedState::ProveKnownKeys(Version version,
                                                            std::span<const Hash> key_hashes) {
  TF_ASSIGN(const sealed::ShardRoots roots, RootsAt(version));
  FileSource source(gate_, view_, version);
  sealed::StateTree tree(roots, source);
  std::vector<StateProof> proofs(key_hashes.size());
  for (const std::size_t index : OrderOf(key_hashes)) {
    TF_ASSIGN(proofs[index], tree.Prove(key_hashes[index]));
  }
  return proofs;
}

Result<std::optional<Chunk>> SealedState::Export(Version version, const Prefix& prefix,
                                                 std::size_t limit_bytes) {
  TF_ASSIGN(const sealed::ShardRoots roots, RootsAt(version));
  FileSource source(gate_, view_, version);
  return sealed::StateTree(roots, source).Export(prefix, limit_bytes);
}

Result<std::vector<Snapshot::EntrySize>> SealedState::Sizes(Version version,
                                                            std::span<const Hash> key_hashes) {
  FileSource source(gate_, view_, version);
  std::vector<Snapshot::EntrySize> sizes;
  for (const Hash& key_hash : key_hashes) {
    sizes.emplace_back();
    TF_TRY(source.Scan(Prefix::Of(key_hash, kMaxTreeDepth), [&](const sealed::Entry& entry) {
      sizes.back() = entry.key.size() + entry.value->size();
      return false;
    }));
  }
  return sizes;
}

}  // namespace tallyfold
