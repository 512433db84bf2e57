#include "log/segments.h"

#include <algorithm>
#include <charconv>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "disk/files.h"
#include "log/log_files.h"

namespace tallyfold::logs {
namespace {

constexpr std::size_t kNameDigits = 14;

struct Range {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

std::string NameOf(Range range) {
  return fmt::format("{0:0{2}x}-{1:0{2}x}.log", range.first, range.end, kNameDigits);
}

std::optional<Range> ParseName(std::string_view name) {
  if (name.size() <= 2 * kNameDigits) return std::nullopt;
  Range range;
  const char* const second = &name[kNameDigits + 1];
  std::from_chars(&name.front(), second, range.first, 16);
  std::from_chars(second, second + kNameDigits, range.end, 16);
  if (range.end <= range.first || name != NameOf(range)) return std::nullopt;
  return range;
}

}  // namespace

Segments::Segments(Disk& disk, const LogOptions& options, const Format& format)
    : disk_(disk),
      options_(options),
      format_(format),
      segment_sectors_(options.segment_bytes / kSectorBytes) {
  TF_CHECK(options.segment_bytes > 0 && options.segment_bytes % kPageBytes == 0);
}

std::string Segments::PathOf(std::uint64_t index) const {
  return JoinPath(options_.directory, NameOf({StartOf(index), StartOf(index + 1)}));
}

Location Segments::Locate(std::uint64_t sector) const {
  return {options_.store, PathOf(IndexOf(sector)), OffsetOf(sector), kSectorBytes};
}

std::optional<std::uint64_t> Segments::SectorAt(const Location& location) const {
  const std::string_view path = location.file;
  const std::optional<Range> range = ParseName(path.substr(path.rfind('/') + 1));
  if (!range || path != PathOf(IndexOf(range->first))) return std::nullopt;
  return range->first + (location.offset - std::min(location.offset, kLabelBytes)) / kSectorBytes;
}

Status Segments::Unreadable(std::uint64_t sector) const {
  if (sector < begin()) {
    return Error(Code::kPruned, "position {} of {} has been dropped", PositionOf(sector),
                 options_.store);
  }
  return Error(Code::kCorrupt, "{} is damaged at position {} (byte {} of {})", options_.store,
               PositionOf(sector), OffsetOf(sector), PathOf(IndexOf(sector)))
      .At(Locate(sector));
}

std::optional<Sector> Segments::DecodeOrRebuild(std::uint64_t sector, char* bytes) {
  const std::optional<Sector> read = format_.DecodeSector(sector, bytes);
  if (read || sector < begin() || !parity_.Rebuild(sector, bytes)) return read;
  if (const Status damage = Unreadable(sector); damage.code() == Code::kCorrupt) {
    options_.on_rebuilt(damage);
  }
  return format_.DecodeSector(sector, bytes);
}

Result<std::vector<std::uint64_t>> Segments::Load() {
  CloseAll();
  parity_.Clear();
  unit_sectors_ = disk_.SectorBytes(options_.directory) / kSectorBytes;
  begin_ = 0;
  std::vector<std::uint64_t> indexes;
  const auto names = disk_.List(options_.directory);
  if (names.status().code() == Code::kNotFound) return indexes;
  TF_TRY(names.status());
  for (const std::string& name : *names) {
    const std::optional<Range> range = ParseName(name);
    if (!range) continue;
    const std::uint64_t sectors = range->end - range->first;
    if (sectors * kSectorBytes % kPageBytes != 0 || range->first % sectors != 0 ||
        (!indexes.empty() && sectors != segment_sectors_)) {
      return Error(Code::kMismatch, "{} in {} is not a segment of this log", name,
                   options_.directory);
    }
    segment_sectors_ = sectors;
    indexes.push_back(IndexOf(range->first));
  }
  std::erase_if(indexes, [this](std::uint64_t index) { return index < IndexOf(horizon_); });
  if (!indexes.empty()) begin_ = StartOf(indexes.front());
  return indexes;
}

// Both syncs are needed even when nothing is left to drop: an earlier run may have cut the log and
// died before it synced.
Status Segments::Cut(std::uint64_t end) {
  TF_TRY(CreateDirectories(disk_, options_.directory));
  TF_ASSIGN(const std::vector<std::uint64_t> indexes, Load());
  if (end == 0) {
    begin_ = 0;
  } else {
    const auto last = disk_.Open(PathOf(IndexOf(end - 1)), OpenMode::kWrite);
    if (last.status().code() == Code::kNotFound) return Unreadable(end - 1);
    TF_TRY(last.status());
    File& file = **last;
    const std::uint64_t kept_bytes = OffsetOf(end - 1) + kSectorBytes;
    TF_ASSIGN(const std::uint64_t size, file.Size());
    if (size < kept_bytes) return Unreadable(end - 1);
    if (size > kept_bytes) TF_TRY(file.Truncate(kept_bytes));
    TF_TRY(file.Sync());
  }
  for (auto index = indexes.rbegin(); index != indexes.rend() && StartOf(*index) >= end; ++index) {
    TF_TRY(disk_.Remove(PathOf(*index)));
  }
  return disk_.SyncDirectory(options_.directory);
}

// Each removal is durable before the next, so that a gap between segments is always damage.
Status Segments::DropBelow(std::uint64_t sector) {
  const std::uint64_t kept = IndexOf(sector);
  TF_ASSIGN(const std::vector<std::string> names, disk_.List(options_.directory));
  parity_.DropBelow(std::max(StartOf(kept), horizon_.load()));
  begin_ = std::max(begin_.load(), StartOf(kept));
  CloseAll();
  for (const std::string& name : names) {
    const std::optional<Range> range = ParseName(name);
    if (!range || IndexOf(range->first) >= kept) continue;
    TF_TRY(disk_.Remove(JoinPath(options_.directory, name)));
    TF_TRY(disk_.SyncDirectory(options_.directory));
  }
  return {};
}

// It needs no sync, since nothing reads those sectors and the next start does it again.
Status Segments::PunchBelow(std::uint64_t sector) {
  const std::uint64_t end = RoundDown(OffsetOf(sector), kPageBytes);
  if (end <= kLabelBytes || sector < begin_) return {};
  TF_ASSIGN(const auto file, disk_.Open(PathOf(IndexOf(sector)), OpenMode::kWrite));
  return file->Punch(kLabelBytes, end - kLabelBytes);
}

Result<std::shared_ptr<File>> Segments::OpenForReading(std::uint64_t index) {
  std::unique_lock lock(mutex_);
  const auto found = std::ranges::find(open_, index, &decltype(open_)::value_type::first);
  if (found != open_.end()) {
    std::rotate(found, found + 1, open_.end());
    return open_.back().second;
  }
  lock.unlock();
  TF_ASSIGN(std::shared_ptr<File> file, disk_.Open(PathOf(index), OpenMode::kRead));
  lock.lock();
  // A handle that outlived its dropped segment would keep the space in use.
  if (index >= IndexOf(begin())) open_.emplace_back(index, file);
  if (open_.size() > options_.open_files) open_.erase(open_.begin());
  return file;
}

void Segments::CloseAll() {
  const std::lock_guard lock(mutex_);
  open_.clear();
}

Status Segments::Read(std::uint64_t first, std::span<char> buffer) {
  while (!buffer.empty()) {
    const std::uint64_t room = (StartOf(IndexOf(first) + 1) - first) * kSectorBytes;
    const std::span<char> piece = buffer.first(std::min<std::uint64_t>(room, buffer.size()));
    const auto file = OpenForReading(IndexOf(first));
    if (file.status().code() == Code::kNotFound) {
      std::ranges::fill(piece, 0);
    } else {
      TF_TRY(file.status());
      TF_TRY(ReadPadded(**file, OffsetOf(first), piece));
    }
    first += piece.size() / kSectorBytes;
    buffer = buffer.subspan(piece.size());
  }
  return {};
}

Result<std::string> Segments::ReadLabel(std::uint64_t index) {
  const auto file = OpenForReading(index);
  if (file.status().code() == Code::kNotFound) return std::string();
  TF_TRY(file.status());
  const AlignedBuffer label(kLabelBytes);
  TF_TRY(ReadPadded(**file, 0, label.span()));
  return std::string(label.view());
}

Result<std::unique_ptr<File>> SegmentWriter::Open(std::uint64_t index, OpenMode mode) const {
  Result<std::unique_ptr<File>> opened = segments_.disk().Open(segments_.PathOf(index), mode);
  if (mode == OpenMode::kCreate || opened.status().code() != Code::kNotFound) return opened;
  return Error(Code::kIo, "{} was removed while in use", segments_.PathOf(index));
}

Status SegmentWriter::MoveTo(std::uint64_t index, OpenMode mode) {
  if (file_ && index_ == index) return {};
  TF_TRY(SyncFile());
  TF_ASSIGN(file_, Open(index, purpose_ == Purpose::kOverwrite ? OpenMode::kWrite : mode));
  index_ = index;
  // A file that exists may be one that an interrupted repair made and never synced.
  unsynced_name_ = true;
  TF_ASSIGN(const std::uint64_t size, file_->Size());
  return size == 0 ? WriteLabel(index) : Status();
}

Status SegmentWriter::WriteLabel(std::uint64_t index) {
  TF_TRY(MoveTo(index, OpenMode::kCreate));
  const AlignedBuffer label(kLabelBytes);
  segments_.format().EncodeLabel(segments_.StartOf(index)).copy(label.data(), label.size());
  unsynced_.emplace_back(0, label.size());
  return WriteAt(0, label.span());
}

Status SegmentWriter::Write(std::uint64_t first, std::span<const char> bytes) {
  while (!bytes.empty()) {
    const std::uint64_t index = segments_.IndexOf(first);
    const std::uint64_t room = (segments_.StartOf(index + 1) - first) * kSectorBytes;
    const auto piece = bytes.first(std::min<std::uint64_t>(room, bytes.size()));
    const bool may_create = purpose_ == Purpose::kRepair ||
                            first == std::max(segments_.StartOf(index), segments_.begin());
    TF_TRY(MoveTo(index, may_create ? OpenMode::kCreate : OpenMode::kWrite));
    unsynced_.emplace_back(segments_.OffsetOf(first), piece.size());
    TF_TRY(WriteAt(segments_.OffsetOf(first), piece));
    first += piece.size() / kSectorBytes;
    bytes = bytes.subspan(piece.size());
  }
  return {};
}

Status SegmentWriter::WriteAt(std::uint64_t offset, std::span<const char> bytes) {
  const std::uint64_t unit = file_->sector_bytes();
  const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
  if ((offset | bytes.size() | address) % unit == 0) return file_->Write(offset, bytes);

  // Only a log that has moved to a device with larger sectors has frames that share one.
  const std::uint64_t start = RoundDown(offset, unit);
  const AlignedBuffer merged(RoundUp(offset + bytes.size(), unit) - start);
  TF_TRY(ReadPadded(*file_, start, merged.span()));
  std::ranges::copy(bytes, merged.data() + (offset - start));
  return file_->Write(start, merged.span());
}

// What a failed sync dropped may go on reading back whole. Above the overall marker it is cut in
// any case, but a repair writes below it, so those bytes are spoiled before anything can trust
// them.
Status SegmentWriter::SyncFile() {
  if (unsynced_.empty()) return {};
  Status synced = file_->Sync();
  if (synced.ok()) {
    unsynced_.clear();
    return CheckStillAtPath(segments_.disk(), file_->path(), file_->id());
  }
  for (const auto& [offset, length] : std::exchange(unsynced_, {})) {
    const AlignedBuffer zeros(length);
    std::ranges::fill(zeros.span(), 0);
    if (!WriteAt(offset, zeros.span()).ok()) break;
  }
  return synced;
}

Status SegmentWriter::Sync() {
  TF_TRY(SyncFile());
  if (unsynced_name_) TF_TRY(segments_.disk().SyncDirectory(ParentOf(file_->path())));
  unsynced_name_ = false;
  return {};
}

}  // namespace tallyfold::logs

namespace tallyfold {

bool IsSegmentName(std::string_view name) { return logs::ParseName(name).has_value(); }

Status RemoveLog(Disk& disk, const std::string& directory) {
  TF_TRY(RemoveOwnFiles(disk, directory, IsSegmentName));
  return RemoveIfEmpty(disk, directory);
}

}  // namespace tallyfold
