#include "faults/scenarios.h"

#include <gmock/gmock.h>

#include "disk/fault_command.h"
#include "disk/files.h"

namespace tallyfold {

using namespace std::chrono_literals;

std::string PathOf(std::string_view store) { return JoinPath(CrashRig::kDirectory, store); }

std::string ShardName(std::size_t shard) { return fmt::format("state_{:02}", shard); }

std::vector<std::string> PathsWith(CrashRig& rig, std::string_view part, const std::string& under) {
  std::vector<std::string> paths = *ListFiles(rig.files(), under);
  std::erase_if(paths,
                [&](const std::string& path) { return path.find(part) == std::string::npos; });
  return paths;
}

void Inject(CrashRig& rig, const std::string& command) {
  EXPECT_OK(RunFaultCommand(rig.disk(), command));
}

Step Booted(std::size_t versions) {
  return [versions](CrashRig& rig) -> Status {
    TF_TRY(rig.Boot());
    return Commits(versions)(rig);
  };
}

Step Commits(std::size_t versions) {
  return [versions](CrashRig& rig) -> Status {
    TF_TRY(rig.CommitBlocks(versions));
    rig.Settle();
    return {};
  };
}

Step PipelinedCommits(std::size_t versions) {
  return [versions](CrashRig& rig) -> Status {
    const Version last{Number(rig.model().tip()) + versions};
    Version prepared = rig.model().tip();
    Status preparing;
    Status committing;
    auto preparer = rig.runtime().Spawn("preparer", [&] {
      while (preparing.ok() && committing.ok() && prepared < last) {
        preparing = rig.Prepare(rig.NextBlock());
        if (preparing.ok()) prepared = Next(prepared);
        rig.runtime().Sleep(Duration(rig.runtime().Random() % 800'000));
      }
    });
    while (preparing.ok() && committing.ok() && rig.acknowledged() < last) {
      if (rig.acknowledged() == prepared) {
        rig.runtime().Sleep(100us);
        continue;
      }
      const Result<Version> synced = rig.engine().WaitSynced(Next(*rig.acknowledged()));
      committing = synced.ok() ? rig.Commit(*synced) : synced.status();
    }
    preparer.reset();
    TF_TRY(preparing);
    rig.Settle();
    return committing;
  };
}

Status RunAhead(CrashRig& rig, std::size_t versions) {
  for (std::size_t i = 0; i < versions; ++i) {
    TF_TRY(rig.Prepare(WideBlock(fmt::format("abandoned {:100}", i))));
  }
  return rig.engine().WaitSynced(rig.model().tip()).status();
}

Step Crashed(std::size_t versions) {
  return [versions](CrashRig& rig) -> Status {
    TF_TRY(rig.Boot(versions));
    TF_TRY(RunAhead(rig, 3));
    rig.CutPower();
    return {};
  };
}

TestBlock WideBlock(std::string_view value, std::size_t keys) {
  TestBlock block{.hash = ModelSha256(value)};
  for (std::size_t i = 0; i < keys; ++i) {
    const std::string key = RandomHistory::Key(i);
    block.AddTransaction({{key, value}}, key, "ok", value);
  }
  return block;
}

void Transplant(Disk& from, const std::string& from_path, CrashRig& to,
                const std::string& to_path) {
  ASSERT_OK(RemoveAll(to.files(), to_path));
  ASSERT_OK(CopyAll(from, from_path, to.files(), to_path));
}

void RestoreImage(CrashRig& rig, const DiskImage& image) {
  rig.CutPower();
  ASSERT_OK(RemoveAll(rig.files(), CrashRig::kDirectory));
  for (const auto& [path, bytes] : image) {
    ASSERT_OK(CreateDirectories(rig.files(), ParentOf(path)));
    ASSERT_OK(WriteRawFile(rig.files(), path, bytes));
  }
}

Status Follow(CrashRig& rig, const Model& source, Version version) {
  if (!rig.is_open()) TF_TRY(rig.Recover());
  if (!rig.acknowledged()) TF_TRY(rig.Initialize());
  while (rig.model().tip() < version) TF_TRY(rig.Commit(source.block(Next(rig.model().tip()))));
  return {};
}

void ExpectHalt(CrashRig& rig, Code code, std::string_view named) {
  const DiskImage before = rig.Image();
  const Status opened = rig.Open();
  EXPECT_TRUE(HasCode(opened, code));
  EXPECT_THAT(opened.message(), testing::HasSubstr(std::string(named)));
  EXPECT_TRUE(rig.Image() == before) << "a node that halts must change nothing";
}

Result<VersionRecords> HealthyPeer::FetchRecords(Version version) {
  TF_ASSIGN(const auto snapshot, peer_.engine().ReadAt(version));
  return snapshot->ExportRecords();
}

Result<EntryList> HealthyPeer::FetchEntries(const Header& header, const Prefix& prefix) {
  return ModelEntries(peer_.model().StateAt(header.version), prefix);
}

}  // namespace tallyfold
