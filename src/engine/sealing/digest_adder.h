#pragma once

// The sealer's step that proves each table that has no digest in the catalog (table_proofs.h), and
// lists it with one. A table of release 0.4.0 has no room for the hashes, and is copied.

#include <map>

#include "engine/sealing/mender.h"

namespace tallyfold {

// For the sealer's thread.
class DigestAdder {
 public:
  DigestAdder(StoreSet& stores, const sealed::Workshop& workshop, Publisher& publisher,
              Mender::RoomCheck has_room, Mender::Runner run);

  // Takes the newest such tables, since most statements need no others. Says whether there were
  // any. Those that must wait are tried again later, and hold no others back.
  Result<bool> Step(const Part& part);

 private:
  sealed::Catalog Current() const { return *stores_.sealed().catalog().Pin(); }
  // The table or a ".new" copy. It has no digest if a copy is needed and cannot be made.
  Result<sealed::ListedFile> WithDigest(const TableProofs::Claim& claim, bool has_room);

  const Site& site_;
  StoreSet& stores_;
  const sealed::Workshop& workshop_;
  Publisher& publisher_;
  const Mender::RoomCheck has_room_;
  const Mender::Runner run_;
  std::map<sealed::Identity, Time> retry_at_;
};

}  // namespace tallyfold
