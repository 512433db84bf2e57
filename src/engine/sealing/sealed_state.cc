#include "engine/sealing/sealed_state.h"

#include "base/check.h"
#include "engine/sealing/sealed_ledger.h"
#include "engine/sealing/sealed_reads.h"
#include "sealed/state/state_tree.h"

namespace tallyfold {
namespace {

constexpr std::size_t kEntriesBetweenLooks = 4096;
// With more, hashing a whole shard would hold up every other read of values.
constexpr std::uint64_t kMostKeysWithoutMarks = 1 << 20;

class FileSource final : public sealed::StateSource {
 public:
  enum class For : std::uint8_t { kTree, kValues };
  FileSource(const Gate& gate, const View& view, Version version, For purpose = For::kTree)
      : gate_(gate),
        files_(view.stores->sealed()),
        state_(view.stores->state()),
        reads_(view, version),
        purpose_(purpose) {}

  bool has_failed() const { return has_failed_; }

  Result<std::vector<Hash>> MarksOf(std::size_t shard) override {
    Result<std::vector<Hash>> marks = reads_.MarksOf(shard);
    // Marks go to the cold volume before the tables do.
    if (purpose_ == For::kValues && state_.key_count() <= kMostKeysWithoutMarks &&
        marks.status().code() == Code::kUnavailable)
      marks = std::vector<Hash>();
    has_failed_ = !marks.ok();
    return marks;
  }

  Status Scan(const Prefix& prefix, const sealed::Stack::Visitor& visit) override {
    std::unique_lock turn(files_.whole_shard_turn(), std::defer_lock);
    if (prefix.length == kShardBits && purpose_ == For::kTree) turn.lock();
    // A rollback waits for a short read of values.
    std::size_t count = purpose_ == For::kTree ? 0 : 1;
    bool is_closing = false;
    const Status scanned = reads_.Scan(prefix, [&](const sealed::Entry& entry) {
      is_closing = count++ % kEntriesBetweenLooks == 0 && gate_.is_closed();
      return !is_closing && visit(entry);
    });
    has_failed_ = !scanned.ok() || is_closing;
    TF_TRY(scanned);
    return is_closing ? Error(Code::kNotReady, "the stores are closing") : Status();
  }

 private:
  const Gate& gate_;
  SealedFiles& files_;
  State& state_;
  SealedReads reads_;
  const For purpose_;
  bool has_failed_ = false;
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

Result<std::vector<Value>> SealedValues::GetChecked(Version version,
                                                    std::span<const Hash> key_hashes) {
  TF_ASSIGN(const sealed::Boundary end, SealedLedger(view_).EndOf(version));
  TF_ASSIGN(const VersionSummary checked, SummaryAt(view_, version));
  if (JoinLevel(end.shard_roots).hash != checked.header.state_root) {
    return Error(Code::kCorrupt, "the sealed records lack the roots of version {}",
                 Number(version));
  }
  FileSource source(gate_, view_, version, FileSource::For::kValues);
  sealed::StateTree tree(end.shard_roots, source);
  const std::vector<std::size_t> order = OrderOf(key_hashes);
  std::vector<Hash> ascending(order.size());
  for (std::size_t i = 0; i < order.size(); ++i) ascending[i] = key_hashes[order[i]];
  Result<std::vector<Value>> found = tree.Get(ascending);
  has_met_denial_ = !found.ok() && !source.has_failed();
  TF_TRY(found.status());
  std::vector<Value> values(order.size());
  for (std::size_t i = 0; i < order.size(); ++i) values[order[i]] = std::move((*found)[i]);
  view_.stores->sealed().CountReads(values.size());
  return values;
}

}  // namespace tallyfold
