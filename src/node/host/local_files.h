#pragma once

// Configuration, keys and other small files that people handle. Ledger data goes through Disk.

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "tallyfold/status.h"

namespace tallyfold {

using Path = std::filesystem::path;

enum class Secrecy : std::uint8_t { kPublic, kPrivate };

// The error in errno, as "cannot <action> <path>: <reason>".
Status SystemError(std::string_view action, const Path& path);

bool Exists(const Path& path);
Path AbsolutePath(const Path& path);
Status MakeDirectories(const Path& path);

// A private file is refused if anyone but its owner may use it.
Result<std::string> ReadLocalFile(const Path& path, Secrecy secrecy = Secrecy::kPublic,
                                  std::size_t max_bytes = 256 << 20);
// Durable on return. It never replaces a file: one that is there is kExists.
Status WriteNewFile(const Path& path, std::string_view contents,
                    Secrecy secrecy = Secrecy::kPublic);
// The same, but a crash leaves either the file that was there or the new one. If root calls it, the
// file gets the owner of the old one, or else of its directory.
Status ReplaceFile(const Path& path, std::string_view contents, Secrecy secrecy = Secrecy::kPublic);
// Durable on return. It makes the file if need be, with the owner that ReplaceFile would give it.
// Several processes may call it at once.
Status AppendToFile(const Path& path, std::string_view contents);

// Holds the file until the result is destroyed. kLocked if another process does.
Result<std::shared_ptr<void>> LockFile(const Path& path);

}  // namespace tallyfold
