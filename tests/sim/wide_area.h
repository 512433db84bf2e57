#pragma once

// A steady load on real replicas and stubs at three sites, over the packet model.
//
// One transaction stands for kTransfersEach transfers with names of 64 hex digits. It has as many
// bytes, and they are random hex digits, so every size, limit and compression is the real one. Its
// accounts do not exist, which makes it cheap to execute. Each client sits beside a random
// validator, and knows at once when that has died.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "sim/packet_model.h"
#include "tallyfold/status.h"

namespace tallyfold::sim {

inline constexpr std::size_t kTransfersEach = 50;

struct WideAreaCase {
  std::uint64_t seed = 1;
  std::size_t validators = 120;
  std::size_t followers = 0;
  std::size_t fan_out = 11;
  // What runs on separate machines have shown: TCP's windows shrink, a block takes processor time,
  // transfers are numbered, and each site has a third of the genesis, with the stubs at the last.
  // Otherwise none of that holds, and members are dealt to the sites in turn.
  bool is_harsh = false;
  Host validator;
  Host stub;
  std::optional<Host> standby;  // If it differs.
  // A host's pauses then stop its threads as well as its packets.
  bool pauses_threads = false;
  std::uint64_t memory_bytes = 512 << 20;
  Duration disk_latency = std::chrono::milliseconds(4);
  // So many validators have a tenth of the link, long pauses and slow disks, and no clients.
  std::size_t sick_validators = 0;
  // In a harsh case the last validator works so many times more slowly, and never dies.
  int last_slowness = 1;
  double loss = 0.001;
  double transfers_per_second = 15'000;
  // These lose power when the measured time begins.
  std::size_t dying_validators = 0;
  // They start again when it ends, and the load goes on until all serve.
  bool dead_return = false;
  Duration between_starts{};
  Duration longest_return = std::chrono::seconds(60);
  // A submission is sent again when it has waited this long.
  Duration patience = std::chrono::seconds(30);
  // More load during the measured time. What is refused is then not sent again.
  double surge_per_second = 0;
  // When the measured time begins, a change puts the first follower in a validator's place.
  bool replaces_validator = false;
  // Every disk stands still for this long as the load begins. The warm-up follows.
  Duration stall{};
  Duration warm_up = std::chrono::seconds(2);
  Duration measured = std::chrono::seconds(4);
  LogSink log;
};

struct WideAreaFigures {
  double transfers_per_second = 0;
  // From a submission's first try. One that is never answered counts with its age at the end.
  Duration median{};
  Duration p99{};
  double refused_per_second = 0;
  // Of the 2 s that begin 2 s after a surge, or of the time until the dead serve again.
  Duration later_p99{};
  Duration whole_p99{};  // From the deaths until all serve again.
  Duration until_all_serve{};
  std::uint64_t terms_until_all_serve = 0;
  Duration longest_pause{};  // Between two new certificates, in the measured time.
  // How far the last follower is behind the certified version when the measured time ends.
  std::uint64_t follower_lag_versions = 0;
  // In Mbit/s on the wire.
  double stub_sends = 0;
  double busiest_validator_sends = 0;
  double median_validator_sends = 0;
  // The blocks in answers to Wants, in copies of the load before compression.
  double stub_repairs = 0;
  double validator_repairs = 0;
  double blocks_per_second = 0;
  double offered_per_second = 0;  // The transfers that were sent to the stub, repeats included.
};

// Fails if the network does not start, or the oracle finds a violation.
Result<WideAreaFigures> RunWideArea(const WideAreaCase& given);
std::string Describe(const WideAreaCase& given, const WideAreaFigures& figures);

}  // namespace tallyfold::sim
