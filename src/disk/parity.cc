#include "disk/parity.h"

#include <algorithm>

#include "base/check.h"
#include "disk/files.h"
#include "disk/salvaging_disk.h"

namespace tallyfold::parity {
namespace {

using Word = std::array<char, sizeof(std::uint64_t)>;

Word BigEndian(std::uint64_t number) {
  Word bytes;
  for (std::size_t i = 0; i < bytes.size(); ++i) bytes[i] = number >> (56 - 8 * i);
  return bytes;
}

std::span<char> SectorOf(std::span<char> sectors, std::size_t index) {
  return sectors.subspan(index * kSectorBytes, kSectorBytes);
}

Word ChecksumOf(const RunIdentity& identity, std::uint64_t sector, bool is_last,
                std::span<const char> bytes) {
  std::array<char, 3 * sizeof(Word) + 1> place;
  char* next = place.data();
  for (const std::uint64_t number : {identity[0], identity[1], sector}) {
    next = std::ranges::copy(BigEndian(number), next).out;
  }
  *next = is_last ? 1 : 0;
  return BigEndian(
      Checksum({bytes.data(), kSectorPayloadBytes}, Checksum({place.data(), place.size()})));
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

std::uint64_t FirstSectorOf(Extent part) { return part.offset / kSectorPayloadBytes; }

std::size_t SectorsUnder(Extent part) {
  return SectorsFor(part.offset % kSectorPayloadBytes + part.length);
}

// What one data sector holds of a part.
std::string_view ShareOf(Extent part, std::uint64_t sector, std::string_view bytes) {
  const std::uint64_t start = sector * kSectorPayloadBytes;
  const std::uint64_t begin = std::max(start, part.offset);
  const std::uint64_t end = std::min(start + kSectorPayloadBytes, part.offset + part.length);
  return bytes.substr(begin - start, end - begin);
}

// Other errors, such as a lack of memory, say nothing of what is stored.
bool MayBeDamage(const Status& status) {
  return status.code() == Code::kIo || status.code() == Code::kCorrupt;
}

}  // namespace

std::optional<std::uint64_t> DataSectorsOf(std::uint64_t run_bytes) {
  if (run_bytes == 0 || run_bytes % kSectorBytes != 0 ||
      (run_bytes - 1) % kGroupBytes < kParitySectors * kSectorBytes) {
    return std::nullopt;
  }
  return run_bytes / kSectorBytes - RoundUp(run_bytes, kGroupBytes) / kGroupBytes * kParitySectors;
}

void SetParity(std::span<char> group) {
  const std::size_t count = group.size() / kSectorBytes;
  for (std::size_t i = count - kParitySectors; i < count; ++i)
    XorOthers(group, i, SectorOf(group, i));
}

void SealGroup(const RunIdentity& identity, std::uint64_t number, bool is_last,
               std::span<char> group) {
  const std::size_t count = group.size() / kSectorBytes - kParitySectors;
  for (std::size_t i = 0; i < count; ++i) {
    const std::span<char> sector = SectorOf(group, i);
    std::ranges::copy(
        ChecksumOf(identity, number * kGroupDataSectors + i, is_last && i + 1 == count, sector),
        sector.begin() + kSectorPayloadBytes);
  }
  SetParity(group);
}

AlignedBuffer EncodeRun(const RunIdentity& identity, std::string_view stream) {
  TF_CHECK(!stream.empty());
  AlignedBuffer run(RunBytes(SectorsFor(stream.size())));
  for (std::uint64_t number = 0; !stream.empty(); ++number) {
    const std::size_t count = std::min(kGroupDataSectors, SectorsFor(stream.size()));
    const std::span<char> group = run.span().subspan(number * kGroupBytes, RunBytes(count));
    for (std::size_t i = 0; i < count; ++i) {
      const std::span<char> sector = SectorOf(group, i);
      const std::size_t length = stream.copy(sector.data(), kSectorPayloadBytes);
      std::ranges::fill(sector.subspan(length), 0);
      stream.remove_prefix(length);
    }
    SealGroup(identity, number, stream.empty(), group);
  }
  return run;
}

std::uint64_t Run::OffsetOf(std::uint64_t sector) const {
  return offset_ + (sector + sector / kGroupDataSectors * kParitySectors) * kSectorBytes;
}

std::size_t Run::DataSectorsIn(std::uint64_t group) const {
  return std::min<std::uint64_t>(kGroupDataSectors, data_sectors_ - group * kGroupDataSectors);
}

bool Run::IsSound(std::uint64_t sector, std::span<const char> bytes) const {
  return std::ranges::equal(ChecksumOf(identity_, sector, sector + 1 == data_sectors_, bytes),
                            bytes.subspan(kSectorPayloadBytes, sizeof(Word)));
}

Result<std::size_t> Run::Read(Extent part, std::string& out) const {
  if (part.offset > stream_bytes() || part.length > stream_bytes() - part.offset) {
    return Error(Code::kCorrupt, "{} points beyond its content", file_->path())
        .At({.file = file_->path()});
  }
  if (part.length == 0) return 0;
  std::size_t mended = 0;
  const std::uint64_t end = FirstSectorOf(part) + SectorsUnder(part);
  for (std::uint64_t first = FirstSectorOf(part); first < end;) {
    const std::size_t count = std::min(end, RoundUp(first + 1, kGroupDataSectors)) - first;
    const AlignedBuffer sectors(count * kSectorBytes);
    TF_ASSIGN(const std::size_t some, ReadSectors(first, sectors.span()));
    mended += some;
    for (std::size_t i = 0; i < count; ++i, ++first) {
      out += ShareOf(part, first, sectors.view().substr(i * kSectorBytes));
    }
  }
  return mended;
}

Extent Run::Locate(Extent part) const {
  TF_CHECK(part.length > 0);
  const std::uint64_t begin = OffsetOf(FirstSectorOf(part));
  return {begin, OffsetOf(FirstSectorOf(part) + SectorsUnder(part) - 1) + kSectorBytes - begin};
}

bool Run::Extract(Extent part, std::string_view located, std::string& out) const {
  const std::size_t old_size = out.size();
  const std::uint64_t first = FirstSectorOf(part);
  for (std::uint64_t sector = first; sector < first + SectorsUnder(part); ++sector) {
    const std::string_view bytes = located.substr(OffsetOf(sector) - OffsetOf(first), kSectorBytes);
    if (!IsSound(sector, bytes)) {
      out.resize(old_size);
      return false;
    }
    out += ShareOf(part, sector, bytes);
  }
  return true;
}

Extent Run::LocateExactly(Extent part) const {
  const std::uint64_t last = part.offset + part.length - 1;
  const std::uint64_t begin = OffsetOf(FirstSectorOf(part)) + part.offset % kSectorPayloadBytes;
  return {begin, OffsetOf(last / kSectorPayloadBytes) + last % kSectorPayloadBytes + 1 - begin};
}

std::string Run::ExtractUnchecked(Extent part, std::string_view located) const {
  const std::uint64_t begin = LocateExactly(part).offset;
  std::string bytes;
  bytes.reserve(part.length);
  for (std::uint64_t sector = FirstSectorOf(part); bytes.size() < part.length; ++sector) {
    const std::uint64_t from = std::max(OffsetOf(sector), begin);
    bytes += located.substr(from - begin, OffsetOf(sector) + kSectorPayloadBytes - from);
  }
  return bytes;
}

Result<std::size_t> Run::ReadSectors(std::uint64_t first, std::span<char> out) const {
  const Status all = ReadExactly(*file_, OffsetOf(first), out);
  if (!MayBeDamage(all)) TF_TRY(all);
  const auto device_answers = [&] {
    return DeviceAnswers(*disk_, *file_, offset_ + RunBytes(data_sectors_));
  };
  std::size_t mended = 0;
  for (std::size_t i = 0; i < out.size() / kSectorBytes; ++i) {
    const std::span<char> bytes = SectorOf(out, i);
    if (all.ok() && IsSound(first + i, bytes)) continue;
    Result<bool> read = ReadOrMend(first + i, bytes);
    if (read.status().code() == Code::kIo && device_answers()) {
      read = ReadOrMend(first + i, bytes);
      if (read.status().code() == Code::kIo && device_answers())
        return Status(Code::kCorrupt, read.status().message()).At(read.status().location());
    }
    TF_TRY(read.status());
    if (*read) ++mended;
  }
  return mended;
}

Result<bool> Run::ReadOrMend(std::uint64_t sector, std::span<char> out) const {
  // A device fails a whole read for one sector, and a second try may also get other bytes.
  const Status alone = ReadExactly(*file_, OffsetOf(sector), out);
  if (!MayBeDamage(alone)) TF_TRY(alone);
  if (alone.ok() && IsSound(sector, out)) return false;

  const std::uint64_t group = sector / kGroupDataSectors;
  const std::size_t count = DataSectorsIn(group) + kParitySectors;
  const std::size_t index = sector % kGroupDataSectors;
  const AlignedBuffer others(count * kSectorBytes);
  // One at a time, since a sector between them may be unreadable too.
  Status read;
  for (std::size_t i = index % kParitySectors; i < count && read.ok(); i += kParitySectors) {
    if (i == index) continue;
    read = ReadExactly(*file_, offset_ + group * kGroupBytes + i * kSectorBytes,
                       SectorOf(others.span(), i));
  }
  if (!MayBeDamage(read)) TF_TRY(read);
  if (read.ok()) XorOthers(others.span(), index, out);
  if (read.ok() && IsSound(sector, out)) return true;
  const Status& cause = alone.code() == Code::kIo ? alone : read;
  return Error(cause.ok() ? Code::kCorrupt : cause.code(),
               "the sector at byte {} of {} is bad, and parity cannot mend it{}", OffsetOf(sector),
               file_->path(), cause.ok() ? "" : ": " + cause.message())
      .At({.file = file_->path(), .offset = OffsetOf(sector), .length = kSectorBytes});
}

Result<bool> Run::ReadGroup(std::uint64_t group, std::span<char> sectors) const {
  const Status all = ReadExactly(*file_, offset_ + group * kGroupBytes, sectors);
  if (!MayBeDamage(all)) TF_TRY(all);
  bool is_whole = all.ok();
  const std::size_t count = DataSectorsIn(group);
  std::array<char, kSectorBytes> parity{};
  for (std::size_t i = count; is_whole && i < count + kParitySectors; ++i) {
    XorOthers(sectors, i, parity);
    is_whole = std::ranges::equal(parity, SectorOf(sectors, i));
  }
  for (std::size_t i = 0; is_whole && i < count; ++i) {
    is_whole = IsSound(group * kGroupDataSectors + i, SectorOf(sectors, i));
  }
  return is_whole;
}

Result<std::string> Run::ReadIfWhole(std::uint64_t group) const {
  TF_CHECK(group < group_count());
  const std::size_t count = DataSectorsIn(group);
  const AlignedBuffer sectors(RunBytes(count));
  TF_ASSIGN(const bool is_whole, ReadGroup(group, sectors.span()));
  std::string bytes;
  if (!is_whole) return bytes;
  bytes.reserve(count * kSectorPayloadBytes);
  for (std::size_t i = 0; i < count; ++i) {
    bytes += sectors.view().substr(i * kSectorBytes, kSectorPayloadBytes);
  }
  return bytes;
}

Result<bool> Run::Scrub(std::uint64_t group, File* writable) const {
  TF_CHECK(group < group_count());
  if (writable != nullptr && writable->id() != file_->id()) {
    return Error(Code::kMismatch, "{} is not the file that was opened", writable->path());
  }
  const std::size_t count = DataSectorsIn(group);
  const std::uint64_t offset = offset_ + group * kGroupBytes;
  const AlignedBuffer sectors((count + kParitySectors) * kSectorBytes);
  const std::span<char> data = sectors.span().first(count * kSectorBytes);
  const AlignedBuffer scratch(kSectorBytes);

  TF_ASSIGN(const bool is_whole, ReadGroup(group, sectors.span()));
  if (is_whole) return false;

  TF_TRY(ReadSectors(group * kGroupDataSectors, data).status());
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

}  // namespace tallyfold::parity
