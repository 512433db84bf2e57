// A checked file is accepted only if writing its contents gives the same bytes.

#include "base/check.h"
#include "disk/files.h"
#include "disk/memory_disk.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallyfold;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  const std::unique_ptr<Disk> disk = NewMemoryDisk();
  TF_CHECK(WriteRawFile(*disk, "/file", bytes).ok());
  if (const Result<std::string> contents = ReadCheckedFile(*disk, "/file"); contents.ok()) {
    TF_CHECK(WriteCheckedFile(*disk, "/file", *contents).ok());
    TF_CHECK(*ReadRawFile(*disk, "/file") == bytes);
  }
  TF_CHECK(WriteCheckedFile(*disk, "/file", bytes).ok());
  TF_CHECK(*ReadCheckedFile(*disk, "/file") == bytes);
  return 0;
}
