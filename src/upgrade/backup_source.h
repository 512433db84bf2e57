#pragma once

// Lets a backup of a stopped node read the archives that it has not imported, since that is the way
// to save one that cannot be.

#include <memory>
#include <optional>

#include "sync/reply_room.h"
#include "sync/source.h"

namespace tallyfold {

// Gives a source with the versions of `own`, which reads the directory of these options, and of
// each archive there that has a header in common with it. It leaves out any that cannot be opened,
// and gives nothing that only filling in and repairs ask for.
std::unique_ptr<Source> WithArchives(std::unique_ptr<Source> own, const EngineOptions& options,
                                     Disk& disk, Runtime& runtime,
                                     std::optional<ReplyRoom> room = std::nullopt);

}  // namespace tallyfold
