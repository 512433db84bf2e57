#pragma once

// A web server lists no folders, so a published copy has a file that names all the others. Nothing
// in it is trusted: a wrong one makes backups seem damaged, or hides them.

#include <string>
#include <string_view>
#include <vector>

#include "sync/backup/store.h"

namespace tallyfold::backup {

inline constexpr std::string_view kIndexFile = "index";

// Makes the directory's index name the files of every backup that is not under way.
Status WriteIndex(Store& store, const std::string& directory);

// Sorted, and with no path that could lead out of the directory. kCorrupt if it is malformed.
Result<std::vector<StoredFile>> DecodeIndex(std::string_view bytes);
std::string EncodeIndex(const std::vector<StoredFile>& files);

}  // namespace tallyfold::backup
