// Scrubbing, and repair in place. Here a sector that the device cannot read counts as damage.

#include <algorithm>

#include "base/check.h"
#include "log/log.h"
#include "log/parts.h"

namespace tallyfold {
namespace {

using logs::EndSector;
using logs::FirstSector;
using logs::Format;
using logs::FrameReader;
using logs::kSectorBytes;
using logs::PositionOf;
using logs::Sector;
using logs::SectorOf;
using logs::Segments;

constexpr std::uint64_t kRewriteSectors = 2048;

// Reopens the files, because an open one goes on reading well after its name has gone.
FrameReader FreshReader(Segments& segments, std::uint64_t limit) {
  segments.CloseAll();
  return {segments, limit, 1, FrameReader::OnReadError::kCountAsDamage};
}

bool HasWholeLabel(Segments& segments, std::uint64_t index) {
  const Result<std::string> label = segments.ReadLabel(index);
  return label.ok() && *label == segments.format().EncodeLabel(segments.StartOf(index));
}

// Takes the frame's padding from its header if that survives. Returns false if what survives of
// the frame or of its successor contradicts it.
Result<bool> Reconcile(FrameInfo& frame, FrameReader& reader, const Progress& flushed) {
  TF_ASSIGN(const std::optional<Sector> first, reader.Checked(FirstSector(frame)));
  if (first) {
    const std::optional<FrameInfo> stored = Format::DecodeHeader(FirstSector(frame), *first);
    if (!stored || stored->progress.checksum != frame.progress.checksum) return false;
    frame.progress.end_position = stored->progress.end_position;
  }
  if (frame.progress.end_position >= flushed.end_position) return frame.progress == flushed;
  TF_ASSIGN(const std::optional<Sector> following, reader.Checked(EndSector(frame)));
  if (!following) return true;
  const std::optional<FrameInfo> next = Format::DecodeHeader(EndSector(frame), *following);
  return next && next->previous() == frame.progress;
}

}  // namespace

Result<Log::Scrubbed> Log::Scrub(std::uint64_t position, std::uint64_t length) const {
  Segments& segments = parts_->segments;
  const std::uint64_t limit = parts_->FlushedSector();
  const std::uint64_t first = std::min(limit, std::max(SectorOf(position), segments.begin()));
  const std::uint64_t end = std::min(limit, first + std::max<std::uint64_t>(1, SectorOf(length)));
  FrameReader reader = FreshReader(segments, end);
  for (std::uint64_t number = first; number < end; ++number) {
    const std::uint64_t index = segments.IndexOf(number);
    TF_ASSIGN(const std::optional<Sector> sector, reader.Checked(number, end - number));
    const bool whole =
        sector && (number != segments.StartOf(index) || HasWholeLabel(segments, index));
    // Pruning may have passed this sector meanwhile.
    if (!whole && number >= segments.begin()) {
      return Scrubbed{PositionOf(number + 1), PositionOf(number)};
    }
  }
  return Scrubbed{.next_position = PositionOf(end)};
}

Location Log::Locate(std::uint64_t position) const {
  return parts_->segments.Locate(SectorOf(position));
}

Status Log::CheckLabels(std::uint64_t position) const {
  Segments& segments = parts_->segments;
  const std::uint64_t limit = parts_->FlushedSector();
  for (std::uint64_t index = segments.IndexOf(std::max(SectorOf(position), segments.begin()));
       segments.StartOf(index) < limit; ++index) {
    if (!HasWholeLabel(segments, index)) {
      return Error(Code::kCorrupt, "the label of {} is damaged", segments.PathOf(index));
    }
  }
  return {};
}

Result<Log::Damage> Log::Surround(std::uint64_t damaged_position) const {
  FrameReader reader = FreshReader(parts_->segments, parts_->FlushedSector());
  Damage damage;
  TF_ASSIGN(damage.before, reader.LastWholeBefore(SectorOf(damaged_position)));
  TF_ASSIGN(damage.after, reader.FirstWholeFrom(SectorOf(damaged_position) + 1));
  return damage;
}

Status Log::MendLabels() {
  Segments& segments = parts_->segments;
  segments.CloseAll();
  logs::SegmentWriter writer(segments);
  const std::uint64_t end = parts_->FlushedSector();
  for (auto index = segments.IndexOf(segments.begin()); segments.StartOf(index) < end; ++index) {
    // A segment that is missing altogether must go on looking so.
    if (segments.OpenForReading(index).ok() && !HasWholeLabel(segments, index)) {
      TF_TRY(writer.WriteLabel(index));
    }
  }
  return writer.Sync();
}

Result<Progress> Log::Rewrite(const std::optional<Progress>& before, Version version,
                              std::string_view payload) {
  Segments& segments = parts_->segments;
  const std::optional<Progress> flushed = parts_->Flushed();
  FrameInfo frame = parts_->format.Place(before, version, payload, segments.unit_sectors());
  if (FirstSector(frame) < segments.begin()) return segments.Unreadable(FirstSector(frame));

  FrameReader reader = FreshReader(segments, EndSector(flushed));
  TF_ASSIGN(const bool fits, flushed ? Reconcile(frame, reader, *flushed) : false);
  if (!fits) {
    return Error(Code::kMismatch, "the repair of version {} does not fit what {} holds",
                 Number(version), options().store);
  }

  // Sectors that read back right are written too, since they may be only in cache.
  logs::SegmentWriter writer(segments);
  const std::uint64_t end = EndSector(frame);
  const AlignedBuffer buffer(std::min(end - FirstSector(frame), kRewriteSectors) * kSectorBytes);
  for (std::uint64_t first = FirstSector(frame), count = 0; first < end; first += count) {
    const std::uint64_t index = segments.IndexOf(first);
    if (first == FirstSector(frame) || first == segments.StartOf(index))
      TF_TRY(writer.WriteLabel(index));
    count = std::min({end, segments.StartOf(index + 1), first + kRewriteSectors}) - first;
    for (std::uint64_t i = 0; i < count; ++i) {
      parts_->format.EncodeSector(frame, payload, first + i, buffer.data() + i * kSectorBytes);
    }
    TF_TRY(writer.Write(first, buffer.span().first(count * kSectorBytes)));
  }
  TF_TRY(writer.Sync());
  return frame.progress;
}

}  // namespace tallyfold
