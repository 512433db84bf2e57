#pragma once

// A member whose process and files are on this machine.

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "lab/chaos/record.h"
#include "node/config/network.h"

namespace tallyfold::chaos {

// One thread at a time may call it.
class Machine {
 public:
  // kNotFound if the member runs on another host.
  static Result<Machine> Find(const Path& cluster, const Network& network, const Member& member);

  bool running() const;
  Status Start() const;
  void Signal(int signal) const;
  // Whether the process, with all its threads, was gone in time.
  bool AwaitExit(Duration timeout) const;
  const Path& directory() const { return directory_; }
  bool has_disk() const { return !data_.empty(); }

  // The process must be down for these.
  Status EmptyDisk() const;
  Status SaveImage() const;
  Status RestoreImage() const;
  // Notes what recovery would find, and what the vote log holds.
  void NoteDisk(NoteFile& notes) const;
  // Notes whether every committed byte is whole, and the retention window that it ran with.
  void NoteVerification(NoteFile& notes) const;

  // Notes each line of the log that tells of a crash, or of damage.
  void NoteLog(NoteFile& notes) const;

 private:
  Path ImagePath() const { return directory_ / "old-image"; }

  std::string name_;
  Path directory_;
  Path data_;  // Empty on a stub.
  Path cold_;  // Empty if it has no cold volume.
  std::optional<std::uint64_t> retained_versions_;
  Hash ledger_;
};

// By the member's place in the network. Those on other hosts are left out.
using Machines = std::map<std::size_t, Machine>;

}  // namespace tallyfold::chaos
