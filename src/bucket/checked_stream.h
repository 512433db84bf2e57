#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "disk/checked_pieces.h"
#include "sync/backup/store.h"

namespace tallyfold::bucket {

// Takes a backup's file as the network gives it, and visits it as Store::Read does. For one thread.
class CheckedStream {
 public:
  explicit CheckedStream(const backup::PieceVisitor& visit) : visit_(visit) {}

  // False once there is more than the file's size, which the first call sets.
  bool Add(std::string_view bytes, std::uint64_t file_bytes);
  Status Finish(std::string_view path);

 private:
  void VisitPiece();

  const backup::PieceVisitor& visit_;
  std::optional<std::uint64_t> file_bytes_;
  std::uint64_t added_bytes_ = 0;
  std::string piece_;
  std::optional<std::uint64_t> seal_;
  RunningChecksum sum_;
};

}  // namespace tallyfold::bucket
