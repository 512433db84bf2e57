#pragma once

// Where an engine's data is, and which of the files there are its own (H6).
//
// The folders belong to the operator, who may have mounted or linked any of them, and may keep
// other things in them. The engine knows its files by their exact names, and removes only those.
//
//   DIR/marker.0, DIR/marker.1, DIR/spare-copy, DIR/reserve
//   DIR/opening-proof, DIR/catalog-*, DIR/certificate-*
//   DIR/STORE/, or another directory's STORE/    log segments, the state's files, and sealed files
//   DIR/archive/                                 all of these again

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "engine/marker.h"

namespace tallyfold {

std::string StoreFolderOf(const EngineOptions& options, std::string_view store_name);
// Whether it names a file of the marker or of a store.
bool IsDataFileName(std::string_view name);

// These write nothing.

// An unmounted volume looks like one that has lost its data, and only the operator knows which it
// is. So this fails with kNotFound, and names the way back, if a store was put on another volume
// and its folder is not there. `found` is the directory's marker, if it has one.
Status CheckStoreFolders(const EngineOptions& options, Disk& disk,
                         const std::optional<OverallMarker>& found);
// kMismatch if the directory with this marker holds data of another identity.
Status CheckIdentity(const std::string& directory, const OverallMarker& marker,
                     const Identity& expected);
Result<bool> HoldsStoreFiles(Disk& disk, const std::string& folder);
// The names of the stores that have files.
Result<std::vector<std::string>> ListStoresWithData(const EngineOptions& options, Disk& disk);
// Whether `archive`, or one within it, has a marker or a store's files.
Result<bool> HasArchiveFiles(const EngineOptions& options, Disk& disk);
// For a directory with no marker and no data, where the engine has written nothing yet. kInvalid if
// something is there that the engine would later take for its own.
Status CheckNothingInTheWay(const EngineOptions& options, Disk& disk);
// The engine's files, the archive's included, and those of its folders that exist.
Result<std::vector<std::string>> ListEnginePaths(const EngineOptions& options, Disk& disk);

// Frees the space of the stores' unsealed files, even of those that are open.
Status EmptyStoreFiles(const EngineOptions& options, Disk& disk);

// These are durable on return, and may be repeated.

Status RemoveUnsealedFiles(const EngineOptions& options, Disk& disk);
Status RemoveUnsealedFilesIn(Disk& disk, const std::string& folder);
// For a closed engine. The marker goes last, so whatever a crash leaves is still known as its own.
Status RemoveEngineFiles(const EngineOptions& options, Disk& disk);

}  // namespace tallyfold
