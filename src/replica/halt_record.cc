#include "replica/halt_record.h"

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

std::string HaltPath(const std::string& directory) { return JoinPath(directory, "halted"); }
std::string ResyncPath(const std::string& directory) { return JoinPath(directory, "resync"); }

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
  return out;
}

Result<HaltRecord> DecodeHaltRecord(std::string_view bytes) {
  Reader reader(bytes);
  HaltRecord record{static_cast<HaltReason>(reader.ReadByte())};
  if (record.reason < HaltReason::kRootMismatch || record.reason > HaltReason::kDamaged) {
    reader.Fail();
  }
  record.message = reader.ReadBytes();
  if (reader.ReadBool()) record.own = ReadHeader(reader);
  if (reader.ReadBool()) record.others = ReadCertificate(reader);
  TF_TRY(reader.Finish("a halt record"));
  return record;
}

Result<std::optional<HaltRecord>> ReadHaltRecord(Disk& disk, const std::string& directory) {
  const Result<std::string> bytes = ReadCheckedFile(disk, HaltPath(directory));
  if (bytes.status().code() == Code::kNotFound) return std::nullopt;
  const Result<HaltRecord> record = bytes.ok() ? DecodeHaltRecord(*bytes) : bytes.status();
  if (record.ok()) return *record;
  if (record.status().code() != Code::kCorrupt) return record.status();
  return HaltRecord{HaltReason::kDamaged, "the node halted, and the record of why is unreadable: " +
                                              record.status().message()};
}

Status WriteHaltRecord(Disk& disk, const std::string& directory, const HaltRecord& record) {
  return WriteCheckedFile(disk, HaltPath(directory), EncodeHaltRecord(record));
}

Status ClearHaltRecord(Disk& disk, const std::string& directory) {
  return RemoveAll(disk, HaltPath(directory));
}

Status RequestResync(Disk& disk, const std::string& directory) {
  // An empty file needs no free blocks, and a resync is one way out of a full disk.
  TF_TRY(disk.Open(ResyncPath(directory), OpenMode::kCreate).status());
  return disk.SyncDirectory(directory);
}

Result<bool> IsResyncRequested(Disk& disk, const std::string& directory) {
  const Status opened = disk.Open(ResyncPath(directory), OpenMode::kRead).status();
  if (opened.code() == Code::kNotFound) return false;
  TF_TRY(opened);
  return true;
}

Status ClearResyncRequest(Disk& disk, const std::string& directory) {
  return RemoveAll(disk, ResyncPath(directory));
}

}  // namespace tallyfold
