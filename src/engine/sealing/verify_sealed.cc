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
    for (const ListedFile& file : catalog_->listed()) {
      if (file.description.kind == Kind::kSnapshot) TF_TRY(Check<sealed::Table>(file));
    }
    TF_TRY(CheckMarks());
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
    return Differs((*opened)->sectors().path(), status);
  }

  static Status Differs(const std::string& path, const Status& status) {
    return Error(Code::kCorrupt,
                 "{} differs from the logs, so delete it and it is sealed again: {}", path,
                 status.message())
        .At({.file = path});
  }

  // Files that end together share a reading of the records.
  Status CheckMarks() {
    std::map<Version, std::vector<const ListedFile*>> by_end;
    for (const ListedFile& file : catalog_->listed()) {
      if (file.description.kind == Kind::kMarks) by_end[file.description.last].push_back(&file);
    }
    for (const auto& [last, files] : by_end) {
      std::vector<std::shared_ptr<const sealed::Marks>> whole;
      std::vector<const sealed::Marks*> provable;
      for (const ListedFile* file : files) {
        const auto opened = OpenWhole<sealed::Marks>(*file);
        if (IsSealedDamage(opened.status())) {
          ++damaged_;
          continue;
        }
        TF_TRY(opened.status());
        if (HasRecordsOf(file->description)) provable.push_back(whole.emplace_back(*opened).get());
      }
      const Status proved = sealed::ProveMarks(provable, floor_, roots_);
      TF_TRY(proved.code() == Code::kCorrupt ? Differs(proved.location().file, proved)
                                             : CountIfLost(proved));
    }
    return {};
  }

  // Marks and snapshots are proved by the roots in the records, once those have been.
  bool HasRecordsOf(const sealed::Description& file) const {
    const Version start = std::max(Previous(file.first), floor_);
    return damaged_ == 0 && file.last > floor_ &&
           sealed::FirstGapIn(catalog_->Series(Kind::kRecords), start).first > file.last;
  }

  // A running node may have merged the records since they were checked.
  Status CountIfLost(const Status& status) {
    if (status.code() != Code::kNotFound) return status;
    ++damaged_;
    return {};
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
    const sealed::Description& file = table.description();
    if (file.kind == Kind::kTable) return sums_[file.shard].Prove(table, floor_);
    if (!HasRecordsOf(file)) return {};
    Subtree root;
    const Status found =
        roots_(file.last, file.last,
               [&](Version, const sealed::ShardRoots& roots) { root = roots[file.shard]; });
    return found.ok() ? sealed::ProveSnapshot(table, root) : CountIfLost(found);
  }

  StoreSet& stores_;
  const Version floor_;
  const std::shared_ptr<const sealed::Catalog> catalog_;
  const sealed::Workshop workshop_ = stores_.sealed().WorkshopOn(stores_.site().disk);
  const sealed::RootSource roots_ = sealed::RootsIn(workshop_, *catalog_);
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
