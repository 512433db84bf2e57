#pragma once

// Making a sealed file again, in place of one that is lost:
//
//   lost        comes back from
//   a table     the write sets in the records
//   a snapshot  the snapshot or the base before it, and the tables in between, or else peers
//   records     what is left of the file, and peers
//   marks       nowhere, since proofs are only slower without them
//
// The catalog has the hash of each file's last header, which this node committed, and the new file
// must end with the same. Each result is a proved ".new" file, as in sealed/sealing.h.

#include "engine/repair/old_versions.h"
#include "stores/state.h"

namespace tallyfold {

// Whether pruning has taken records that a lost table or snapshot would be made from. The state at
// the floor, from peers, can then take their place.
bool NeedsPrunedRecords(const sealed::Catalog& catalog, const sealed::Description& lost,
                        Version base);
// The same for writes up to the floor that no table is listed for, and that the shard's log no
// longer has. Such a table was lost together with the catalog.
bool LacksPrunedWrites(const sealed::Catalog& catalog, std::size_t shard, Version base,
                       Version floor, Version horizon);
// It leaves out the versions up to the shard's base.
Result<sealed::ListedFile> RemakeTable(const sealed::Workshop& workshop,
                                       const sealed::ListedFile& lost, Version base,
                                       OldVersions& versions, std::uint64_t memory_bytes);

// What a shard's snapshot at this version is made from. kCorrupt if the tables have a gap. An older
// range has no base.
Result<sealed::StackFiles> StackBelow(const sealed::Catalog& catalog, std::size_t shard,
                                      Version version, std::optional<Version> base);
Result<sealed::ListedFile> RemakeSnapshot(const sealed::Workshop& workshop,
                                          const sealed::ListedFile& lost,
                                          const sealed::StackFiles& below,
                                          const sealed::BaseReader& base, OldVersions& versions);

// It leaves out the versions below the floor.
Result<sealed::ListedFile> RemakeRecords(const sealed::Workshop& workshop,
                                         const sealed::ListedFile& lost, Version floor,
                                         const sealed::Identity& identity, OldVersions& versions);

// For the marks and spare snapshots among them, and the files that the logs can still replace. Each
// is first checked again, and is kept unless that shows damage.
using FileCheck = std::function<Result<bool>(const sealed::ListedFile&)>;
sealed::CatalogChange GivingUp(std::span<const LostFiles::Lost> lost, const OverallMarker& marker,
                               StoreSet& stores, const FileCheck& is_whole);
// No catalog takes the change if `remade` lacks a version of `lost` from `needed_from` on.
sealed::CatalogChange Replacing(const sealed::ListedFile& lost, sealed::ListedFile remade,
                                Version needed_from);
// For records that replace only the last versions of `lost`, which stays listed for the others.
sealed::CatalogChange ReplacingEnd(const sealed::ListedFile& lost, const sealed::ListedFile& end);

Result<sealed::ListedFile> FetchSnapshotAt(const sealed::Workshop& workshop, std::uint8_t shard,
                                           const sealed::Boundary& end, RepairSource& peers);
// Whether an older range, which now starts at `first`, can get over the loss of this file only with
// a snapshot of that version from peers.
bool NeedsNewStart(const sealed::Catalog& part, const sealed::ListedFile& lost, Version first);

// Engine::FetchLostHistory. It uses no store, so a rollback may run beside it.
Status FetchLostFiles(const Site& site, Gate& gate, std::uint64_t margin_bytes,
                      RepairSource& peers);

}  // namespace tallyfold
