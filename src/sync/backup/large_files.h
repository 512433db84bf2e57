#pragma once

// A backup's files are a few megabytes each, but for those that hold one large version. A checksum
// needs no memory however large the file is. A proof needs the whole version, so work that proves
// files weighs them first, and is refused before it begins. Too little memory is never damage.

#include <cstdint>
#include <string_view>

#include "sync/backup/catalog.h"

namespace tallyfold::backup {

// The size of the records of a snapshot, which begin so, and something for each transaction.
std::uint64_t WeightOfRecords(std::string_view start, std::uint64_t bytes);

// Each gives the memory that proving the heaviest of the files takes. If the context has no room
// for that, it fails with kInvalid and names the memory that would do.
Result<std::uint64_t> RoomToProve(const BackupContext& context, const Folder& folder,
                                  const HistoryFile& file);
Result<std::uint64_t> RoomToProve(const BackupContext& context, const Folder& folder);
Result<std::uint64_t> RoomToProve(const BackupContext& context, const Route& route);

// Whether so much room is needed that each freed copy must go back to the system at once. That
// doubles the processor time of all other work, so it is not done while memory is ample.
bool NeedsEagerPurging(const BackupContext& context, std::uint64_t room_bytes);

}  // namespace tallyfold::backup
