#pragma once

// Why a node halted, kept in its data directory so that it is still halted after a restart (A4).

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/certificate.h"
#include "protocol/fence.h"
#include "tallyfold/disk.h"

namespace tallyfold {

enum class HaltReason : std::uint8_t {
  kRootMismatch = 1,    // A certificate has other roots for a block that this node executed.
  kOutvoted = 2,        // More than a third voted for other roots.
  kContradicted = 3,    // A certificate contradicts a version that this node committed.
  kRecurringFault = 4,  // A fault came back after every rollback.
  kDamaged = 5,         // Stored data is unreadable or foreign, and was left untouched.
  kNeedsUpgrade = 6,    // The ledger needs something that this release lacks.
};
// A stable lower-case name, such as "root_mismatch".
std::string_view HaltReasonName(HaltReason reason);

struct HaltRecord {
  HaltReason reason = HaltReason::kRootMismatch;
  std::string message;
  std::optional<Header> own;          // What this node computed.
  std::optional<Certificate> others;  // What the others signed.
  // The fence that voids a contradicted node's commit point, in case its own file is refused (A11).
  Fence fence;
  Epoch epoch{};  // Of that fence.

  bool has_fence() const { return fence != Fence{}; }

  friend bool operator==(const HaltRecord&, const HaltRecord&) = default;
};

std::string EncodeHaltRecord(const HaltRecord& record);
Result<HaltRecord> DecodeHaltRecord(std::string_view bytes);

// These take the node's data directory. Reading is safe at any time. The others need a node that is
// not running, and a running one has Replica::ClearHalt.

std::string HaltRecordPath(const std::string& directory);
// Nothing if the node is not halted. A record that cannot be read still halts it.
Result<std::optional<HaltRecord>> ReadHaltRecord(Disk& disk, const std::string& directory);
// The same, and makes the record durable: what a killed process wrote may be only in cache.
Result<std::optional<HaltRecord>> RecoverHaltRecord(Disk& disk, const std::string& directory);
// Sets a file aside, so that the next WriteHaltRecord needs no free block or inode.
Status ReserveHaltRecord(Disk& disk, const std::string& directory, std::size_t validators);
// Whether that file is there, which shows that a node has run on the directory.
bool HasHaltReserve(Disk& disk, const std::string& directory);
// The name comes first, and halts the node by itself, so a disk that takes no data still keeps the
// halt. After a crash or an error the record may be there and unreadable. One with a fence is
// first offered whole, since its name alone would not keep that.
Status WriteHaltRecord(Disk& disk, const std::string& directory, const HaltRecord& record);
// At its next start the node checks itself against the validators' certificates, as always, and
// halts again if the cause remains. SaveFenceOfHalt must come first.
Status ClearHaltRecord(Disk& disk, const std::string& directory);

}  // namespace tallyfold
