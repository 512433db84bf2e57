#pragma once

// The sealer's step that puts lost files back while commits go on (H2). It makes tables and
// snapshots itself (repair/remake.h), and publishes the records that the host has fetched. A file
// that the logs can still replace is simply given up, and so sealed again.

#include <functional>
#include <map>

#include "engine/sealing/pace.h"
#include "engine/sealing/publisher.h"

namespace tallyfold {

// For the sealer's thread.
class Mender {
 public:
  using RoomCheck = std::function<Result<bool>(std::uint64_t more_bytes)>;
  // Runs long work on another thread. Meanwhile it seals, calls Mend, and drops none of the inputs.
  using Runner = std::function<Status(std::span<const sealed::ListedFile> inputs,
                                      const std::function<Status()>&)>;
  Mender(StoreSet& stores, Gate& gate, const sealed::Workshop& workshop, Publisher& publisher,
         BackgroundPace& pace, RoomCheck has_room, Runner run);

  // Checks one suspect and deals with one lost file, and says whether there was any. While
  // one file is being made again, it begins no other.
  Result<bool> Mend(std::uint64_t memory_bytes);

 private:
  sealed::Catalog Current() const { return *stores_.sealed().catalog().Pin(); }
  Result<sealed::ListedFile> Remake(const sealed::Catalog& catalog, const sealed::ListedFile& file,
                                    std::uint64_t memory_bytes);
  Result<bool> IsWhole(const sealed::ListedFile& file);
  bool CheckSuspect();
  Result<bool> MendAny(std::uint64_t memory_bytes);
  Result<bool> MendFile(const sealed::ListedFile& file, std::uint64_t memory_bytes);
  Result<bool> TakeOffer(const sealed::ListedFile& lost, const sealed::ListedFile& offered);
  sealed::CatalogChange Taking(const sealed::Catalog& catalog, const sealed::ListedFile& lost,
                               const sealed::ListedFile& offered) const;
  // The first version that a file in this one's place must hold, if this one does.
  Version NeededFrom(const sealed::Catalog& part, const sealed::ListedFile& file) const;
  void Warn(const Status& trouble);
  Status AskForBase(std::size_t shard);
  Status CheckForGaps();
  Status ListHoles();
  Result<bool> Publish(const sealed::CatalogChange& change);

  const Site& site_;
  StoreSet& stores_;
  Gate& gate_;
  const sealed::Workshop& workshop_;
  Publisher& publisher_;
  BackgroundPace& pace_;
  const RoomCheck has_room_;
  const Runner run_;
  std::string last_warning_;
  Time save_at_{};
  Time list_holes_at_{};
  bool has_checked_for_gaps_ = false;
  bool is_remaking_ = false;
  std::map<sealed::Identity, Time> retry_at_;  // Of the files that could not be made again.
};

}  // namespace tallyfold
