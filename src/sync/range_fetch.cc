#include "sync/range_fetch.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "sync/chunk_fetch.h"
#include "sync/chunk_plan.h"
#include "sync/marks_fetch.h"

namespace tallyfold {
namespace {

using sealed::Boundary;
using sealed::ListedFile;
using sealed::MarksDepth;
using sealed::MarksPiece;
using sealed::ShardRoots;

// A version's roots are held for its marks, and with its header while they are checked.
constexpr std::uint64_t kMemoryPerVersion = 2 << 10;
constexpr std::uint64_t kMemoryPerWriteSetByte = 4;
// Ranges are long, so that the engine's sealer has little to merge. One that is planned to be this
// full is seldom cut short.
constexpr std::uint64_t kMostRuns = 32;
constexpr std::uint64_t kMemoryPerRun = 512 << 10;
constexpr double kWantedFullness = 0.8;
constexpr std::uint64_t kMemoryPerReplyByte = 16;
// What the smallest files take: all those of a range, or a snapshot of every shard.
constexpr std::uint64_t kLeastFilesBytes = 400 << 10;

// A string that is assigned a short one keeps its memory.
template <typename Value>
void Free(Value& value) {
  const Value dropped = std::exchange(value, {});
}

MarksDepth ProperDepth(std::uint64_t key_count) {
  if (key_count > kShardCount << 20) return MarksDepth::kDeep;
  return key_count > kShardCount << 12 ? MarksDepth::kShallow : MarksDepth::kNone;
}

Result<ShardRoots> ReadRoots(Source& source, const Header& header, Duration timeout) {
  TF_ASSIGN(const ByteList encoded, source.ReadShardRoots({header.version, 1}, timeout));
  TF_ASSIGN(const auto roots, sealed::CheckShardRoots(encoded, {&header, 1}));
  return roots.front();
}

// Gives the entries of one shard from left to right. `read` gives a leftmost part of a prefix.
sealed::BaseReader ReadInOrder(std::size_t shard, std::function<Result<Chunk>(Prefix)> read) {
  return [read = std::move(read),
          left = std::vector{Prefix::Nth(shard, kShardBits)}]() mutable -> Result<EntryList> {
    while (!left.empty()) {
      const Prefix asked = left.back();
      left.pop_back();
      TF_ASSIGN(Chunk chunk, read(asked));
      const std::vector<Prefix> rest = Uncovered(asked, {&chunk.prefix, 1});
      left.insert(left.end(), rest.rbegin(), rest.rend());
      if (chunk.entries.size() > 0) return std::move(chunk.entries);
    }
    return EntryList();
  };
}

// Seals slices until the memory, the disk's room or the number of sorted runs ends the range.
class RangeWriter {
 public:
  RangeWriter(sealed::RangeSealer sealer, Intake& intake, std::uint64_t room_bytes)
      : sealer_(std::move(sealer)), intake_(intake), room_bytes_(room_bytes) {}

  static std::uint64_t MostVersions(const Intake& intake) {
    return std::min(intake.share_bytes() / 4 / kMemoryPerVersion,
                    sealed::MarksRequest::kMostVersions);
  }

  const Boundary& end() const { return sealer_.end(); }
  // Of its versions, and of the one before them.
  std::span<const ShardRoots> roots() const { return roots_; }
  // It then ignores further slices.
  bool is_full() const { return is_full_; }

  Status Add(const sealed::Slice& slice) {
    if (is_full_) return {};
    const std::uint64_t write_bytes = slice.records.write_sets.bytes().size();
    plain_bytes_ += RecordsBytes(slice.records) + 2 * write_bytes;
    unspilled_bytes_ += write_bytes;
    largest_bytes_ = std::max(largest_bytes_, write_bytes);
    if (sealer_.memory_bytes() + kMemoryPerWriteSetByte * write_bytes > intake_.share_bytes()) {
      is_large_ = true;
      sealer_.DeferTables();
    }
    TF_TRY(sealer_.Add(slice));
    if (!slice.end) return intake_.Yield();
    roots_.push_back(slice.end->shard_roots);
    is_full_ = is_large_ || Fullness() >= 1;
    if (!is_full_ && sealer_.memory_bytes() >= run_bytes_) {
      TF_TRY(sealer_.SpillTables());
      unspilled_bytes_ = 0;
    }
    return intake_.Yield();
  }

  // About how many such versions one range can hold.
  std::uint64_t FittingSpan() const {
    const double span = static_cast<double>(roots_.size() - 1) * kWantedFullness /
                        (is_large_ ? kWantedFullness : Fullness());
    return static_cast<std::uint64_t>(
        std::clamp(span, 1.0, static_cast<double>(MostVersions(intake_))));
  }

  Result<std::vector<ListedFile>> Finish() {
    TF_TRY(intake_.CheckRoom(is_large_ ? unspilled_bytes_ : 0));
    std::shared_ptr<void> loan;
    if (is_large_) {
      TF_ASSIGN(loan, intake_.Borrow(kMemoryPerWriteSetByte * unspilled_bytes_));
    }
    return sealer_.Finish();
  }

 private:
  double Fullness() const {
    const auto share = [](std::uint64_t part, std::uint64_t whole) {
      return static_cast<double>(part + 1) / static_cast<double>(whole + 1);
    };
    const std::uint64_t most_runs = std::clamp<std::uint64_t>(
        intake_.share_bytes() / (kMemoryPerRun + kMemoryPerWriteSetByte * largest_bytes_), 1,
        kMostRuns);
    return std::max(
        share(plain_bytes_ + roots_.size() * kMemoryPerVersion, room_bytes_),
        share(sealer_.run_count() * run_bytes_ + sealer_.memory_bytes(), most_runs * run_bytes_));
  }

  sealed::RangeSealer sealer_;
  Intake& intake_;
  const std::uint64_t room_bytes_;
  const std::uint64_t run_bytes_ = intake_.share_bytes() / 2;
  std::vector<ShardRoots> roots_ = {sealer_.end().shard_roots};
  std::uint64_t plain_bytes_ = 0;      // Of its files, if nothing should compress.
  std::uint64_t unspilled_bytes_ = 0;  // Of write sets.
  std::uint64_t largest_bytes_ = 0;    // Of one slice's write sets.
  bool is_large_ = false;              // One version's tables do not fit in the memory.
  bool is_full_ = false;
};

}  // namespace

RangeFetcher::RangeFetcher(SyncSession& session, Intake& intake, const Header& anchor,
                           std::uint64_t key_count, std::uint64_t largest_loan_bytes)
    : session_(session),
      intake_(intake),
      workshop_(intake.workshop()),
      anchor_(anchor),
      proper_depth_(ProperDepth(key_count)),
      reader_(workshop_.compressor, largest_loan_bytes, std::bind_front(&Intake::Borrow, &intake)),
      large_turn_(session.runtime()) {}

Status RangeFetcher::Ask(const SourcePool::Attempt& attempt) const {
  TF_TRY(intake_.Yield());
  return session_.pool().Ask(attempt);
}

sealed::ExcerptRequest RangeFetcher::RequestFor(Version first, std::uint64_t index,
                                                Version last) const {
  return {.first = first,
          .index = static_cast<std::uint32_t>(index),
          .last = last,
          .anchor = anchor_.version,
          .limit_bytes = std::min<std::size_t>(session_.piece_bytes(),
                                               intake_.share_bytes() / kMemoryPerReplyByte)};
}

// A leaf floats to wherever it is alone, so only its entry shows that it is one, and of which
// shard. An honest source's files may disagree on a shape that it was lied to about, so the roots
// that come with their entries simply replace the others.
Status RangeFetcher::CheckShapes(const VersionEnds& ends, Source& source, Duration timeout,
                                 HeldExcerpt& held) {
  const auto is_doubtful = [](const Subtree& root) {
    return root.shape == Subtree::Shape::kLeaf || (!root.empty() && root.hash == Hash{});
  };
  for (std::size_t i = 0; i < ends.roots.size();) {
    if (std::ranges::none_of(ends.roots[i], is_doubtful) ||
        (i > 0 && ends.roots[i] == ends.roots[i - 1] &&
         !held.reshaped.contains(ends.headers[i - 1].version))) {
      ++i;
      continue;
    }
    const std::size_t count = std::min(ends.roots.size() - i, kMaxBatchVersions);
    const auto headers = std::span(ends.headers).subspan(i, count);
    TF_ASSIGN(const ByteList encoded, source.ReadShardRoots({headers[0].version, count}, timeout));
    TF_ASSIGN(const std::vector<ShardRoots> proved, sealed::CheckShardRoots(encoded, headers));
    for (const ShardRoots& roots : proved) {
      if (roots != ends.roots[i]) held.reshaped.emplace(ends.headers[i].version, roots);
      if (ends.headers[i].version == held.start.header.version) held.start.shard_roots = roots;
      ++i;
    }
  }
  return {};
}

Status RangeFetcher::ForEachSlice(const HeldExcerpt& held, const sealed::ExcerptRequest& request,
                                  const std::function<Status(const sealed::Slice&)>& take) const {
  return reader_.ForEachSlice(held.excerpt, request, [&](sealed::Slice& slice) {
    const auto roots = held.reshaped.find(slice.version);
    if (slice.end && roots != held.reshaped.end()) slice.end->shard_roots = roots->second;
    return take(slice);
  });
}

// Only one thread keeps a large reply. Any other lets its own go, and asks again in its turn.
Result<RangeFetcher::HeldExcerpt> RangeFetcher::ReadExcerpt(const sealed::ExcerptRequest& request,
                                                            Source& source,
                                                            Duration timeout) const {
  HeldExcerpt read;
  TF_ASSIGN(read.excerpt, source.ReadExcerpt(request, timeout));
  if (read.excerpt.pieces.bytes().size() <= intake_.share_bytes() / 4) return read;
  if (large_turn_.LockBy(session_.runtime().Now())) {
    read.large_turn = std::unique_lock(large_turn_, std::adopt_lock);
    return read;
  }
  Free(read);
  read.large_turn = std::unique_lock(large_turn_);
  TF_TRY(intake_.Yield());
  TF_ASSIGN(read.excerpt, source.ReadExcerpt(request, timeout));
  return read;
}

Result<RangeFetcher::HeldExcerpt> RangeFetcher::FetchExcerpt(const sealed::ExcerptRequest& request,
                                                             const Boundary* start,
                                                             bool is_floor) const {
  HeldExcerpt result;
  TF_TRY(Ask([&](Source& source, Duration timeout) -> Result<std::size_t> {
    TF_ASSIGN(HeldExcerpt proved, ReadExcerpt(request, source, timeout));
    intake_.HasWaited();
    VersionEnds ends;
    const auto note = [&](const Boundary& end) {
      ends.headers.push_back(end.header);
      ends.roots.push_back(end.shard_roots);
    };
    TF_ASSIGN(proved.start, start != nullptr ? *start : reader_.StartOf(proved.excerpt, request));
    if (start == nullptr && is_floor) {
      proved.start.shard_roots = {};
    } else if (start == nullptr) {
      if (!proved.start.MatchesHeader()) {
        // The source's file may start without them, though it holds that version.
        const Result<ShardRoots> roots = ReadRoots(source, proved.start.header, timeout);
        if (!roots.ok())
          return Error(Code::kPruned, "its history starts at version {}", Number(request.first));
        proved.start.shard_roots = *roots;
      }
      note(proved.start);
    }
    TF_ASSIGN(proved.end, reader_.Check(proved.excerpt, request, proved.start, anchor_, note));
    TF_TRY(CheckShapes(ends, source, timeout, proved));
    result = std::move(proved);
    return result.excerpt.pieces.bytes().size();
  }));
  TF_TRY(intake_.CheckRoom(result.excerpt.pieces.bytes().size()));
  return result;
}

Result<FetchedRange> RangeFetcher::FetchRange(Version first, Version last) const {
  TF_ASSIGN(const std::uint64_t room_bytes, intake_.ShareOfRoom(kLeastFilesBytes));
  last = std::min(last, Version{Number(first) + RangeWriter::MostVersions(intake_) - 1});
  sealed::ExcerptRequest request = RequestFor(first, 0, last);
  TF_ASSIGN(HeldExcerpt next, FetchExcerpt(request, nullptr, /*is_floor=*/false));
  const Header parent = next.start.header;
  TF_ASSIGN(sealed::RangeSealer sealer, sealed::RangeSealer::Begin(workshop_, next.start));
  RangeWriter writer(std::move(sealer), intake_, room_bytes);
  while (true) {
    TF_TRY(ForEachSlice(next, request, std::bind_front(&RangeWriter::Add, &writer)));
    if (writer.is_full() || writer.end().header.version == last) break;
    request = RequestFor(writer.end().version(), writer.end().index(), last);
    Free(next);
    TF_ASSIGN(next, FetchExcerpt(request, &writer.end(), /*is_floor=*/false));
  }
  FetchedRange range{.last = writer.end().header, .fitting_span = writer.FittingSpan()};
  // A range that was cut short needs the proof of its own end, which may take several replies.
  if (next.end.frontier.size() > range.last.accumulator_size) next.end = next.start;
  while (next.end.header != range.last) {
    const Boundary start = std::exchange(next, {}).end;
    request = RequestFor(start.version(), start.index(), range.last.version);
    TF_ASSIGN(next, FetchExcerpt(request, &start, /*is_floor=*/false));
  }
  range.path = std::exchange(next, {}).excerpt.proof;
  TF_ASSIGN(range.files, writer.Finish());
  for (std::uint8_t shard = 0; shard < std::uint8_t{kShardCount}; ++shard) {
    TF_ASSIGN(const auto marks,
              FetchMarks(sealed::DescribeMarks(shard, parent, range.last), writer.roots()));
    range.files.insert(range.files.end(), marks.begin(), marks.end());
  }
  return range;
}

Result<ListedFile> RangeFetcher::FetchFloor(Version version) const {
  ListedFile file{sealed::Identity::Random(workshop_.runtime)};
  std::optional<sealed::RecordsWriter> writer;
  while (!writer || writer->end().header.version < version) {
    const Boundary* const start = writer ? &writer->end() : nullptr;
    const sealed::ExcerptRequest request =
        RequestFor(version, writer ? start->index() : 0, version);
    TF_ASSIGN(const HeldExcerpt next, FetchExcerpt(request, start, /*is_floor=*/true));
    if (!writer) {
      TF_ASSIGN(writer, sealed::RecordsWriter::Create(workshop_.disk, workshop_.AddressOf(file),
                                                      next.start, workshop_.compressor));
    }
    TF_TRY(ForEachSlice(next, request,
                        [&](const sealed::Slice& slice) { return writer->Add(slice); }));
  }
  TF_ASSIGN(file.description, writer->Finish());
  return sealed::ProveRecords(workshop_, file, [](const sealed::Slice&) { return Status(); });
}

// A file would hide that some of its versions have no marks, so FetchMissingMarks is left those.
Result<std::vector<ListedFile>> RangeFetcher::FetchMarks(const sealed::Description& file,
                                                         std::span<const ShardRoots> roots) const {
  const auto is_inner = [&](const ShardRoots& all) {
    return all[file.shard].shape == Subtree::Shape::kInner;
  };
  if (std::ranges::none_of(roots, is_inner)) return std::vector<ListedFile>();
  const auto visit_roots = [&](Version first, Version last, const sealed::RootVisitor& visit) {
    for (; first <= last; first = Next(first)) {
      visit(first, roots[Number(Next(first)) - Number(file.first)]);
    }
    return Status();
  };
  bool lacks_some = false;
  const auto fetch = [&](Version first) -> Result<MarksPiece> {
    TF_ASSIGN(MarksPiece piece,
              FetchMarksPiece(session_, intake_,
                              {file.shard, first, file.last, workshop_.marks_piece_bytes},
                              proper_depth_, visit_roots));
    lacks_some = piece.marks.empty();
    if (lacks_some) return Error(Code::kNotFound, "no source gave these marks");
    TF_TRY(intake_.CheckRoom(piece.plain_bytes()));
    return piece;
  };
  Result<MarksPiece> piece = fetch(file.first);
  const auto fill = [&](const sealed::Description&, sealed::MarksWriter& writer) -> Status {
    while (piece.ok()) {
      const Version next = Next(piece->last());
      TF_TRY(writer.Add(std::exchange(*piece, {})));
      if (next > file.last) break;
      piece = fetch(next);
    }
    return piece.status();
  };
  auto written = piece.ok()
                     ? sealed::WriteMarks(workshop_, {&file, 1}, fill, Version{0}, visit_roots)
                     : piece.status();
  if (lacks_some) return std::vector<ListedFile>();
  return written;
}

Result<std::vector<ListedFile>> RangeFetcher::FetchSnapshots(const Header& header,
                                                             std::vector<Prefix>& failed) const {
  Boundary end{header};
  TF_TRY(Ask([&](Source& source, Duration timeout) -> Result<std::size_t> {
    TF_ASSIGN(end.shard_roots, ReadRoots(source, header, timeout));
    return sizeof(ShardRoots);
  }));

  std::mutex mutex;  // Guards the two counts and `failed`.
  std::uint64_t done_bytes = 0;
  double done_share = 0;
  const auto read = [&](const Prefix& asked) -> Result<Chunk> {
    TF_TRY(intake_.Yield());
    Result<Chunk> fetched = FetchChunk(session_, header, asked);
    if (!fetched.ok()) {
      const std::lock_guard lock(mutex);
      failed.push_back(asked);
    }
    TF_ASSIGN(Chunk chunk, std::move(fetched));
    const std::size_t bytes =
        chunk.entries.keys.bytes().size() + chunk.entries.values.bytes().size();
    TF_TRY(intake_.CheckRoom(kLeastFilesBytes + bytes));
    const std::lock_guard lock(mutex);
    done_bytes += bytes;
    done_share += ShareOf(chunk.prefix);
    const double total_bytes = std::min(static_cast<double>(done_bytes) / done_share, 1e18);
    session_.meter().Update(bytes, done_bytes, static_cast<std::uint64_t>(total_bytes));
    return chunk;
  };
  std::vector<ListedFile> files(kShardCount);
  session_.meter().Begin(SyncPhase::kSnapshot, header.version);
  TF_TRY(TryEach(intake_.Hurry(), kShardCount, [&](std::size_t shard) -> Status {
    TF_ASSIGN(files[shard],
              sealed::WriteSnapshot(workshop_, shard, nullptr, ReadInOrder(shard, read), end));
    return {};
  }));
  return files;
}

}  // namespace tallyfold
