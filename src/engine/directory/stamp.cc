#include "engine/directory/stamp.h"

#include <cstring>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

// Release 0.4.0 wrote format 1, which has no layout, and 0.4.1 format 2. On an old copy of the
// directory they would take today's files for damage, so they must refuse every folder that this
// release has held.
constexpr std::uint32_t kStampFormat = 3;
constexpr std::uint32_t kEarlierOwnerFormat = 1;
constexpr std::uint32_t kFenceFormat = 2;

std::string PathOf(const std::string& folder, std::size_t copy) {
  return fmt::format("{}/stamp.{}", folder, copy);
}
std::string OwnerPathOf(const std::string& folder) { return JoinPath(folder, "owner"); }
std::string ClaimPathOf(const std::string& folder) { return JoinPath(folder, "claim"); }

bool IsMissingOrDamaged(const Status& status) {
  return status.code() == Code::kNotFound || status.code() == Code::kCorrupt;
}

std::optional<Progress> ReadProgress(Reader& reader) {
  const bool has_progress = reader.ReadBool();
  const Progress progress{Version{reader.ReadFixed64()}, reader.ReadFixed64(),
                          reader.ReadFixed64()};
  return has_progress ? std::optional(progress) : std::nullopt;
}

struct Copy {
  std::uint64_t sequence = 0;
  Stamp stamp;
  std::uint32_t format = kStampFormat;
};

std::string Encode(const Copy& copy) {
  const Progress progress = copy.stamp.progress.value_or(Progress{});
  std::string body;
  PutFixed32(body, copy.format);
  PutFixed64(body, copy.sequence);
  PutByte(body, copy.stamp.kind == Stamp::Kind::kReleased);
  PutBytes(body, copy.stamp.directory);
  PutByte(body, copy.stamp.progress.has_value());
  PutFixed64(body, Number(progress.version));
  PutFixed64(body, progress.end_position);
  PutFixed64(body, progress.checksum);
  PutByte(body, copy.stamp.mounted);
  std::string bytes;
  PutFixed64(bytes, Checksum(body));
  PutBytes(bytes, body);
  std::string layout;
  PutFixed64(layout, copy.stamp.layout.digest);
  PutFixed64(layout, copy.stamp.layout.since);
  PutFixed64(bytes, Checksum(layout, Checksum(body)));
  bytes += layout;
  bytes.resize(RoundUp(bytes.size(), kPageBytes));
  return bytes;
}

Result<Copy> ReadCopy(Disk& disk, const std::string& path) {
  TF_ASSIGN(const std::string bytes, ReadRawFile(disk, path));
  Reader file(bytes);
  const std::uint64_t checksum = file.ReadFixed64();
  const std::string_view body = file.ReadBytes();
  if (!file.ok() || checksum != Checksum(body)) {
    return Error(Code::kCorrupt, "{} fails its checksum", path);
  }
  Reader reader(body);
  const std::uint32_t format = reader.ReadFixed32();
  if (format > kStampFormat) {
    return Error(Code::kNewerFormat, "{} has format {}, and this release reads {}", path, format,
                 kStampFormat);
  }
  Copy copy{.sequence = reader.ReadFixed64(),
            .stamp = {.kind = reader.ReadBool() ? Stamp::Kind::kReleased : Stamp::Kind::kCommitted,
                      .directory = std::string(reader.ReadBytes()),
                      .progress = ReadProgress(reader),
                      .mounted = reader.ReadBool()},
            .format = format};
  TF_TRY(reader.Finish("a folder's stamp"));
  const std::uint64_t layout_checksum = file.ReadFixed64();
  if (layout_checksum == 0) return copy;
  Reader layout(file.ReadRaw(2 * sizeof(std::uint64_t)));
  if (layout_checksum != Checksum(layout.rest(), checksum)) {
    return Error(Code::kCorrupt, "{} fails its checksum", path);
  }
  copy.stamp.layout = {layout.ReadFixed64(), layout.ReadFixed64()};
  return copy;
}

// What 0.3.1 left in `owner`, with the progress that 0.3.2 kept in `claim`.
Result<std::optional<Stamp>> ReadEarlierSigns(Disk& disk, const std::string& folder) {
  const Result<std::string> owner = ReadCheckedFile(disk, OwnerPathOf(folder));
  if (IsMissingOrDamaged(owner.status())) return std::nullopt;
  TF_TRY(owner.status());
  Reader reader(*owner);
  if (reader.ReadFixed32() != kEarlierOwnerFormat) return std::nullopt;
  Stamp stamp{.kind = Stamp::Kind::kUnknown, .directory = std::string(reader.ReadBytes())};
  reader.ReadFixed64();  // The directory's inode.
  stamp.mounted = reader.ReadBool();
  if (!reader.ok()) return std::nullopt;

  // After a downgrade 0.3.1 committed without raising the claim, so that is only a lower bound.
  const Result<std::string> claim = ReadRawFile(disk, ClaimPathOf(folder));
  if (IsMissingOrDamaged(claim.status())) return stamp;
  TF_TRY(claim.status());
  constexpr std::size_t kClaimBytes = 45;
  constexpr std::size_t kFormatAndTokenBytes = 12;
  Reader file(*claim);
  const std::string_view body = file.ReadRaw(kClaimBytes);
  if (file.ReadFixed64() != Checksum(body) || !file.ok()) return stamp;
  Reader fields(body.substr(kFormatAndTokenBytes));
  stamp.progress = ReadProgress(fields);
  return stamp;
}

Status RemoveProgress(Disk& disk, const std::string& folder) {
  TF_TRY(RemoveFile(disk, ClaimPathOf(folder)));
  TF_TRY(RemoveFile(disk, PathOf(folder, 1)));
  return RemoveFile(disk, PathOf(folder, 0));
}

}  // namespace

Result<StampFiles> StampFiles::Read(Disk& disk, const std::string& folder) {
  StampFiles files(disk, folder);
  std::optional<std::size_t> invalid;
  Status unreadable;
  for (std::size_t index = 0; index < 2; ++index) {
    Result<Copy> copy = ReadCopy(disk, PathOf(folder, index));
    // A read that fails by chance must not get the only durable copy overwritten.
    if (copy.status().code() == Code::kIo) copy = ReadCopy(disk, PathOf(folder, index));
    if (copy.status().code() == Code::kIo) {
      unreadable = copy.status();
    } else if (!IsMissingOrDamaged(copy.status())) {
      TF_TRY(copy.status());
    }
    if (!copy.ok()) {
      if (!invalid) invalid = index;
      continue;
    }
    files.durable_ = files.stamp_ == copy->stamp;
    if (copy->format < kStampFormat) files.has_earlier_format_ = true;
    if (copy->sequence <= files.sequence_) continue;
    files.stamp_ = std::move(copy->stamp);
    files.sequence_ = copy->sequence;
    files.in_doubt_ = index;
  }
  if (invalid) files.in_doubt_ = *invalid;
  if (files.stamp_) return files;
  TF_TRY(unreadable);
  TF_ASSIGN(files.stamp_, ReadEarlierSigns(disk, folder));
  return files;
}

bool StampFiles::Exist(Disk& disk, const std::string& folder) {
  return disk.Stat(PathOf(folder, 0)).ok();
}

Status StampFiles::Remove(Disk& disk, const std::string& folder) {
  const bool has_owner =
      disk.Stat(OwnerPathOf(folder)).ok() && ReadCheckedFile(disk, OwnerPathOf(folder)).ok();
  if (has_owner || Exist(disk, folder)) TF_TRY(RemoveProgress(disk, folder));
  return has_owner ? RemoveFile(disk, OwnerPathOf(folder)) : Status();
}

Status StampFiles::Write(const Stamp& stamp) {
  if (!durable_ || stamp_ != stamp || has_earlier_format_) {
    durable_ = false;
    TF_TRY(WriteCopy(in_doubt_, stamp, /*sync=*/true));
    in_doubt_ = 1 - in_doubt_;
    TF_TRY(WriteCopy(in_doubt_, stamp, /*sync=*/false));
    stamp_ = stamp;
    durable_ = true;
    has_earlier_format_ = false;
  }
  if (!fenced_) TF_TRY(Fence());
  fenced_ = true;
  return {};
}

Status StampFiles::WriteCopy(std::size_t copy, const Stamp& stamp, bool sync) {
  std::unique_ptr<File> file = std::move(files_[copy]);
  if (file == nullptr || !CheckStillAtPath(*disk_, file->path(), file->id()).ok()) {
    TF_ASSIGN(file, disk_->Open(PathOf(folder_, copy), OpenMode::kCreate));
    // Even a file that was already there may have a name that is not yet durable.
    TF_TRY(disk_->SyncDirectory(folder_));
  }
  const std::string bytes = Encode({.sequence = ++sequence_, .stamp = stamp});
  const AlignedBuffer pages(bytes.size());
  std::memcpy(pages.data(), bytes.data(), bytes.size());
  TF_TRY(file->Write(0, pages.span()));
  if (sync) TF_TRY(file->Sync());
  files_[copy] = std::move(file);
  return {};
}

// An earlier release that is started on an old copy of the directory sees no format 4 marker.
Status StampFiles::Fence() {
  std::string fence;
  PutFixed32(fence, kFenceFormat);
  const Result<std::string> found = ReadCheckedFile(*disk_, OwnerPathOf(folder_));
  if (found.ok() && *found == fence) return {};
  TF_TRY(WriteCheckedFile(*disk_, OwnerPathOf(folder_), fence));
  return RemoveFile(*disk_, ClaimPathOf(folder_));
}

Status StampFiles::WithdrawUnlessAt(const std::optional<Progress>& progress) {
  if (durable_ && stamp_->kind == Stamp::Kind::kCommitted && stamp_->progress == progress)
    return {};
  *this = StampFiles(*disk_, std::string(folder_));
  return RemoveProgress(*disk_, folder_);
}

}  // namespace tallyfold
