#pragma once

// A whole network of real replicas and stubs in one process, each on its own fault disk, watched by
// an oracle. It runs on the simulated runtime or on real threads.

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "disk/fault_disk.h"
#include "orderer/orderer.h"
#include "replica/replica.h"
#include "sim/costly_disk.h"
#include "sim/network.h"
#include "sim/oracle.h"
#include "sync/backup/backup.h"

namespace tallyfold::sim {

struct ClusterOptions {
  std::uint64_t seed = 1;
  std::size_t validators = 4;
  std::size_t stubs = 1;
  std::size_t followers = 0;
  Duration disk_latency = std::chrono::microseconds(300);
  std::function<WorkCost(NodeId)> work_cost;  // If it is set, blocks take processor time.
  // If set, it gives when a member that is due to wake from a sleep or a wait next runs.
  std::function<Time(NodeId, Time)> runs_at;
  Timing timing;
  BlockLimit block_limit;
  KeyValues more_state;  // At version 0, beside the usual accounts.
  std::function<void(ReplicaOptions&)> adjust_replica;
  std::function<void(OrdererOptions&)> adjust_stub;
  // Hears what members log, and sees what they send, after the oracle has.
  LogSink log;
  Network::Observer observer;
  // Followers then have keys, and every replica stays listed whatever its role. Only the stubs'
  // processes keep the handovers, so replicas must get them from their peers.
  bool members_change = false;
};

// The genesis opens this many accounts, each with kOpeningBalance.
inline constexpr std::size_t kOpeningAccounts = 12;
inline constexpr std::uint64_t kOpeningBalance = 1000;
std::string AccountName(std::size_t index);

inline constexpr std::string_view kDataDirectory = "/data";
inline constexpr const char* kPinPath = "/keys/signing.key.pin";

// One thread at a time may start, stop or damage a given member. Any may call the rest.
class Cluster {
 public:
  Cluster(Runtime& runtime, ClusterOptions options);
  ~Cluster();

  const Genesis& genesis() const { return genesis_; }
  Runtime& runtime() const { return runtime_; }
  // The true time, in milliseconds since 1970.
  std::uint64_t NowMs() const;
  bool has_rules() const { return options_.more_state.contains("m/rules"); }
  Network& network() { return network_; }
  Oracle& oracle() { return oracle_; }
  // Those that it has logged since the last call.
  std::vector<std::string> TakeWarnings(NodeId member);
  const std::vector<NodeId>& replicas() const { return replicas_; }
  const std::vector<NodeId>& stubs() const { return stubs_; }
  static SigningKey KeyOf(NodeId member);
  // The newest handovers that any member has entered an epoch by.
  MemberChain chain() const;
  bool members_change() const { return options_.members_change; }
  // Those of the newest epoch.
  std::vector<NodeId> validators() const;
  // Whether it is a validator in some epoch, or could become one.
  bool MayVote(NodeId replica) const { return genesis_.IsValidator(replica) || members_change(); }
  // To these validators, signed by them and by the present ones.
  Submission ChangeTo(const std::vector<NodeId>& validators) const;

  void Start(NodeId member);
  void StartAll();
  enum class Ending : std::uint8_t { kClean, kKill, kPowerCut };
  // Does nothing to a member that is not running.
  void Stop(NodeId member, Ending ending);
  // The first half of a power cut, which does not block: the member can do nothing more.
  void CutPower(NodeId member);
  void StopAll(Ending ending);
  bool IsRunning(NodeId member) const;

  // These need a stopped replica, and tell the oracle of the loss.
  void Wipe(NodeId member);
  enum class Image : std::uint8_t { kWholeMachine, kDataOnly };
  // An image of the whole machine takes the pin back too.
  void RestoreImage(NodeId member, Image image = Image::kWholeMachine);
  // Gives it a stopped peer's data directory and cold folder, without that peer's votes.
  void CopyData(NodeId source, NodeId member);
  // How often they, or a restore, have replaced its disk.
  std::uint64_t replacements(NodeId member) const {
    return members_.at(Number(member)).replacements;
  }
  // Whether the image that last replaced it was taken while a resync was still to be done.
  bool came_with_resync(NodeId member) const {
    return members_.at(Number(member)).came_with_resync;
  }
  // Deletes some of a stopped replica's files.
  void Destroy(NodeId member, const std::vector<std::string>& paths);
  // Copies a stopped replica's disk for RestoreImage.
  void SaveImage(NodeId member);

  // Adds what a running replica has committed to the cluster's backups.
  Status BackUp(NodeId member, const CreateOptions& options = {});
  // Empties a stopped replica's disk and restores a backup there, twice if a fault stops the first.
  Status RestoreFromBackup(NodeId member);
  // The same, over whatever its disk holds.
  Status RestoreOverData(NodeId member);

  // Sees what is sent to the member, as the observer does. It waits until the last tap is idle.
  using Tap = std::function<void(NodeId from, const wire::Message& message, Epoch epoch)>;
  void SetTap(NodeId member, Tap tap);

  ReplicaOptions OptionsOf(NodeId member) const;
  struct Retention {
    std::optional<std::uint64_t> versions;
    std::optional<std::uint64_t> bytes;
  };
  // Replaces that of a stopped replica.
  void SetRetention(NodeId member, Retention retention);
  void SetWrongExecution(NodeId member, bool wrong);
  FaultDisk& disk(NodeId member) { return *members_.at(Number(member)).disk; }
  // For looking at its files, which meets no fault and takes no time.
  Disk& files(NodeId member) { return *members_.at(Number(member)).base_disk; }
  // Null while it is stopped. Let go of it promptly, since Stop waits for that.
  std::shared_ptr<Replica> replica(NodeId member) const;
  // The defaults for one that is stopped.
  ReplicaStatus StatusOf(NodeId member) const;
  OrdererStatus StubStatusOf(NodeId member) const;
  // Summed over every replica that has stopped.
  ReplicaCounters past_counters() const;

  // Returns false if `done` is still false after `limit`, or once the oracle has found a violation.
  bool WaitFor(Duration limit, const std::function<bool()>& done);
  // Whether each of them serves, and has committed `version`.
  bool Serve(const std::vector<NodeId>& members, Version version = {}) const;
  // Reads every committed byte of a stopped replica.
  Status Verify(NodeId member);

 private:
  class NamedRuntime;
  struct Member {
    std::unique_ptr<NamedRuntime> runtime;
    std::unique_ptr<Disk> base_disk;
    std::unique_ptr<FaultDisk> disk;
    std::unique_ptr<Disk> costly_disk;
    std::unique_ptr<Disk> image;
    std::optional<std::string> imaged_pin;
    std::optional<Retention> retention;
    std::atomic<std::uint64_t> replacements = 0;
    std::atomic<bool> came_with_resync = false;
    std::atomic<bool> wrong = false;
    mutable std::optional<MemberChain> chain;  // Guarded by mutex_.
    std::shared_ptr<Tap> tap;                  // Guarded by mutex_.
    std::shared_ptr<Replica> replica;          // Guarded by mutex_.
    std::shared_ptr<Orderer> orderer;          // Guarded by mutex_.
  };

  void Observe(NodeId from, NodeId to, const wire::Message& message, Epoch epoch);
  EpochHost HostOf(NodeId member) const;
  BackupContext BackupContextOf(Disk& disk) const;
  Status Restore(NodeId member, RestoreOptions options);
  void Replace(NodeId member, Disk* contents, Image image);

  Runtime& runtime_;
  const ClusterOptions options_;
  const Genesis genesis_;
  Oracle oracle_;
  Network network_;
  std::vector<NodeId> replicas_;
  std::vector<NodeId> stubs_;
  const std::unique_ptr<Disk> backups_;

  mutable std::mutex mutex_;
  std::vector<Member> members_;
  ReplicaCounters past_counters_;  // Guarded by mutex_.
};

}  // namespace tallyfold::sim
