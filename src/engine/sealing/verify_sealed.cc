#include "engine/sealing/verify_sealed.h"

#include <algorithm>

#include "base/check.h"
#include "sealed/table/write_sum.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

constexpr std::size_t kRunBytes = 4 << 20;

class SealedVerifier {
 public:
  explicit SealedVerifier(StoreSet& stores)
      : stores_(stores),
        floor_(stores.opened_at().floor),
        catalog_(stores.sealed().catalog().Pin()),
        sums_(kShardCount, sealed::WriteSum(stores.site().runtime)) {}

  // The logs are read once. Each table is checked when that reading reaches its last version.
  Result<std::uint64_t> Run() {
    std::map<Version, std::vector<const ListedFile*>> tables;
    for (const ListedFile& file : catalog_->listed()) {
      if (file.description.kind == Kind::kTable) tables[file.description.last].push_back(&file);
    }
    WorkerPool& workers = stores_.ledger().workers();
    for (const auto& ending : tables) {
      TF_TRY(SumThrough(ending.first));
      TF_TRY(workers.TryEach(
          ending.second.size(),
          [&](std::size_t i) { return Check<sealed::Table>(*ending.second[i]); }, Threads()));
    }
    const std::span<const ListedFile> records = catalog_->Series(Kind::kRecords);
    TF_TRY(workers.TryEach(
        records.size(), [&](std::size_t i) { return Check<sealed::Records>(records[i]); },
        Threads()));
    return damaged_.load();
  }

 private:
  // Each holds a few copies of one piece.
  std::size_t Threads() const {
    std::uint64_t piece_bytes = sealed::kGroupBytes;
    for (const ListedFile& file : catalog_->listed()) {
      piece_bytes = std::max(piece_bytes, file.description.largest_transaction_bytes);
    }
    return std::max<std::uint64_t>(stores_.site().options.memory_bytes / (16 * piece_bytes), 1);
  }

  Status SumThrough(Version last) {
    while (summed_ < last) {
      TF_ASSIGN(const auto run, stores_.ledger().RecordsOfRun(Next(summed_), last, kRunBytes));
      for (const VersionRecords& version : run) {
        summed_ = version.header.version;
        std::array<bool, kShardCount> is_sealed{};
        for (std::size_t shard = 0; shard < kShardCount; ++shard) {
          is_sealed[shard] = catalog_->Find(Kind::kTable, shard, summed_) != nullptr;
        }
        TF_TRY(sealed::ForEachEntry(summed_, 0, version.records.write_sets,
                                    [&](const sealed::Entry& entry) {
                                      const std::size_t shard = ShardOf(entry.position.key_hash);
                                      if (is_sealed[shard]) sums_[shard].Add(entry);
                                    }));
      }
    }
    return {};
  }

  template <typename Opened>
  Result<std::shared_ptr<const Opened>> OpenWhole(const ListedFile& file) {
    TF_ASSIGN(auto opened, stores_.sealed().Open<Opened>(file));
    stores_.sealed().Close(file.identity);
    for (std::uint64_t group = 0; group < opened->sectors().group_count(); ++group) {
      TF_ASSIGN(const bool is_bad, opened->sectors().Scrub(group));
      if (is_bad) return Error(Code::kCorrupt, "a sector is bad");
    }
    return opened;
  }

  template <typename Opened>
  Status Check(const ListedFile& file) {
    const auto opened = OpenWhole<Opened>(file);
    Status status = opened.ok() ? Compare(**opened) : opened.status();
    if (file.description.kind == Kind::kTable) {
      sums_[file.description.shard] = sealed::WriteSum(stores_.site().runtime);
    }
    if (!IsSealedDamage(status)) return status;
    if (!opened.ok()) {
      ++damaged_;
      return {};
    }
    const std::string& path = (*opened)->sectors().path();
    return Error(Code::kCorrupt,
                 "{} differs from the logs, so delete it and it is sealed again: {}", path,
                 status.message())
        .At({.file = path});
  }

  // The logs say nothing of versions below the floor.
  Status CheckHeader(const sealed::Description& file) {
    if (file.last < floor_) return {};
    TF_ASSIGN(const VersionSummary summary, stores_.ledger().Summary(file.last));
    if (HeaderHash(summary.header) == file.last_header) return {};
    return Error(Code::kMismatch, "it is of another history");
  }

  Status Compare(const sealed::Records& records) {
    TF_TRY(CheckHeader(records.description()));
    return records.Prove(records.description().last_header,
                         [](const sealed::Slice&) { return Status(); });
  }

  Status Compare(const sealed::Table& table) {
    TF_TRY(CheckHeader(table.description()));
    return sums_[table.description().shard].Prove(table, floor_);
  }

  StoreSet& stores_;
  const Version floor_;
  const std::shared_ptr<const sealed::Catalog> catalog_;
  std::vector<sealed::WriteSum> sums_;  // By shard, of the table that the reading is in.
  Version summed_ = floor_;
  std::atomic<std::uint64_t> damaged_ = 0;
};

}  // namespace

Result<std::uint64_t> VerifySealed(StoreSet& stores) {
  const Hash& hash = stores.opened_at().catalog;
  const Status loaded = stores.sealed().Load(hash);
  if (loaded.code() != Code::kCorrupt) TF_TRY(loaded);
  TF_ASSIGN(std::uint64_t damaged, SealedVerifier(stores).Run());
  if (!loaded.ok()) ++damaged;
  if (damaged == 0) return damaged;
  // A running node may have replaced the files meanwhile.
  const Site& site = stores.site();
  TF_ASSIGN(const MarkerFiles now, MarkerFiles::Read(site.disk, site.options.directory));
  return now.found() && now.found()->catalog != hash ? 0 : damaged;
}

}  // namespace tallyfold
