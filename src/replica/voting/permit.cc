#include "replica/voting/permit.h"

#include <cstdint>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold::replica {
namespace {

// Both files hold a version, and in format 2 a term and a fence after it. Format 3 is the same for
// a permit that goes back.
constexpr std::uint8_t kFormatWithoutTerm = 1;
constexpr std::uint8_t kFormatWithTerm = 2;
constexpr std::uint8_t kFormatGoingBack = 3;

std::string PathOf(const std::string& directory) { return JoinPath(directory, "permit"); }
std::string PathOfReached(const std::string& directory) { return JoinPath(directory, "reached"); }

Status Write(Disk& disk, const std::string& path, const Permit& permit) {
  const bool has_term = permit != Permit{permit.version};
  std::string contents;
  const std::uint8_t format = has_term ? kFormatWithTerm : kFormatWithoutTerm;
  PutByte(contents, permit.goes_back ? kFormatGoingBack : format);
  PutVarint(contents, Number(permit.version));
  if (has_term) {
    PutVarint(contents, Number(permit.term));
    PutVarint(contents, Number(permit.fence.term));
    PutVarint(contents, Number(permit.fence.version));
  }
  // It follows the fields of any format, unless the validator had no pin.
  const bool has_epoch = permit.epoch > Epoch{0} || permit.closes;
  if (permit.pin_mark != 0 || has_epoch) PutFixed64(contents, permit.pin_mark);
  if (has_epoch) PutVarint(contents, Number(permit.epoch));
  if (permit.closes) PutHash(contents, *permit.closes);
  return WriteCheckedFile(disk, path, contents);
}

Result<std::optional<Permit>> Read(Disk& disk, const std::string& path) {
  const Result<std::string> contents = ReadCheckedFile(disk, path);
  if (contents.status().code() == Code::kNotFound) return std::nullopt;
  TF_TRY(contents.status());
  Reader reader(*contents);
  const std::uint8_t format = reader.ReadByte();
  if (format < kFormatWithoutTerm || format > kFormatGoingBack) reader.Fail();
  Permit permit{Version{reader.ReadVarint()}};
  permit.goes_back = format == kFormatGoingBack;
  if (format != kFormatWithoutTerm) {
    permit.term = Term{reader.ReadVarint()};
    permit.fence = {Term{reader.ReadVarint()}, Version{reader.ReadVarint()}};
  }
  if (!reader.rest().empty()) permit.pin_mark = reader.ReadFixed64();
  if (!reader.rest().empty()) permit.epoch = Epoch{reader.ReadVarint()};
  if (!reader.rest().empty()) permit.closes = reader.ReadHash();
  TF_TRY(reader.Finish(path));
  return permit;
}

Status CheckPermit(Disk& disk, const std::string& directory, Version version) {
  TF_ASSIGN(const Version reached, ReadReached(disk, directory));
  if (reached <= version) return {};
  return Error(Code::kDenied,
               "{} was restored from backups that reached version {}, so the ledger cannot go on "
               "from {}. To give up the later versions, restore every node with --go-back",
               directory, Number(reached), Number(version));
}

}  // namespace

Status NoteReached(Disk& disk, const std::string& directory, Version version) {
  const Result<Version> noted = ReadReached(disk, directory);
  if (noted.ok() && *noted >= version) return {};
  return Write(disk, PathOfReached(directory), {version});
}

Result<Version> ReadReached(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const std::optional<Permit> note, Read(disk, PathOfReached(directory)));
  return note ? note->version : Version{0};
}

Status ForgetReached(Disk& disk, const std::string& directory) {
  return RemoveFile(disk, PathOfReached(directory));
}

Status WritePermit(Disk& disk, const std::string& directory, const Permit& permit) {
  TF_TRY(CheckPermit(disk, directory, permit.version));
  return Write(disk, PathOf(directory), permit);
}

Result<std::optional<Permit>> ReadPermit(Disk& disk, const std::string& directory) {
  return Read(disk, PathOf(directory));
}

Status ClearPermit(Disk& disk, const std::string& directory) {
  return RemoveFile(disk, PathOf(directory));
}

}  // namespace tallyfold::replica
