#pragma once

// Recovery: the only way to a writable engine, at a restart and after an error alike.
//
// R1  It plans read-only, then acts. Every step can be repeated, so a crash in it costs nothing.
// R2  No store is written before the overall marker is durable. Data with no valid marker is left
//     untouched, and recovery fails.
// R3  A store ahead of the marker is cut. One that is behind or damaged is repaired (repair.h),
//     and is never a reason to lower the commit point.
// R4  The stores must reproduce the marker's roots before anything is served.
//
//   marker      a store is          recovery
//   none        missing or empty    write an Empty marker
//   none        not empty           fail, and write nothing
//   any         another's           fail, and write nothing (placed_folders.h)
//   any         on a lost volume    fail, and write nothing (folders.h)
//   Empty       anything            cut it to nothing
//   Restoring   a ledger store      cut it to nothing
//   Restoring   a state store       leave it to take up its load
//   Live        at or ahead         cut it to the marker's progress
//   Live        behind or damaged   repair it, then recover again
//
// The marker is rewritten before the first cut, because what was read may have been only in a
// cache. Nothing here needs free space but that rewrite, for which a reserve is kept (C6).

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/directory/stamper.h"
#include "engine/history/giving_up.h"
#include "engine/store_set.h"

namespace tallyfold {

struct StorePlan {
  enum class Action : std::uint8_t { kCut, kLeave, kRepair };
  Action action = Action::kCut;
  std::optional<Progress> keep;  // For a cut. Empty drops everything.
};

struct RecoveryPlan {
  std::vector<StorePlan> stores;
  RecoveryReport report;
  // Names a store that lacks committed data, and prefers one that only peers can repair.
  Status damage;
  bool needs_peers = false;
};

// Pure. Fails if nothing may be written at all.
Result<RecoveryPlan> PlanRecovery(const OverallMarker& marker, std::span<const Store::Found> found);

// The read-only half of recovery.
struct Survey {
  std::unique_ptr<StoreSet> stores;
  RecoveryPlan plan;
};
Result<Survey> SurveyStores(const Site& site, const OverallMarker& marker, Access access);
// The marker that was found, or an Empty one if the directory is new.
Result<OverallMarker> AdoptMarker(const Site& site, const MarkerFiles& files);

struct RecoveryRequest {
  bool discard = false;  // Empty the stores first, even with no valid marker.
  Keeping keeping = Keeping::kOlderHistory;
  bool was_sealed = false;  // A sealer has just done what it could for that discard.
  GiveUp give_up;
  bool repair = false;  // Also mend the damage that the site has noted.
  RepairSource* peers = nullptr;
  Version floor{};  // A repair raises a lower floor to this, if the peers have that version.
  bool keeps_cache = false;    // Unless an error or damage has been met.
  bool reserve_spent = false;  // The disk is full, and nothing is left to free.
  // The newest marker that this engine has made durable, if it is running.
  std::shared_ptr<const OverallMarker> last_durable;
};

struct Recovered {
  MarkerFiles marker_files;
  std::optional<Stamper> stamper;  // Set if there are stores.
  OverallMarker marker;            // Durable.
  RecoveryReport report;
  bool repaired = false;
  // Why there are no stores, when the commit point is known but could not be reached.
  Status damage;
  FolderLocks folder_locks;  // To be kept for as long as the stores are.
  std::unique_ptr<StoreSet> stores;
  Frontier frontier;                  // When live.
  std::vector<Prefix> loaded_chunks;  // When restoring.
};

// The caller holds the directory's lock, and has destroyed the stores of any earlier recovery.
// `kept` is what their state bequeathed, if they met no error. A repair drops it.
Result<Recovered> Recover(const Site& site, const RecoveryRequest& request,
                          std::unique_ptr<State::Memory> kept = nullptr);

// The same where no engine is to run. It gives the reserve up if it needs the room.
Status RecoverAndClose(const Site& site, const RecoveryRequest& request);

// Opens the stores at a live marker for reading, and writes nothing. Fails if any needs repair.
Result<Survey> OpenCommitted(const Site& site, const OverallMarker& marker);

}  // namespace tallyfold
