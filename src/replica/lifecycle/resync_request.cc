#include "replica/lifecycle/resync_request.h"

#include "base/check.h"
#include "disk/files.h"
#include "upgrade/archives.h"

namespace tallyfold {
namespace {

constexpr ResyncRequest kPlain{.last_copy = false};
constexpr ResyncRequest kLastCopy{.last_copy = true};

std::string PathOf(const std::string& directory, ResyncRequest request) {
  return JoinPath(directory, request.last_copy ? "resync-last-copy" : "resync");
}

Result<HaltRecord> ReadHaltIn(Disk& disk, const std::string& request_path) {
  TF_ASSIGN(const std::string bytes, ReadCheckedFile(disk, request_path));
  return DecodeHaltRecord(bytes);
}

}  // namespace

Status CheckResyncOfHalt(const std::optional<HaltRecord>& halt, ResyncRequest request) {
  if (request.last_copy || !halt || halt->reason != HaltReason::kContradicted) return {};
  return Error(Code::kDenied,
               "a certificate contradicts what this node committed, so this may delete the only "
               "copy of its history. Copy its directory, and give --last-copy once the operators "
               "agree which is the ledger");
}

Status RequestResync(Disk& disk, const std::string& directory, ResyncRequest request) {
  TF_TRY(CheckArchivesArePresent(
      disk, directory, request.last_copy ? EmptyVolume::kIsNew : EmptyVolume::kMayBeAway));
  // Neither way writes any data, since a resync is one way out of a full disk.
  const std::string path = PathOf(directory, request);
  const Status renamed = disk.Rename(HaltRecordPath(directory), path);
  TF_TRY(renamed.code() == Code::kNotFound ? disk.Open(path, OpenMode::kCreate).status() : renamed);
  return disk.SyncDirectory(directory);
}

Result<std::optional<ResyncRequest>> ReadResyncRequest(Disk& disk, const std::string& directory) {
  for (ResyncRequest request : {kLastCopy, kPlain}) {
    const Result<HaltRecord> lifted = ReadHaltIn(disk, PathOf(directory, request));
    if (lifted.status().code() == Code::kNotFound) continue;
    if (lifted.status().code() != Code::kCorrupt) TF_TRY(lifted.status());
    request.gives_up =
        request.last_copy && lifted.ok() && lifted->reason == HaltReason::kContradicted;
    return request;
  }
  return std::nullopt;
}

Result<std::optional<HaltRecord>> ReadLiftedHalt(Disk& disk, const std::string& directory) {
  const Result<HaltRecord> lifted = ReadHaltIn(disk, PathOf(directory, kLastCopy));
  const Code code = lifted.status().code();
  if (code == Code::kNotFound || code == Code::kCorrupt) return std::nullopt;
  TF_TRY(lifted.status());
  return *lifted;
}

Status ClearResyncRequest(Disk& disk, const std::string& directory) {
  TF_TRY(RemoveFile(disk, PathOf(directory, kLastCopy)));
  return RemoveFile(disk, PathOf(directory, kPlain));
}

Status WithdrawResyncRequest(Disk& disk, const std::string& directory) {
  const std::string path = PathOf(directory, kPlain);
  const Result<std::string> lifted_halt = ReadRawFile(disk, path);
  if (lifted_halt.status().code() != Code::kNotFound) TF_TRY(lifted_halt.status());
  if (lifted_halt.ok() && !lifted_halt->empty())
    TF_TRY(disk.Rename(path, HaltRecordPath(directory)));
  TF_TRY(RemoveFile(disk, path));
  return disk.SyncDirectory(directory);
}

}  // namespace tallyfold
