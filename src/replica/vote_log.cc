#include "replica/vote_log.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold::replica {
namespace {

constexpr std::uint64_t kSegmentBytes = std::uint64_t{64} << 20;

}  // namespace

void VoteRecord::Commit(const Committed& newer) {
  if (committed && committed->header.version >= newer.header.version) return;
  committed = newer;
  voted.erase(voted.begin(), voted.upper_bound(newer.header.version));
}

void VoteRecord::Merge(const VoteRecord& later) {
  term = std::max(term, later.term);
  lost = later.lost;
  for (const auto& [version, vote] : later.voted) voted[version] = vote;
  if (later.committed) Commit(*later.committed);
}

std::string EncodeVoteRecord(const VoteRecord& record) {
  std::string out;
  PutVarint(out, Number(record.term));
  PutByte(out, record.lost);
  PutByte(out, record.committed.has_value());
  if (record.committed) {
    PutHeader(out, record.committed->header);
    PutBytes(out, record.committed->certificate);
  }
  PutVarint(out, record.voted.size());
  for (const auto& [version, vote] : record.voted) {
    PutVarint(out, Number(vote.term));
    PutBlock(out, *vote.block);
  }
  return out;
}

Result<VoteRecord> DecodeVoteRecord(std::string_view bytes) {
  Reader reader(bytes);
  VoteRecord record{Term{reader.ReadVarint()}, reader.ReadBool()};
  if (reader.ReadBool()) record.committed = {ReadHeader(reader), std::string(reader.ReadBytes())};
  for (std::size_t left = reader.ReadCount(); left > 0 && reader.ok(); --left) {
    const VoteRecord::Voted vote{Term{reader.ReadVarint()}, ReadBlock(reader)};
    if (!record.voted.empty() && record.voted.rbegin()->first >= vote.block->version) reader.Fail();
    record.voted[vote.block->version] = vote;
  }
  TF_TRY(reader.Finish("a vote log's frame"));
  return record;
}

VoteLog::VoteLog(Disk& disk, const std::string& data_directory, const Hash& ledger)
    : disk_(disk), directory_(JoinPath(data_directory, "votes")), ledger_(ledger) {}

Result<VoteRecord> VoteLog::Recover(CommitPoint marked) {
  TF_ASSIGN(const std::vector<std::uint64_t> generations, ListGenerations());
  if (!generations.empty()) highest_ = generations.back();
  for (std::size_t i = generations.size(); i-- > 0;) {
    TF_ASSIGN(std::optional<VoteRecord> record, ReadGeneration(generations[i], marked));
    if (!record) continue;
    current_ = generations[i];
    return *std::move(record);
  }
  return VoteRecord{.lost = true};
}

Status VoteLog::Replace(const VoteRecord& everything) {
  if (log_ == nullptr) TF_TRY(CreateDirectories(disk_, directory_));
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
  const std::uint64_t before = log_->flushed_position();
  TF_TRY(Write(addition));
  appended_bytes_ += log_->flushed_position() - before;
  return {};
}

Status VoteLog::RemoveBelow(std::uint64_t generation) const {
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

Result<std::optional<VoteRecord>> VoteLog::ReadGeneration(std::uint64_t generation,
                                                          CommitPoint marked) const {
  Log log(disk_, OptionsOf(generation));
  std::optional<VoteRecord> record;
  const Status read = [&]() -> Status {
    TF_ASSIGN(const std::optional<Progress> end, log.FindEnd(std::nullopt));
    if (!end) return {};
    // Each frame is synced before the next is written, so only the last can be torn.
    TF_ASSIGN(const bool damaged, log.HasFramePastEnd());
    for (LogScanner scanner(log, 0);;) {
      TF_ASSIGN(const std::optional<Frame> frame, scanner.Next());
      if (!frame) return damaged ? Error(Code::kCorrupt, "a frame is damaged") : Status();
      TF_ASSIGN(const VoteRecord addition, DecodeVoteRecord(frame->payload));
      if (!record) record.emplace();
      record->Merge(addition);
      if (marked) record->voted.erase(record->voted.begin(), record->voted.upper_bound(*marked));
    }
  }();
  if (read.code() == Code::kCorrupt || read.code() == Code::kPruned ||
      read.code() == Code::kMismatch) {
    if (record) record->lost = true;
  } else {
    TF_TRY(read);
  }
  return record;
}

Status VoteLog::RemoveAllBut(std::uint64_t lowest_kept, std::uint64_t highest_kept) const {
  TF_ASSIGN(const std::vector<std::uint64_t> generations, ListGenerations());
  for (const std::uint64_t generation : generations) {
    if (generation < lowest_kept || generation > highest_kept) {
      TF_TRY(RemoveAll(disk_, OptionsOf(generation).directory));
    }
  }
  return {};
}

Status VoteLog::Write(const VoteRecord& record) {
  const Version frame = std::exchange(next_frame_, Next(next_frame_));
  log_->Stage(frame, EncodeVoteRecord(record));
  TF_TRY(log_->Flush(frame));
  log_->Release(frame);
  return {};
}

}  // namespace tallyfold::replica
