#pragma once

// Fills the gaps in a live engine's history, oldest version first, while the engine commits.
//
//   F1  Every answer is proved against the header that follows the gap before any of it is used,
//       so a source that lies or dies costs one request.
//   F2  Nothing is executed, and no source's bytes are stored: the engine seals the versions anew.
//   F3  Each step is published in the catalog, so the next call resumes after the last step.
//   H4  It leaves commits a tenth of the space that the ledger can use, or room for the state to
//       double if that is more. Where the history does not fit beside that, it ends with kDiskFull.

#include "sync/session.h"
#include "tallyfold/engine.h"

namespace tallyfold {

struct FillOptions {
  // An engine that prunes otherwise fills only the gaps above the oldest version that it holds.
  // With this it fills its whole window.
  bool despite_retention = false;
  // It starts no range below this version.
  Version from{};
  // The size of the history that an operator has dropped. It starts no range unless a quarter more
  // than that would fit.
  std::uint64_t dropped_bytes = 0;
  // The most that it borrows to decode one transaction, which is not proved until then.
  std::uint64_t largest_loan_bytes = 1 << 30;
  // Also of the versions that it held before.
  bool fetches_missing_marks = true;
};

// Success means that there is nothing more to do with these sources: no gap is left that the
// engine would retain, or no source holds any of it. After an error, call it again later. It must
// have returned before the engine discards its stores or begins a restore.
Status FillHistory(SyncSession& session, Engine& engine, FillOptions options = {});

// The same for two or more versions of one gap, counting those that bound it. It is for a source
// that has lost the others.
Status FillSpan(SyncSession& session, Engine& engine, VersionSpan span);

}  // namespace tallyfold
