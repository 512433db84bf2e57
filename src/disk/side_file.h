#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "base/coding.h"
#include "tallyfold/disk.h"

namespace tallyfold {

// A small file beside a node's stores: a format byte, its fields and a checksum. It is replaced
// whole, so a crash leaves the old fields or the new. One thread at a time may use a path.
class SideFile {
 public:
  // `format` is the one that this release writes, and the newest that it reads.
  SideFile(Disk& disk, std::string path, std::uint8_t format)
      : disk_(disk), path_(std::move(path)), format_(format) {}

  const std::string& path() const { return path_; }

  // Gives `read` the fields and their format, or returns false if there is no file. It is
  // kNewerFormat for a later release's, and kCorrupt if it is damaged or `read` leaves any byte.
  Result<bool> Read(const std::function<void(Reader& fields, std::uint8_t format)>& read) const;
  // These two are durable on return.
  Status Write(std::string_view fields) const;
  Status Remove() const;

 private:
  Disk& disk_;
  const std::string path_;
  const std::uint8_t format_;
};

}  // namespace tallyfold
