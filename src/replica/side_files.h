#pragma once

// The seven small files that hold a node's standing. The replica and the commands read them here.
// Where two disagree, the higher row prevails:
//
//   file                 while it is there                     if it is damaged
//   restore-in-progress  only that restore opens the stores    it counts all the same
//   halted               the node neither votes nor serves     it counts all the same
//   resync               the node discards its stores          only its name counts
//   fence                later versions of older terms are     the node learns it again
//                        void, whoever has reached them
//   given-up.N           no snapshot is taken below it         only its name counts
//   reached              no permit is given below it           none is given, and the node runs
//   permit               a blank validator may go on           the node removes it
//
// Only an operator overrides a higher row. A resync takes the place of the halt that it finds, and
// ends `given-up.N`. A restore ends `resync` and `permit`, and if it goes back, `given-up.N` and
// `reached` too.

#include "engine/directory/restore_record.h"
#include "replica/lifecycle/resync_request.h"
#include "replica/voting/permit.h"

namespace tallyfold::replica {

// Each call reads the disk, needs no lock, and writes nothing.
class SideFiles {
 public:
  SideFiles(Disk& disk, std::string directory) : disk_(disk), directory_(std::move(directory)) {}

  // kNotFound if there is none.
  Result<RestoreRecord> Restore() const;
  Result<std::optional<HaltRecord>> Halt() const;
  Result<std::optional<ResyncRequest>> Resync() const;
  // With the fence that a halt carries, here or in the `second` place for one.
  Result<FenceRecord> Fences(const std::string& second = {}) const;
  // These two are version 0 if there is none.
  Result<Version> GivenUp() const;
  Result<Version> Reached() const;
  Result<std::optional<Permit>> Permission() const;

 private:
  Disk& disk_;
  const std::string directory_;
};

}  // namespace tallyfold::replica
