#include "replica/voting/vote_log.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"
#include "base/io_purpose.h"
#include "disk/files.h"
#include "disk/salvaging_disk.h"
#include "log/log_files.h"
#include "protocol/window.h"
#include "stores/ledger/zstd_contexts.h"

namespace tallyfold::replica {
namespace {

constexpr std::uint64_t kSegmentBytes = std::uint64_t{64} << 20;
// A record's copies share one sync, unless it is so large that they should not share memory.
constexpr std::uint64_t kSharedSyncBytes = std::uint64_t{2} << 20;
// Compressing a smaller block would hardly save a sector, and a larger one would be held thrice.
constexpr std::uint64_t kLeastPackedBytes = 1 << 10;
constexpr std::uint64_t kMostPackedBytes = 4 << 20;

// A record opens with a zero and its format. Format 1 had neither, and opened with the term and a
// byte of 0 or 1, so no record of it starts as a later one does. It had no origins, and it
// wrote each record once. Before format 3 no block was compressed, and before 4 it ended with the
// origins.
// Format 5 adds the epoch and the owner, and is written only after epoch 0.
constexpr std::uint8_t kFormatOfEpochZero = 4;
constexpr std::uint8_t kFormat = 5;

std::uint8_t ReadFormat(Reader& reader) {
  Reader ahead = reader;
  const bool marked = ahead.ReadByte() == 0;
  const std::uint8_t format = ahead.ReadByte();
  if (!marked || format < 2) return 1;
  reader = ahead;
  return format;
}

std::uint64_t BytesOfBlocks(const VoteRecord& record) {
  std::uint64_t bytes = 0;
  for (const auto& [version, vote] : record.voted) bytes += BlockBytes(*vote.block);
  return bytes;
}

// The block's length and its zstd frame, or else a zero and the block itself.
void PutPackedBlock(std::string& out, const Block& block, ZstdContexts& zstd) {
  if (BlockBytes(block) >= kLeastPackedBytes && BlockBytes(block) <= kMostPackedBytes) {
    std::string plain;
    PutBlock(plain, block);
    const std::size_t plain_bytes = plain.size();
    const std::string packed = zstd.Compress(std::move(plain), /*level=*/1);
    if (packed.size() < plain_bytes && plain_bytes <= kMostPackedBytes) {
      PutVarint(out, plain_bytes);
      return PutBytes(out, packed);
    }
  }
  PutVarint(out, 0);
  PutBlock(out, block);
}

Result<BlockPointer> ReadPackedBlock(Reader& reader, ZstdContexts& zstd) {
  const std::uint64_t plain_bytes = reader.ReadVarint();
  if (plain_bytes == 0) return ReadBlock(reader);
  if (plain_bytes > kMostPackedBytes) return Error(Code::kCorrupt, "a voted block is too long");
  TF_ASSIGN(const auto plain, zstd.Decompress(reader.ReadBytes(), plain_bytes));
  Reader inner({plain.get(), plain_bytes});
  BlockPointer block = ReadBlock(inner);
  TF_TRY(inner.Finish("a voted block"));
  return block;
}

// Merges the records of one generation, stepping over the frames that it cannot read.
class GenerationReader {
 public:
  explicit GenerationReader(CommitPoint marked) : marked_(marked) {}

  // kCorrupt if a record is missing that must have been synced.
  Status Read(Log& log) {
    for (std::optional<Progress> after;;) {
      TF_ASSIGN(const std::optional<Progress> end, log.FindEnd(after));
      TF_ASSIGN(const std::optional<FrameInfo> later, log.FramePastEnd());
      if (end != after) TF_TRY(ReadFrom(log, after ? after->end_position : 0));
      if (!later) return {};
      // Each record is synced before the next is written, so only the last can be torn.
      if (RecordOf(*later) > records_) return Error(Code::kCorrupt, "a record is damaged");
      after = later->previous();
    }
  }

  // Empty if not even the first record is whole.
  std::optional<VoteRecord>& merged() { return merged_; }

 private:
  std::uint64_t RecordOf(const FrameInfo& frame) const { return Number(frame.version()) / copies_; }

  Status ReadFrom(const Log& log, std::uint64_t position) {
    for (LogScanner scanner(log, position);;) {
      TF_ASSIGN(const std::optional<Frame> frame, scanner.Next());
      if (!frame) return {};
      if (RecordOf(frame->info) < records_) continue;
      if (Reader reader(frame->payload); ReadFormat(reader) == 1) copies_ = 1;
      if (RecordOf(frame->info) > records_) return Error(Code::kCorrupt, "a record is damaged");
      TF_ASSIGN(const VoteRecord addition, DecodeVoteRecord(frame->payload));
      ++records_;
      if (!merged_) merged_.emplace();
      merged_->Merge(addition);
      std::map<Version, VoteRecord::Voted>& voted = merged_->voted;
      if (marked_) voted.erase(voted.begin(), voted.upper_bound(*marked_));
    }
  }

  const CommitPoint marked_;
  std::uint64_t copies_ = kVoteRecordCopies;
  std::uint64_t records_ = 0;
  std::optional<VoteRecord> merged_;
};

void PutSeats(std::string& out, const Seats& seats) {
  const std::vector<wire::Seating> seatings = seats.List();
  PutVarint(out, seatings.size());
  for (const wire::Seating& seating : seatings) {
    PutFixed32(out, Number(seating.validator));
    PutVarint(out, seating.seat.number);
    PutFixed64(out, static_cast<std::uint64_t>(seating.seat.boot));
    PutVarint(out, seating.progress);
    PutFixed64(out, static_cast<std::uint64_t>(seating.displaced));
  }
}

Seats ReadSeats(Reader& reader) {
  Seats seats;
  std::uint32_t least = 0;  // The validators ascend.
  for (std::size_t left = reader.ReadCount(); left > 0 && reader.ok(); --left) {
    wire::Seating seating{NodeId{reader.ReadFixed32()},
                          {reader.ReadVarint(), wire::BootId{reader.ReadFixed64()}}};
    seating.progress = reader.ReadVarint();
    seating.displaced = wire::BootId{reader.ReadFixed64()};
    const std::uint32_t number = Number(seating.validator);
    if (number < least || number >= kMaxValidators) reader.Fail();
    least = number + 1;
    seats.Learn({&seating, 1});
  }
  return seats;
}

bool IsDamage(Code code) {
  return code == Code::kCorrupt || code == Code::kPruned || code == Code::kMismatch;
}

}  // namespace

void VoteRecord::Commit(const Committed& newer) {
  if (committed && committed->header.version >= newer.header.version) return;
  committed = newer;
  voted.erase(voted.begin(), voted.upper_bound(newer.header.version));
}

void VoteRecord::Merge(const VoteRecord& later) {
  term = std::max(term, later.term);
  blank = later.blank;
  for (const auto& [version, vote] : later.voted) voted[version] = vote;
  if (later.committed) Commit(*later.committed);
  origins.Merge(later.origins);
  seats.Learn(later.seats.List());
  pinned_term = later.pinned_term;
  pinned_version = later.pinned_version;
  epoch = later.epoch;
  owner = later.owner;
  predates_pins = later.predates_pins;
}

std::string EncodeVoteRecord(const VoteRecord& record) {
  // A string that grew past a large block would be held twice while it moved.
  const std::size_t block_bytes = BytesOfBlocks(record);
  std::string out;
  out.reserve(block_bytes + block_bytes / 16);
  PutByte(out, 0);
  PutByte(out, record.epoch == Epoch{0} ? kFormatOfEpochZero : kFormat);
  PutVarint(out, Number(record.term));
  PutByte(out, record.blank);
  PutByte(out, record.committed.has_value());
  if (record.committed) {
    PutHeader(out, record.committed->header);
    PutBytes(out, record.committed->certificate);
  }
  PutVarint(out, record.voted.size());
  ZstdContexts zstd;
  for (const auto& [version, vote] : record.voted) {
    PutVarint(out, Number(vote.term));
    PutPackedBlock(out, *vote.block, zstd);
  }
  PutOriginFacts(out, record.origins);
  PutSeats(out, record.seats);
  PutVarint(out, Number(record.pinned_term));
  PutVarint(out, Number(record.pinned_version));
  if (record.epoch > Epoch{0}) {
    PutVarint(out, Number(record.epoch));
    out += record.owner.view();
  }
  return out;
}

Result<VoteRecord> DecodeVoteRecord(std::string_view bytes) {
  Reader reader(bytes);
  const std::uint8_t format = ReadFormat(reader);
  if (format > kFormat) {
    return Error(Code::kNewerFormat, "the vote log has format {}, and this release reads up to {}",
                 format, kFormat);
  }
  VoteRecord record{Term{reader.ReadVarint()}, reader.ReadBool()};
  if (reader.ReadBool()) record.committed = {ReadHeader(reader), std::string(reader.ReadBytes())};
  ZstdContexts zstd;
  for (std::size_t left = reader.ReadCount(); left > 0 && reader.ok(); --left) {
    VoteRecord::Voted vote{Term{reader.ReadVarint()}};
    TF_ASSIGN(vote.block, format > 2 ? ReadPackedBlock(reader, zstd) : ReadBlock(reader));
    if (!record.voted.empty() && record.voted.rbegin()->first >= vote.block->version) reader.Fail();
    record.voted[vote.block->version] = vote;
  }
  if (format > 1) record.origins = ReadOriginFacts(reader);
  record.predates_pins = format <= 3;
  if (!record.predates_pins) {
    record.seats = ReadSeats(reader);
    record.pinned_term = Term{reader.ReadVarint()};
    record.pinned_version = Version{reader.ReadVarint()};
  }
  if (format > kFormatOfEpochZero) {
    record.epoch = Epoch{reader.ReadVarint()};
    record.owner.bytes = reader.ReadHash().bytes;
    if (record.epoch == Epoch{0}) reader.Fail();
  }
  TF_TRY(reader.Finish("a vote log's frame"));
  return record;
}

VoteLog::VoteLog(Disk& disk, const std::string& data_directory, const Hash& ledger)
    : disk_(disk), directory_(JoinPath(data_directory, "votes")), ledger_(ledger) {}

Result<VoteRecord> VoteLog::Recover(CommitPoint marked) {
  TF_ASSIGN(const std::vector<std::uint64_t> generations, ListGenerations());
  if (!generations.empty()) highest_ = generations.back();
  if (const auto data = disk_.Stat(ParentOf(directory_)); data.ok()) data_directory_ = data->id;
  bool damaged = false;
  // One bad patch of the device may hold both copies of the last record.
  SalvagingDisk salvaging(disk_, [&](const Location& /*bad*/) { damaged = true; });
  for (std::size_t i = generations.size(); i-- > 0;) {
    Log log(salvaging, OptionsOf(generations[i]));
    GenerationReader reader(marked);
    const Status read = reader.Read(log);
    if (!IsDamage(read.code())) TF_TRY(read);
    damaged = damaged || !read.ok();
    std::optional<VoteRecord>& record = reader.merged();
    if (!record) continue;
    current_ = generations[i];
    record->blank = record->blank || damaged;
    return *std::move(record);
  }
  return VoteRecord{.blank = true};
}

Status VoteLog::Replace(const VoteRecord& everything) {
  const IoPurposeScope purpose(IoPurpose::kMarker);
  // No restart would look for promises under the bare mount point of a volume that has gone.
  if (data_directory_) TF_TRY(CheckStillAtPath(disk_, ParentOf(directory_), *data_directory_));
  TF_TRY(CreateDirectories(disk_, directory_));
  // The directory may have been swapped for another, whose generations must not outrank this one.
  TF_ASSIGN(const std::vector<std::uint64_t> generations, ListGenerations());
  if (!generations.empty()) highest_ = std::max(highest_, generations.back());
  // Attempts that failed would otherwise pile up on a full disk.
  if (highest_ > current_) TF_TRY(RemoveAllBut(0, current_));
  log_ = std::make_unique<Log>(disk_, OptionsOf(++highest_));
  next_frame_ = Version{0};
  TF_TRY(log_->Cut(std::nullopt));
  TF_TRY(Write(everything));
  current_ = highest_;
  appended_bytes_ = 0;
  return {};
}

Status VoteLog::Append(const VoteRecord& addition) {
  const IoPurposeScope purpose(IoPurpose::kMarker);
  const std::uint64_t before = log_->flushed_position();
  TF_TRY(Write(addition));
  appended_bytes_ += std::max(log_->flushed_position() - before, BytesOfBlocks(addition));
  return {};
}

bool VoteLog::TakeLoss() {
  if (current_ == 0) return false;
  const Result<std::vector<std::string>> files = ListFiles(disk_, OptionsOf(current_).directory);
  if (!files.ok() || !files->empty()) return false;
  current_ = 0;
  return true;
}

Status VoteLog::RemoveBelow(std::uint64_t generation) const {
  const IoPurposeScope purpose(IoPurpose::kPruning);
  return RemoveAllBut(generation, std::numeric_limits<std::uint64_t>::max());
}

LogOptions VoteLog::OptionsOf(std::uint64_t generation) const {
  // The store's name is in every checksum, so no generation can read another's old sectors.
  return {.directory = JoinPath(directory_, std::to_string(generation)),
          .ledger = ledger_,
          .store = fmt::format("votes-{}", generation),
          .segment_bytes = kSegmentBytes,
          .open_files = 2};
}

Result<std::vector<std::uint64_t>> VoteLog::ListGenerations() const {
  std::vector<std::uint64_t> generations;
  const Result<std::vector<std::string>> names = disk_.List(directory_);
  if (names.status().code() == Code::kNotFound) return generations;
  TF_TRY(names.status());
  for (const std::string& name : *names) {
    if (std::uint64_t number = 0; absl::SimpleAtoi(name, &number)) generations.push_back(number);
  }
  std::ranges::sort(generations);
  return generations;
}

Status VoteLog::RemoveAllBut(std::uint64_t lowest_kept, std::uint64_t highest_kept) const {
  TF_ASSIGN(const std::vector<std::uint64_t> generations, ListGenerations());
  for (const std::uint64_t generation : generations) {
    if (generation < lowest_kept || generation > highest_kept) {
      TF_TRY(RemoveLog(disk_, OptionsOf(generation).directory));
    }
  }
  return {};
}

Status VoteLog::Write(const VoteRecord& record) {
  // Two copies of blocks that compress well take about as much memory as one that is plain.
  const std::uint64_t shared_bytes = std::max(kSharedSyncBytes, BytesOfBlocks(record) * 5 / 8);
  std::string payload;
  for (std::uint64_t copy = 1; copy <= kVoteRecordCopies; ++copy) {
    const Version frame = std::exchange(next_frame_, Next(next_frame_));
    if (payload.empty()) payload = EncodeVoteRecord(record);
    if (copy < kVoteRecordCopies && payload.size() <= shared_bytes) {
      log_->Stage(frame, payload);
      continue;
    }
    log_->Stage(frame, std::exchange(payload, {}));
    TF_TRY(log_->Flush(frame));
    log_->Release(frame);
  }
  return {};
}

}  // namespace tallyfold::replica
