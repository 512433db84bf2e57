#pragma once

// No root commits to a key's list of changes, so only its digest in the catalog vouches for a
// table. Release 0.4.0 kept none, and they are lost with the catalog. Such a table is proved
// against the records before any of its changes is listed, and the sealer then gives it a digest.
// Its writes up to the floor need no proof, since the floor's root vouches for them.

#include <map>
#include <mutex>
#include <span>

#include "engine/repair/lost_files.h"
#include "sealed/sealing.h"

namespace tallyfold {

bool NeedsProof(const sealed::ListedFile& file, Version floor);

// What this process has learnt of such tables. Any thread may call it.
class TableProofs {
 public:
  explicit TableProofs(LostFiles& lost_files) : lost_files_(lost_files) {}

  // The writes of one of a part's tables, above the floor and up to one of its versions.
  struct Claim {
    const sealed::Catalog& part;
    const sealed::ListedFile& table;
    Version floor{};
    Version last = table.description.last;
  };
  bool IsProved(const Claim& claim) const;
  // The files that a proof reads: those of the table's versions, up to the first gap or lost one.
  std::span<const sealed::ListedFile> RecordsFor(const Claim& claim) const;
  // The last version of those files, or else the floor. No claim beyond it can be proved.
  Version EndOfRecords(const Claim& claim) const;
  // One reading of the records serves every table that they cover. A table that they deny is noted
  // as lost.
  Status Prove(const sealed::Workshop& workshop, const Claim& claim);
  // The same for a claim on all of a table, but `file` is read in its place.
  Status ProveAs(const sealed::Workshop& workshop, const Claim& claim,
                 const sealed::ListedFile& file);

 private:
  struct Expected {
    sealed::WriteSum sum;
    Version after{};
    Version last{};
    bool is_met = false;

    bool Covers(Version floor, Version version) const { return after <= floor && version <= last; }
  };
  Result<Expected> ExpectedFor(const sealed::Workshop& workshop, const Claim& claim);

  LostFiles& lost_files_;
  mutable std::mutex mutex_;  // Guards the rest.
  std::map<sealed::Identity, Expected> expected_;
};

}  // namespace tallyfold
