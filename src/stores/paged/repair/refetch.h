#pragma once

// Replacing a shard's base and log with its entries at the history floor, from peers.
//
// A base that is older than the floor may still serve the shard, so the new one is written beside
// it, and nothing is dropped until every entry is on the disk.
//
//   stopped                        the next try
//   while fetching                 finds the shard as it was, and fetches again
//   once the old index is removed  takes up the chunks on the disk, and needs no peer for those

#include <cstddef>

#include "stores/paged/shard.h"

namespace tallyfold::paged {

// `shard` has not resumed. On success it has, with the floor's frame staged in an empty log.
Status Refetch(Shard& shard, const StateRepair& repair);
// For a log whose horizon is above the floor. It replaces the base alone, which gets no outline.
Status RefetchBase(const Shard& shard, const StateRepair& repair);

// Narrows the part to its left end for as long as it is too large to fetch.
Result<EntryList> FetchLeftEnd(const StateRepair& repair, Version version, Place& part);

// For StackNeed::fetch_next. With `options`, their workers fetch as much ahead as their memory
// allows.
std::function<Result<EntryList>()> FetchInOrder(const Place& shard, Version version,
                                                const StateRepair& repair,
                                                const StateOptions* options = nullptr);

// A shard is fetched from left to right. This is the part after one that held so many bytes.
Place NextPartToFetch(const Place& fetched, std::size_t bytes);

// The entries of a range of one shard.
Result<EntryList> FetchRange(const StateRepair& repair, Version version, TopRange range);

// Opens the base of a shard that has not resumed, and makes all of it read. It fetches only what
// parity cannot give, and never a whole base.
Status MendBase(Shard& shard, const StateRepair& repair);

}  // namespace tallyfold::paged
