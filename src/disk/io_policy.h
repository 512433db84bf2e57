#pragma once

// When one device's background requests may start. It does no I/O, and reads no clock.
//
//   1. Commits are only told of. Nothing here holds them up.
//   2. With no commits of late, or while one waits for the work itself, nothing is held up at all.
//   3. Otherwise a request is short, and few are in flight. Those that wait go oldest first.
//   4. While commits read, a request waits for them to end, for a time that suits its length.
//   5. As its work falls behind, a request may be longer, has more company, and waits less.
//   6. A request that has been in flight for long no longer counts, so a hung one stops no other.
//
// journal/decisions/io-scheduler.md has the measurements.

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "tallyfold/runtime.h"

namespace tallyfold {

// One thread at a time may call it. A backlog is as IoBacklog::level.
class IoPolicy {
 public:
  enum class Ticket : std::uint64_t {};

  // Commits count as going on for this long after their last call began or ended.
  static constexpr Duration kQuietTime = std::chrono::milliseconds(500);
  static constexpr Duration kLongestPatience = std::chrono::milliseconds(3);
  static constexpr Duration kHungTime = std::chrono::milliseconds(20);
  // A batch counts each of its reads as at least this long.
  static constexpr std::size_t kLeastRequestBytes = 16 << 10;

  // What long requests are cut to, which is a multiple of kLeastRequestBytes.
  static std::size_t PieceBytes(double backlog);
  // A request that is only a little longer, as sectors with their parity are, goes whole.
  static std::size_t FirstPiece(std::size_t wanted_bytes, double backlog);

  void NoteCommit(Time now) { quiet_at_ = now + kQuietTime; }
  void BeginCommitRead(Time now);
  void EndCommitRead(Time now);
  bool HasCommits(Time now) const { return now < quiet_at_; }

  Ticket Ask(Time now, std::size_t bytes, double backlog);
  // Gives the requests that start now. It is due after each Ask, End and EndCommitRead.
  std::vector<Ticket> Start(Time now);
  // When Start is due again for this waiting request, if nothing else happens first.
  Time LookAgainAt(Time now, Ticket ticket) const;
  void End(Ticket ticket) { requests_.erase(ticket); }

 private:
  struct Request {
    Time patient_until;
    std::size_t most_in_flight = 0;
    std::optional<Time> started_at;

    bool Counts(Time now) const { return started_at && now < *started_at + kHungTime; }
  };

  bool GivesWay(Time now, const Request& request) const {
    return commit_reads_ > 0 && now < request.patient_until;
  }

  std::map<Ticket, Request> requests_;  // Oldest first.
  std::uint64_t tickets_ = 0;
  std::size_t commit_reads_ = 0;
  Time quiet_at_ = Time::min();
};

}  // namespace tallyfold
