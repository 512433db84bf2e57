// A placed folder's stamp, as raw bytes, inside a valid checksum, and as earlier releases' files.
// Whatever the folder holds, a stamp that is then written is the one that is read.

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "engine/directory/stamp.h"

using namespace tallyfold;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  std::string checked;
  PutFixed64(checked, Checksum(input));
  PutBytes(checked, input);

  for (const std::string& copy : {input, checked}) {
    const std::unique_ptr<Disk> disk = NewMemoryDisk();
    TF_CHECK(CreateDirectories(*disk, "/folder").ok());
    TF_CHECK(WriteRawFile(*disk, "/folder/stamp.0", copy).ok());
    TF_CHECK(WriteCheckedFile(*disk, "/folder/owner", input).ok());
    TF_CHECK(WriteRawFile(*disk, "/folder/claim", input).ok());
    Result<StampFiles> files = StampFiles::Read(*disk, "/folder");
    if (!files.ok()) continue;
    const Stamp stamp{.directory = "/data", .progress = Progress{Version{7}, 8, 9}};
    TF_CHECK(files->Write(stamp).ok());
    TF_CHECK(StampFiles::Read(*disk, "/folder")->stamp() == stamp);
  }
  return 0;
}
