#pragma once

// The stamp of a placed folder: which data directory uses it, and how far that has committed (H7).
//
//   FOLDER/stamp.0, FOLDER/stamp.1   its two copies, which are overwritten in place
//   FOLDER/owner                     only a format number, which 0.3.1 and 0.3.2 refuse
//
// A write goes first to the copy that is in doubt, and syncs it. It then goes to the other, which
// is left unsynced and so is the next one in doubt. That costs one sync, a torn write never leaves
// less than the stamp before it, and one damaged copy loses nothing. Each write of a copy has a
// higher sequence number than any before it, so the one in doubt is the invalid or the higher one.

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "log/progress.h"
#include "tallyfold/disk.h"

namespace tallyfold {

struct Stamp {
  enum class Kind : std::uint8_t {
    kCommitted,
    kReleased,  // A discard has begun, so nothing in the folder is needed.
    kUnknown,   // Never written. An earlier release may have committed beyond its progress.
  };

  Kind kind = Kind::kCommitted;
  std::string directory;
  std::optional<Progress> progress;  // The store's, if the directory has a commit point.
  bool mounted = false;              // The stamp is on a volume, and not under its mount point.

  // Sealing and pruning delete files at an unchanged progress. `digest` stands for the marker's
  // catalog, floor and horizons, which it has had in both copies since that sequence number.
  struct Layout {
    std::uint64_t digest = 0;
    std::uint64_t since = 0;  // Zero if it is not known.

    friend bool operator==(const Layout&, const Layout&) = default;
  };
  Layout layout;

  friend bool operator==(const Stamp&, const Stamp&) = default;
};

// One thread at a time may call it.
class StampFiles {
 public:
  // Takes no notice of what the folder holds, which is then overwritten.
  StampFiles(Disk& disk, std::string folder) : disk_(&disk), folder_(std::move(folder)) {}
  // Writes nothing. Fails if a copy is of a newer format, or if an I/O error may hide the stamp.
  static Result<StampFiles> Read(Disk& disk, const std::string& folder);
  // Cheaper than Read, for a folder that is not placed.
  static bool Exist(Disk& disk, const std::string& folder);
  // Durably removes the files from a folder that is no longer placed, if it has any.
  static Status Remove(Disk& disk, const std::string& folder);

  // The last one written, or else the higher valid copy, or else what an earlier release left.
  const std::optional<Stamp>& stamp() const { return stamp_; }
  // Whether that is of this release.
  bool written() const { return sequence_ > 0; }

  // Durable on return, and free if it changes nothing. It may be tried again after an error.
  Status Write(const Stamp& stamp);
  // For a volume that has no room for a Write. Leaves no stamp, unless one durably has `progress`.
  Status WithdrawUnlessAt(const std::optional<Progress>& progress);

 private:
  Status WriteCopy(std::size_t copy, const Stamp& stamp, bool sync);
  Status Fence();

  Disk* disk_;
  std::string folder_;
  std::optional<Stamp> stamp_;
  bool durable_ = false;  // Whichever copy survives has `stamp_`.
  bool fenced_ = false;
  bool has_earlier_format_ = false;
  std::size_t in_doubt_ = 0;
  std::uint64_t sequence_ = 0;
  std::array<std::unique_ptr<File>, 2> files_;
};

}  // namespace tallyfold
