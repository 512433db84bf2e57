#include "engine/sealing/sealed_shard.h"

#include "base/check.h"
#include "engine/repair/stack_repair.h"
#include "engine/sealing/horizons.h"
#include "sealed/policy.h"
#include "sealed/state/state_tree.h"

namespace tallyfold {
namespace {

using sealed::Kind;

// One shard at a sealed version, for pruning.
class ShardFiles final : public sealed::StateSource {
 public:
  ShardFiles(StoreSet& stores, std::shared_ptr<const sealed::Catalog> catalog, std::size_t shard,
             Version version)
      : stores_(stores), catalog_(std::move(catalog)), shard_(shard), version_(version) {}

  Result<std::vector<Hash>> MarksOf(std::size_t shard) override {
    return SealedMarksAt(stores_.sealed(), *catalog_, shard, version_);
  }

  Status Scan(const Prefix& prefix, const sealed::Stack::Visitor& visit) override {
    if (ShardOf(prefix.bits) != shard_) return {};
    return Read(prefix, [&](const Hash& key_hash, std::string_view key, std::string_view value) {
      return visit({{key_hash}, key, value});
    });
  }

  Status Read(const Prefix& prefix, const SealedShard::Visitor& visit) {
    const auto pass_on = [&](const Hash& key_hash, std::string_view key, std::string_view value,
                             std::optional<std::uint64_t>) { return visit(key_hash, key, value); };
    BaseScan base = stores_.state().HistoryOf(shard_)->ScanBase(prefix);
    base.next = [this, next = base.next] { return stores_.Watch(next()); };
    return ScanStack(stores_.sealed(), base, prefix, version_, pass_on);
  }

  Result<Hash> Node(const Prefix& prefix) {
    TF_ASSIGN(const auto records,
              stores_.sealed().Open<sealed::Records>(*catalog_->Find(Kind::kRecords, 0, version_)));
    TF_ASSIGN(const auto summary, sealed::RecordsCursor(*records).Summarise(version_));
    // The others count as empty, so that no path leads into them.
    sealed::ShardRoots roots;
    roots[shard_] = summary.end.shard_roots[shard_];
    if (prefix.length == kShardBits) return roots[shard_].hash;
    return sealed::StateTree(roots, *this).NodeAt(prefix);
  }

  // Trouble with them is no damage to the shard's own files.
  Status Excuse(const Status& status) const {
    if (!IsSealedDamage(status)) return status;
    const std::string& path = status.location().file;
    if (const auto identity = sealed::IdentityOf(path.substr(path.rfind('/') + 1))) {
      stores_.sealed().Suspect(*identity);
    }
    return {Code::kUnavailable, status.message()};
  }

 private:
  StoreSet& stores_;
  const std::shared_ptr<const sealed::Catalog> catalog_;
  const std::size_t shard_;
  const Version version_;
};

}  // namespace

Result<std::vector<Hash>> SealedMarksAt(SealedFiles& files, const sealed::Catalog& part,
                                        std::size_t shard, Version version) {
  const sealed::ListedFile* file = part.Find(Kind::kMarks, shard, version);
  if (file == nullptr) file = part.Find(Kind::kMarks, shard, Next(version));
  if (file == nullptr) return std::vector<Hash>();
  const auto opened = files.Open<sealed::Marks>(*file);
  Result<std::vector<Hash>> marks =
      opened.ok() ? (*opened)->At(version, &files.decoded_pieces()) : opened.status();
  const bool is_damaged = IsSealedDamage(marks.status());
  if (is_damaged || (marks.ok() && (*opened)->sectors().mended_count() > 0)) {
    files.Suspect(file->identity);
  }
  // Marks only save time.
  return is_damaged ? std::vector<Hash>() : marks;
}

SealedShard SealedShardAt(StoreSet& stores, std::size_t shard, Version version) {
  const std::shared_ptr<const sealed::Catalog> catalog = stores.sealed().catalog().Pin();
  const Version base = stores.state().HistoryOf(shard)->base_version();
  SealedShard found;
  for (const Kind kind : {Kind::kTable, Kind::kSnapshot}) {
    const std::span<const sealed::ListedFile> series = catalog->Series(kind, shard);
    for (const sealed::ListedFile& file : sealed::Expired(series, version, version)) {
      if (file.description.last > base) found.replaced_bytes += file.file_bytes;
    }
  }
  // Sealing starts at the floor, which may lie above the base. A short window overtakes it again
  // and again, so that is worth a base only once the logs are long.
  const sealed::StackFiles above{.tables = sealed::TablesThrough(*catalog, shard, Next(version))};
  if (!above.tables.empty() && !above.Reaches(base)) {
    std::uint64_t logged_bytes = 0;
    for (const sealed::ListedFile& table : catalog->Series(Kind::kTable, shard)) {
      if (table.description.first > version)
        logged_bytes += table.log_span.end - table.log_span.begin;
    }
    found.holds_logs_back = !stores.site().options.prunes() || stores.sealed().is_compacting() ||
                            logged_bytes >= kLongLogsBytes / kShardCount;
  }
  const sealed::StackFiles stack = sealed::StackAt(*catalog, shard, version);
  if ((stack.snapshot == nullptr && !stack.Reaches(base)) ||
      catalog->Find(Kind::kRecords, 0, version) == nullptr) {
    return found;
  }
  if (!stack.tables.empty()) found.log_position = stack.tables.back().log_span.begin;
  const auto files = std::make_shared<ShardFiles>(stores, catalog, shard, version);
  found.read = [files](const Prefix& prefix, const SealedShard::Visitor& visit) {
    return files->Excuse(files->Read(prefix, visit));
  };
  found.node = [files](const Prefix& prefix) {
    const Result<Hash> node = files->Node(prefix);
    return node.ok() ? node : files->Excuse(node.status());
  };
  return found;
}

bool AnyBaseHoldsLogsBack(StoreSet& stores, Version floor) {
  if (stores.sealed().catalog().Pin()->listed().empty()) return false;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    if (SealedShardAt(stores, shard, floor).holds_logs_back) return true;
  }
  return false;
}

bool AnyBaseHasEarlierFormat(StoreSet& stores) {
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const std::unique_ptr<ShardHistory> history = stores.state().HistoryOf(shard);
    if (history != nullptr && history->has_earlier_format()) return true;
  }
  return false;
}

}  // namespace tallyfold
