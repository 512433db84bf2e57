#include "lab/bench/figures.h"

#include <sys/resource.h>

#include <algorithm>
#include <cmath>

#include "disk/real_disk.h"
#include "rpc/services/node_status.h"

namespace tallyfold::bench {

Usage Usage::Measure(const Disk& real_disk, const Engine& engine) {
  rusage kernel{};
  getrusage(RUSAGE_SELF, &kernel);
  const auto seconds = [](const timeval& time) { return time.tv_sec + 1e-6 * time.tv_usec; };
  // The peak in `kernel` starts from that of the parent process.
  v1::Process process;
  DescribeProcess(process);
  const Disk::Counters own = real_disk.counters();
  const double unseen_read_bytes = std::max(0.0, 512.0 * kernel.ru_inblock - own.read_bytes);
  return {.cpu_seconds = seconds(kernel.ru_utime) + seconds(kernel.ru_stime),
          .disk_reads = own.reads + unseen_read_bytes / kPageBytes,
          .written_bytes = std::max<double>(own.written_bytes, 512.0 * kernel.ru_oublock),
          .stored_bytes = static_cast<double>(engine.statistics().disk_bytes),
          .rss_bytes = process.resident_bytes(),
          .peak_rss_bytes = process.peak_resident_bytes(),
          .io = CountersOf(real_disk).ByPurpose()};
}

double Rounded(double value) { return std::round(value * 1000) / 1000; }

Json IoFigures(const Usage& before, const Usage& after, double divisor) {
  Json figures;
  for (std::size_t purpose = 0; purpose < kIoPurposeNames.size(); ++purpose) {
    // These range from millionths to billions, so each keeps four digits.
    const auto share = [&](std::uint64_t Disk::Counters::* counter) {
      const std::uint64_t added = after.io[purpose].*counter - before.io[purpose].*counter;
      return std::stod(fmt::format("{:.4g}", static_cast<double>(added) / divisor));
    };
    figures[std::string(kIoPurposeNames[purpose])] = {
        {"reads", share(&Disk::Counters::reads)},
        {"read_bytes", share(&Disk::Counters::read_bytes)},
        {"writes", share(&Disk::Counters::writes)},
        {"written_bytes", share(&Disk::Counters::written_bytes)},
        {"syncs", share(&Disk::Counters::syncs)}};
  }
  return figures;
}

Json StageFigures(const BlockTimes& times) {
  Json figures;
  for (std::size_t stage = 0; stage < kStageNames.size(); ++stage) {
    figures[std::string(kStageNames[stage])] = Rounded(times.stage_ms[stage]);
  }
  figures["total"] = Rounded(times.total_ms());
  return figures;
}

Json BacklogFigures(const Engine& engine) {
  const EngineStatistics now = engine.statistics();
  const Version sealed = std::max(now.sealed.point, now.floor).value_or(Version{0});
  const Version committed = std::max(now.committed.value_or(sealed), sealed);
  return {{"unsealed_versions", Number(committed) - Number(sealed)},
          {"log_bytes", now.sealed.log_bytes},
          {"sealed_files", now.sealed.files}};
}

}  // namespace tallyfold::bench
