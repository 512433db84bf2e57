#pragma once

// What an engine says about itself: what recovery did, how it stands, and what is damaged.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

enum class Phase : std::uint8_t {
  kEmpty,
  kRestoring,
  kLive,
  kDamaged,  // Has a commit point, but reads and writes nothing until it is repaired.
};
std::string_view PhaseName(Phase phase);

// The 22 writers of a commit, in the order of every list of stores.
inline constexpr std::size_t kStoreCount = 22;
const std::vector<std::string>& StoreNames();

// Committed bytes that are missing or fail their checks.
struct Damage {
  // A store's name, or "state" or "ledger" if it is not known which of those stores is at fault.
  std::string store;
  std::string cause;
  // The bytes, as far as they are known. A length of zero stands for the whole file.
  std::string file;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

struct StoreRecovery {
  std::string name;
  CommitPoint version;                  // Where recovery leaves the store.
  std::uint64_t cut_bytes = 0;          // Dropped from beyond the commit point.
  std::uint64_t replayed_versions = 0;  // Applied again on top of a checkpoint.
  std::uint64_t repaired_versions = 0;  // Rebuilt from other stores or from peers.
  std::string damage;                   // Empty unless the store was behind or corrupt.
};

struct RecoveryReport {
  Phase phase = Phase::kEmpty;
  CommitPoint commit_point;
  std::vector<StoreRecovery> stores;
  bool marker_copy_lost = false;  // One copy of the overall marker was torn or damaged.
  std::uint64_t elapsed_ms = 0;

  // One line for the commit point, then one for each store that needed anything.
  std::string ToString() const;
};

struct StoreStatistics {
  std::string name;
  CommitPoint synced;  // The store's progress marker, which may be above the commit point.
  std::uint64_t disk_bytes = 0;
};

struct ScrubProgress {
  std::uint64_t passes = 0;  // Whole passes over every store since the engine opened.
  std::uint64_t checked_bytes = 0;
};

// Consecutive versions, both ends included.
struct VersionSpan {
  Version first{};
  Version last{};

  bool Has(Version version) const { return first <= version && version <= last; }
  bool Meets(const VersionSpan& other) const { return first <= other.last && other.first <= last; }
  friend bool operator==(const VersionSpan&, const VersionSpan&) = default;
};
// What is left of the spans, in their order.
std::vector<VersionSpan> Without(const std::vector<VersionSpan>& spans, VersionSpan removed);
// The same versions, oldest first, in spans that do not touch.
std::vector<VersionSpan> Joined(std::vector<VersionSpan> spans);

// Versions that an engine cannot give whole.
struct Hole {
  // Each is worse than the one before. The numbers are sent to peers.
  enum class Kind : std::uint8_t {
    kStateless,  // Their records can be read, but not all of their state.
    kAbsent,     // They lie in a gap between versions that it holds.
    kAway,       // Their records are on a volume that is out of reach.
    kDamaged,    // Their records are lost.
  };
  VersionSpan versions;
  Kind kind = Kind::kDamaged;
  // The volume may come back, or the engine has yet to look for another copy.
  bool may_close = false;

  friend bool operator==(const Hole&, const Hole&) = default;
};

// Which versions an engine can give. Status, offers to peers, backups and sealing all go by it.
struct HistoryMap {
  std::vector<VersionSpan> held;  // Oldest first, whatever their condition.
  std::vector<Hole> holes;        // They may overlap.

  // The versions that others may rely on the engine for.
  std::vector<VersionSpan> Whole() const;
  // Those whose records can be read, which is enough for whoever has the state before them.
  std::vector<VersionSpan> Readable() const;
  // The worst that has any of these versions.
  std::optional<Hole> HoleIn(VersionSpan versions) const;
};

// The sealed files, which are copies of old versions that are quick to read.
struct SealedStatistics {
  CommitPoint point;  // They hold every version above the engine's own floor, up to this one.
  Version horizon{};  // The logs no longer hold the versions below this one.
  std::uint64_t files = 0;
  std::uint64_t disk_bytes = 0;
  std::uint64_t cold_bytes = 0;   // Those of them that are in the cold directory.
  std::uint64_t older_bytes = 0;  // Those below its own floor, or set aside.
  std::uint64_t stray_files = 0;  // No catalog names them, so they are neither read nor deleted.
  std::uint64_t reads = 0;        // The answers that they have given since the last recovery.
  std::uint64_t log_bytes = 0;    // What the 22 logs still take.
  Status cold_error;              // Why the cold directory cannot be read, or takes no files.
  std::uint64_t repairs = 0;      // Files that were mended or made again since the engine opened.
  // The versions of cold files whose volume is away, or whose folder is another engine's.
  std::vector<VersionSpan> out_of_reach;
  bool lacks_marks = false;  // Some versions are slow to read until peers have given theirs.
};

// Consecutive sealed files that are missing, or damaged beyond their parity. Only reads that need
// the lost bytes fail, and commits go on while the files are made again.
struct LostHistory {
  static constexpr std::string_view kRecords = "records";  // Only peers can replace these.

  std::string what;  // That, or such as "writes of state_03".
  Version first{};
  Version last{};
  std::string cause;
  bool is_set_aside = false;  // No read needs these, and peers may hold another history.

  // Records do, and so does the state at the start of history below the floor.
  bool MayNeedPeers() const { return !is_set_aside && !what.starts_with("marks"); }
  std::string ToString() const;
};

// How far one request of Engine::ReadBack has got.
struct ReadBackProgress {
  enum class Stage : std::uint8_t {
    kUnderWay,
    kWhole,
    kFailed,  // It met damage or an error, or a recovery cut it short.
  };
  std::uint64_t ticket = 0;
  Stage stage = Stage::kUnderWay;
  std::uint64_t checked_bytes = 0;  // It grows for as long as the engine is working on any request.
};

struct EngineStatistics {
  Phase phase = Phase::kEmpty;
  CommitPoint committed;
  CommitPoint prepared;
  std::vector<VersionSpan> held;       // As Engine::held.
  std::vector<Hole> holes;             // As in HistoryMap.
  std::vector<VersionSpan> set_aside;  // See Engine::Discard.
  CommitPoint floor;
  // It has yet to import an earlier release's archive, which may hold any version below `floor`.
  bool archive_unopened = false;
  CommitPoint own_floor;  // The floor without the older history below its last snapshot.
  std::vector<StoreStatistics> stores;
  std::uint64_t disk_bytes = 0;
  std::uint64_t key_count = 0;  // An estimate.
  std::uint64_t sync_rounds = 0;
  std::uint64_t marker_writes = 0;
  std::uint64_t recoveries = 0;
  std::uint64_t repairs = 0;  // The recoveries that mended something, the first included.
  Status error;               // The latched error, which only Abort clears.
  ScrubProgress scrub;
  SealedStatistics sealed;
  std::vector<Damage> damage;  // Found by recovery, reads or the scrub, and not yet repaired.
  std::vector<LostHistory> lost_history;

  // Of what is served. Damage to history that is set aside does not count.
  bool is_whole() const;
  HistoryMap map() const { return {held, holes}; }
};

}  // namespace tallyfold
