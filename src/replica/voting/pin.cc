#include "replica/voting/pin.h"

#include <cstdint>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold::replica {
namespace {

// It rises only for a change that an earlier release must not pass over.
constexpr std::uint8_t kFormat = 1;

std::string OwnerOf(const Genesis& genesis, NodeId validator) {
  std::string owner;
  PutHash(owner, genesis.LedgerHash());
  const PublicKey& key = genesis.KeyOf(validator);
  owner.append(key.bytes.begin(), key.bytes.end());
  return owner;
}

}  // namespace

Result<Pin> ReadPin(Disk& disk, const std::string& path, const Genesis& genesis, NodeId validator) {
  const Result<std::string> contents = ReadCheckedFile(disk, path);
  if (contents.status().code() == Code::kNotFound) return Pin{};
  TF_TRY(contents.status());
  Reader reader(*contents);
  if (const std::uint8_t format = reader.ReadByte(); format > kFormat) {
    return Error(Code::kNewerFormat, "the pin {} has format {}, and this release reads up to {}",
                 path, format, kFormat);
  }
  const std::string_view owner = reader.ReadBytes();
  Pin pin{Term{reader.ReadVarint()}, Version{reader.ReadVarint()}, reader.ReadHash(),
          Term{reader.ReadVarint()}, std::string(reader.rest())};
  if (!reader.ok()) return Error(Code::kCorrupt, "the pin {} is malformed", path);
  if (owner != OwnerOf(genesis, validator)) {
    return Error(Code::kMismatch,
                 "the pin {} is another ledger's or another key's: give this validator its own "
                 "keys.pin, or delete that file if the other is gone for good",
                 path);
  }
  return pin;
}

Status WritePin(Disk& disk, const std::string& path, const Genesis& genesis, NodeId validator,
                const Pin& pin) {
  std::string contents;
  PutByte(contents, kFormat);
  PutBytes(contents, OwnerOf(genesis, validator));
  PutVarint(contents, Number(pin.term));
  PutVarint(contents, Number(pin.version));
  PutHash(contents, pin.block);
  PutVarint(contents, Number(pin.certified_in));
  return WriteCheckedFile(disk, path, contents + pin.later_fields);
}

Result<std::uint64_t> MarkOfPin(Disk& disk, const std::string& path) {
  const Result<std::string> bytes = ReadRawFile(disk, path);
  if (bytes.status().code() == Code::kNotFound) return std::uint64_t{0};
  if (bytes.status().code() != Code::kCorrupt) TF_TRY(bytes.status());
  return Checksum(bytes.ok() ? *bytes : "") | 1;
}

Result<std::uint64_t> MarkPinToOverride(Disk& disk, Runtime& runtime, const std::string& path) {
  if (ReadCheckedFile(disk, path).status().code() == Code::kCorrupt) {
    // Its checksum is sound, so the next command leaves it alone, but it is too short for a pin.
    std::string stamp;
    PutByte(stamp, kFormat);
    PutFixed64(stamp, runtime.Random());
    TF_TRY(WriteCheckedFile(disk, path, stamp).During("replacing a damaged pin"));
  }
  return MarkOfPin(disk, path);
}

Status WritePermitOverPin(Disk& disk, Runtime& runtime, const std::string& directory,
                          const std::string& path, Permit permit) {
  TF_ASSIGN(permit.pin_mark, MarkPinToOverride(disk, runtime, path));
  return WritePermit(disk, directory, permit);
}

}  // namespace tallyfold::replica
