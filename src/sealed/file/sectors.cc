#include "sealed/file/sectors.h"

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold::sealed {
namespace {

constexpr std::string_view kMagic = "TFSEALED";
constexpr std::uint32_t kFormat = 1;
constexpr std::size_t kSignatureBytes = sizeof(kFormat) + kMagic.size();
constexpr std::size_t kFooterBytes = kDescriptionBytes + sizeof(Extent) + kSignatureBytes;

parity::RunIdentity RunOf(const Identity& identity) { return {identity.high, identity.low}; }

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
        bytes.copy(group_.data() + sector * kSectorBytes + used, kSectorPayloadBytes - used);
    bytes.remove_prefix(length);
    stream_bytes_ += length;
  }
  return extent;
}

Status SectorWriter::WriteGroup(bool is_last) {
  const std::uint64_t first = groups_written_ * kGroupDataSectors;
  const std::size_t count = stream_bytes_ / kSectorPayloadBytes - first;
  const std::span<char> group = group_.span().first(parity::RunBytes(count));
  parity::SealGroup(RunOf(identity_), groups_written_, is_last, group);
  status_ = file_->Write(groups_written_ * kGroupBytes, group);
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
    : disk_(disk),
      file_(std::move(file)),
      identity_(identity),
      data_sectors_(data_sectors),
      run_(disk, *file_, RunOf(identity), 0, data_sectors) {}

Result<std::unique_ptr<SectorReader>> SectorReader::Open(Disk& disk, const Address& address) {
  // In the order of the rename, so that it cannot slip between the two.
  Result<std::unique_ptr<File>> opened = disk.Open(DraftOf(address.path()), OpenMode::kRead);
  if (opened.status().code() == Code::kNotFound) {
    opened = disk.Open(address.path(), OpenMode::kRead);
  }
  TF_ASSIGN(std::unique_ptr<File> file, std::move(opened));
  TF_ASSIGN(const std::uint64_t size, file->Size());
  const Location whole{.file = file->path()};
  const std::optional<std::uint64_t> data_sectors = parity::DataSectorsOf(size);
  if (!data_sectors) {
    return Error(Code::kCorrupt, "{} has {} bytes, which no sealed file has", whole.file, size)
        .At(whole);
  }
  std::unique_ptr<SectorReader> reader(
      new SectorReader(disk, std::move(file), address.identity, *data_sectors));
  TF_TRY(reader->ReadFooter().During(whole.file).At(whole));
  return reader;
}

Status SectorReader::ReadFooter() {
  TF_ASSIGN(const std::string footer,
            ReadStream({run_.stream_bytes() - kFooterBytes, kFooterBytes}));
  const std::string_view payload = footer;
  Reader signature(payload.substr(payload.size() - kSignatureBytes));
  const std::uint32_t format = signature.ReadFixed32();
  if (signature.rest() == kMagic && format > kFormat) {
    return Error(Code::kNewerFormat, "the file has format {}, from a later release", format);
  }
  Reader reader(payload.substr(0, kFooterBytes - kSignatureBytes));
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
  return ReadStream(extent);
}

Result<std::string> SectorReader::ReadStream(Extent extent) const {
  std::string bytes;
  bytes.reserve(extent.length);
  if (read_back_) {
    TF_ASSIGN(extent, ReadBackInto(bytes, extent));
  }
  TF_ASSIGN(const std::size_t mended, run_.Read(extent, bytes));
  if (mended > 0) mended_count_ += mended;
  return bytes;
}

void SectorReader::BeginReadBack() const { read_back_ = ReadBack{}; }

Result<Extent> SectorReader::ReadBackInto(std::string& bytes, Extent extent) const {
  auto& [groups, last_group] = *read_back_;
  while (extent.length > 0) {
    const std::uint64_t group = extent.offset / kGroupPayloadBytes;
    if (group == groups) {
      TF_ASSIGN(std::string whole, run_.ReadIfWhole(group));
      if (whole.empty()) break;
      last_group = std::move(whole);
      ++groups;
    }
    if (group + 1 != groups) break;
    const std::string_view part =
        std::string_view(last_group).substr(extent.offset % kGroupPayloadBytes, extent.length);
    bytes += part;
    extent = {extent.offset + part.size(), extent.length - part.size()};
  }
  return extent;
}

void SectorReader::ReadTogether(std::span<Wanted> wanted) {
  std::vector<Wanted*> asked;
  std::deque<AlignedBuffer> buffers;
  std::vector<ReadRequest> requests;
  for (Wanted& one : wanted) {
    if (one.extent.length == 0 || !one.file->Holds(one.extent)) continue;
    if (one.extent.offset % kSectorPayloadBytes + one.extent.length > kGroupPayloadBytes) continue;
    if (!asked.empty() && &asked.front()->file->disk_ != &one.file->disk_) continue;
    asked.push_back(&one);
    const Extent located = one.file->run_.Locate(one.extent);
    requests.push_back(
        {one.file->file_.get(), located.offset, buffers.emplace_back(located.length).span()});
  }
  if (asked.empty() || !asked.front()->file->disk_.ReadMany(requests).ok()) return;
  for (std::size_t i = 0; i < asked.size(); ++i) {
    auto& [file, extent, bytes] = *asked[i];
    bytes.reserve(extent.length);
    file->run_.Extract(extent, buffers[i].view(), bytes);
  }
}

Result<bool> SectorReader::Scrub(std::uint64_t group, File* writable) const {
  return run_.Scrub(group, writable);
}

}  // namespace tallyfold::sealed
