// Small random reads, and whole frames by position or in order.

#include <algorithm>

#include "base/check.h"
#include "log/log.h"
#include "log/parts.h"

namespace tallyfold {
namespace {

using logs::FrameReader;
using logs::kBodyBytes;
using logs::kSectorBytes;
using logs::Sector;
using logs::SectorOf;
using logs::Segments;

// Bounds the memory and the open files of a batch.
constexpr std::size_t kBatchReads = 512;
constexpr std::size_t kBatchBytes = 4 << 20;

// A read that must go to the disk.
struct Fetch {
  LogRead* read = nullptr;
  Segments* segments = nullptr;
  std::uint64_t end = 0;  // The sector after the last that it wants.

  std::uint64_t aligned_first() const {
    return RoundDown(SectorOf(read->position), segments->unit_sectors());
  }
  std::uint64_t aligned_end() const { return RoundUp(end, segments->unit_sectors()); }
  std::size_t bytes() const { return (aligned_end() - aligned_first()) * kSectorBytes; }
};

Status Unpack(const Fetch& fetch, const char* bytes) {
  LogRead& read = *fetch.read;
  const std::uint64_t first = SectorOf(read.position);
  read.bytes.reserve(std::min<std::uint64_t>(read.length, (fetch.end - first) * kBodyBytes));
  for (std::uint64_t number = first; number < fetch.end; ++number) {
    const std::optional<Sector> sector = fetch.segments->format().DecodeSector(
        number, bytes + (number - fetch.aligned_first()) * kSectorBytes);
    if (!sector) return fetch.segments->Unreadable(number);
    if (sector->frame_start > first) break;
    read.bytes.append(sector->body.substr(number == first ? read.position % kBodyBytes : 0,
                                          read.length - read.bytes.size()));
  }
  return {};
}

void FetchAll(std::span<const Fetch> fetches) {
  if (fetches.empty()) return;
  std::vector<std::size_t> offsets;
  std::size_t total = 0;
  for (const Fetch& fetch : fetches) {
    offsets.push_back(RoundUp(total, fetch.segments->unit_sectors() * kSectorBytes));
    total = offsets.back() + fetch.bytes();
  }
  const AlignedBuffer buffer(total);
  const auto piece = [&](std::size_t i) {
    return buffer.span().subspan(offsets[i], fetches[i].bytes());
  };

  // A fetch that crosses segments, or whose file is missing or short, goes by itself afterwards.
  std::vector<std::shared_ptr<File>> files(fetches.size());
  std::vector<ReadRequest> requests;
  for (std::size_t i = 0; i < fetches.size(); ++i) {
    Segments& segments = *fetches[i].segments;
    const std::uint64_t first = fetches[i].aligned_first();
    if (segments.IndexOf(first) != segments.IndexOf(fetches[i].end - 1)) continue;
    if (auto file = segments.OpenForReading(segments.IndexOf(first)); file.ok()) {
      files[i] = *std::move(file);
      requests.push_back({files[i].get(), segments.OffsetOf(first), piece(i)});
    }
  }
  // Each request carries its own outcome.
  static_cast<void>(fetches.front().segments->disk().ReadMany(requests));

  auto request = requests.begin();
  for (std::size_t i = 0; i < fetches.size(); ++i) {
    Status status = files[i] ? (request++)->status : Status();
    if (!files[i] || status.code() == Code::kCorrupt) {
      status = fetches[i].segments->Read(fetches[i].aligned_first(), piece(i));
    }
    fetches[i].read->status = status.ok() ? Unpack(fetches[i], piece(i).data()) : status;
  }
}

}  // namespace

Status Log::ReadMany(std::span<LogRead> reads) {
  std::vector<Fetch> batch;
  std::size_t batch_bytes = 0;
  for (LogRead& read : reads) {
    Parts& log = *read.log->parts_;
    read.bytes.clear();
    read.status = {};
    if (read.length == 0) continue;
    const std::uint64_t first = SectorOf(read.position);
    if (const auto frame = log.InMemory(read.position)) {
      if (read.position < frame->info.payload_position()) {
        read.status = log.segments.Unreadable(first);
      } else if (const auto skipped = read.position - frame->info.payload_position();
                 skipped < frame->payload.size()) {
        read.bytes.assign(frame->payload, skipped, read.length);
      }
      continue;
    }
    const std::uint64_t limit = log.FlushedSector();
    if (first < log.segments.begin() || first >= limit) {
      read.status = log.segments.Unreadable(first);
      continue;
    }
    const std::uint64_t length = std::min(read.length, logs::PositionOf(limit) - read.position);
    batch.push_back({&read, &log.segments, SectorOf(read.position + length - 1) + 1});
    batch_bytes += batch.back().bytes();
    if (batch.size() == kBatchReads || batch_bytes >= kBatchBytes) {
      FetchAll(batch);
      batch.clear();
      batch_bytes = 0;
    }
  }
  FetchAll(batch);
  for (const LogRead& read : reads) TF_TRY(read.status);
  return {};
}

Result<std::string> Log::Read(std::uint64_t position, std::size_t length) const {
  LogRead read{.log = this, .position = position, .length = length};
  TF_TRY(ReadMany({&read, 1}));
  return std::move(read.bytes);
}

Result<Frame> Log::ReadFrame(std::uint64_t position) const {
  if (const auto frame = parts_->InMemory(position)) return *frame;
  return FrameReader(parts_->segments, parts_->FlushedSector()).FrameAround(SectorOf(position));
}

Result<FrameInfo> Log::FrameAt(std::uint64_t position) const {
  if (const auto frame = parts_->InMemory(position)) return frame->info;
  return FrameReader(parts_->segments, parts_->FlushedSector()).HeaderAround(SectorOf(position));
}

Result<Frame> Log::ReadVersion(Version version) const {
  TF_ASSIGN(const FrameInfo info, Find(version));
  if (const auto frame = parts_->InMemory(info.position)) return *frame;
  return FrameReader(parts_->segments, logs::EndSector(info)).WithPayload(info);
}

struct LogScanner::Cursor {
  const Log& log;
  std::uint64_t position;
  FrameReader reader;
  std::optional<Progress> last;
};

LogScanner::LogScanner(const Log& log, std::uint64_t position, std::size_t read_ahead_bytes)
    : cursor_(new Cursor{log, position,
                         FrameReader(log.parts_->segments, 0, read_ahead_bytes / kSectorBytes)}) {}

LogScanner::~LogScanner() = default;

Result<std::optional<Frame>> LogScanner::Next() {
  Cursor& cursor = *cursor_;
  Log::Parts& log = *cursor.log.parts_;
  const std::uint64_t sector = SectorOf(cursor.position);
  if (sector >= logs::EndSector(cursor.log.tip())) return std::nullopt;

  Frame frame;
  if (const auto kept = log.InMemory(cursor.position)) {
    frame = *kept;
  } else {
    cursor.reader.set_limit(log.FlushedSector());
    TF_ASSIGN(frame, cursor.reader.FrameAround(sector));
  }
  if (frame.info.position != cursor.position ||
      (cursor.last && frame.info.previous() != cursor.last)) {
    return log.segments.Unreadable(sector);
  }
  cursor.last = frame.info.progress;
  cursor.position = frame.info.progress.end_position;
  return frame;
}

}  // namespace tallyfold
