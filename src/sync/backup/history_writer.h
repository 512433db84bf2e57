#pragma once

// Turns proved history into a backup's files.

#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "sync/backup/parts.h"
#include "sync/session.h"

namespace tallyfold::backup {

// For a packed backup it gathers versions into files of a piece each, and writes as many at once as
// suit the store and the session. So a kill may leave gaps between the files. For one thread.
class HistoryWriter {
 public:
  HistoryWriter(const Parts& parts, SyncSession& session);
  ~HistoryWriter();

  // Each batch follows the last, until Flush.
  Status Add(HistoryBatch batch);
  // Returns once all that was added has been written.
  Status Flush();

 private:
  Status Write(const HistoryBatch& batch);
  Status SendPack();
  void WriteUntilClosed();

  const Parts& parts_;
  const std::size_t piece_bytes_;
  HistoryBatch pack_;
  std::size_t pack_bytes_ = 0;

  std::mutex mutex_;
  const std::unique_ptr<Condition> changed_;
  std::deque<HistoryBatch> waiting_;  // Guarded by mutex_.
  std::size_t unwritten_ = 0;         // Guarded by mutex_.
  Status error_;                      // Guarded by mutex_.
  bool closed_ = false;               // Guarded by mutex_.
  std::vector<std::unique_ptr<Thread>> writers_;
};

}  // namespace tallyfold::backup
