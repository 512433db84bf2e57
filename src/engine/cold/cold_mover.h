#pragma once

// Moves old sealed files to the cold folder, by the four steps of every change (publisher.h). The
// sealer's thread plans a round and publishes its outcome. The round itself has a thread of its
// own, so sealing never waits for the cold volume.
//
//   crash during                  the next round
//   copying or comparing          removes the draft, and the hot file is still listed
//   the marker's write            takes either catalog
//   stamping or renaming          finishes them, and reads the cold file back again
//   deleting the hot file         reads the cold file back again, and deletes the hot one

#include <atomic>
#include <memory>
#include <set>

#include "engine/cold/cold_folder.h"
#include "engine/sealing/publisher.h"

namespace tallyfold {

// For the sealer's thread.
class ColdMover {
 public:
  ColdMover(StoreSet& stores, Gate& gate, Publisher& publisher);
  // Cuts short the round that is under way, even if the volume hangs.
  ~ColdMover();

  // Publishes a round that has ended, and starts another if there is work for it.
  Status Step(const sealed::MergeLimits& limits);

 private:
  struct Move {
    sealed::ListedFile hot;
    sealed::ListedFile cold;
  };
  struct Round {
    sealed::Catalog catalog;  // A copy, since a pin would keep retired files from being deleted.
    std::set<sealed::Identity> to_delete;
    std::vector<Move> to_confirm;  // Published, with the hot file still there.
    std::vector<sealed::ListedFile> to_copy;
    bool only_looks = false;  // So that an absent volume is reported before anyone needs it.
    // A move of no files, which shuts out the copies of the data directory that lack its commits.
    bool claims = false;
    std::set<sealed::Identity> to_claim_for;  // Retired, and deleted only after such a move.

    std::optional<sealed::ColdFolder> new_folder;
    std::vector<sealed::Identity> released;  // For Publisher::Release.
    std::vector<Move> copied;
    std::vector<sealed::ListedFile> missing;
    Status status;
  };

  bool NeedsFolder(const sealed::Catalog& catalog) const;
  Round Plan(sealed::MergeLimits limits) const;
  Status Conclude(const Round& round);
  // These run on the round's thread.
  Status Work(Round& round);
  Status Look(Round& round);
  Status CheckArrived(const sealed::Catalog& catalog, const std::string& new_path);
  Result<sealed::ColdFolder> FindFolder(const sealed::Catalog& catalog);
  Result<sealed::ListedFile> Copy(const sealed::ListedFile& hot, const std::string& folder);

  const Site& site_;
  StoreSet& stores_;
  SealedFiles& files_;
  Gate& gate_;
  Publisher& publisher_;
  std::atomic<bool> stopping_ = false;
  const std::unique_ptr<Disk> disk_;
  bool is_tidy_ = false;
  Time retry_at_{};
  Time look_at_{};
  Time claim_at_{};
  Version claimed_for_ = stores_.opened_at().version();
  std::set<sealed::Identity> claimed_files_;  // Those that the last move was made for.
  std::set<sealed::Identity> compared_;       // The cold files that the last round copied.

  ColdOwner owner_ = ColdOwner::kUnknown;  // For the rounds' threads.
  Round round_;                            // The thread's, until it has ended.
  std::atomic<bool> has_ended_ = false;
  std::unique_ptr<Thread> thread_;
};

}  // namespace tallyfold
