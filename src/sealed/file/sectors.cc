#include "sealed/file/sectors.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold::sealed {
namespace {

constexpr std::string_view kMagic = "TFSEALED";
constexpr std::uint32_t kFormat = 1;
constexpr std::size_t kSignatureBytes = sizeof(kFormat) + kMagic.size();
constexpr std::size_t kFooterBytes = kDescriptionBytes + sizeof(Extent) + kSignatureBytes;
constexpr std::size_t kGroupPayloadBytes = kGroupDataSectors * kSectorPayloadBytes;

std::span<char> SectorOf(std::span<char> sectors, std::size_t index) {
  return sectors.subspan(index * kSectorBytes, kSectorBytes);
}

std::uint64_t OffsetOf(std::uint64_t data_sector) {
  return (data_sector + data_sector / kGroupDataSectors) * kSectorBytes;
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

// Sets `out` to the XOR of all the sectors.
void XorSectors(std::span<const char> sectors, std::span<char> out) {
  std::array<char, kSectorBytes> sum{};
  for (; !sectors.empty(); sectors = sectors.subspan(kSectorBytes)) {
    for (std::size_t i = 0; i < kSectorBytes; ++i) sum[i] ^= sectors[i];
  }
  std::ranges::copy(sum, out.begin());
}

// Other errors, such as a lack of memory, say nothing of what is stored.
bool IsDamage(const Status& status) {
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
  XorSectors(group_.span().first(count * kSectorBytes), SectorOf(group_.span(), count));
  status_ = file_->Write(OffsetOf(first), group_.span().first((count + 1) * kSectorBytes));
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

SectorReader::SectorReader(std::unique_ptr<File> file, const Identity& identity,
                           std::uint64_t data_sectors)
    : file_(std::move(file)), identity_(identity), data_sectors_(data_sectors) {}

Result<std::unique_ptr<SectorReader>> SectorReader::Open(Disk& disk, const Address& address) {
  // In the order of the rename, so that it cannot slip between the two.
  Result<std::unique_ptr<File>> opened = disk.Open(DraftOf(address.path()), OpenMode::kRead);
  if (opened.status().code() == Code::kNotFound) {
    opened = disk.Open(address.path(), OpenMode::kRead);
  }
  TF_ASSIGN(std::unique_ptr<File> file, std::move(opened));
  TF_ASSIGN(const std::uint64_t size, file->Size());
  const Location whole{.file = file->path()};
  if (size == 0 || size % kSectorBytes != 0 || size % kGroupBytes == kSectorBytes) {
    return Error(Code::kCorrupt, "{} has {} bytes, which no sealed file has", whole.file, size)
        .At(whole);
  }
  const std::uint64_t data_sectors = size / kSectorBytes - RoundUp(size, kGroupBytes) / kGroupBytes;
  std::unique_ptr<SectorReader> reader(
      new SectorReader(std::move(file), address.identity, data_sectors));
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

Result<std::string> SectorReader::Read(Extent extent) const {
  const std::uint64_t content_bytes = root_.offset + root_.length;
  if (extent.offset > content_bytes || extent.length > content_bytes - extent.offset) {
    return Error(Code::kCorrupt, "{} points beyond its content", path()).At({.file = path()});
  }
  std::string bytes;
  bytes.reserve(extent.length);
  const std::uint64_t end = extent.offset + extent.length;
  while (bytes.size() < extent.length) {
    const std::uint64_t from = extent.offset + bytes.size();
    const std::uint64_t to = std::min(end, RoundUp(from + 1, kGroupPayloadBytes));
    const std::uint64_t first = from / kSectorPayloadBytes;
    const std::size_t count = (to - 1) / kSectorPayloadBytes + 1 - first;
    const AlignedBuffer sectors(count * kSectorBytes);
    TF_TRY(ReadSectors(first, sectors.span()));
    for (std::size_t i = 0; i < count; ++i) {
      const std::string_view payload = sectors.view().substr(i * kSectorBytes, kSectorPayloadBytes);
      bytes +=
          payload.substr(i == 0 ? from % kSectorPayloadBytes : 0, extent.length - bytes.size());
    }
  }
  return bytes;
}

bool SectorReader::IsSound(std::uint64_t sector, std::span<const char> bytes) const {
  return std::ranges::equal(ChecksumOf(identity_, sector, sector + 1 == data_sectors_, bytes),
                            bytes.subspan(kSectorPayloadBytes));
}

Status SectorReader::ReadSectors(std::uint64_t first, std::span<char> out) const {
  const Status all = ReadExactly(*file_, OffsetOf(first), out);
  if (!IsDamage(all)) TF_TRY(all);
  for (std::size_t i = 0; i < out.size() / kSectorBytes; ++i) {
    const std::span<char> bytes = SectorOf(out, i);
    if (all.ok() && IsSound(first + i, bytes)) continue;
    // A device fails a whole read for one sector, and a second try may also get other bytes.
    const Status alone = ReadExactly(*file_, OffsetOf(first + i), bytes);
    if (!IsDamage(alone)) TF_TRY(alone);
    if (!alone.ok() || !IsSound(first + i, bytes)) TF_TRY(Mend(first + i, bytes));
  }
  return {};
}

std::size_t SectorReader::DataSectorsIn(std::uint64_t group) const {
  return std::min<std::uint64_t>(kGroupDataSectors, data_sectors_ - group * kGroupDataSectors);
}

Status SectorReader::Mend(std::uint64_t sector, std::span<char> out) const {
  const std::uint64_t group = sector / kGroupDataSectors;
  const AlignedBuffer others(DataSectorsIn(group) * kSectorBytes);
  const std::span<char> before = others.span().first(sector % kGroupDataSectors * kSectorBytes);
  Status read = before.empty() ? Status() : ReadExactly(*file_, group * kGroupBytes, before);
  if (read.ok()) {
    read =
        ReadExactly(*file_, OffsetOf(sector) + kSectorBytes, others.span().subspan(before.size()));
  }
  if (!IsDamage(read)) TF_TRY(read);
  if (read.ok()) XorSectors(others.span(), out);
  if (!read.ok() || !IsSound(sector, out)) {
    return Error(Code::kCorrupt, "the sector at byte {} of {} is bad, and parity cannot mend it{}",
                 OffsetOf(sector), path(), read.ok() ? "" : ": " + read.message())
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
  const AlignedBuffer sectors((count + 1) * kSectorBytes);
  const std::span<char> data = sectors.span().first(count * kSectorBytes);
  const std::span<char> parity = SectorOf(sectors.span(), count);
  const AlignedBuffer scratch(kSectorBytes);

  const Status all = ReadExactly(*file_, offset, sectors.span());
  if (!IsDamage(all)) TF_TRY(all);
  if (all.ok()) {
    XorSectors(data, scratch.span());
    bool is_whole = std::ranges::equal(scratch.span(), parity);
    for (std::size_t i = 0; i < count; ++i) {
      is_whole = is_whole && IsSound(group * kGroupDataSectors + i, SectorOf(data, i));
    }
    if (is_whole) return false;
  }

  TF_TRY(ReadSectors(group * kGroupDataSectors, data));
  if (writable == nullptr) return true;
  XorSectors(data, parity);
  // Only what is wrong is written, so that a torn write cannot spoil a second sector.
  for (std::size_t i = 0; i <= count; ++i) {
    const std::span<char> right = SectorOf(sectors.span(), i);
    const Status read = ReadExactly(*file_, offset + i * kSectorBytes, scratch.span());
    if (!IsDamage(read)) TF_TRY(read);
    if (read.ok() && std::ranges::equal(scratch.span(), right)) continue;
    TF_TRY(writable->Write(offset + i * kSectorBytes, right));
  }
  TF_TRY(writable->Sync());
  return true;
}

}  // namespace tallyfold::sealed
