#pragma once

// Steps that several fault tests share.

#include <cstddef>
#include <functional>
#include <random>
#include <string>
#include <string_view>

#include "base/check.h"
#include "support/crash_rig.h"
#include "support/expect.h"
#include "support/model_checks.h"
#include "support/sweep.h"
#include "tallyfold/directory.h"

namespace tallyfold {

using Step = std::function<Status(CrashRig&)>;

std::string PathOf(std::string_view store);
std::string ShardName(std::size_t shard);
// The files under a directory whose paths contain `part`.
std::vector<std::string> PathsWith(CrashRig& rig, std::string_view part,
                                   const std::string& under = "/");
// Runs a fault command, such as "fail store=events".
void Inject(CrashRig& rig, const std::string& command);

// Boots, commits this many blocks, and lets background work finish.
Step Booted(std::size_t versions);
// Commits this many blocks one at a time, and lets background work finish.
Step Commits(std::size_t versions);
// Prepares ahead on one thread while another commits whatever has been synced.
Step PipelinedCommits(std::size_t versions);
// Leaves this many more versions synced in all 22 stores, but not committed.
Status RunAhead(CrashRig& rig, std::size_t versions);
// Boots, runs ahead and cuts the power, so that the next recovery has much to do.
Step Crashed(std::size_t versions);

// Writes `value` to many keys, so that every shard changes.
TestBlock WideBlock(std::string_view value, std::size_t keys = 120);

// Replaces a file or a directory with another's, or removes it. Both engines are stopped.
void Transplant(Disk& from, const std::string& from_path, CrashRig& to, const std::string& to_path);
// Puts all the files back as they were.
void RestoreImage(CrashRig& rig, const DiskImage& image);
// Commits the blocks of `source`, up to `version`, to a rig that has the same options.
Status Follow(CrashRig& rig, const Model& source, Version version);

// Opening must fail with `code`, name `named`, and change no byte.
void ExpectHalt(CrashRig& rig, Code code, std::string_view named = {});

// Answers a repair from a healthy engine.
class HealthyPeer final : public RepairSource {
 public:
  explicit HealthyPeer(CrashRig& peer) : peer_(peer) {}

  Result<VersionRecords> FetchRecords(Version version) override;
  Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) override;
  Result<ByteList> FetchShardRoots(std::span<const Header> headers) override {
    return peer_.engine().ShardRoots(headers.front().version, headers.size());
  }

 private:
  CrashRig& peer_;
};

}  // namespace tallyfold
