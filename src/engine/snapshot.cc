#include "engine/snapshot.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "engine/accumulator_nodes.h"
#include "engine/key_writes.h"
#include "engine/sealing/sealed_changes.h"
#include "engine/sealing/sealed_ledger.h"
#include "engine/sealing/sealed_reads.h"
#include "engine/sealing/sealed_state.h"
#include "merkle/sha256.h"
#include "merkle/sha256_lanes.h"
#include "merkle/verify.h"

namespace tallyfold {
namespace {

std::vector<Hash> HashesOf(std::span<const std::string_view> keys) {
  std::vector<Hash> hashes(keys.size());
  Sha256Many(keys, hashes);
  return hashes;
}

bool IsReadFromFiles(const View& view, std::uint64_t leaf_index) {
  if (view.stores->ledger().HasRecentLeaf(leaf_index)) return false;
  const std::shared_ptr<const sealed::Catalog> catalog = view.stores->sealed().catalog().Pin();
  const auto records = catalog->Series(sealed::Kind::kRecords);
  const std::vector<OlderRange>& older = view.marker->older;
  return (!records.empty() && leaf_index < records.back().description.end_leaf) ||
         (!older.empty() && leaf_index < older.back().end_leaf);
}

// A read below the horizon decodes whole pieces, for which its caller has found no memory. So does
// a proof of sealed leaves, at any version.
std::unique_lock<BlockingMutex> TakeTurn(const View& view, Version version,
                                         std::span<const std::uint64_t> leaf_indexes = {}) {
  if (view.IsLogged(version) &&
      (leaf_indexes.empty() || !IsReadFromFiles(view, std::ranges::min(leaf_indexes)))) {
    return {};
  }
  return std::unique_lock(view.stores->sealed().read_turns());
}

// False too for a floor that was restored without its records.
Result<bool> IsWrittenAt(const View& view, Version floor, std::string_view key) {
  TF_ASSIGN(const VersionSummary summary, SummaryAt(view, floor));
  if (!summary.has_records) return false;
  TF_ASSIGN(const Snapshot::WritesPage page,
            ReadKeyWrites(view, summary.header, key, {.since = floor, .limit = 1}));
  return !page.versions.empty();
}

class GatedSnapshot final : public Snapshot {
 public:
  GatedSnapshot(std::shared_ptr<Gate> gate, std::uint64_t history, const VersionSummary& summary)
      : gate_(std::move(gate)), history_(history), summary_(summary) {}

  const Header& header() const override { return summary_.header; }
  std::size_t transaction_count() const override { return summary_.transaction_count; }

  Result<std::vector<Value>> Get(std::span<const std::string_view> keys) const override {
    const std::vector<Hash> hashes = HashesOf(keys);
    return ReadState<SealedValues>(
        [&](auto& state) { return state.GetChecked(version(), hashes); });
  }

  Result<std::vector<Value>> Peek(std::span<const std::string_view> keys) const override {
    return Read([&](const View& view) {
      StoreSet& stores = *view.stores;
      return SealedReads(view, version()).Values(HashesOf(keys), [&](std::span<const Hash> rest) {
        return stores.Watch(stores.state().Get(version(), rest));
      });
    });
  }

  Result<std::vector<StateProof>> Prove(std::span<const std::string_view> keys) const override {
    return ReadState([&](auto& state) -> Result<std::vector<StateProof>> {
      TF_ASSIGN(std::vector<StateProof> proofs, state.ProveKnownKeys(version(), HashesOf(keys)));
      // Recovery checks only the newest root, and a whole store may still hold a wrong older one.
      for (std::size_t index = 0; index < keys.size(); ++index) {
        if (proofs[index].leaf) proofs[index].leaf->key = keys[index];
        TF_TRY(VerifyStateProof(header().state_root, keys[index], proofs[index]).status());
      }
      return proofs;
    });
  }

  Result<std::vector<EntrySize>> Sizes(std::span<const std::string_view> keys) const override {
    return Read([&](const View& view) {
      if (!view.IsLogged(version())) return SealedReads(view, version()).Sizes(keys);
      StoreSet& stores = *view.stores;
      return stores.Watch(stores.state().Sizes(version(), HashesOf(keys)));
    });
  }

  Result<std::optional<Chunk>> Export(const Prefix& prefix,
                                      std::size_t limit_bytes) const override {
    if (prefix.length > kMaxTreeDepth || Prefix::Of(prefix.bits, prefix.length) != prefix) {
      return Error(Code::kInvalid, "a prefix has up to {} bits, and then zeros", kMaxTreeDepth);
    }
    return ReadState([&](auto& state) { return state.Export(version(), prefix, limit_bytes); });
  }

  Result<std::vector<Change>> Changes(std::string_view key, std::size_t limit) const override {
    if (limit == 0) return std::vector<Change>();
    return Read([&](const View& view) -> Result<std::vector<Change>> {
      TF_ASSIGN(std::vector<Change> changes, HistoryIn(view, key, limit));
      const Version floor = view.FloorAt(version());
      if (changes.empty() || changes.back().version != floor || floor == Version{0}) return changes;
      TF_ASSIGN(const bool is_written, IsWrittenAt(view, floor, key));
      if (!is_written) changes.pop_back();
      return changes;
    });
  }

  Result<std::vector<Change>> History(std::string_view key, std::size_t limit) const override {
    if (limit == 0) return std::vector<Change>();
    return Read([&](const View& view) { return HistoryIn(view, key, limit); });
  }

  Result<WritesPage> Writes(std::string_view key, const WritesQuery& query) const override {
    TF_ASSIGN(const Gate::Pass pass, Enter());
    return ReadKeyWrites(*pass, header(), key, query);
  }

  Result<ReadingBytes> BytesToRead() const override {
    return Read([&](const View& view) -> Result<ReadingBytes> {
      if (!summary_.has_records) return ReadingBytes{};
      SealedLedger files(view);
      if (const auto sealed = files.BytesToRead(summary_)) return *sealed;
      TF_ASSIGN(Ledger* const logs, files.Logs(version()));
      return logs->BytesToRead(version());
    });
  }

  Result<BlockRecords> Records() const override {
    TF_ASSIGN(VersionRecords exported, ExportRecords());
    return std::move(exported.records);
  }

  Result<ByteList> Transactions() const override {
    return Read([&](const View& view) -> Result<ByteList> {
      const std::shared_ptr<const LedgerVersion> recent = LedgerIn(view).Recent(version());
      if (recent != nullptr && recent->summary.has_records) return recent->records.transactions;
      TF_ASSIGN(VersionRecords stored, RecordsIn(view));
      return std::move(stored.records.transactions);
    });
  }

  Result<StoredTransaction> RecordsOf(std::size_t index) const override {
    return Read([&](const View& view) -> Result<StoredTransaction> {
      TF_TRY(CheckHasTransaction(summary_, index));
      SealedLedger files(view);
      if (auto found = files.CheckedRecordsOf(version(), index)) return *std::move(found);
      TF_ASSIGN(Ledger* const logs, files.Logs(version()));
      return logs->RecordsOf(version(), index);
    });
  }

  Result<VersionRecords> ExportRecords() const override {
    return Read([&](const View& view) -> Result<VersionRecords> { return RecordsIn(view); });
  }

  Result<std::vector<VersionRecords>> RecordsOnward(Version last, std::size_t limit_bytes,
                                                    std::uint64_t most_bytes) const override {
    return Read([&](const View& view) -> Result<std::vector<VersionRecords>> {
      last = std::clamp(last, version(), view.PartAt(version()).last);
      // Only the range below may have the floor's records, and only the logs those that follow.
      if (version() == view.marker->floor && view.floor() < version()) last = version();
      SealedLedger files(view);
      if (auto run = files.RecordsOfRun(version(), last, limit_bytes, most_bytes)) {
        return *std::move(run);
      }
      TF_ASSIGN(Ledger* const logs, files.Logs(version()));
      return logs->RecordsOfRun(version(), last, limit_bytes, most_bytes);
    });
  }

  Result<std::vector<Hash>> ProveInclusion(std::uint64_t leaf_index) const override {
    TF_ASSIGN(std::vector<std::vector<Hash>> proofs, ProveInclusions({&leaf_index, 1}));
    return std::move(proofs[0]);
  }

  Result<std::vector<std::vector<Hash>>> ProveInclusions(
      std::span<const std::uint64_t> leaf_indexes) const override {
    return ReadLeaves(
        leaf_indexes, [&](const View& view) -> Result<std::vector<std::vector<Hash>>> {
          AccumulatorNodes nodes(view, header());
          const NodeSource source = std::bind_front(&AccumulatorNodes::Node, &nodes);
          std::vector<std::vector<Hash>> proofs;
          for (const std::uint64_t index : leaf_indexes) {
            if (index < head().size) TF_TRY(nodes.StartAt(index));
            TF_ASSIGN(proofs.emplace_back(), tallyfold::ProveInclusion(index, head().size, source));
            TF_ASSIGN(const Hash leaf, source({.level = 0, .index = index}));
            if (!VerifyInclusion(head(), index, leaf, proofs.back()).ok()) return WrongNodes(view);
          }
          return proofs;
        });
  }

  Result<std::vector<Hash>> ProveConsistency(std::uint64_t older_size) const override {
    return ReadLeaves({&older_size, 1}, [&](const View& view) -> Result<std::vector<Hash>> {
      AccumulatorNodes nodes(view, header());
      const NodeSource source = std::bind_front(&AccumulatorNodes::Node, &nodes);
      if (older_size > 0 && older_size < head().size) TF_TRY(nodes.StartAt(older_size));
      TF_ASSIGN(std::vector<Hash> proof,
                tallyfold::ProveConsistency(older_size, head().size, source));
      if (proof.empty()) return proof;
      TF_ASSIGN(const tallyfold::Frontier older, FrontierAt(older_size, source));
      if (!VerifyConsistency({older_size, older.Root()}, head(), proof).ok())
        return WrongNodes(view);
      return proof;
    });
  }

  Result<std::vector<Hash>> Frontier() const override {
    return Read([&](const View& view) -> Result<std::vector<Hash>> {
      SealedLedger files(view);
      if (!view.IsLogged(version())) {
        TF_ASSIGN(const sealed::Boundary end, files.EndOf(version()));
        return end.frontier.peaks();
      }
      if (const auto sealed = files.Summarise(version())) return sealed->end.frontier.peaks();
      TF_ASSIGN(const AccumulatorFrame frame, LedgerIn(view).Accumulator(version()));
      TF_ASSIGN(const tallyfold::Frontier end, frame.End());
      if (frame.lead().header != header()) return WrongNodes(view);
      return end.peaks();
    });
  }

  Result<std::unique_ptr<Pin>> Lease() const override {
    TF_ASSIGN(const Gate::Pass pass, Enter());
    return gate_->Lease(*pass, version());
  }

 private:
  Version version() const { return summary_.header.version; }
  TreeHead head() const { return {header().accumulator_size, header().accumulator_root}; }

  Result<Gate::Pass> Enter() const { return gate_->EnterAt(version(), history_); }
  Ledger& LedgerIn(const View& view) const { return view.stores->ledger(); }

  template <typename Query>
  std::invoke_result_t<Query, const View&> Read(const Query& query) const {
    return ReadLeaves({}, query);
  }

  template <typename Query>
  std::invoke_result_t<Query, const View&> ReadLeaves(std::span<const std::uint64_t> leaf_indexes,
                                                      const Query& query) const {
    TF_ASSIGN(const Gate::Pass pass, Enter());
    const auto turn = TakeTurn(*pass, version(), leaf_indexes);
    return query(*pass);
  }

  Result<std::vector<Change>> HistoryIn(const View& view, std::string_view key,
                                        std::size_t limit) const {
    const Hash key_hash = Sha256(key);
    std::vector<Change> changes;
    StoreSet& stores = *view.stores;
    std::optional<Part> part = view.PartAt(version());
    for (Version newest = version();;) {
      const std::size_t wanted = limit - changes.size();
      SealedReads files(view, newest, *part);
      auto found = files.Changes(key_hash, wanted);
      Version end = part->first;
      if (found) {
        TF_TRY(CheckSealedChanges(
            *gate_, view,
            {key, {end, newest}, *found, files.last_writers(), files.has_read_floor()}));
      } else {
        TF_ASSIGN(end, files.EndOfChains(key_hash));
        TF_ASSIGN(found,
                  stores.Watch(stores.state().ChangesChecked(newest, key_hash, wanted, end)));
      }
      std::ranges::move(*found, std::back_inserter(changes));
      newest = end;
      if (end == part->first) part = view.PartBelow(*part);
      if (!part) return changes;
      // A change at the end only stands for the history that sealed files have.
      if (!changes.empty() && changes.back().version == newest) changes.pop_back();
      if (changes.size() == limit) return changes;
    }
  }

  Result<VersionRecords> RecordsIn(const View& view) const {
    SealedLedger files(view);
    if (auto sealed = files.Records(version())) return *std::move(sealed);
    TF_ASSIGN(Ledger* const logs, files.Logs(version()));
    return logs->Records(version());
  }

  // `query` takes the state, or the sealed files if the logs lack the version or fail.
  template <typename Files = SealedState, typename Query>
  std::invoke_result_t<Query, State&> ReadState(const Query& query) const {
    TF_ASSIGN(const Gate::Pass pass, Enter());
    const auto from_files = [&] {
      Files sealed(*gate_, *pass);
      return query(sealed);
    };
    if (!pass->IsLogged(version())) return from_files();
    StoreSet& stores = *pass->stores;
    auto logged = stores.Watch(query(stores.state()));
    const Code code = logged.status().code();
    if (code != Code::kCorrupt && code != Code::kIo) return logged;
    auto sealed = from_files();
    return sealed.ok() ? std::move(sealed) : std::move(logged);
  }

  Status WrongNodes(const View& view) const {
    return Disagreement(view, version(), "the accumulator's nodes do not give its root");
  }

  const std::shared_ptr<Gate> gate_;
  const std::uint64_t history_;
  const VersionSummary summary_;
};

}  // namespace

Result<std::shared_ptr<const Snapshot>> OpenSnapshot(std::shared_ptr<Gate> gate, Version version) {
  TF_ASSIGN(const Gate::Pass pass, gate->EnterAt(version));
  const auto turn = TakeTurn(*pass, version);
  TF_ASSIGN(const VersionSummary summary, SummaryAt(*pass, version));
  return std::make_shared<const GatedSnapshot>(std::move(gate), pass->history, summary);
}

}  // namespace tallyfold
