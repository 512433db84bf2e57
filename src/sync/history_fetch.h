#pragma once

// Rule S4: history is fetched and proved in parallel, and handed over strictly in order.

#include <functional>
#include <optional>

#include "sync/session.h"

namespace tallyfold {

struct HistoryRange {
  Version after{};
  // The caller trusts this header. Only sources that have committed it can answer.
  Header anchor;
  // Empty goes up to the anchor.
  std::optional<Version> last;
  bool prove_each = false;
  bool with_records = false;
  // A large block is then fetched only when it is next, so that several are never held at once.
  bool large_in_turn = false;
  // The versions in each first request. If they prove too many, they come one batch a round trip.
  std::uint64_t first_span = 16;
};

// Every header in the batch, the parent's too, is proved to be in the anchor's history, and every
// block to be its header's. The last version has its path. An error ends the fetch.
using HistoryConsumer = std::function<Status(HistoryBatch)>;

// Calls `consume` on this thread, while later batches are fetched within the session's memory.
// Fails with kPruned if the sources no longer hold the versions, and with kUnavailable if none
// answers.
Status FetchHistory(SyncSession& session, const HistoryRange& range,
                    const HistoryConsumer& consume);

}  // namespace tallyfold
