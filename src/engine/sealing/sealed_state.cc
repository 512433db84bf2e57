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

Result<std::vector<StateProof>> SealedState::ProveKnownKeys(Version version,
                                                            std::span<const Hash> key_hashes) {
  TF_ASSIGN(const sealed::Boundary end, SealedLedger(view_).EndOf(version));
  FileSource source(gate_, view_, version);
  sealed::StateTree tree(end.shard_roots, source);
  std::vector<StateProof> proofs(key_hashes.size());
  for (const std::size_t index : OrderOf(key_hashes)) {
    TF_ASSIGN(proofs[index], tree.Prove(key_hashes[index]));
  }
  return proofs;
}

Result<sealed::ShardRoots> SealedState::RootsOf(const Header& header) {
  FileSource source(gate_, view_, header.version);
  const Result<sealed::Boundary> end = SealedLedger(view_).EndOf(header.version);
  if (end.ok() && JoinLevel(end->shard_roots).hash == header.state_root) return end->shard_roots;
  TF_ASSIGN(const sealed::ShardRoots roots, sealed::ShardRootsOf(source));
  if (JoinLevel(roots).hash == header.state_root) return roots;
  return Error(Code::kCorrupt, "the sealed files do not give the root of version {}",
               Number(header.version));
}

Result<std::optional<Chunk>> SealedState::Export(Version version, const Prefix& prefix,
                                                 std::size_t limit_bytes) {
  TF_ASSIGN(const sealed::Boundary end, SealedLedger(view_).EndOf(version));
  FileSource source(gate_, view_, version);
  sealed::StateTree tree(end.shard_roots, source, &view_.stores->sealed().exported_parts());
  return tree.Export(prefix, limit_bytes);
}

}  // namespace tallyfold
