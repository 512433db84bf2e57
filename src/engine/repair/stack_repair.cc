#include "engine/repair/stack_repair.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "engine/repair/frame_source.h"
#include "engine/repair/remake.h"
#include "engine/sealing/catalog_files.h"
#include "engine/sealing/deletion.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

Result<sealed::StackFiles> StackOver(const sealed::Catalog& catalog, std::size_t shard,
                                     Version version, Version base) {
  const sealed::StackFiles stack = sealed::StackAt(catalog, shard, version);
  if (stack.snapshot != nullptr && stack.snapshot->description.last > base) return stack;
  return StackBelow(catalog, shard, version, base);
}

// The most that must be read to make these files again. A snapshot may need all that came before
// it.
std::uint64_t RecordsBytesBehind(const sealed::Catalog& catalog, std::span<const ListedFile> lost) {
  std::uint64_t bytes = 0;
  for (const ListedFile& records : catalog.Series(Kind::kRecords)) {
    const auto needs_it = [&](const ListedFile& file) {
      const sealed::Description& range = file.description;
      return records.description.first <= range.last &&
             (range.kind == Kind::kSnapshot || range.first <= records.description.last);
    };
    if (std::ranges::any_of(lost, needs_it)) bytes += records.file_bytes;
  }
  return bytes;
}

}  // namespace

Status ScanStack(SealedFiles& files, const BaseScan& base, const Prefix& prefix, Version version,
                 const SealedVisitor& visit) {
  const std::shared_ptr<const sealed::Catalog> catalog = files.catalog().Pin();
  const std::size_t shard = ShardOf(prefix.bits);
  TF_ASSIGN(const sealed::StackFiles listed, StackOver(*catalog, shard, version, base.version));
  const auto pass_on = [&](const sealed::Entry& entry) {
    std::optional<std::uint64_t> position;
    if (entry.position.version > base.version) {
      const ListedFile* const table = catalog->Find(Kind::kTable, shard, entry.position.version);
      position = table == nullptr ? 0 : table->log_span.begin;
    }
    return visit(entry.position.key_hash, entry.key, *entry.value, position);
  };
  return files.ReadTables([&](const sealed::TableOpener& open) -> Status {
    TF_ASSIGN(const sealed::Stack stack, sealed::OpenStack(listed, open));
    const sealed::BaseReader below = listed.snapshot == nullptr ? base.next : nullptr;
    return sealed::ScanShard(&stack, below, prefix, version, pass_on);
  });
}

StackRepair::StackRepair(const Site& site, SealedFiles& files, Version floor, RepairSource* peers,
                         MarkerWriter write_marker)
    : site_(site),
      files_(files),
      floor_(floor),
      peers_(peers),
      write_marker_(std::move(write_marker)),
      disk_(site.disk, [&site] { return site.options.should_stop && site.options.should_stop(); }),
      workshop_(files.WorkshopOn(disk_)),
      mutex_(site.runtime) {}

Status StackRepair::Mend(const StackNeed& need) {
  const std::lock_guard lock(mutex_);
  const sealed::Catalog catalog = Current();
  const BaseScan base = need.base();
  TF_ASSIGN(const sealed::StackFiles stack,
            StackOver(catalog, need.shard, need.version, base.version));
  std::vector<ListedFile> lost;
  for (const ListedFile& file : stack.All()) {
    TF_ASSIGN(const bool is_whole, IsWhole(file, need.check));
    if (!is_whole) lost.push_back(file);
  }
  const auto is_pruned = [&](const LostFiles::Lost& one) {
    const sealed::Description& range = one.file.description;
    return one.file.range == sealed::kLiveRange && range.shard == need.shard &&
           NeedsPrunedRecords(catalog, range, base.version);
  };
  if (peers_ != nullptr && base.version < floor_ &&
      (std::ranges::any_of(site_.lost_files.List(), is_pruned) ||
       LacksPrunedWrites(catalog, need.shard, base.version, floor_, need.version))) {
    return Error(Code::kCorrupt, "it has lost writes whose records have been pruned");
  }
  const std::uint64_t shard_bytes =
      stack.snapshot == nullptr ? base.base_bytes : stack.snapshot->file_bytes;
  const bool is_long = RecordsBytesBehind(catalog, lost) >
                       std::max(shard_bytes, site_.options.tuning.stack_bytes / kShardCount);
  if (peers_ != nullptr && is_long) {
    if (Status fetched = FetchSnapshot(need); !LacksSource(fetched)) return fetched;
  }
  for (const ListedFile& file : lost) {
    const Status made = MakeWhole(file, need.base);
    // Peers that have pruned the records may still have the shard.
    if (LacksSource(made) && peers_ != nullptr && !is_long) return FetchSnapshot(need);
    TF_TRY(made);
  }
  return {};
}

Result<bool> StackRepair::IsWhole(const ListedFile& file, StackCheck check) {
  const LostFiles& lost = site_.lost_files;
  const bool is_trusted = check == StackCheck::kSuspects && !lost.Has(file.identity) &&
                          !lost.IsSuspect(file.identity) && files_.Open<sealed::Table>(file).ok();
  return is_trusted ? true : CheckSealedFile(site_, workshop_, file);
}

Status StackRepair::FetchSnapshot(const StackNeed& need) {
  TF_TRY(RemoveDrafts(workshop_.table_folders[need.shard]));
  const sealed::Catalog catalog = Current();
  OldVersions versions(site_, workshop_, catalog.Series(Kind::kRecords), peers_);
  TF_ASSIGN(const sealed::Boundary end, versions.StateAt(need.version));
  sealed::CatalogChange change;
  TF_ASSIGN(change.added.emplace_back(),
            sealed::WriteSnapshot(workshop_, need.shard, nullptr, need.fetch_next, end));
  if (const ListedFile* const old = catalog.Find(Kind::kSnapshot, need.shard, need.version)) {
    change.retired.push_back(old->identity);
  }
  return Publish(change);
}

Status StackRepair::MendAllLost(StoreSet& stores, const OverallMarker& marker) {
  const std::lock_guard lock(mutex_);
  site_.lost_files.KeepListed(Current());
  const auto is_whole = [&](const ListedFile& file) {
    return CheckSealedFile(site_, workshop_, file);
  };
  const sealed::CatalogChange spare = GivingUp(site_.lost_files.List(), marker, stores, is_whole);
  if (!spare.given_up.empty()) TF_TRY(Publish(spare));
  Status obstacle;
  for (const LostFiles::Lost& lost : site_.lost_files.List()) {
    // No commit needs an older range, so the sealer mends that beside them.
    if (lost.file.range != sealed::kLiveRange) continue;
    // A snapshot may have had it made already.
    if (!site_.lost_files.Has(lost.file.identity)) continue;
    const std::size_t shard = lost.file.description.shard;
    const auto base = [&] {
      return stores.state().HistoryOf(shard)->ScanBase(Prefix::Nth(shard, kShardBits));
    };
    const Status made = MakeWhole(lost.file, base);
    if (made.code() != Code::kCorrupt && made.code() != Code::kPruned) TF_TRY(made);
    if (!made.ok()) obstacle = made;
  }
  return obstacle;
}

Status StackRepair::MakeWhole(const ListedFile& file, const std::function<BaseScan()>& base) {
  TF_ASSIGN(const bool is_whole, CheckSealedFile(site_, workshop_, file));
  if (is_whole) return {};
  TF_TRY(RemoveDrafts(workshop_.AddressOf({file.identity, file.description}).folder));
  const Result<ListedFile> remade = Remake(file, base);
  if (IsSealedDamage(remade.status())) return {Code::kCorrupt, remade.status().message()};
  TF_TRY(remade.status());
  const bool is_table = file.description.kind == Kind::kTable;
  return Publish(Replacing(file, *remade, is_table ? Next(base().version) : floor_));
}

// As the sealer does (sealing/publisher.h), with no reader to wait for.
Status StackRepair::Publish(const sealed::CatalogChange& change) {
  const std::string& directory = site_.options.directory;
  TF_ASSIGN(const sealed::Catalog next, Current().With(change));
  TF_ASSIGN(const Hash hash, WriteCatalog(site_.disk, directory, next));
  TF_TRY(write_marker_(hash));
  files_.catalog().Publish(next);
  site_.lost_files.KeepListed(next);
  for (const ListedFile& file : change.added) {
    const sealed::Address address = workshop_.AddressOf(file);
    TF_TRY(sealed::GiveFinalName(site_.disk, address));
    TF_TRY(site_.disk.SyncDirectory(address.folder));
  }
  for (const ListedFile& file :
       next.retired().last(change.retired.size() + change.given_up.size())) {
    // It stays retired, so a sealer tries again. Only that may delete from the cold folder.
    if (file.is_cold()) continue;
    static_cast<void>(DeleteSealedFile(workshop_.disk, next, workshop_.AddressOf(file).path()));
  }
  return RemoveOtherCatalogs(site_.disk, directory, hash);
}

Result<ListedFile> StackRepair::Remake(const ListedFile& file,
                                       const std::function<BaseScan()>& base) {
  const sealed::Description& range = file.description;
  const BaseScan scan = base();
  const sealed::Catalog before = Current();
  OldVersions versions(site_, workshop_, before.Series(Kind::kRecords), peers_);
  if (range.kind == Kind::kRecords) {
    return RemakeRecords(workshop_, file, floor_, sealed::Identity::Random(site_.runtime),
                         versions);
  }
  if (range.kind == Kind::kTable) {
    return RemakeTable(workshop_, file, scan.version, versions, SealerBytes(site_.options));
  }
  TF_ASSIGN(sealed::StackFiles below, StackBelow(before, range.shard, range.last, scan.version));
  for (const ListedFile& input : below.All()) TF_TRY(MakeWhole(input, base));
  const sealed::Catalog after = Current();
  TF_ASSIGN(below, StackBelow(after, range.shard, range.last, scan.version));
  return RemakeSnapshot(workshop_, file, below, scan.next, versions);
}

// What a repair that was cut short has left must not take the room of the next.
Status StackRepair::RemoveDrafts(const std::string& folder) {
  const sealed::Catalog catalog = Current();
  return RemoveOwnFiles(site_.disk, folder, [&](std::string_view name) {
    const std::optional<sealed::Identity> identity = sealed::IdentityOf(name);
    return identity && name != sealed::NameOf(*identity) &&
           std::ranges::count(catalog.listed(), *identity, &ListedFile::identity) == 0;
  });
}

}  // namespace tallyfold
