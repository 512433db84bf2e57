#include "engine/directory/restore_record.h"

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

constexpr std::string_view kMagic = "tallyfold-restore";
constexpr std::uint32_t kFormat = 2;

std::string PathIn(const std::string& directory) {
  return JoinPath(directory, "restore-in-progress");
}

Result<RestoreRecord> Decode(std::string_view bytes) {
  RestoreRecord record;
  Reader reader(bytes);
  // Format 1 is the header alone.
  if (bytes.starts_with(kMagic)) {
    reader.ReadRaw(kMagic.size());
    if (const std::uint32_t format = reader.ReadFixed32(); format > kFormat) {
      return Error(Code::kNewerFormat, "the record has format {}, and this release reads {}",
                   format, kFormat);
    }
    record.target = Version{reader.ReadFixed64()};
  }
  TF_ASSIGN(record.snapshot, DecodeHeader(reader.ReadRaw(kHeaderBytes)));
  TF_TRY(reader.Finish("the record of a restore"));
  return record;
}

}  // namespace

Result<RestoreRecord> ReadRestoreRecord(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const std::string bytes, ReadCheckedFile(disk, PathIn(directory)));
  Result<RestoreRecord> record = Decode(bytes);
  TF_TRY(record.status().During(PathIn(directory)));
  return record;
}

Status WriteEmptyRestoreRecord(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(PathIn(directory), OpenMode::kCreate));
  TF_TRY(file->Truncate(0));
  TF_TRY(file->Sync());
  return disk.SyncDirectory(directory);
}

Status WriteRestoreRecord(Disk& disk, const std::string& directory, const Header& snapshot,
                          Version target) {
  std::string bytes(kMagic);
  PutFixed32(bytes, kFormat);
  PutFixed64(bytes, Number(target));
  return WriteCheckedFile(disk, PathIn(directory), bytes + EncodeHeader(snapshot));
}

Status RemoveRestoreRecord(Disk& disk, const std::string& directory) {
  const Status removed = disk.Remove(PathIn(directory));
  if (removed.code() == Code::kNotFound) return {};
  TF_TRY(removed);
  return disk.SyncDirectory(directory);
}

Status CheckNoUnfinishedRestore(const EngineOptions& options, Disk& disk) {
  if (options.within_restore) return {};
  const Status opened = disk.Open(PathIn(options.directory), OpenMode::kRead).status();
  if (opened.code() == Code::kNotFound) return {};
  TF_TRY(opened);
  const Result<RestoreRecord> record = ReadRestoreRecord(disk, options.directory);
  const bool has_target = record.ok() && record->target;
  return Error(Code::kNotReady,
               "{} holds an unfinished restore{}: run `restore` again to finish it, or `resync` to "
               "fetch the ledger from peers instead",
               options.directory,
               has_target ? fmt::format(" of version {}", Number(*record->target)) : "");
}

}  // namespace tallyfold
