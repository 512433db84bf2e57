#pragma once

// What a backup's file holds under its checksum: its contents as they are, or compressed.
//
// Only a file of ordinary size is compressed. So no file takes more memory to read than that size
// or its own, whoever wrote it.

#include <cstdint>
#include <string>
#include <string_view>

#include "sync/backup/store.h"

namespace tallyfold::backup {

// A file that holds no large version has one piece, and the last block or entry that passed it.
inline constexpr std::uint64_t kOrdinaryFileBytes = 5 << 20;

// The contents themselves if they are large, or if compressing gains nothing.
std::string Compressed(std::string contents);
// Undoes that. The path is for errors.
Result<std::string> Decompressed(std::string stored, std::string_view path);

// The damage of a backup that lacks this file.
Status Missing(std::string_view path);

// As Store::Read, but a compressed file is one piece, which has its size. One that is missing is
// kCorrupt.
Status VisitContents(Store& store, const std::string& path, const PieceVisitor& visit);
// The same all at once. It does not hold a large file that fails its checksum.
Result<std::string> ReadContents(Store& store, const std::string& path);

}  // namespace tallyfold::backup
