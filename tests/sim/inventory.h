#pragma once

// The check that history outlasts every step of a run. A replica owes each version that it has been
// seen to hold, until its retention or its operator gives that version up. Whatever it owes must be
// readable from its files, or else be set aside where a backup saves it.
//
// The check reads a copy of the disk, as a kill would leave it. So it needs no running replica and
// meets no fault, and no peer can hide a loss by supplying the versions again.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "sim/cluster.h"
#include "tallyfold/directory.h"

namespace tallyfold::sim {

// How often each kind of thing happened.
using Tallies = std::map<std::string, std::uint64_t>;

// One thread at a time may call it, on the simulated runtime. It reports to the cluster's oracle.
class Inventory {
 public:
  Inventory(Cluster& cluster, Tallies& tallies) : cluster_(cluster), tallies_(tallies) {}

  // Notes what a running replica lists, which must include all that it owes.
  void Look(NodeId replica);
  // Reads every version that each replica owes.
  void Take();
  // Checks every byte of a replica's files. Only a disk that came without some may lack any.
  Status Verify(NodeId replica);

  // Gives up what the replica's retention may have taken by now. Call it before that changes.
  void Expire(NodeId replica);
  void GiveUp(NodeId replica, VersionSpan versions);
  // A peer has read back all from the replica's last snapshot on, so its resync may drop those
  // that its log says it had no room to seal.
  void NoteVouchedResync(NodeId replica) {
    AccountOf(replica).vouched_from = AccountOf(replica).own_floor;
  }
  // A file is about to be destroyed. The copies get it back until the replica has it again.
  void Spare(NodeId replica, const std::string& path);

 private:
  using Versions = std::set<Version>;
  using Failures = std::map<Version, Status>;
  struct LostFile {
    std::string bytes;
    Version newest;                      // Of the ledger, when it was lost.
    std::optional<VersionSpan> records;  // Those that it had, once the replica has missed it.
  };
  struct Account {
    std::uint64_t disk = 0;  // Counts its replacements.
    Versions owed;
    // An image or a copy may list files that were lost before it, or pruned from a cold folder
    // since.
    bool came_whole = true;
    Versions came_unreadable;
    Version own_floor{};       // At the last look.
    CommitPoint vouched_from;  // Until that resync has ended.
    bool lacks_room = false;   // For that resync to seal in.
    std::map<std::string, LostFile> spared;
    // A discard met the loss of their own records, so it had nothing to prove their state by.
    Versions startless;
    Versions excused;  // Those of them that were found so. Each is owed again once it is back.
  };

  Account& AccountOf(NodeId replica);
  void Expire(NodeId replica, const Versions& listed);
  void ReadWarnings(NodeId replica);
  bool NeedsLostFile(NodeId replica, Version version, const Status& error);
  std::unique_ptr<Disk> CopyOf(NodeId replica);
  Result<Inspection> Inspect(Disk& copy);
  Status Verify(Disk& copy);
  Failures Read(NodeId replica, Disk& copy, const Inspection& found, const Versions& wanted);
  // These two take the versions that they get out of `left`.
  Status ReadServed(NodeId replica, Disk& copy, VersionSpan span, Failures& left);
  Status BackUpSetAside(NodeId replica, Disk& copy, Version last, Failures& left);

  Cluster& cluster_;
  Tallies& tallies_;
  std::map<NodeId, Account> accounts_;
};

}  // namespace tallyfold::sim
