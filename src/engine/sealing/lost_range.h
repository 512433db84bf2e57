#pragma once

#include <vector>

#include "engine/history/older_range.h"
#include "sealed/catalog.h"

namespace tallyfold {

// An older range's part of a catalog that was lost. It takes out of `found` the files that lead to
// the range's last header, each by the next one's parent. Whatever else the range needs is listed
// under a new identity, and so is missing, and is then made again as any lost file is. `starts` are
// snapshots that count as the range's though no header says so.
std::vector<sealed::ListedFile> TakeFilesOf(const OlderRange& range, const Hash& ledger,
                                            std::span<const sealed::ListedFile> starts,
                                            std::vector<sealed::ListedFile>& found,
                                            Runtime& runtime);

// Missing files, in that sense, for the range's records that its part of a catalog does not list.
std::vector<sealed::ListedFile> FilesForHolesIn(const OlderRange& range,
                                                const sealed::Catalog& part, Runtime& runtime);

}  // namespace tallyfold
