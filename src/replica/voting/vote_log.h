#pragma once

// What a validator has promised, made durable before it says so (A2, A3).
//
// The log lives in numbered generations. A generation's first record holds everything, and each
// later record adds to it. A new generation is written to trim the log, after any error, and at
// every start, since records that read back may be only in the cache. The old ones go afterwards.
//
// A damaged frame at the end of a log looks like a torn one, on which nothing was promised. So each
// record is written as two equal frames, and either will do.
//
//   crash during                recovery reads
//   a later record              the records before it, or it too: nothing was promised on it
//   a new generation's first    the old generation, or the new one, which holds all of it
//   removing old generations    the new one

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "log/log.h"
#include "protocol/certificate.h"
#include "protocol/origins.h"
#include "protocol/seats.h"
#include "settlement/block.h"

namespace tallyfold::replica {

inline constexpr std::uint64_t kVoteRecordCopies = 2;

struct VoteRecord {
  struct Voted {
    Term term{};
    BlockPointer block;
  };

  Term term{};
  // The log was missing or damaged, and the validator has neither healed nor had a permit (A9).
  bool blank = false;
  std::optional<Committed> committed;  // Its marker was durable before this record was made.
  std::map<Version, Voted> voted;      // Above `committed`: the vote of the highest term.
  // No promise, but it outlives a restart of every member only here.
  OriginFacts origins;
  Seats seats;
  // How far the pin had got before this log's era, which overrides no pin beyond that (A13). Only
  // the term's era is compared. The term is above 0 once the validator has had a pin.
  Term pinned_term{};
  Version pinned_version{};
  Epoch epoch{};    // Of its term and its seats.
  PublicKey owner;  // Only after epoch 0, since a node may then come back with another key.
  bool predates_pins = false;  // Only reading sets this, for a release that kept no pin.

  // Raises `committed`, and drops the votes that it covers.
  void Commit(const Committed& newer);
  void Merge(const VoteRecord& later);
};

std::string EncodeVoteRecord(const VoteRecord& record);
// Also reads what earlier releases wrote. A later release's record is kNewerFormat.
Result<VoteRecord> DecodeVoteRecord(std::string_view bytes);

// One thread at a time may call it, while the data directory is locked.
class VoteLog {
 public:
  VoteLog(Disk& disk, const std::string& data_directory, const Hash& ledger);

  // Writes nothing. A log that is missing or unreadable gives a record that is `blank`. The votes
  // that a durable marker at `marked` covers are left out, since they may not fit in memory.
  Result<VoteRecord> Recover(CommitPoint marked = {});
  // Starts a new generation. It must come after Recover, and after any error, before Append does.
  Status Replace(const VoteRecord& everything);
  Status Append(const VoteRecord& addition);
  // After an error: whether the files that it last wrote have been removed. It says so only once.
  bool TakeLoss();
  // Takes a value that generation() has had. It may run on another thread, beside the rest.
  Status RemoveBelow(std::uint64_t generation) const;

  std::uint64_t generation() const { return current_; }
  // What Append has added since the last Replace: on the disk, or for Recover to expand if that is
  // more.
  std::uint64_t appended_bytes() const { return appended_bytes_; }

 private:
  LogOptions OptionsOf(std::uint64_t generation) const;
  Result<std::vector<std::uint64_t>> ListGenerations() const;
  Status RemoveAllBut(std::uint64_t lowest_kept, std::uint64_t highest_kept) const;
  Status Write(const VoteRecord& record);

  Disk& disk_;
  const std::string directory_;
  const Hash ledger_;
  std::optional<FileId> data_directory_;  // The one that Recover read.
  std::uint64_t current_ = 0;             // The newest generation whose first record is whole.
  std::uint64_t highest_ = 0;             // Numbers are never used twice.
  std::unique_ptr<Log> log_;
  Version next_frame_{};
  std::uint64_t appended_bytes_ = 0;
};

}  // namespace tallyfold::replica
