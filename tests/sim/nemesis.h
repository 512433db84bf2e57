#pragma once

// Does seeded harm to a cluster, within the limit on lost validators, and plays the operator who
// restarts what died and looks into what halted.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "sim/cluster.h"
#include "sim/history_watch.h"
#include "sim/inventory.h"
#include "sim/twin.h"

namespace tallyfold::sim {

// One thread at a time may call it.
class Nemesis {
 public:
  // Harm to history needs the simulated runtime, and a cluster whose members may change.
  enum class Aim : std::uint8_t { kAgreement, kHistory };

  // Each run leaves out some kinds of harm, so that the others go deeper.
  Nemesis(Cluster& cluster, std::uint64_t seed, Aim aim = Aim::kAgreement);

  void Strike();
  // Restarts members whose time has come, undoes harm that has run its course, and checks each
  // replica's status against the oracle.
  void Tend();
  // Undoes all harm. Tend then brings everything back.
  void Relent();
  // If it aims at history, reads back all that each replica should still have.
  void TakeInventory();
  // As Cluster::Verify, but a file that this destroyed may stay lost, since no peer need have it.
  Status Verify(NodeId id) { return inventory_ ? inventory_->Verify(id) : cluster_.Verify(id); }

  // Whether a stored bit of this replica may still be wrong.
  bool MayBeCorrupt(NodeId replica) const { return corrupted_.contains(replica); }
  // Without those that lie in wait for an I/O or a message, which the disks and the network count.
  std::uint64_t faults() const { return faults_; }
  const Tallies& tallies() const { return tallies_; }

 private:
  enum class Counted : std::uint8_t { kAtOnce, kWhenItStrikes };
  struct Harm {
    const char* name;
    std::size_t weight;
    bool (Nemesis::*inflict)();  // Returns false if it cannot be done now.
    Counted counted = Counted::kAtOnce;
  };

  // A validator whose key is, or is about to be, in two processes.
  struct Doubling {
    enum class Stage : std::uint8_t { kTwinHeals, kValidatorTakesOver, kTwinIsBack };
    NodeId validator{};
    std::unique_ptr<Twin> twin;
    Time ends_at;
    Stage stage = Stage::kTwinHeals;
    wire::Seat seat;  // The twin's.
  };

  static std::vector<Harm> HarmsToAgreement();
  bool CrashReplica();
  bool CrashStub();
  bool CutAllPower();
  bool CrashDuringIo();
  bool FailIo();
  bool FillDisk();
  bool SlowDisk();
  bool Partition();
  bool Censor();
  bool EndTermEarly();
  bool ChangeWeather();
  bool EmptyDisk();
  bool OldDisk();
  bool ForgetInTurn();
  bool BackUpOrRestore();
  bool Corrupt();
  bool ExecuteWrongly();
  bool Resync();
  bool DoubleKey();

  static std::vector<Harm> HarmsToHistory();
  bool RestoreOverHistory();
  bool ChangeRetention();
  bool KeepAway();
  bool HinderSealing();
  bool DropHistory();
  bool CopyDirectory();
  bool LoseSealedFile();
  bool LoseCatalog();
  bool ChangeValidators();

  void BackUp(NodeId id);
  bool Empty(NodeId id);
  bool Rewind(NodeId id);
  void TendForgetting(Time now);
  void TendDoubling(Time now);
  void TendReplica(NodeId id);
  void AttendHalt(NodeId id, const HaltRecord& halt);
  void Stop(NodeId id, Cluster::Ending ending);
  bool MayLose(NodeId id) const;
  Fault AimedFault(Fault::Kind kind);
  void UndoLater(std::function<void()> undo);

  std::size_t Below(std::size_t bound) { return random_() % bound; }
  NodeId AnyOf(const std::vector<NodeId>& members) { return members[Below(members.size())]; }
  // Mostly short, and sometimes seconds.
  Duration AnyPause();

  Cluster& cluster_;
  HistoryWatch history_{cluster_};
  std::optional<Inventory> inventory_;
  std::mt19937_64 random_;
  std::vector<Harm> harms_;
  std::multimap<Time, std::function<void()>> undos_;
  std::map<NodeId, Time> restart_at_;
  std::map<NodeId, Version> must_reach_;  // What was acknowledged before each started.
  std::set<NodeId> corrupted_;
  std::set<NodeId> wrong_;
  std::set<NodeId> stopped_halting_;       // Their halt records may lack the evidence.
  std::map<NodeId, bool> imaged_halting_;  // Whether its saved image is of such a disk.
  std::vector<NodeId> to_forget_;          // While any are left, the stubs stay stopped.
  Time forget_until_;
  std::optional<Doubling> doubling_;
  bool has_backup_ = false;
  std::uint64_t faults_ = 0;
  Tallies tallies_;
};

}  // namespace tallyfold::sim
