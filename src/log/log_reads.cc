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
constexpr std::size_t kBatchRuns = 512;
constexpr std::size_t kBatchBytes = 4 << 20;
// Reading across a gap this small costs less than a second request.
constexpr std::uint64_t kBridgedSectors = 8;
constexpr std::uint64_t kLongestMergedSectors = 256;

// A read that must go to the disk, for the sectors [first, end).
struct Fetch {
  std::size_t log_rank = 0;  // Groups by log without depending on addresses.
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  Segments* segments = nullptr;
  LogRead* read = nullptr;
};

// One request to the disk, which serves fetches that lie close together.
struct Run {
  std::span<const Fetch> fetches;
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  std::size_t buffer_offset = 0;
  std::shared_ptr<File> file;

  Segments& segments() const { return *fetches.front().segments; }
  std::size_t bytes() const { return (end - first) * kSectorBytes; }
};

// Takes a run from the front of fetches that are in order.
Run TakeRun(std::span<const Fetch>& fetches) {
  const Fetch& head = fetches.front();
  std::uint64_t end = head.end;
  std::size_t count = 1;
  for (; count < fetches.size(); ++count) {
    const Fetch& next = fetches[count];
    if (next.log_rank != head.log_rank || next.first > end + kBridgedSectors ||
        (next.end > end && next.end - head.first > kLongestMergedSectors)) {
      break;
    }
    end = std::max(end, next.end);
  }
  const std::uint64_t unit = head.segments->unit_sectors();
  Run run{fetches.first(count), RoundDown(head.first, unit), RoundUp(end, unit)};
  fetches = fetches.subspan(count);
  return run;
}

// `bytes` start at the fetch's first sector.
Status Unpack(const Fetch& fetch, char* bytes) {
  LogRead& read = *fetch.read;
  read.bytes.reserve(std::min<std::uint64_t>(read.length, (fetch.end - fetch.first) * kBodyBytes));
  for (std::uint64_t number = fetch.first; number < fetch.end; ++number, bytes += kSectorBytes) {
    const std::optional<Sector> sector = fetch.segments->DecodeOrRebuild(number, bytes);
    if (!sector) return fetch.segments->Unreadable(number);
    if (sector->frame_start > fetch.first) break;
    read.bytes.append(sector->body.substr(number == fetch.first ? read.position % kBodyBytes : 0,
                                          read.length - read.bytes.size()));
  }
  return {};
}

// Reads one batch from the front of fetches that are in order.
void FetchBatch(std::span<const Fetch>& fetches) {
  std::vector<Run> runs;
  std::size_t total = 0;
  while (!fetches.empty() && runs.size() < kBatchRuns && total < kBatchBytes) {
    Run& run = runs.emplace_back(TakeRun(fetches));
    run.buffer_offset = RoundUp(total, run.segments().unit_sectors() * kSectorBytes);
    total = run.buffer_offset + run.bytes();
  }
  const AlignedBuffer buffer(total);
  const auto piece = [&](const Run& run) {
    return buffer.span().subspan(run.buffer_offset, run.bytes());
  };

  // A run that crosses segments, or whose file is missing or short, goes by itself afterwards.
  std::vector<ReadRequest> requests;
  for (Run& run : runs) {
    Segments& segments = run.segments();
    if (segments.IndexOf(run.first) != segments.IndexOf(run.end - 1)) continue;
    if (auto file = segments.OpenForReading(segments.IndexOf(run.first)); file.ok()) {
      run.file = *std::move(file);
      requests.push_back({run.file.get(), segments.OffsetOf(run.first), piece(run)});
    }
  }
  // Each request carries its own outcome.
  static_cast<void>(runs.front().segments().disk().ReadMany(requests));

  auto request = requests.begin();
  for (const Run& run : runs) {
    Status status = run.file ? (request++)->status : Status();
    if (!run.file || status.code() == Code::kCorrupt) {
      status = run.segments().Read(run.first, piece(run));
    }
    for (const Fetch& fetch : run.fetches) {
      char* const bytes = piece(run).data() + (fetch.first - run.first) * kSectorBytes;
      fetch.read->status = status.ok() ? Unpack(fetch, bytes) : status;
    }
  }
}

}  // namespace

Status Log::ReadMany(std::span<LogRead> reads) {
  std::vector<Fetch> fetches;
  std::vector<const Log*> ranked;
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
    const std::size_t rank = std::ranges::find(ranked, read.log) - ranked.begin();
    if (rank == ranked.size()) ranked.push_back(read.log);
    fetches.push_back(
        {rank, first, SectorOf(read.position + length - 1) + 1, &log.segments, &read});
  }
  std::ranges::sort(fetches, {}, [](const Fetch& it) { return std::pair(it.log_rank, it.first); });
  for (std::span<const Fetch> left = fetches; !left.empty();) FetchBatch(left);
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

Result<std::optional<Frame>> LogScanner::Next(std::uint64_t most_payload_bytes) {
  Cursor& cursor = *cursor_;
  Log::Parts& log = *cursor.log.parts_;
  const std::uint64_t sector = SectorOf(cursor.position);
  if (sector >= logs::EndSector(cursor.log.tip())) return std::nullopt;

  Frame frame;
  if (const auto kept = log.InMemory(cursor.position)) {
    if (kept->info.payload_bytes > most_payload_bytes) return std::nullopt;
    frame = *kept;
  } else {
    cursor.reader.set_limit(log.FlushedSector());
    TF_ASSIGN(const FrameInfo info, cursor.reader.HeaderAround(sector));
    if (info.payload_bytes > most_payload_bytes) return std::nullopt;
    TF_ASSIGN(frame, cursor.reader.WithPayload(info));
    cursor.reader.DropLongRead();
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
