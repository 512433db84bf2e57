#pragma once

// Pure functions that prove a source's answer against a trusted header. Each also checks that it
// is the answer to what was asked. Whatever fails is kCorrupt.

#include "sync/source.h"

namespace tallyfold {

// That `header` is version `version` of the anchor's history.
Status CheckAnchored(const Header& header, Version version, const AnchorPath& path,
                     const Header& anchor);

Status CheckSnapshotHead(const SnapshotHead& head, Version version, const Header& anchor);
Status CheckRecords(const AnchoredRecords& records, Version version, const Header& anchor);
Status CheckHistory(const HistoryBatch& batch, const HistoryRequest& request, const Header& anchor);

// Rule S1. The chunk must be the leftmost subtree of its size under `asked`, or else hold it.
Status CheckChunk(const Chunk& chunk, const Prefix& asked, const Header& header);

// Whether `inner` is `outer` or lies under it.
inline bool Covers(const Prefix& outer, const Prefix& inner) {
  return outer.length <= inner.length && outer.Contains(inner.bits);
}

}  // namespace tallyfold
