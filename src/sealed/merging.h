#pragma once

// Each of these writes one file in place of consecutive ones, which are oldest first, and proves it
// as in sealing.h. Any thread may call them.
//
//   the inputs have     tables                      records and marks
//   sums that are kept  are read once               are copied as they are stored, and the copy
//   must (proved_sums.h)                                 read back with the same sum none are read
//   twice, and apart   are hashed afresh

#include <cstdint>
#include <span>
#include <vector>

#include "sealed/workshop.h"

namespace tallyfold::sealed {

Result<ListedFile> Merge(const Workshop& workshop, std::span<const Table* const> tables);
Result<ListedFile> Merge(const Workshop& workshop, std::span<const Records* const> files);
Result<ListedFile> MergeListed(const Workshop& workshop, std::span<const ListedFile> files);

// Each group is of another shard. The rest is as for WriteMarks.
Result<std::vector<ListedFile>> MergeMarks(const Workshop& workshop,
                                           std::span<const std::span<const ListedFile>> groups,
                                           Version floor, const RootSource& roots,
                                           std::uint64_t memory_bytes = 0);

}  // namespace tallyfold::sealed
