// Scrubbing, and repair in place.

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
  FrameReader reader(segments, limit, 1);
  reader.IgnoreParity();
  return reader;
}

Result<bool> HasWholeLabel(Segments& segments, std::uint64_t index) {
  TF_ASSIGN(const std::string label, segments.ReadLabel(index));
  return label == segments.format().EncodeLabel(segments.StartOf(index));
}

// Whether the sectors on both sides of a segment's start are whole, and yet of different logs.
Result<bool> IsBrokenSeam(FrameReader& reader, std::uint64_t start, const Progress& flushed) {
  TF_ASSIGN(const std::optional<Sector> last, reader.Checked(start - 1));
  if (!last) return false;
  const std::uint64_t frame_start = last->frame_start;
  TF_ASSIGN(const std::optional<Sector> first, reader.Checked(frame_start));
  if (!first) return false;
  const std::optional<FrameInfo> frame = Format::DecodeHeader(frame_start, *first);
  if (!frame) return true;
  if (frame->progress.end_position >= flushed.end_position) return frame->progress != flushed;
  TF_ASSIGN(const std::optional<Sector> following, reader.Checked(EndSector(*frame)));
  if (!following) return false;
  const std::optional<FrameInfo> next = Format::DecodeHeader(EndSector(*frame), *following);
  return !next || next->previous() != frame->progress;
}

// A frame was padded for the sectors of the device that first held it, which may not be this one.
// When its header is lost, what follows its payload still shows where it ended.
Result<std::uint64_t> FindPaddedEnd(const FrameInfo& frame, FrameReader& reader,
                                    const Progress& flushed) {
  const std::uint64_t least = SectorOf(frame.payload_position() + frame.payload_bytes - 1) + 1;
  const std::uint64_t most = RoundUp(least, kPageBytes / kSectorBytes);
  if (frame.version() == flushed.version) return std::clamp(EndSector(flushed), least, most);
  std::uint64_t end = EndSector(frame);
  for (std::uint64_t number = least; number <= most; ++number) {
    TF_ASSIGN(const std::optional<Sector> sector, reader.Checked(number));
    if (!sector) continue;
    if (sector->frame_start == FirstSector(frame)) {
      end = most;
      continue;
    }
    const std::optional<FrameInfo> next = Format::DecodeHeader(number, *sector);
    return next && next->previous_checksum == frame.progress.checksum ? number : end;
  }
  return end;
}

// Takes the frame's padding from its header if that survives. Returns false if what survives of
// the frame or of its successor contradicts it.
Result<bool> Reconcile(FrameInfo& frame, FrameReader& reader, const Progress& flushed) {
  TF_ASSIGN(const std::optional<Sector> first, reader.Checked(FirstSector(frame)));
  if (first) {
    const std::optional<FrameInfo> stored = Format::DecodeHeader(FirstSector(frame), *first);
    if (!stored || stored->progress.checksum != frame.progress.checksum) return false;
    frame.progress.end_position = stored->progress.end_position;
  } else {
    TF_ASSIGN(const std::uint64_t end, FindPaddedEnd(frame, reader, flushed));
    frame.progress.end_position = PositionOf(end);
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
  const std::optional<Progress> flushed = parts_->Flushed();
  const std::uint64_t limit = EndSector(flushed);
  const std::uint64_t first = std::min(limit, std::max(SectorOf(position), segments.begin()));
  const std::uint64_t end = std::min(limit, first + std::max<std::uint64_t>(1, SectorOf(length)));
  FrameReader reader = FreshReader(segments, end);
  for (std::uint64_t number = first; number < end; ++number) {
    const std::uint64_t index = segments.IndexOf(number);
    TF_ASSIGN(const std::optional<Sector> sector, reader.Checked(number, end - number));
    bool whole = sector.has_value();
    if (logs::Parity* parity = segments.parity(); parity != nullptr && whole) {
      TF_ASSIGN(const char* const bytes, reader.Raw(number));
      parity->Add(number, {bytes, kSectorBytes});
    }
    if (whole && number == segments.StartOf(index)) {
      TF_ASSIGN(whole, HasWholeLabel(segments, index));
    }
    // Pruning may have passed this sector meanwhile.
    if (!whole && number >= segments.begin()) {
      return Scrubbed{PositionOf(number + 1), PositionOf(number)};
    }
    if (number == segments.StartOf(index) && number > segments.begin()) {
      FrameReader headers(segments, limit, 1);
      TF_ASSIGN(const bool broken, IsBrokenSeam(headers, number, *flushed));
      if (broken) return Scrubbed{PositionOf(number + 1), PositionOf(number), /*broken_seam=*/true};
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
    TF_ASSIGN(const bool whole, HasWholeLabel(segments, index));
    if (!whole) {
      return Error(Code::kCorrupt, "the label of {} is damaged", segments.PathOf(index))
          .At({options().store, segments.PathOf(index), 0, logs::kLabelBytes});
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

std::optional<std::pair<Version, Version>> Log::LostAt(const Location& location) const {
  const std::optional<std::uint64_t> sector = parts_->segments.SectorAt(location);
  const std::optional<Progress> flushed = parts_->Flushed();
  if (!sector || !flushed) return std::nullopt;
  const Result<Scrubbed> scrubbed = Scrub(PositionOf(*sector), 1);
  if (!scrubbed.ok() || !scrubbed->damaged_position) return std::nullopt;
  const Result<Damage> around = Surround(*scrubbed->damaged_position);
  if (!around.ok()) return std::nullopt;
  const Version first = around->before ? Next(around->before->version) : horizon().version;
  const Version end = around->after ? around->after->version() : Next(flushed->version);
  if (first >= end) return std::nullopt;
  return std::pair(first, Previous(end));
}

// The marker vouches for the log's end, so what follows the last broken seam is this log's own.
Result<std::optional<std::uint64_t>> Log::FindStraySegment() const {
  Segments& segments = parts_->segments;
  const std::optional<Progress> flushed = parts_->Flushed();
  if (!flushed) return std::nullopt;
  FrameReader reader = FreshReader(segments, EndSector(flushed));
  for (std::uint64_t index = segments.IndexOf(EndSector(flushed) - 1);
       segments.StartOf(index) > segments.begin(); --index) {
    TF_ASSIGN(const bool broken, IsBrokenSeam(reader, segments.StartOf(index), *flushed));
    if (broken) return PositionOf(segments.StartOf(index - 1));
  }
  return std::nullopt;
}

Status Log::EmptySegment(std::uint64_t position) {
  Segments& segments = parts_->segments;
  const std::string path = segments.PathOf(segments.IndexOf(SectorOf(position)));
  TF_ASSIGN(const std::unique_ptr<File> file, segments.disk().Open(path, OpenMode::kWrite));
  TF_TRY(file->Truncate(logs::kLabelBytes));
  TF_TRY(file->Sync());
  const std::lock_guard lock(parts_->mutex);
  parts_->landmarks.clear();
  parts_->landmarks_added = 0;
  return {};
}

Status Log::MendLabels() {
  Segments& segments = parts_->segments;
  segments.CloseAll();
  logs::SegmentWriter writer(segments, logs::SegmentWriter::Purpose::kRepair);
  const std::uint64_t end = parts_->FlushedSector();
  for (auto index = segments.IndexOf(segments.begin()); segments.StartOf(index) < end; ++index) {
    // A segment that is missing altogether must go on looking so.
    const Status opened = segments.OpenForReading(index).status();
    if (opened.code() == Code::kNotFound) continue;
    TF_TRY(opened);
    TF_ASSIGN(const bool whole, HasWholeLabel(segments, index));
    if (!whole) TF_TRY(writer.WriteLabel(index));
  }
  return writer.Sync();
}

std::optional<std::pair<std::uint64_t, std::uint64_t>> Log::SegmentAt(
    const Location& location) const {
  const Segments& segments = parts_->segments;
  const std::optional<std::uint64_t> sector = segments.SectorAt(location);
  if (!sector) return std::nullopt;
  const std::uint64_t index = segments.IndexOf(*sector);
  return std::pair(PositionOf(segments.StartOf(index)), PositionOf(segments.StartOf(index + 1)));
}

std::optional<std::uint64_t> Log::NextRebuilt(std::uint64_t position) const {
  const logs::Parity* const parity = parts_->segments.parity();
  const auto sector = parity == nullptr ? std::nullopt : parity->NextRebuilt(SectorOf(position));
  return sector ? std::optional(PositionOf(*sector)) : std::nullopt;
}

Result<bool> Log::RestoreFromParity(std::uint64_t position, const WriteGuard& guard) {
  Segments& segments = parts_->segments;
  logs::Parity* const parity = segments.parity();
  const std::uint64_t unit = segments.unit_sectors();
  const std::uint64_t index = segments.IndexOf(SectorOf(position));
  const std::uint64_t first = RoundDown(SectorOf(position), unit);
  const std::uint64_t limit = std::min({first + logs::Parity::kWidth, segments.StartOf(index + 1),
                                        RoundDown(parts_->FlushedSector(), unit)});
  if (parity == nullptr || first >= limit) return false;
  segments.CloseAll();
  TF_ASSIGN(const std::string label, segments.ReadLabel(index));
  const bool is_label_bad = label != segments.format().EncodeLabel(segments.StartOf(index));
  // A file that is missing or another's is not a matter of sectors.
  const Format::Label judged = segments.format().JudgeLabel(label);
  if (label.empty() || judged == Format::Label::kForeign || judged == Format::Label::kNewer)
    return segments.StartOf(index + 1) <= segments.begin();

  const AlignedBuffer buffer((limit - first) * kSectorBytes);
  TF_TRY(segments.Read(first, buffer.span()));
  std::uint64_t end = first;
  for (auto number = std::max(first, segments.begin()); number < limit && number < end + unit;
       ++number) {
    char* const bytes = buffer.data() + (number - first) * kSectorBytes;
    // One that read badly only once is written too.
    if (segments.format().DecodeSector(number, bytes) && parity->NextRebuilt(number) != number)
      continue;
    if (!parity->Rebuild(number, bytes)) return number < segments.begin();
    end = RoundUp(number + 1, unit);
  }
  if (end == first && !is_label_bad) return true;
  TF_TRY(guard([&] {
    logs::SegmentWriter writer(segments, logs::SegmentWriter::Purpose::kOverwrite);
    Status written = is_label_bad ? writer.WriteLabel(index) : Status();
    if (written.ok())
      written = writer.Write(first, buffer.span().first((end - first) * kSectorBytes));
    if (written.ok()) written = writer.Sync();
    return segments.StartOf(index + 1) <= segments.begin() ? Status() : written;
  }));
  parity->OnWrittenBack(first, end);
  return true;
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
  logs::SegmentWriter writer(segments, logs::SegmentWriter::Purpose::kRepair);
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
