#include "replica/voting/pin.h"

#include <cstdint>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold::replica {
namespace {

// It rises only for a change that an earlier release must not pass over.
// Format 2 is written from the first closing or handover on.
constexpr std::uint8_t kFormatOfEpochZero = 1;
constexpr std::uint8_t kFormat = 2;

std::string OwnerOf(const Genesis& genesis, const PublicKey& key) {
  std::string owner;
  PutHash(owner, genesis.LedgerHash());

  owner.append(key.bytes.begin(), key.bytes.end());
  return owner;
}

}  // namespace

Result<std::optional<Pin>> ReadPinIfAny(Disk& disk, const std::string& path, const Genesis& genesis,
                                        const PublicKey& key) {
  const Result<std::string> contents = ReadCheckedFile(disk, path);
  if (contents.status().code() == Code::kNotFound) return std::nullopt;
  TF_TRY(contents.status());
  Reader reader(*contents);
  const std::uint8_t format = reader.ReadByte();
  if (format > kFormat) {
    return Error(Code::kNewerFormat, "the pin {} has format {}, and this release reads up to {}",
                 path, format, kFormat);
  }
  const std::string_view owner = reader.ReadBytes();
  Pin pin{Term{reader.ReadVarint()}, Version{reader.ReadVarint()}, reader.ReadHash(),
          Term{reader.ReadVarint()}};
  if (format > kFormatOfEpochZero) {
    pin.epoch = Epoch{reader.ReadVarint()};
    if (reader.ReadBool()) pin.handover = ReadHandover(reader);
    if (reader.ReadBool()) pin.closing = ReadHandover(reader);
    pin.damage_stamp = reader.ReadVarint();
  }
  pin.later_fields = reader.rest();
  if (!reader.ok()) return Error(Code::kCorrupt, "the pin {} is malformed", path);
  if (owner != OwnerOf(genesis, key)) {
    // Its genesis may have been a mistake.
    if (format == kFormatOfEpochZero && !pin.IsAheadOf(Term{0}, Version{0})) return std::nullopt;
    return Error(Code::kMismatch,
                 "the pin {} is another ledger's or another key's: give this validator its own "
                 "keys.pin, or delete that file if the other is gone for good",
                 path);
  }
  return pin;
}

Result<Pin> ReadPin(Disk& disk, const std::string& path, const Genesis& genesis,
                    const PublicKey& key) {
  TF_ASSIGN(const std::optional<Pin> pin, ReadPinIfAny(disk, path, genesis, key));
  return pin.value_or(Pin{});
}

Status WritePin(Disk& disk, const std::string& path, const Genesis& genesis, const PublicKey& key,
                const Pin& pin) {
  std::string contents;
  const bool has_epochs = pin.first_open_epoch() > Epoch{0} || pin.damage_stamp != 0;
  PutByte(contents, has_epochs ? kFormat : kFormatOfEpochZero);
  PutBytes(contents, OwnerOf(genesis, key));
  PutVarint(contents, Number(pin.term));
  PutVarint(contents, Number(pin.version));
  PutHash(contents, pin.block);
  PutVarint(contents, Number(pin.certified_in));
  if (has_epochs) {
    PutVarint(contents, Number(pin.epoch));
    for (const std::optional<Handover>* const one : {&pin.handover, &pin.closing}) {
      PutByte(contents, one->has_value());
      if (*one) PutHandover(contents, **one);
    }
    PutVarint(contents, pin.damage_stamp);
  }
  contents += pin.later_fields;
  Status replaced = WriteCheckedFile(disk, path, contents);
  if (replaced.code() != Code::kDiskFull) return replaced;
  // The stores may still have room of their own, and free space only as commits go on.
  const Result<std::unique_ptr<File>> file = disk.Open(path, OpenMode::kWrite);
  return file.ok() ? OverwriteCheckedFile(**file, contents) : replaced;
}

Result<std::uint64_t> MarkOfPin(Disk& disk, const std::string& path) {
  const Result<std::string> bytes = ReadRawFile(disk, path);
  if (bytes.status().code() == Code::kNotFound) return std::uint64_t{0};
  if (bytes.status().code() != Code::kCorrupt) TF_TRY(bytes.status());
  return Checksum(bytes.ok() ? *bytes : "") | 1;
}

Status WriteDamagedPin(Disk& disk, Runtime& runtime, const std::string& path) {
  // Its checksum is sound, so the next command leaves it alone, but it is too short for a pin.
  std::string stamp;
  PutByte(stamp, kFormatOfEpochZero);
  PutFixed64(stamp, runtime.Random());
  return WriteCheckedFile(disk, path, stamp).During("replacing a damaged or missing pin");
}

Result<std::uint64_t> MarkPinToOverride(Disk& disk, Runtime& runtime, const std::string& path) {
  const Code found = ReadCheckedFile(disk, path).status().code();
  if (found == Code::kCorrupt || found == Code::kNotFound)
    TF_TRY(WriteDamagedPin(disk, runtime, path));
  return MarkOfPin(disk, path);
}

Status WritePermitOverPin(Disk& disk, Runtime& runtime, const std::string& directory,
                          const std::string& path, Permit permit) {
  TF_ASSIGN(permit.pin_mark, MarkPinToOverride(disk, runtime, path));
  return WritePermit(disk, directory, permit);
}

}  // namespace tallyfold::replica
