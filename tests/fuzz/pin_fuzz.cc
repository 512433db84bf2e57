// A pin's contents inside a valid checksum, and after a valid owner. What reads survives a write.

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "replica/voting/pin.h"

using namespace tallyfold;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const PublicKey key = SigningKey::Insecure("validator").public_key();
  static const Genesis genesis{"fuzz", {key}};
  const std::string input(reinterpret_cast<const char*>(data), size);
  const std::unique_ptr<Disk> disk = NewMemoryDisk();

  TF_CHECK(replica::WritePin(*disk, "/pin", genesis, key, {}).ok());
  const std::string blank = *ReadCheckedFile(*disk, "/pin");
  Reader reader(blank);
  reader.ReadByte();
  std::string owner;
  PutBytes(owner, reader.ReadBytes());

  for (const std::string& start : {std::string(), '\1' + owner, '\2' + owner}) {
    TF_CHECK(WriteCheckedFile(*disk, "/pin", start + input).ok());
    const Result<replica::Pin> pin = replica::ReadPin(*disk, "/pin", genesis, key);
    if (!pin.ok()) continue;
    // Nothing leads into epoch 0, so its format has no place for these.
    if (pin->first_open_epoch() == Epoch{0} && (pin->handover || pin->closing)) continue;
    TF_CHECK(replica::WritePin(*disk, "/pin", genesis, key, *pin).ok());
    TF_CHECK(*replica::ReadPin(*disk, "/pin", genesis, key) == *pin);
  }
  return 0;
}
