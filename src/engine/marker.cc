#include "engine/marker.h"

#include <algorithm>
#include <cstring>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "engine/directory/spare_copy.h"
#include "engine/thin_notice.h"

namespace tallyfold {
namespace {

// Every format keeps this envelope, so that any release can tell a newer marker from a damaged
// one: the magic, the format, the total length, the body padded with zeros, and a checksum.
constexpr std::string_view kMagic = "TFMARKER";
constexpr std::size_t kLeadBytes = kMagic.size() + 4 + 4;
constexpr std::size_t kChecksumBytes = 8;
constexpr std::uint32_t kThinFormat = 9000;  // That of ThinNotice.
constexpr std::size_t kMaxCopyBytes = 2 * kMaxCertificateBytes;
// A copy that was put in place by a rename. Being the lowest, it tells any later recovery that the
// other is still the one in doubt.
constexpr std::uint64_t kRenamedSequence = 0;
// The spare may be deleted, or a snapshot may come to share its blocks.
constexpr std::uint64_t kWritesPerLookAtSpare = 512;

std::string PathOf(const std::string& directory, std::size_t copy) {
  return fmt::format("{}/marker.{}", directory, copy);
}

std::string InEnvelope(std::uint32_t format, std::string_view contents) {
  const std::size_t length = RoundUp(kLeadBytes + contents.size() + kChecksumBytes, kPageBytes);
  std::string out(kMagic);
  PutFixed32(out, format);
  PutFixed32(out, static_cast<std::uint32_t>(length));
  out += contents;
  out.resize(length - kChecksumBytes);
  PutFixed64(out, Checksum(out));
  return out;
}

std::string EncodeBody(const OverallMarker& marker) {
  std::string out;
  PutByte(out, static_cast<std::uint8_t>(marker.phase));
  PutHash(out, marker.identity.ledger);
  PutHash(out, marker.identity.validators);
  PutVarint(out, marker.store_directories.size());
  for (const auto& [name, directory] : marker.store_directories) {
    PutBytes(out, name);
    PutBytes(out, directory);
  }
  if (marker.phase == Phase::kEmpty) return out;

  out += EncodeHeader(marker.committed.header);
  PutBytes(out, marker.committed.certificate);
  if (marker.phase == Phase::kRestoring) {
    PutVarint(out, marker.frontier.size());
    for (const Hash& peak : marker.frontier) PutHash(out, peak);
    return out;
  }

  TF_CHECK(marker.phase == Phase::kLive && marker.progress.size() == kStoreCount);
  PutFixed64(out, Number(marker.floor));
  PutByte(out, static_cast<std::uint8_t>(marker.archive));
  PutVarint(out, marker.repairs.size());
  for (const auto& [store, note] : marker.repairs) {
    PutByte(out, static_cast<std::uint8_t>(store));
    PutFixed64(out, Number(note.first));
    PutFixed64(out, note.before.value_or(Progress{}).end_position);
    PutFixed64(out, note.before.value_or(Progress{}).checksum);
  }
  for (const Progress& progress : marker.progress) {
    TF_CHECK(progress.version == marker.version());
    PutFixed64(out, progress.end_position);
    PutFixed64(out, progress.checksum);
  }
  for (const DamageNote& note : marker.damage) {
    PutByte(out, note.store);
    PutByte(out, note.position.has_value());
    PutFixed64(out, note.position.value_or(Number(note.version.value_or(Version{0}))));
  }
  return out;
}

Result<OverallMarker> DecodeBody(std::string_view body) {
  Reader reader(body);
  OverallMarker marker;
  marker.phase = static_cast<Phase>(reader.ReadByte());
  if (marker.phase > Phase::kLive) reader.Fail();
  marker.identity = {.ledger = reader.ReadHash(), .validators = reader.ReadHash()};
  for (std::size_t left = reader.ReadCount(2); left > 0; --left) {
    const std::string name(reader.ReadBytes());
    marker.store_directories[name] = reader.ReadBytes();
  }
  if (marker.phase != Phase::kEmpty) {
    TF_ASSIGN(marker.committed.header, DecodeHeader(reader.ReadRaw(kHeaderBytes)));
    marker.committed.certificate = reader.ReadBytes();
  }
  if (marker.phase == Phase::kRestoring) {
    marker.frontier.resize(reader.ReadCount(sizeof(Hash)));
    for (Hash& peak : marker.frontier) peak = reader.ReadHash();
  }
  if (marker.phase == Phase::kLive) {
    marker.floor = Version{reader.ReadFixed64()};
    if (marker.floor > marker.version()) reader.Fail();
    marker.archive = static_cast<ArchiveState>(reader.ReadByte());
    if (marker.archive > ArchiveState::kDropped) reader.Fail();
    for (std::size_t left = reader.ReadCount(); left > 0; --left) {
      RepairNote& note = marker.repairs[reader.ReadByte()];
      note.first = Version{reader.ReadFixed64()};
      const Progress before{Previous(note.first), reader.ReadFixed64(), reader.ReadFixed64()};
      if (before.end_position > 0) note.before = before;
    }
    for (std::size_t store = 0; store < kStoreCount; ++store) {
      marker.progress.push_back({.version = marker.version(),
                                 .end_position = reader.ReadFixed64(),
                                 .checksum = reader.ReadFixed64()});
    }
    while (reader.ok() && !reader.done()) {
      DamageNote& note = marker.damage.emplace_back(DamageNote{.store = reader.ReadByte()});
      if (note.store > DamageNote::kSomeStateStore) reader.Fail();
      if (reader.ReadBool()) {
        note.position = reader.ReadFixed64();
      } else {
        note.version = Version{reader.ReadFixed64()};
      }
    }
  }
  TF_TRY(reader.Finish("the overall marker"));
  return marker;
}

// Only the features that this release knows may be set. Formats 1 to 3 have no such field, and nor
// have 3001 and 3002, in which their releases wrote a draft of today's state layout.
Result<std::uint64_t> ReadFeatures(std::uint32_t format, Reader& contents) {
  if (format <= 3 || format == 3001 || format == 3002) return std::uint64_t{0};
  if (format == kThinFormat) {
    return Error(Code::kNewerFormat,
                 "the data is on a thin disk, which only `node --thin-disk` can read");
  }
  if (format > kDataFormat) {
    return Error(Code::kNewerFormat, "the data is in format {}, and this release reads format {}",
                 format, kDataFormat);
  }
  const std::uint64_t features = contents.ReadFixed64();
  if (const std::uint64_t unknown = features & ~kKnownFeatures; unknown != 0) {
    return Error(Code::kNewerFormat, "the data needs features {:#x}, which this release lacks",
                 unknown);
  }
  return features;
}

bool AreAlike(const OverallMarker& one, const OverallMarker& other) {
  return one.catalog == other.catalog && one.horizons == other.horizons && one.cold == other.cold &&
         one.older == other.older && one.set_aside == other.set_aside &&
         one.former_live_range == other.former_live_range && EncodeBody(one) == EncodeBody(other);
}

Result<MarkerCopy> ReadCopy(Disk& disk, const std::string& path) {
  TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(path, OpenMode::kRead));
  TF_ASSIGN(const std::uint64_t size, file->Size());
  const AlignedBuffer buffer(
      RoundUp(std::clamp<std::uint64_t>(size, 1, kMaxCopyBytes), kPageBytes));
  TF_ASSIGN(const std::size_t length, file->Read(0, buffer.span()));
  return DecodeMarkerCopy(buffer.view().substr(0, length));
}

Status WriteAndSync(File& file, std::string_view pages) {
  const AlignedBuffer buffer(pages.size());
  std::memcpy(buffer.data(), pages.data(), pages.size());
  TF_TRY(file.Write(0, buffer.span()));
  return file.Sync();
}

}  // namespace

Version OverallMarker::oldest_kept() const {
  Version lowest = oldest();
  for (const OlderRange& range : set_aside) lowest = std::min(lowest, range.first);
  return lowest;
}

const OlderRange* OverallMarker::RangeOf(std::uint64_t id) const {
  const auto range = std::ranges::find(older, id, &OlderRange::id);
  return range == older.end() ? nullptr : &*range;
}

Horizon OverallMarker::HorizonOf(std::string_view store_name) const {
  return horizons.at(std::ranges::find(StoreNames(), store_name) - StoreNames().begin());
}

std::string EncodeMarkerCopy(const OverallMarker& marker, std::uint64_t sequence) {
  std::string contents;
  PutFixed64(contents, sequence);
  PutFixed64(contents, kKnownFeatures);
  PutBytes(contents, EncodeBody(marker));
  PutHash(contents, marker.catalog);
  for (const Horizon& horizon : marker.horizons) {
    PutVarint(contents, Number(horizon.version));
    PutVarint(contents, horizon.position);
    PutFixed64(contents, horizon.checksum);
  }
  PutBytes(contents, marker.cold.path);
  PutVarint(contents, marker.cold.moves);
  PutVarint(contents, marker.cold.last_move);
  PutRanges(contents, marker.older);
  PutRanges(contents, marker.set_aside);
  PutVarint(contents, marker.former_live_range);
  return InEnvelope(kDataFormat, contents);
}

std::string ThinNotice(std::uint64_t index_id) {
  std::string contents;
  PutFixed64(contents, index_id);
  return InEnvelope(kThinFormat, contents);
}

Result<MarkerCopy> DecodeMarkerCopy(std::string_view bytes) {
  Reader envelope(bytes);
  const std::string_view magic = envelope.ReadRaw(kMagic.size());
  const std::uint32_t format = envelope.ReadFixed32();
  const std::size_t length = envelope.ReadFixed32();
  if (length < kLeadBytes + kChecksumBytes) envelope.Fail();
  Reader contents(envelope.ReadRaw(length - kLeadBytes - kChecksumBytes));
  const std::uint64_t checksum = envelope.ReadFixed64();
  if (!envelope.ok() || magic != kMagic || format == 0 ||
      checksum != Checksum(bytes.substr(0, length - kChecksumBytes))) {
    return Error(Code::kCorrupt, "a copy of the overall marker fails its checksum");
  }
  MarkerCopy copy{.format = format, .sequence = contents.ReadFixed64()};
  TF_ASSIGN(const std::uint64_t features, ReadFeatures(format, contents));
  copy.features = features;
  TF_ASSIGN(copy.marker, DecodeBody(contents.ReadBytes()));
  if ((features & kCatalogFeature) != 0) copy.marker.catalog = contents.ReadHash();
  if ((features & kHorizonFeature) != 0) {
    for (Horizon& horizon : copy.marker.horizons) {
      horizon = {Version{contents.ReadVarint()}, contents.ReadVarint(), contents.ReadFixed64()};
    }
  }
  if ((features & kColdFeature) != 0) {
    copy.marker.cold = {std::string(contents.ReadBytes()), contents.ReadVarint(),
                        contents.ReadVarint()};
  }
  if ((features & kRangesFeature) != 0) {
    copy.marker.older = ReadRanges(contents);
    copy.marker.set_aside = ReadRanges(contents);
    copy.marker.former_live_range = contents.ReadVarint();
  }
  if (!contents.ok() || copy.marker.horizon() > copy.marker.commit_point().value_or(Version{0})) {
    return Error(Code::kCorrupt, "the overall marker's horizons are malformed");
  }
  return copy;
}

bool IsMarkerFileName(std::string_view name) {
  name = WithoutDraftSuffix(name);
  return name == "marker.0" || name == "marker.1";
}

Result<MarkerFiles> MarkerFiles::Read(Disk& disk, const std::string& directory) {
  MarkerFiles files(disk, directory);
  std::optional<std::size_t> invalid;
  Status unreadable;
  bool was_renamed = false;
  for (std::size_t index = 0; index < 2; ++index) {
    const std::string path = PathOf(directory, index);
    Result<MarkerCopy> copy = ReadCopy(disk, path);
    // A read that fails by chance must not get the only durable copy overwritten.
    if (!copy.ok()) copy = ReadCopy(disk, path);
    const Code code = copy.status().code();
    if (code == Code::kNewerFormat) return copy.status().During(path);
    // A shortage says nothing of the copy, which may be the higher one.
    if (code == Code::kOverloaded) return copy.status();
    if (!copy.ok()) {
      if (!invalid) invalid = index;
      if (code != Code::kNotFound && code != Code::kCorrupt) unreadable = copy.status();
      continue;
    }
    if (copy->format != kDataFormat) files.has_earlier_format_ = true;
    if (copy->sequence == kRenamedSequence) was_renamed = true;
    if (files.found_ && !AreAlike(*files.found_, copy->marker)) {
      files.second_copy_ = Condition::kStale;
    }
    if (!files.found_ || copy->sequence > files.sequence_) {
      files.found_ = std::move(copy->marker);
      files.sequence_ = copy->sequence;
      files.format_ = copy->format;
      files.features_ = copy->features;
      files.commit_point_ = files.found_->commit_point();
      files.first_copy_ = files.found_copy_ = index;
    }
  }
  if (!files.found_) TF_TRY(unreadable);
  if (!unreadable.ok()) files.second_copy_ = Condition::kUnreadable;
  if (invalid && unreadable.ok()) files.first_copy_ = *invalid;
  files.copy_lost_ = files.found_ && invalid;
  // No copy is written until the other has been synced, but a rename may yet be undone.
  files.is_found_durable_ = !invalid && files.second_copy_ == Condition::kCurrent && !was_renamed;
  return files;
}

bool MarkerFiles::FoundInBoth(const OverallMarker& marker) const {
  return found_ && !copy_lost_ && !has_earlier_format_ && second_copy_ == Condition::kCurrent &&
         AreAlike(*found_, marker);
}

Status MarkerFiles::Write(const OverallMarker& marker) {
  if (error_.ok() && found_ && files_[first_copy_] == nullptr) error_ = SettleDoubt();
  if (error_.ok()) error_ = KeepSpareFor(marker);
  commit_point_ = marker.commit_point();
  if (error_.ok()) error_ = WriteCopy(first_copy_, marker);
  if (error_.ok()) error_ = WriteCopy(1 - first_copy_, marker);
  return error_.During("writing the overall marker");
}

bool MarkerFiles::SecureWithoutRoom(const OverallMarker& marker) {
  if (!found_ || has_earlier_format_ || !AreAlike(*found_, marker)) return false;
  return is_found_durable_ || (ReplaceOtherCopy().ok() && disk_->SyncDirectory(directory_).ok());
}

// Makes sure that the second copy is durable, before the first is overwritten.
Status MarkerFiles::SettleDoubt() {
  if (second_copy_ != Condition::kCurrent) {
    Status replaced = ReplaceOtherCopy();
    // A full disk must not stop recovery (C6), even if an earlier release has left no spare. A
    // stale copy is durable, and nothing later than it has been served, so it is safe to fall back
    // on.
    const bool can_stay = second_copy_ == Condition::kStale && replaced.code() == Code::kDiskFull;
    if (!replaced.ok() && !can_stay) return replaced;
    if (replaced.ok()) second_copy_ = Condition::kCurrent;
  }
  // An earlier run may have been killed after that rename.
  TF_TRY(disk_->SyncDirectory(directory_));
  is_found_durable_ = second_copy_ == Condition::kCurrent && first_copy_ == found_copy_;
  return {};
}

Status MarkerFiles::ReplaceOtherCopy() {
  const std::string draft = DraftOf(PathOf(directory_, 1 - found_copy_));
  const std::string spare = JoinPath(directory_, kSpareCopyName);
  Status replaced = RenameOverOtherCopy(draft);
  if (replaced.code() != Code::kDiskFull) return replaced;
  replaced = RenameOverOtherCopy(spare);
  if (replaced.code() != Code::kDiskFull) return replaced;
  // A recovery that was cut short has had the spare's one free write, but its space will do.
  TF_TRY(RemoveFile(*disk_, spare));
  return RenameOverOtherCopy(draft);
}

Status MarkerFiles::RenameOverOtherCopy(const std::string& path) {
  TF_ASSIGN(const std::unique_ptr<File> file, disk_->Open(path, OpenMode::kCreate));
  TF_TRY(WriteAndSync(*file, EncodeMarkerCopy(*found_, kRenamedSequence)));
  return disk_->Rename(path, PathOf(directory_, 1 - found_copy_));
}

// Only a commit waits for the spare, since any other change may be a step in freeing space.
Status MarkerFiles::KeepSpareFor(const OverallMarker& marker) {
  if (!marker.commit_point()) return {};
  const std::uint64_t bytes = EncodeMarkerCopy(marker, kRenamedSequence).size();
  if (bytes <= spare_bytes_ && sequence_ < spare_sequence_ + kWritesPerLookAtSpare) return {};
  if (found_ && AreAlike(*found_, marker)) return {};
  Status kept = KeepSpareCopy(*disk_, directory_, bytes);
  spare_bytes_ = kept.ok() ? bytes : 0;
  spare_sequence_ = sequence_;
  // Commits need no new descriptor otherwise. The next write looks again.
  if (kept.code() == Code::kOverloaded) return {};
  if (kept.code() == Code::kDiskFull && marker.commit_point() <= commit_point_) return {};
  return kept;
}

Status MarkerFiles::WriteCopy(std::size_t copy, const OverallMarker& marker) {
  std::unique_ptr<File>& file = files_[copy];
  const bool first_write = file == nullptr;
  if (first_write) {
    TF_ASSIGN(file, disk_->Open(PathOf(directory_, copy), OpenMode::kCreate));
  }
  TF_TRY(WriteAndSync(*file, EncodeMarkerCopy(marker, ++sequence_)));
  TF_TRY(CheckStillAtPath(*disk_, file->path(), file->id()));
  // Even a file that was already there may have a name that is not yet durable.
  return first_write ? disk_->SyncDirectory(directory_) : Status();
}

}  // namespace tallyfold
