#pragma once

// What the files of a shard's base are called, and where they are.
//
//   base_VERSION-PLACE-SERIAL, base_index_VERSION-PLACE-SERIAL
//
// PLACE is 1 for the whole shard, 2 and 3 for its halves, and so on to 127. Formats 1 to 4 had one
// pair for the whole shard, whose names end with the version.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "disk/parity.h"
#include "stores/paged/format/files.h"
#include "stores/paged/format/place.h"
#include "stores/state.h"

namespace tallyfold::paged {

// No file is of a smaller place than the first tier's, whose nodes the log and the marks both keep.
inline constexpr std::size_t kDeepestBaseFile = kShardBits + kTierLevels;

struct BaseName {
  Version version{};
  Place place;
  // Where files overlap, the highest counts. It is 0 for formats 1 to 4.
  std::uint64_t serial = 0;

  bool is_of_earlier_format() const { return serial == 0; }
  friend bool operator==(const BaseName&, const BaseName&) = default;
};

// Any thread may call it.
class BaseFolder {
 public:
  enum class Kind : std::uint8_t { kData, kIndex };

  struct Options {
    Disk* disk = nullptr;
    std::string directory;
    std::string owner;  // Names the ledger and the shard. Every checksum is bound to it.
    Place shard;
    std::uint64_t file_bytes = 0;  // A larger base is divided.
    // If it is set, a sector that parity has mended is written back, and this hears of the file.
    std::function<void(const std::string& path)> on_mended;
  };
  explicit BaseFolder(Options options) : options_(std::move(options)) {}

  const Options& options() const { return options_; }
  Disk& disk() const { return *options_.disk; }
  std::string PathOf(Kind kind, const BaseName& name) const;
  // Of the run at this offset of a file.
  parity::RunIdentity IdentityOf(Kind kind, const BaseName& name, std::uint64_t offset) const;
  // For the seals of formats 1 to 4.
  FileFamily EarlierFamily(Kind kind) const;

  // Highest first. A missing directory holds none.
  Result<std::vector<BaseName>> List(Kind kind) const;
  // One that no file has.
  Result<std::uint64_t> NextSerial() const;
  // The depth of the files for keys that take `bytes` in `tops` of the hashes.
  std::size_t DepthFor(std::uint64_t bytes, double tops) const;

  Status SyncNames() const { return disk().SyncDirectory(options_.directory); }
  using NameTest = std::function<bool(const BaseName&)>;
  // These are durable, and take half-written files too.
  Status RemoveIndexes() const;
  Status RemoveAllBut(const NameTest& stays) const;
  Status RemoveAll() const;

 private:
  Result<std::vector<std::string>> Names() const;
  // The paths of the drafts, and of the files that do not stay.
  std::vector<std::string> Doomed(std::span<const std::string> names, Kind kind,
                                  const NameTest& stays) const;
  Status Remove(std::span<const std::string> paths) const;

  Options options_;
};

// Of either kind, or of a draft.
bool IsBaseFileName(std::string_view name);

}  // namespace tallyfold::paged
