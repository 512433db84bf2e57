#pragma once

// Tools that work on an engine's directory from outside. Unless one says otherwise it writes
// nothing, takes no lock, and reads the ledger's identity and the stores' directories from the
// overall marker, so the options need only `directory`.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "tallyfold/engine.h"

namespace tallyfold {

struct Identity {
  Hash ledger;
  Hash validators;
  friend bool operator==(const Identity&, const Identity&) = default;
};

// Gives nothing if no engine has written to the directory, and kNotFound if it is missing.
Result<std::optional<Identity>> ReadIdentity(const std::string& directory, Disk& disk);

struct Inspection {
  std::optional<Identity> identity;
  std::optional<Committed> committed;
  CommitPoint floor;
  std::vector<VersionSpan> held;  // As Engine::held, with any archive that is attached.
  std::vector<VersionSpan> set_aside;
  // The lowest version in the directory's own stores, which are all that a discard deletes.
  CommitPoint floor_on_disk;
  // What recovery would do. A store that it could not bring to the commit point without peers
  // shows its last whole version, and the phase is then kDamaged.
  RecoveryReport recovery;
};

// Also works while a node is running on the directory.
Result<Inspection> InspectDirectory(const EngineOptions& options, Disk& disk, Runtime& runtime);

struct Verification {
  std::optional<Committed> committed;
  CommitPoint floor;
  std::vector<VersionSpan> held;
  std::uint64_t versions = 0;
  std::uint64_t transactions = 0;
  // One copy of the overall marker is bad. A power cut can do that, and so can a bad sector.
  // Nothing is lost, and the next open rewrites it.
  bool marker_copy_lost = false;
  // Sealed files, or their catalog, that are missing or fail their checksums. No version is
  // lost with them, and a running engine mends them or makes them again.
  std::uint64_t damaged_sealed_files = 0;
};

// Checks every committed byte and recomputes the roots. Fails, naming the store, unless every
// store is whole. A bad copy of the marker is in the result, and an uncommitted tail is no damage.
// A running node may replace files under the check, so a failure while it is in use is kLocked.
Result<Verification> VerifyDirectory(const EngineOptions& options, Disk& disk, Runtime& runtime);

// Leaves the directory of an empty engine with the options' identity, even if no engine can open
// it. It takes the lock, and keeps the archive and every file that is not the engine's.
Status DiscardDirectory(const EngineOptions& options, Disk& disk, Runtime& runtime,
                        Keeping keeping = Keeping::kOlderHistory);

// Gives a directory the stores' folders that it was refused as kLocked, and says how many needed
// that. It first passes `confirm` the versions at risk, and changes nothing if that fails. Only the
// directory's next recovery cuts them.
Result<std::size_t> AdoptFolders(const std::string& directory,
                                 const std::vector<std::string>& folders, Disk& disk,
                                 const std::function<Status(const std::string&)>& confirm);

}  // namespace tallyfold
