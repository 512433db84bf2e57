#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <string>
#include <string_view>

#include "node/host/local_files.h"

namespace tallyfold {

// Room on a disk for what does not fit in memory. The file is made at the first write, and has no
// name, so it goes with its process. Any thread may call it.
class ScratchFile {
 public:
  struct Piece {
    std::uint64_t offset = 0;
    std::uint32_t bytes = 0;
    std::uint32_t checksum = 0;
  };

  // An empty directory means the system's temporary one.
  explicit ScratchFile(Path directory = {}) : directory_(std::move(directory)) {}
  ~ScratchFile();

  Result<Piece> Write(std::string_view bytes);
  Result<std::string> Read(const Piece& piece) const;
  // Gives the space back, where the file system can.
  void Free(const Piece& piece) const;

 private:
  Result<std::uint64_t> Reserve(std::size_t bytes);
  Status Failure() const;

  const Path directory_;
  std::mutex mutex_;
  int descriptor_ = -1;    // Set under mutex_, before any piece exists.
  std::uint64_t end_ = 0;  // Guarded by mutex_.
};

// A Spill of rpc/memory/read_room.h. It is kDiskFull unless it leaves most of the free space.
Result<std::function<Result<std::string>()>> SpillInto(const Path& directory,
                                                       std::string_view bytes,
                                                       std::size_t piece_bytes);

}  // namespace tallyfold
