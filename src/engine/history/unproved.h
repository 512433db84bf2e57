#pragma once

// Records that a discard can read but not seal, because what would prove them is lost. They may be
// the last copy, so it keeps them in files of their own (H1). Nothing serves them, and only a
// window or an operator's drop deletes them. docs/reference/formats.md has the bytes.

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "engine/site.h"
#include "log/log.h"

namespace tallyfold {

// Empty for the name of any other file.
std::optional<VersionSpan> VersionsOfUnprovedFile(std::string_view name);

// Durably copies the log's whole frames of these versions, but for those that are sealed.
Status KeepUnproved(const Site& site, std::string_view store, const Log& log, VersionSpan versions,
                    const std::function<bool(Version)>& is_sealed);

// From the oldest version that any of the files has to the newest.
Result<std::optional<VersionSpan>> FindUnproved(Disk& disk, const std::string& directory);
Status RemoveUnprovedBelow(Disk& disk, const std::string& directory, Version version);

}  // namespace tallyfold
