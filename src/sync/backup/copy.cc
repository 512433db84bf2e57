#include "sync/backup/copy.h"

#include "base/check.h"
#include "base/coding.h"
#include "sync/backup/history_writer.h"
#include "sync/backup/large_files.h"
#include "sync/chunk_fetch.h"
#include "sync/chunk_plan.h"
#include "sync/wire.h"

namespace tallyfold::backup {
namespace {

// What was proved is written even if the source then fails, since it may be pruning the rest.
Status CopyHistory(const Parts& parts, Origin& origin, Version after, Version last) {
  if (after >= last) return {};
  const Folder& folder = parts.folder();
  const HistoryRange range{.after = after,
                           .anchor = folder.manifest->newest.header,
                           .last = last,
                           .prove_each = true,
                           .with_records = folder.manifest->with_records,
                           .large_in_turn = true};
  TF_TRY(origin.Lease(after).status());
  HistoryWriter writer(parts, origin.session());
  Status fetched = FetchHistory(origin.session(), range,
                                [&](HistoryBatch batch) { return writer.Add(std::move(batch)); });
  TF_TRY(writer.Flush());
  return fetched;
}

Status CopyMissingHistory(const Parts& parts, Origin& origin) {
  const Folder& folder = parts.folder();
  Version reached = folder.manifest->after;
  for (const HistoryFile& file : folder.history) {
    TF_TRY(CopyHistory(parts, origin, reached, file.after));
    reached = file.last;
  }
  return CopyHistory(parts, origin, reached, folder.manifest->cut_at.value_or(folder.version));
}

// They may be as large as two blocks, so nothing else is fetched while they are held.
Status CopyRecords(const Parts& parts, SyncSession& session, const Header& header) {
  TF_ASSIGN(const AnchoredRecords records, FetchRecords(session, header.version, header));
  std::string contents = wire::Encode(records);
  std::string weight;
  PutVarint(weight, WeightOfRecords(contents, contents.size()));
  return parts.Write(kRecordsFile, std::move(contents), weight);
}

Status CopySnapshot(const Parts& parts, Origin& origin) {
  const Folder& folder = parts.folder();
  SyncSession& session = origin.session();
  const Header& header = folder.manifest->snapshot->header;
  session.HoldLease(header.version);
  TF_TRY(CopyRecords(parts, session, header));
  const auto write = [&](const Chunk& chunk) {
    return parts.Write(NameOf(chunk.prefix), wire::Encode(chunk));
  };
  return FetchChunks(session, header, folder.chunks, write, &origin.failed_chunks());
}

}  // namespace

// The oldest part goes first. That is what a source with a retention window loses first, and blocks
// restore nothing without the snapshot that they follow.
Status CopyMissing(const Parts& parts, Origin& origin) {
  const Folder& folder = parts.folder();
  const std::optional<SnapshotHead>& snapshot = folder.manifest->snapshot;
  const bool snapshot_leads = snapshot && snapshot->header.version == folder.manifest->after;
  if (snapshot_leads && !folder.snapshot_usable) {
    TF_TRY(CopySnapshot(parts, origin));
  }
  TF_TRY(CopyMissingHistory(parts, origin));
  if (snapshot && !snapshot_leads) TF_TRY(CopySnapshot(parts, origin));
  // A run that resumes may cut its files differently from the one that was interrupted.
  return parts.store().Remove(folder.path, IsHalfWritten);
}

}  // namespace tallyfold::backup
