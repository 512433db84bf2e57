#pragma once

// Small jobs on files and directories, written once over any Disk.

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tallyfold/disk.h"
#include "tallyfold/status.h"

namespace tallyfold {

std::string JoinPath(std::string_view directory, std::string_view name);
std::string ParentOf(std::string_view path);
// What follows `directory` in `path`, by their spelling alone. It is empty for the directory
// itself, and there is none for a path outside it.
std::optional<std::string_view> PathBelow(std::string_view directory, std::string_view path);

// Makes the directory and any missing parents. On return its name is durable, even if an earlier
// run made it and crashed before the sync.
Status CreateDirectories(Disk& disk, const std::string& path);

// None of these removes what a link leads to, and for each a missing path is success (H6).

// Durably removes one file, or a link itself.
Status RemoveFile(Disk& disk, const std::string& path);
// Says whether a name is one that the caller gives to its files.
using NameTest = std::function<bool(std::string_view name)>;
// Durably removes the files of those names from a directory. It leaves all else, and the directory.
Status RemoveOwnFiles(Disk& disk, const std::string& directory, const NameTest& is_own);
// Durably removes a directory, unless it holds anything, or is a link or a mount point.
Status RemoveIfEmpty(Disk& disk, const std::string& directory);
// Durably removes a file, or a directory with all that it holds, whoever wrote that. It is for
// scratch space, and never for a node's data.
Status RemoveAll(Disk& disk, const std::string& path);

// The paths of the files of those names in a directory. A missing directory has none.
Result<std::vector<std::string>> ListOwnFiles(Disk& disk, const std::string& directory,
                                              const NameTest& is_own);
// The paths of all files at or under `path`, sorted. A missing path has none.
Result<std::vector<std::string>> ListFiles(Disk& disk, const std::string& path);
// Copies a file or a directory tree, durably. The disks may be the same.
Status CopyAll(Disk& from_disk, const std::string& from, Disk& to_disk, const std::string& to);

// An open file takes writes and syncs even after it has been removed, replaced or unmounted, and no
// restart would find them. This fails with kIo unless `path` still leads to the file of that id.
Status CheckStillAtPath(Disk& disk, const std::string& path, const FileId& id);

// A read that meets the end of the file is kCorrupt.
Status ReadExactly(File& file, std::uint64_t offset, std::span<char> buffer);
// What lies past the end of the file reads as zeros.
Status ReadPadded(File& file, std::uint64_t offset, std::span<char> buffer);
// Makes `to` hold the bytes of `from`, without syncing it.
Status CopyContents(File& from, File& to);

// A file's bytes as they are, with no checksum. Writing is neither atomic nor durable.
Result<std::string> ReadRawFile(Disk& disk, const std::string& path);
Status WriteRawFile(Disk& disk, const std::string& path, std::string_view bytes);

// A file that replaces another is first written as a draft, "<path>.new".
std::string DraftOf(std::string_view path);
std::string_view WithoutDraftSuffix(std::string_view path);

// Durably replaces a small file, by way of a draft that it reads back first (H6). A crash or an
// error leaves the old bytes or the new. It needs free space.
Status ReplaceFile(Disk& disk, const std::string& path, std::string_view bytes);
// The same with `contents` and a checksum.
Status WriteCheckedFile(Disk& disk, const std::string& path, std::string_view contents);
// Writes and syncs the same bytes in place, which needs no free space if the file is long enough.
// A crash or an error may leave it damaged.
Status OverwriteCheckedFile(File& file, std::string_view contents);
// kNotFound if it is missing and kCorrupt if it is damaged. After a kill or an error the name may
// be only in cache: sync the parent directory before relying on what was read.
Result<std::string> ReadCheckedFile(Disk& disk, const std::string& path);

// The checksum of everything stored: XXH3, 64 bits.
std::uint64_t Checksum(std::string_view bytes, std::uint64_t seed = 0);

}  // namespace tallyfold
