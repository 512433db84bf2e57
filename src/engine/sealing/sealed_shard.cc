#include "engine/sealing/sealed_shard.h"

#include "base/check.h"
#include "engine/repair/stack_repair.h"
#include "engine/sealing/horizons.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

using sealed::Kind;

Result<Subtree> ReadShard(StoreSet& stores, const sealed::Catalog& catalog, std::size_t shard,
                          Version version, const SealedShard::Visitor& visit) {
  SealedFiles& files = stores.sealed();
  TF_ASSIGN(const auto records,
            files.Open<sealed::Records>(*catalog.Find(Kind::kRecords, 0, version)));
  TF_ASSIGN(const auto summary, sealed::RecordsCursor(*records).Summarise(version));
  const Prefix prefix = Prefix::Nth(shard, kShardBits);
  Status visited;
  const auto pass_on = [&](const Hash& key_hash, std::string_view key, std::string_view value,
                           std::optional<std::uint64_t>) {
    visited = visit(key_hash, key, value);
    return visited.ok();
  };
  BaseScan base = stores.state().HistoryOf(shard)->ScanBase(prefix);
  base.next = [&stores, next = base.next] { return stores.Watch(next()); };
  TF_TRY(ScanStack(files, base, prefix, version, pass_on));
  TF_TRY(visited);
  return summary.end.shard_roots[shard];
}

}  // namespace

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
  found.read = [&stores, catalog, shard, version](const auto& visit) -> Result<Subtree> {
    Result<Subtree> root = ReadShard(stores, *catalog, shard, version, visit);
    if (!IsSealedDamage(root.status())) return root;
    const std::string& path = root.status().location().file;
    if (const auto identity = sealed::IdentityOf(path.substr(path.rfind('/') + 1))) {
      stores.sealed().Suspect(*identity);
    }
    // It is no damage to the shard's own files.
    return Status(Code::kUnavailable, root.status().message());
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

}  // namespace tallyfold
