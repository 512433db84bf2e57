#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "disk/fault_disk.h"
#include "node/config/member_setup.h"
#include "node/host/live_members.h"
#include "node/host/partition.h"

namespace tallyfold {

// What `tallyfold fault` understands.
std::string FaultHelp();

// A disk, a transport and a state that fail on command. They stand in for the real ones only in a
// process that was started with --allow-faults, so no other runs a line of this. Any thread may
// call it.
class FaultSeams {
 public:
  // Everything that it is given must outlive it.
  FaultSeams(const MemberSetup& setup, const LiveMembers& members, const Path& config_directory,
             Disk& disk, Transport& transport, Runtime& runtime);

  Disk& disk() { return *disk_; }
  Partition& partition() { return partition_; }
  StateOpener WrapState(StateOpener inner) const;

  // Returns one line that says what was done.
  Result<std::string> Run(std::string_view command);
  // Lets held disk operations go, so that the process can stop.
  void Release() { disk_->ClearFaults(); }

 private:
  Result<std::string> CutOff(std::span<const std::string> settings);

  const MemberSetup& setup_;
  const LiveMembers& members_;
  Runtime& runtime_;
  const std::unique_ptr<FaultDisk> disk_;
  Partition partition_;
  std::atomic<bool> executes_wrongly_ = false;
  std::atomic<bool> exports_wrongly_ = false;
};

}  // namespace tallyfold
