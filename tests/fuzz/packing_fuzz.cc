// Any bytes as a packed bucket, and as a bucket's body that must come back from packing.

#include "base/check.h"
#include "stores/paged/format/entry.h"
#include "stores/paged/format/packing.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallyfold::paged;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  static_cast<void>(UnpackBody(input, 1 << 16));

  std::vector<Entry> entries;
  if (DecodeEntries(input, entries).ok()) TF_CHECK(UnpackBody(PackBody(input), size) == input);
  return 0;
}
