#include "protocol/fence.h"

#include <cstdint>

#include "base/check.h"
#include "disk/files.h"
#include "protocol/era.h"

namespace tallyfold {

Fence FenceOf(const Certificate& certificate) {
  const std::uint64_t era = EraOf(certificate.term);
  if (era == 0 || certificate.header.version == Version{0}) return {};
  return {Term{era << kEraShift}, Previous(certificate.header.version)};
}

Fence FenceOf(const Committed& committed) {
  const Result<Confirmation> confirmation = DecodeConfirmation(committed.certificate);
  return confirmation.ok() ? FenceOf(confirmation->certificate) : Fence{};
}

}  // namespace tallyfold

namespace tallyfold::replica {
namespace {

constexpr std::uint8_t kFormat = 1;

std::string PathOf(const std::string& directory) { return JoinPath(directory, "fence"); }

}  // namespace

Result<FenceRecord> ReadFence(Disk& disk, const std::string& directory) {
  FenceRecord record;
  const Result<std::string> contents = ReadCheckedFile(disk, PathOf(directory));
  if (contents.status().code() == Code::kNotFound) return record;
  TF_TRY(contents.status());
  Reader reader(*contents);
  if (reader.ReadByte() != kFormat) reader.Fail();
  for (Fence* const fence : {&record.agreed, &record.intended}) {
    *fence = {Term{reader.ReadVarint()}, Version{reader.ReadVarint()}};
  }
  if (!reader.done()) record.pin_mark = reader.ReadFixed64();
  if (!reader.done()) record.epoch = Epoch{reader.ReadVarint()};
  TF_TRY(reader.Finish(PathOf(directory)));
  return record;
}

Status WriteFence(Disk& disk, const std::string& directory, const FenceRecord& record) {
  if (record == FenceRecord{.epoch = record.epoch}) return RemoveFile(disk, PathOf(directory));
  std::string contents;
  PutByte(contents, kFormat);
  for (const Fence& fence : {record.agreed, record.intended}) {
    PutVarint(contents, Number(fence.term));
    PutVarint(contents, Number(fence.version));
  }
  const std::uint64_t pin_mark = record.intended != Fence{} ? record.pin_mark : 0;
  if (pin_mark != 0 || record.epoch > Epoch{0}) PutFixed64(contents, pin_mark);
  if (record.epoch > Epoch{0}) PutVarint(contents, Number(record.epoch));
  return WriteCheckedFile(disk, PathOf(directory), contents);
}

}  // namespace tallyfold::replica
