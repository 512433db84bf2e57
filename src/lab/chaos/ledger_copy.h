#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "lab/chaos/session.h"
#include "lab/chaos/workload.h"

namespace tallyfold::chaos {

// Records the stream of every version from genesis on, from one node after another. It follows
// the ledger as it grows, since the nodes may prune.
class LedgerCopy {
 public:
  LedgerCopy(Session& session, const Path& record_directory, Dice dice);
  ~LedgerCopy() { Stop(); }

  // How many versions it holds.
  std::uint64_t size() const { return next_; }
  // Whether every node pruned the next version first, so that the copy can grow no more.
  bool lost() const { return lost_; }
  // Fails if the file could not be written.
  Status Close();

 private:
  void Follow(Dice dice);
  void Stop();

  Session& session_;
  ExchangeFile file_;
  std::atomic<std::uint64_t> next_ = 0;
  std::atomic<bool> lost_ = false;
  std::atomic<bool> stopping_ = false;
  std::unique_ptr<Thread> thread_;
};

// Streams a node's own copy of a run of versions, and records the SHA-256 of each one's parts.
Status RecordDigests(Session& session, MemberIndex node, std::uint64_t first, std::uint64_t last);

}  // namespace tallyfold::chaos
