#include "replica/lifecycle/restored_node.h"

#include <algorithm>

#include "base/check.h"
#include "engine/directory/restore_record.h"
#include "protocol/fence.h"
#include "protocol/halt_record.h"
#include "replica/lifecycle/given_up.h"
#include "replica/lifecycle/halt_fence.h"
#include "replica/lifecycle/resync_request.h"
#include "replica/side_files.h"
#include "replica/voting/permit.h"
#include "replica/voting/vote_log.h"

namespace tallyfold::replica {
namespace {

CommitPoint CommitPointOf(const VoteRecord& record) {
  return record.committed ? CommitPoint(record.committed->header.version) : std::nullopt;
}

// The older generations go only once the new one has been read back (H6).
Status Rewrite(Disk& disk, const std::string& directory, const Hash& ledger, VoteLog& log,
               const VoteRecord& record) {
  TF_TRY(log.Replace(record));
  VoteLog reread(disk, directory, ledger);
  TF_ASSIGN(const VoteRecord found, reread.Recover());
  if (reread.generation() != log.generation() || CommitPointOf(found) != CommitPointOf(record)) {
    return Error(Code::kCorrupt, "the vote log in {} does not read back as it was written",
                 directory);
  }
  return log.RemoveBelow(log.generation());
}

}  // namespace

Status KeepCommitPoint(Disk& disk, const std::string& directory, const Committed& committed) {
  const Header& header = committed.header;
  VoteLog log(disk, directory, header.ledger);
  TF_ASSIGN(VoteRecord record, log.Recover(header.version));
  if (log.generation() == 0) return {};
  record.Commit(committed);
  return Rewrite(disk, directory, header.ledger, log, record);
}

Result<CommitPoint> SettleRestoredNode(Disk& disk, const std::string& directory,
                                       const Restored& restored, bool go_back,
                                       std::uint64_t pin_mark, Epoch epoch, Term era) {
  TF_TRY(SaveFenceOfHalt(disk, directory, /*second=*/{}));
  // Both were an operator's word about the data that has been replaced.
  TF_TRY(ClearPermit(disk, directory));
  TF_TRY(ClearResyncRequest(disk, directory));

  const Header& header = restored.header;
  VoteLog log(disk, directory, header.ledger);
  TF_ASSIGN(VoteRecord record, log.Recover());
  const Result<FenceRecord> found = SideFiles(disk, directory).Fences();
  if (found.status().code() != Code::kCorrupt) TF_TRY(found.status());
  FenceRecord fences;
  if (found.ok()) fences = {.agreed = found->agreed, .epoch = found->epoch};
  if (go_back) {
    if (fences.epoch != epoch) fences = {.epoch = epoch};
    fences.intended = {std::max(era, NextEra(std::max(record.term, fences.agreed.term))),
                       header.version};
    fences.pin_mark = pin_mark;
  }
  if (!found.ok() || *found != fences) TF_TRY(WriteFence(disk, directory, fences));
  if (go_back) {
    TF_TRY(ClearGivenUp(disk, directory));
    TF_TRY(ForgetReached(disk, directory));
    record = {.term = record.term, .blank = true};
  }
  if (restored.later) record.Commit(*restored.later);
  // A vote log takes only a certified commit point. Without one, the node relies on peers that have
  // not forgotten, as a blank one does.
  const bool falls_short = restored.reached > CommitPointOf(record);
  if (falls_short) {
    TF_TRY(NoteReached(disk, directory, *restored.reached));
    record.blank = true;
  }
  if (restored.later || ((go_back || falls_short) && log.generation() > 0)) {
    TF_TRY(Rewrite(disk, directory, header.ledger, log, record));
  }
  const CommitPoint awaited = std::max(CommitPointOf(record), restored.reached);
  return awaited > header.version ? awaited : std::nullopt;
}

Status ForgetOvertakenRestore(Disk& disk, const EngineOptions& options, bool is_validator) {
  const std::string& directory = options.directory;
  const auto is_of_format_1 = [&] {
    const Result<RestoreRecord> record = SideFiles(disk, directory).Restore();
    return record.ok() && !record->target;
  };
  if (!is_of_format_1() || !HasHaltReserve(disk, directory)) return {};
  TF_ASSIGN(const std::unique_ptr<DirectoryLock> lock, disk.Lock(directory));
  if (!is_of_format_1()) return {};
  if (is_validator) {
    // That release's restore marked the log as lost, until the node had heard a quorum.
    constexpr Version kWithoutVotes{UINT64_MAX};
    TF_ASSIGN(const VoteRecord votes,
              VoteLog(disk, directory, options.ledger).Recover(kWithoutVotes));
    if (votes.blank) return {};
  }
  return RemoveRestoreRecord(disk, directory);
}

}  // namespace tallyfold::replica
