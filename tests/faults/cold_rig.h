#pragma once

// A rig whose old sealed files have moved to a second volume.

#include <gmock/gmock.h>

#include "disk/files.h"
#include "faults/scenarios.h"

namespace tallyfold::cold_rig {

inline constexpr const char* kCold = "/cold";

inline RigOptions FewKeys(std::size_t count = 16) {
  return {.history = {.key_count = count,
                      .genesis_keys = count / 2,
                      .max_transactions = 4,
                      .large_value_bytes = 6000},
          .cuts_logs = true};
}

inline SealedStatistics SealedOf(CrashRig& rig) { return rig.engine().statistics().sealed; }

inline Status SealInRounds(CrashRig& rig, std::size_t rounds) {
  for (std::size_t round = 0; round < rounds; ++round) {
    TF_TRY(rig.CommitBlocks(2));
    TF_TRY(rig.engine().Compact());
    rig.runtime().Sleep(std::chrono::seconds(20));  // Each shard has a turn at a snapshot.
    rig.Settle();
  }
  return {};
}

inline Status SetColdDirectory(CrashRig& rig) {
  rig.engine_options().cold_directory = kCold;
  rig.engine_options().hot_versions = 2;
  return rig.files().CreateDirectory(kCold);
}

// Of twelve versions, files of every kind are cold from the third to the tenth.
inline void RunWithColdFiles(const std::function<void(CrashRig&)>& body) {
  CrashRig::Run(FewKeys(), [&](CrashRig& rig) {
    rig.engine_options().tuning.stack_bytes = 1;
    ASSERT_OK(SetColdDirectory(rig));
    ASSERT_OK(rig.Boot());
    ASSERT_OK(SealInRounds(rig, 6));
    ASSERT_GT(SealedOf(rig).cold_bytes, SealedOf(rig).disk_bytes / 2);
    body(rig);
  });
}

inline void ExpectWholeAndTidy(CrashRig& rig) {
  rig.CheckContents();
  EXPECT_EQ(PathsWith(rig, ".sealed").size(), SealedOf(rig).files);
  EXPECT_THAT(PathsWith(rig, ".sealed.new"), testing::IsEmpty());
  EXPECT_THAT(rig.engine().statistics().damage, testing::IsEmpty());
}

inline void MoveAll(CrashRig& rig, const std::string& from, const std::string& to) {
  rig.Stop();
  Transplant(rig.files(), from, rig, to);
  ASSERT_OK(RemoveAll(rig.files(), from));
}

}  // namespace tallyfold::cold_rig
