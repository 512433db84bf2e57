// Comparing a log with the overall marker, and cutting it (R3).

#include <algorithm>

#include "base/check.h"
#include "log/log.h"
#include "log/parts.h"

namespace tallyfold {
namespace {

using logs::EndSector;
using logs::Format;
using logs::FrameReader;
using logs::IsDamage;
using logs::kLabelBytes;
using logs::kSectorBytes;
using logs::Segments;

// Asks the labels at both ends of the log. An unreadable label says nothing: it may be part of a
// torn tail, and the sectors prove their owner anyway.
Result<bool> IsForeign(Segments& segments, std::span<const std::uint64_t> indexes) {
  for (std::size_t i = 0; i < indexes.size(); i += std::max<std::size_t>(1, indexes.size() - 1)) {
    TF_ASSIGN(const std::string label, segments.ReadLabel(indexes[i]));
    const Format::Label judged = segments.format().JudgeLabel(label);
    if (judged == Format::Label::kForeign) return true;
    if (judged == Format::Label::kNewer) {
      return Error(Code::kNewerFormat, "{} was written by a later release",
                   segments.PathOf(indexes[i]));
    }
  }
  return false;
}

Result<std::uint64_t> SizeOf(Segments& segments, std::uint64_t index) {
  TF_ASSIGN(const std::shared_ptr<File> file, segments.OpenForReading(index));
  return file->Size();
}

// What the files' names and sizes say about the sectors below `end`.
struct Extent {
  std::uint64_t stored_end = 0;    // Where the last of those segments ends, up to `end`.
  std::uint64_t unbroken_end = 0;  // The same, or the start of the first missing segment.
  std::uint64_t excess_bytes = 0;
  bool has_excess = false;
};

Result<Extent> Measure(Segments& segments, std::span<const std::uint64_t> indexes,
                       std::uint64_t end) {
  Extent extent;
  while (!indexes.empty() && segments.StartOf(indexes.back()) >= end) {
    TF_ASSIGN(const std::uint64_t size, SizeOf(segments, indexes.back()));
    extent.excess_bytes += size;
    extent.has_excess = true;
    indexes = indexes.first(indexes.size() - 1);
  }
  if (indexes.empty()) return extent;

  const std::uint64_t start = segments.StartOf(indexes.back());
  TF_ASSIGN(const std::uint64_t size, SizeOf(segments, indexes.back()));
  const std::uint64_t sectors = (std::max(size, kLabelBytes) - kLabelBytes) / kSectorBytes;
  extent.stored_end = std::min({end, start + sectors, segments.StartOf(indexes.back() + 1)});
  if (const std::uint64_t kept = kLabelBytes + (end - start) * kSectorBytes; size > kept) {
    extent.excess_bytes += size - kept;
    extent.has_excess = true;
  }
  const auto gap = std::ranges::adjacent_find(indexes, [](auto a, auto b) { return a + 1 != b; });
  extent.unbroken_end = gap == indexes.end() ? extent.stored_end : segments.StartOf(*gap + 1);
  return extent;
}

}  // namespace

Result<Log::Found> Log::Examine(const std::optional<Progress>& marked,
                                std::optional<Version> floor) {
  Segments& segments = parts_->segments;
  parts_->Reset(std::nullopt);
  TF_ASSIGN(const std::vector<std::uint64_t> indexes, segments.Load());
  TF_ASSIGN(const bool foreign, IsForeign(segments, indexes));
  if (foreign) return Found{.standing = Standing::kForeign};

  const std::uint64_t end = EndSector(marked);
  TF_ASSIGN(const Extent extent, Measure(segments, indexes, end));
  if (extent.stored_end == 0) segments.set_begin(0);
  Found found{.standing = extent.has_excess ? Standing::kAhead : Standing::kAtMarker,
              .whole = marked,
              .excess_bytes = extent.excess_bytes};
  if (!marked) return found;

  FrameReader reader(segments, extent.stored_end);
  if (extent.unbroken_end < end) {
    // A log that is behind is cut at its last whole frame, so one with a gap is not that.
    const bool has_gap = extent.unbroken_end < extent.stored_end;
    found.standing = has_gap ? Standing::kDamaged : Standing::kBehind;
    TF_ASSIGN(found.whole, reader.LastWholeBefore(extent.unbroken_end));
  } else if (const Result<FrameInfo> last = reader.WholeAround(end - 1);
             !last.ok() || last->progress != *marked) {
    if (!IsDamage(last.status())) TF_TRY(last.status());
    found.standing = Standing::kDamaged;
    TF_ASSIGN(found.whole, reader.LastWholeBefore(end - 1));
  }
  parts_->Reset(found.standing == Standing::kBehind ? found.whole : marked);

  // Without its first segment a log has been pruned, unless the floor has gone with it.
  if (floor && segments.begin() > 0 && found.standing != Standing::kBehind) {
    const Status reached = Find(std::max(*floor, horizon().version)).status();
    if (!IsDamage(reached)) TF_TRY(reached);
    if (reached.code() == Code::kPruned) {
      segments.set_begin(0);
      found.standing = Standing::kDamaged;
      found.whole.reset();
    }
  }
  return found;
}

Result<std::optional<Progress>> Log::FindEnd(const std::optional<Progress>& after) {
  Segments& segments = parts_->segments;
  parts_->Reset(std::nullopt);
  TF_ASSIGN(const std::vector<std::uint64_t> indexes, segments.Load());
  TF_ASSIGN(const bool foreign, IsForeign(segments, indexes));
  if (foreign) {
    return Error(Code::kMismatch, "{} belongs to another ledger or store", options().directory);
  }

  constexpr std::uint64_t kReadAheadSectors = 256;
  FrameReader reader(segments, indexes.empty() ? 0 : segments.StartOf(indexes.back() + 1),
                     kReadAheadSectors);
  std::optional<Progress> end = after;
  while (true) {
    const Result<Frame> frame = reader.FrameAround(EndSector(end));
    if (!IsDamage(frame.status())) TF_TRY(frame.status());
    if (!frame.ok() || frame->info.previous() != end) break;
    end = frame->info.progress;
  }
  parts_->Reset(end);
  return end;
}

Result<std::optional<FrameInfo>> Log::FramePastEnd() {
  Segments& segments = parts_->segments;
  TF_ASSIGN(const std::vector<std::uint64_t> indexes, segments.Load());
  if (indexes.empty()) return std::nullopt;
  const std::uint64_t limit = segments.StartOf(indexes.back() + 1);
  TF_ASSIGN(const Extent extent, Measure(segments, indexes, limit));
  FrameReader reader(segments, limit, 1);
  return reader.NextHeader(parts_->FlushedSector() + 1, extent.stored_end);
}

Result<std::optional<Progress>> Log::FindWholeFrames() {
  Segments& segments = parts_->segments;
  parts_->Reset(std::nullopt);
  TF_ASSIGN(const std::vector<std::uint64_t> indexes, segments.Load());
  TF_ASSIGN(const bool foreign, IsForeign(segments, indexes));
  if (foreign || indexes.empty()) return std::nullopt;
  TF_ASSIGN(const Extent extent, Measure(segments, indexes, segments.StartOf(indexes.back() + 1)));
  FrameReader reader(segments, extent.stored_end);
  TF_ASSIGN(const std::optional<FrameInfo> first, reader.FirstWholeFrom(segments.begin()));
  if (!first) return std::nullopt;
  TF_ASSIGN(const std::optional<Progress> last, reader.LastWholeBefore(extent.stored_end));
  parts_->Reset(last);
  SetHorizon({first->version(), first->position, first->previous_checksum});
  return last;
}

void Log::StartWith(Version version) {
  Horizon start = options().horizon;
  SetHorizon(start);
  start.version = version;
  const std::lock_guard lock(parts_->mutex);
  TF_CHECK(parts_->writable && !parts_->tip);
  parts_->tip = parts_->flushed = parts_->before_frames = start.before();
}

Status Log::Cut(const std::optional<Progress>& keep) {
  Parts& log = *parts_;
  log.Reset(keep);
  if (!keep) SetHorizon({});
  TF_TRY(log.segments.Cut(EndSector(keep)));
  log.writer.emplace(log.segments, logs::SegmentWriter::Purpose::kAppend);
  log.first_error = {};
  const std::lock_guard lock(log.mutex);
  log.writable = true;
  return {};
}

}  // namespace tallyfold
