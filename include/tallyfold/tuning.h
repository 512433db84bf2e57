#pragma once

#include <cstddef>
#include <cstdint>

namespace tallyfold {

// The sizes of things on disk. They change no root and no answer, and may differ from one opening
// of a directory to the next.
struct Tuning {
  // The size of a log's files, and the least size of a file of pages. A multiple of 4,096.
  std::uint64_t segment_bytes = std::uint64_t{256} << 20;
  // A bucket of the state splits once it holds more keys than this.
  std::size_t bucket_keys = 64;
  // About how much change log, over all the shards, recovery may have to replay.
  std::uint64_t replay_bytes = std::uint64_t{256} << 20;
  // About how many scattered pages, over all the shards, recovery may have to read.
  std::uint64_t replay_reads = 100'000;
  // How long a committed version may wait to be copied into sealed files.
  std::uint32_t seal_interval_ms = 60'000;
  // How many versions before the commit point stay in the logs, even when they have been sealed.
  std::uint64_t logged_versions = 64;
  // The least size of a shard's sealed writes between two sealed copies of all its keys.
  std::uint64_t stack_bytes = std::uint64_t{1} << 30;
  // If set, even a few versions are sealed by the pipeline that heavy load gets, in this much
  // memory. It gains nothing, and is for small tests: see journal/decisions/sealing-pipeline.md.
  std::uint64_t pipeline_bytes = 0;

  // So small that a few dozen keys and versions roll segments, split buckets and take checkpoints.
  static constexpr Tuning Tiny() {
    return {.segment_bytes = 8192, .bucket_keys = 3, .replay_bytes = 48 << 10};
  }
};

}  // namespace tallyfold
