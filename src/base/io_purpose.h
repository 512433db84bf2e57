#pragma once

// Why a thread is using the disk. A commit, the sealer and the scrub read the same open files
// through the same code, so the purpose belongs to the work, and to neither a file nor a call.
//
// Whatever begins a kind of work opens a scope, and a disk asks for the purpose of each call that
// it gets. A WorkerPool carries it to the workers of a loop. A new thread starts with kOther.

#include <array>
#include <cstdint>
#include <string_view>

namespace tallyfold {

enum class IoPurpose : std::uint8_t {
  kOther,  // Such as recovery, and the reads of clients, peers and backups.
  // A commit waits for these.
  kCommitRead,
  kLog,     // The logs of the 22 stores.
  kMarker,  // The vote log, the overall marker and the pin.
  // A commit waits for these only once they are far behind.
  kCheckpoint,
  kSealing,
  kMerging,  // Of sealed files, with the sealer's other long work.
  kPruning,  // With the deleting of logs that have been sealed.
  kScrub,
  kWarming,
};

// Indexed by IoPurpose.
inline constexpr auto kIoPurposeNames = std::to_array<std::string_view>(
    {"other", "commit_reads", "logs", "votes_marker_pin", "checkpoints", "sealing", "merging",
     "pruning", "scrub", "warming"});
static_assert(kIoPurposeNames.size() == static_cast<std::size_t>(IoPurpose::kWarming) + 1);

IoPurpose CurrentIoPurpose();

// Sets the calling thread's purpose for as long as it exists. The innermost scope counts.
class IoPurposeScope {
 public:
  explicit IoPurposeScope(IoPurpose purpose);
  IoPurposeScope(const IoPurposeScope&) = delete;
  IoPurposeScope& operator=(const IoPurposeScope&) = delete;
  ~IoPurposeScope();

 private:
  const IoPurpose outer_;
};

}  // namespace tallyfold
