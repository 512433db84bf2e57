#include "protocol/halt_record.h"

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

// Room for two headers and a message that names a long path, and for each vote.
constexpr std::size_t kSpareBytes = 2 * kPageBytes;
constexpr std::size_t kSpareBytesPerVote = 72;

std::string SparePath(const std::string& directory) { return JoinPath(directory, "halt.spare"); }

Status SyncHaltRecord(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const std::unique_ptr<File> file,
            disk.Open(HaltRecordPath(directory), OpenMode::kRead));
  TF_TRY(file->Sync());
  return disk.SyncDirectory(directory);
}

Status WriteBeforeNaming(Disk& disk, const std::string& directory, const HaltRecord& record) {
  TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(SparePath(directory), OpenMode::kCreate));
  TF_TRY(OverwriteCheckedFile(*file, EncodeHaltRecord(record)));
  return disk.Rename(SparePath(directory), HaltRecordPath(directory));
}

}  // namespace

std::string_view HaltReasonName(HaltReason reason) {
  switch (reason) {
    case HaltReason::kRootMismatch:
      return "root_mismatch";
    case HaltReason::kOutvoted:
      return "outvoted";
    case HaltReason::kContradicted:
      return "contradicted";
    case HaltReason::kRecurringFault:
      return "recurring_fault";
    case HaltReason::kNeedsUpgrade:
      return "needs_upgrade";
    case HaltReason::kDamaged:
      return "damaged";
  }
  return "unknown";
}

std::string EncodeHaltRecord(const HaltRecord& record) {
  std::string out;
  PutByte(out, static_cast<std::uint8_t>(record.reason));
  PutBytes(out, record.message);
  PutByte(out, record.own.has_value());
  if (record.own) PutHeader(out, *record.own);
  PutByte(out, record.others.has_value());
  if (record.others) PutCertificate(out, *record.others);
  if (record.has_fence()) {
    PutVarint(out, Number(record.fence.term));
    PutVarint(out, Number(record.fence.version));
    PutVarint(out, Number(record.epoch));
  }
  return out;
}

Result<HaltRecord> DecodeHaltRecord(std::string_view bytes) {
  Reader reader(bytes);
  HaltRecord record{static_cast<HaltReason>(reader.ReadByte())};
  if (record.reason < HaltReason::kRootMismatch || record.reason > HaltReason::kNeedsUpgrade) {
    reader.Fail();
  }
  record.message = reader.ReadBytes();
  if (reader.ReadBool()) record.own = ReadHeader(reader);
  if (reader.ReadBool()) record.others = ReadCertificate(reader);
  if (!reader.done()) {
    record.fence = {Term{reader.ReadVarint()}, Version{reader.ReadVarint()}};
    record.epoch = Epoch{reader.ReadVarint()};
    if (!record.has_fence()) reader.Fail();
  }
  TF_TRY(reader.Finish("a halt record"));
  return record;
}

std::string HaltRecordPath(const std::string& directory) { return JoinPath(directory, "halted"); }

Result<std::optional<HaltRecord>> ReadHaltRecord(Disk& disk, const std::string& directory) {
  const Result<std::string> bytes = ReadCheckedFile(disk, HaltRecordPath(directory));
  if (bytes.status().code() == Code::kNotFound) return std::nullopt;
  const Result<HaltRecord> record = bytes.ok() ? DecodeHaltRecord(*bytes) : bytes.status();
  if (record.ok()) return *record;
  if (record.status().code() != Code::kCorrupt) return record.status();
  return HaltRecord{HaltReason::kDamaged, "the node halted, and the record of why is unreadable: " +
                                              record.status().message()};
}

Result<std::optional<HaltRecord>> RecoverHaltRecord(Disk& disk, const std::string& directory) {
  TF_ASSIGN(std::optional<HaltRecord> record, ReadHaltRecord(disk, directory));
  if (record) TF_TRY(SyncHaltRecord(disk, directory));
  return record;
}

bool HasHaltReserve(Disk& disk, const std::string& directory) {
  return disk.Stat(SparePath(directory)).ok();
}

Status ReserveHaltRecord(Disk& disk, const std::string& directory, std::size_t validators) {
  const std::size_t bytes = RoundUp(kSpareBytes + validators * kSpareBytesPerVote, kPageBytes);
  const std::string path = SparePath(directory);
  TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(path, OpenMode::kCreate));
  TF_ASSIGN(const std::uint64_t owned_bytes, file->OwnedBytes());
  if (owned_bytes < bytes) {
    TF_TRY(file->Truncate(0));
    TF_TRY(file->Allocate(bytes));
  }
  TF_TRY(file->Sync());
  return disk.SyncDirectory(directory);
}

Status WriteHaltRecord(Disk& disk, const std::string& directory, const HaltRecord& record) {
  if (record.has_fence() && WriteBeforeNaming(disk, directory, record).ok())
    return disk.SyncDirectory(directory);
  const std::string path = HaltRecordPath(directory);
  // If the spare is missing or will not move, opening makes a new file, or says why it cannot.
  static_cast<void>(disk.Rename(SparePath(directory), path));
  TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(path, OpenMode::kCreate));
  TF_TRY(disk.SyncDirectory(directory));
  return OverwriteCheckedFile(*file, EncodeHaltRecord(record));
}

Status ClearHaltRecord(Disk& disk, const std::string& directory) {
  return RemoveFile(disk, HaltRecordPath(directory));
}

}  // namespace tallyfold
