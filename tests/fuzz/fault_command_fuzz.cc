// Fault commands arrive over the admin interface. The check and the run must agree on each.

#include "base/check.h"
#include "disk/fault_command.h"
#include "disk/memory_disk.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallyfold;
  static const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  const std::unique_ptr<Disk> files = NewMemoryDisk();
  const std::unique_ptr<FaultDisk> disk = NewFaultDisk(*files, *runtime, {});
  const bool refused = RunFaultCommand(*disk, text).status().code() == Code::kInvalid;
  TF_CHECK(refused == !CheckFaultCommand(text).ok());
  return 0;
}
