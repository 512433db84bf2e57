#include "sync/backup/copy.h"

#include "base/check.h"
#include "disk/files.h"
#include "sync/chunk_fetch.h"
#include "sync/chunk_plan.h"
#include "sync/wire.h"

namespace tallyfold::backup {
namespace {

Status CopyHistory(Disk& disk, Origin& origin, const Folder& folder) {
  const HistoryRange range{
      .after = folder.history.empty() ? folder.manifest->after : folder.history.back().last,
      .anchor = folder.manifest->newest.header,
      .last = folder.manifest->cut_at.value_or(folder.version),
      .prove_each = true,
      .with_records = folder.manifest->with_records,
      .large_in_turn = true};
  if (range.after >= range.last) return {};
  TF_TRY(origin.Lease(range.after).status());
  return FetchHistory(origin.session(), range, [&](const HistoryBatch& batch) {
    const HistoryFile file{.after = batch.parent.version, .last = batch.last().header.version};
    return WriteFile(disk, folder.PathOf(file.name()), wire::Encode(batch));
  });
}

// They may be as large as two blocks, so nothing else is fetched while they are held.
Status CopyRecords(Disk& disk, SyncSession& session, const Folder& folder, const Header& header) {
  TF_ASSIGN(const AnchoredRecords records, FetchRecords(session, header.version, header));
  return WriteFile(disk, folder.PathOf(kRecordsFile), wire::Encode(records));
}

Status CopySnapshot(Disk& disk, Origin& origin, const Folder& folder) {
  SyncSession& session = origin.session();
  const Header& header = folder.manifest->snapshot->header;
  session.HoldLease(header.version);
  TF_TRY(CopyRecords(disk, session, folder, header));
  const auto write = [&](const Chunk& chunk) {
    return WriteFile(disk, folder.PathOf(NameOf(chunk.prefix)), wire::Encode(chunk));
  };
  return FetchChunks(session, header, folder.chunks, write, &origin.failed_chunks());
}

}  // namespace

// The oldest part goes first. That is what a source with a retention window loses first, and blocks
// restore nothing without the snapshot that they follow.
Status CopyMissing(Disk& disk, Origin& origin, const Folder& folder) {
  const std::optional<SnapshotHead>& snapshot = folder.manifest->snapshot;
  const bool snapshot_leads = snapshot && snapshot->header.version == folder.manifest->after;
  if (snapshot_leads && !folder.snapshot_usable) {
    TF_TRY(CopySnapshot(disk, origin, folder));
  }
  TF_TRY(CopyHistory(disk, origin, folder));
  if (snapshot && !snapshot_leads) TF_TRY(CopySnapshot(disk, origin, folder));
  // A run that resumes may cut its files differently from the one that was interrupted.
  return RemoveHalfWritten(disk, folder);
}

}  // namespace tallyfold::backup
