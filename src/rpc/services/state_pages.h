#pragma once

// The whole state at one version, a page at a time. A page is every entry under one prefix of the
// keys' hashes, with the path that proves that none is missing. Any thread may call these.

#include <optional>
#include <set>

#include "rpc/memory/read_room.h"
#include "settlement/orphan_holds.h"
#include "tallyfold/engine.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

// Fills in all but the confirmation. It runs within the claim's Build.
Status AnswerStatePage(const Snapshot& snapshot, const v1::GetStatePageRequest& request,
                       ReadRoom::Claim& claim, v1::GetStatePageReply& reply);

// Adds which of the page's holds may be orphans.
void MarkOrphans(const OrphanHolds& orphans, v1::GetStatePageReply& reply);

struct StatePage {
  EntryList entries;
  std::optional<Hash> next;       // The first hash beyond the page, unless it is the last.
  std::set<std::size_t> orphans;  // Indexes of holds, by the node's word.
};

// kCorrupt unless the reply is the whole of a page that covers the hash `from`, under a trusted
// root.
Result<StatePage> CheckStatePage(const Hash& state_root, const Hash& from,
                                 const v1::GetStatePageReply& reply);

}  // namespace tallyfold
