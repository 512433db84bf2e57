#include "sealed/file/sectors.h"

#include <algorithm>
#include <array>
#include <deque>
#include <utility>
#include <vector>

#include "base/check.h"
#include "disk/files.h"
#include "disk/salvaging_disk.h"

namespace tallyfold::sealed {
namespace {

constexpr std::string_view kMagic = "TFSEALED";
constexpr std::uint32_t kFormat = 1;
constexpr std::size_t kSignatureBytes = sizeof(kFormat) + kMagic.size();
constexpr std::size_t kFooterBytes = kDescriptionBytes + sizeof(Extent) + kSignatureBytes;

std::span<char> SectorOf(std::span<char> sectors, std::size_t index) {
  return sectors.subspan(index * kSectorBytes, kSectorBytes);
}

std::uint64_t OffsetOf(std::uint64_t data_sector) {
  return (data_sector + data_sector / kGroupDataSectors * kParitySectors) * kSectorBytes;
}

std::string ChecksumOf(const Identity& identity, std::uint64_t sector, bool is_last,
                       std::span<const char> bytes) {
  std::string place;
  PutIdentity(place, identity);
  PutFixed64(place, sector);
  PutByte(place, is_last ? 1 : 0);
  std::string checksum;
  PutFixed64(checksum, Checksum({bytes.data(), kSectorPayloadBytes}, Checksum(place)));
  return checksum;
}

// Sets `out` to what parity says of one sector of a group: the XOR of every second one beside it.
void XorOthers(std::span<char> group, std::size_t index, std::span<char> out) {
  std::array<char, kSectorBytes> sum{};
  const std::size_t count = group.size() / kSectorBytes;
  for (std::size_t other = index % kParitySectors; other < count; other += kParitySectors) {
    if (other == index) continue;
    const std::span<const char> bytes = SectorOf(group, other);
    for (std::size_t i = 0; i < kSectorBytes; ++i) sum[i] ^= bytes[i];
  }
  std::ranges::copy(sum, out.begin());
}

void SetParity(std::span<char> group) {
  const std::size_t count = group.size() / kSectorBytes;
  for (std::size_t i = count - kParitySectors; i < count; ++i)
    XorOthers(group, i, SectorOf(group, i));
}

std::size_t SectorsUnder(Extent extent) {
  return (extent.offset % kSectorPayloadBytes + extent.length - 1) / kSectorPayloadBytes + 1;
}

// Appends an extent's bytes from the sectors under it.
void AppendPayload(std::string_view sectors, Extent extent, std::string& out) {
  const std::size_t end = out.size() + extent.length;
  for (std::size_t skip = extent.offset % kSectorPayloadBytes; out.size() < end; skip = 0) {
    out += sectors.substr(0, kSectorPayloadBytes).substr(skip, end - out.size());
    sectors.remove_prefix(kSectorBytes);
  }
}

// Other errors, such as a lack of memory, say nothing of what is stored.
bool MayBeDamage(const Status& status) {
  return status.code() == Code::kIo || status.code() == Code::kCorrupt;
}

}  // namespace

std::string Address::path() const { return JoinPath(folder, NameOf(identity)); }

Status GiveFinalName(Disk& disk, const Address& address) {
  Status named = disk.Stat(address.path()).status();
  if (named.code() != Code::kNotFound) return named;
  return disk.Rename(DraftOf(address.path()), address.path());
}

SectorWriter::SectorWriter(Disk& disk, std::unique_ptr<File> file, const Identity& identity)
    : disk_(&disk), file_(std::move(file)), identity_(identity) {}

Result<SectorWriter> SectorWriter::Create(Disk& disk, const Address& address) {
  for (const std::string& path : {DraftOf(address.path()), address.path()}) {
    const Status found = disk.Stat(path).status();
    if (found.ok()) return Error(Code::kExists, "{} exists", path).At({.file = path});
    if (found.code() != Code::kNotFound) return found;
  }
  TF_ASSIGN(auto file, disk.Open(DraftOf(address.path()), OpenMode::kCreate));
  return SectorWriter(disk, std::move(file), address.identity);
}

Result<Extent> SectorWriter::Append(std::string_view bytes) {
  TF_CHECK(file_ != nullptr);
  TF_TRY(status_);
  const Extent extent{.offset = stream_bytes_, .length = bytes.size()};
  while (!bytes.empty()) {
    // A full group waits for the next byte, since only that shows that it is not the last.
    if (stream_bytes_ == (groups_written_ + 1) * kGroupPayloadBytes) TF_TRY(WriteGroup(false));
    const std::size_t sector = stream_bytes_ % kGroupPayloadBytes / kSectorPayloadBytes;
    const std::size_t used = stream_bytes_ % kSectorPayloadBytes;
    const std::size_t length =
        bytes.copy(SectorOf(group_.span(), sector).data() + used, kSectorPayloadBytes - used);
    bytes.remove_prefix(length);
    stream_bytes_ += length;
  }
  return extent;
}

Status SectorWriter::WriteGroup(bool is_last) {
  const std::uint64_t first = groups_written_ * kGroupDataSectors;
  const std::size_t count = stream_bytes_ / kSectorPayloadBytes - first;
  for (std::size_t i = 0; i < count; ++i) {
    const std::span<char> sector = SectorOf(group_.span(), i);
    std::ranges::copy(ChecksumOf(identity_, first + i, is_last && i + 1 == count, sector),
                      sector.begin() + kSectorPayloadBytes);
  }
  const std::span<char> group = group_.span().first((count + kParitySectors) * kSectorBytes);
  SetParity(group);
  status_ = file_->Write(OffsetOf(first), group);
  ++groups_written_;
  return status_;
}

Status SectorWriter::Finish(std::string_view root, const Description& description) {
  TF_CHECK(description.IsValid());
  TF_ASSIGN(const Extent extent, Append(root));
  const std::uint64_t end = RoundUp(stream_bytes_ + kFooterBytes, kSectorPayloadBytes);
  std::string footer(end - stream_bytes_ - kFooterBytes, '\0');
  PutDescription(footer, description);
  PutFixed64(footer, extent.offset);
  PutFixed64(footer, extent.length);
  PutFixed32(footer, kFormat);
  TF_TRY(Append(footer.append(kMagic)).status());
  TF_TRY(WriteGroup(true));
  const std::unique_ptr<File> file = std::move(file_);
  TF_TRY(file->Sync());
  return disk_->SyncDirectory(ParentOf(file->path()));
}

SectorReader::SectorReader(Disk& disk, std::unique_ptr<File> file, const Identity& identity,
                           std::uint64_t data_sectors)
    : disk_(disk), file_(std::move(file)), identity_(identity), data_sectors_(data_sectors) {}

Result<std::unique_ptr<SectorReader>> SectorReader::Open(Disk& disk, const Address& address) {
  // In the order of the rename, so that it cannot slip between the two.
  Result<std::unique_ptr<File>> opened = disk.Open(DraftOf(address.path()), OpenMode::kRead);
  if (opened.status().code() == Code::kNotFound) {
    opened = disk.Open(address.path(), OpenMode::kRead);
  }
  TF_ASSIGN(std::unique_ptr<File> file, std::move(opened));
  TF_ASSIGN(const std::uint64_t size, file->Size());
  const Location whole{.file = file->path()};
  if (size == 0 || size % kSectorBytes != 0 ||
      (size - 1) % kGroupBytes < kParitySectors * kSectorBytes) {
    return Error(Code::kCorrupt, "{} has {} bytes, which no sealed file has", whole.file, size)
        .At(whole);
  }
  const std::uint64_t data_sectors =
      size / kSectorBytes - RoundUp(size, kGroupBytes) / kGroupBytes * kParitySectors;
  std::unique_ptr<SectorReader> reader(
      new SectorReader(disk, std::move(file), address.identity, data_sectors));
  TF_TRY(reader->ReadFooter().During(whole.file).At(whole));
  return reader;
}

Status SectorReader::ReadFooter() {
  const AlignedBuffer sector(kSectorBytes);
  TF_TRY(ReadSectors(data_sectors_ - 1, sector.span()));
  const std::string_view payload = sector.view().substr(0, kSectorPayloadBytes);
  Reader signature(payload.substr(payload.size() - kSignatureBytes));
  const std::uint32_t format = signature.ReadFixed32();
  if (signature.rest() == kMagic && format > kFormat) {
    return Error(Code::kNewerFormat, "the file has format {}, from a later release", format);
  }
  Reader reader(payload.substr(payload.size() - kFooterBytes, kFooterBytes - kSignatureBytes));
  description_ = ReadDescription(reader);
  root_ = {.offset = reader.ReadFixed64(), .length = reader.ReadFixed64()};
  const std::uint64_t room = data_sectors_ * kSectorPayloadBytes - kFooterBytes;
  if (signature.rest() != kMagic || format != kFormat || root_.offset > room ||
      root_.length > room - root_.offset) {
    reader.Fail();
  }
  return reader.Finish("the footer");
}

bool SectorReader::Holds(Extent extent) const {
  const std::uint64_t content_bytes = root_.offset + root_.length;
  return extent.offset <= content_bytes && extent.length <= content_bytes - extent.offset;
}

Result<std::string> SectorReader::Read(Extent extent) const {
  if (!Holds(extent)) {
    return Error(Code::kCorrupt, "{} points beyond its content", path()).At({.file = path()});
  }
  std::string bytes;
  bytes.reserve(extent.length);
  const std::uint64_t end = extent.offset + extent.length;
  while (bytes.size() < extent.length) {
    const std::uint64_t from = extent.offset + bytes.size();
    const Extent part{from, std::min(end, RoundUp(from + 1, kGroupPayloadBytes)) - from};
    const AlignedBuffer sectors(SectorsUnder(part) * kSectorBytes);
    TF_TRY(ReadSectors(from / kSectorPayloadBytes, sectors.span()));
    AppendPayload(sectors.view(), part, bytes);
  }
  return bytes;
}

void SectorReader::ReadTogether(std::span<Wanted> wanted) {
  std::vector<Wanted*> asked;
  std::deque<AlignedBuffer> buffers;
  std::vector<ReadRequest> requests;
  for (Wanted& one : wanted) {
    if (one.extent.length == 0 || !one.file->Holds(one.extent)) continue;
    const std::uint64_t first = one.extent.offset / kSectorPayloadBytes;
    const std::size_t count = SectorsUnder(one.extent);
    if (count > kGroupDataSectors) continue;
    if (!asked.empty() && &asked.front()->file->disk_ != &one.file->disk_) continue;
    asked.push_back(&one);
    requests.push_back(
        {one.file->file_.get(), OffsetOf(first),
         buffers.emplace_back(OffsetOf(first + count - 1) + kSectorBytes - OffsetOf(first))
             .span()});
  }
  if (asked.empty() || !asked.front()->file->disk_.ReadMany(requests).ok()) return;
  for (std::size_t i = 0; i < asked.size(); ++i) {
    auto& [file, extent, bytes] = *asked[i];
    bool is_sound = true;
    const std::uint64_t first = extent.offset / kSectorPayloadBytes;
    for (std::size_t sector = 0; is_sound && sector < SectorsUnder(extent); ++sector) {
      // Those that follow a group's parity move up to take its place.
      const std::size_t place = (OffsetOf(first + sector) - OffsetOf(first)) / kSectorBytes;
      const std::span<char> data = SectorOf(buffers[i].span(), sector);
      if (place != sector) std::ranges::copy(SectorOf(buffers[i].span(), place), data.begin());
      is_sound = file->IsSound(first + sector, data);
    }
    if (is_sound) AppendPayload(buffers[i].view(), extent, bytes);
  }
}

bool SectorReader::IsSound(std::uint64_t sector, std::span<const char> bytes) const {
  return std::ranges::equal(ChecksumOf(identity_, sector, sector + 1 == data_sectors_, bytes),
                            bytes.subspan(kSectorPayloadBytes));
}

Status SectorReader::ReadSectors(std::uint64_t first, std::span<char> out) const {
  const Status all = ReadExactly(*file_, OffsetOf(first), out);
  if (!MayBeDamage(all)) TF_TRY(all);
  for (std::size_t i = 0; i < out.size() / kSectorBytes; ++i) {
    const std::span<char> bytes = SectorOf(out, i);
    if (all.ok() && IsSound(first + i, bytes)) continue;
    Status read = ReadOrMend(first + i, bytes);
    if (read.code() == Code::kIo && DeviceAnswers(disk_, *file_, file_bytes())) {
      read = ReadOrMend(first + i, bytes);
      if (read.code() == Code::kIo && DeviceAnswers(disk_, *file_, file_bytes()))
        return Status(Code::kCorrupt, read.message()).At(read.location());
    }
    TF_TRY(read);
  }
  return {};
}

std::size_t SectorReader::DataSectorsIn(std::uint64_t group) const {
  return std::min<std::uint64_t>(kGroupDataSectors, data_sectors_ - group * kGroupDataSectors);
}

Status SectorReader::ReadOrMend(std::uint64_t sector, std::span<char> out) const {
  // A device fails a whole read for one sector, and a second try may also get other bytes.
  const Status alone = ReadExactly(*file_, OffsetOf(sector), out);
  if (!MayBeDamage(alone)) TF_TRY(alone);
  if (alone.ok() && IsSound(sector, out)) return {};

  const std::uint64_t group = sector / kGroupDataSectors;
  const std::size_t count = DataSectorsIn(group) + kParitySectors;
  const std::size_t index = sector % kGroupDataSectors;
  const AlignedBuffer others(count * kSectorBytes);
  // One at a time, since a sector between them may be unreadable too.
  Status read;
  for (std::size_t i = index % kParitySectors; i < count && read.ok(); i += kParitySectors) {
    if (i == index) continue;
    read = ReadExactly(*file_, group * kGroupBytes + i * kSectorBytes, SectorOf(others.span(), i));
  }
  if (!MayBeDamage(read)) TF_TRY(read);
  if (read.ok()) XorOthers(others.span(), index, out);
  if (!read.ok() || !IsSound(sector, out)) {
    const Status& cause = alone.code() == Code::kIo ? alone : read;
    return Error(cause.ok() ? Code::kCorrupt : cause.code(),
                 "the sector at byte {} of {} is bad, and parity cannot mend it{}",
                 OffsetOf(sector), path(), cause.ok() ? "" : ": " + cause.message())
        .At({.file = path(), .offset = OffsetOf(sector), .length = kSectorBytes});
  }
  ++mended_count_;
  return {};
}

Result<bool> SectorReader::Scrub(std::uint64_t group, File* writable) const {
  TF_CHECK(group < group_count());
  if (writable != nullptr && writable->id() != file_->id()) {
    return Error(Code::kMismatch, "{} is not the file that was opened", writable->path());
  }
  const std::size_t count = DataSectorsIn(group);
  const std::uint64_t offset = group * kGroupBytes;
  const AlignedBuffer sectors((count + kParitySectors) * kSectorBytes);
  const std::span<char> data = sectors.span().first(count * kSectorBytes);
  const AlignedBuffer scratch(kSectorBytes);

  const Status all = ReadExactly(*file_, offset, sectors.span());
  if (!MayBeDamage(all)) TF_TRY(all);
  if (all.ok()) {
    bool is_whole = true;
    for (std::size_t i = count; i < count + kParitySectors; ++i) {
      XorOthers(sectors.span(), i, scratch.span());
      is_whole = is_whole && std::ranges::equal(scratch.span(), SectorOf(sectors.span(), i));
    }
    for (std::size_t i = 0; i < count; ++i) {
      is_whole = is_whole && IsSound(group * kGroupDataSectors + i, SectorOf(data, i));
    }
    if (is_whole) return false;
  }

  TF_TRY(ReadSectors(group * kGroupDataSectors, data));
  if (writable == nullptr) return true;
  SetParity(sectors.span());
  // Only what is wrong is written, so that a torn write cannot spoil a second sector.
  for (std::size_t i = 0; i < count + kParitySectors; ++i) {
    const std::span<char> right = SectorOf(sectors.span(), i);
    const Status read = ReadExactly(*file_, offset + i * kSectorBytes, scratch.span());
    if (!MayBeDamage(read)) TF_TRY(read);
    if (read.ok() && std::ranges::equal(scratch.span(), right)) continue;
    TF_TRY(writable->Write(offset + i * kSectorBytes, right));
  }
  TF_TRY(writable->Sync());
  return true;
}

}  // namespace tallyfold::sealed
