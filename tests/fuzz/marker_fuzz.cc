// The overall marker, both as raw bytes and as a body inside a valid envelope.

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "engine/marker.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallyfold;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  static_cast<void>(DecodeMarkerCopy(input));

  std::string contents;
  PutFixed64(contents, 1);
  PutFixed64(contents, kKnownFeatures);
  PutBytes(contents, input);
  contents.append(512, '\0');  // No catalog, horizons or cold folder.
  std::string sealed = "TFMARKER";
  PutFixed32(sealed, kDataFormat);
  PutFixed32(sealed, static_cast<std::uint32_t>(sealed.size() + 4 + contents.size() + 8));
  sealed += contents;
  PutFixed64(sealed, Checksum(sealed));
  if (const Result<MarkerCopy> copy = DecodeMarkerCopy(sealed); copy.ok()) {
    const std::string again = EncodeMarkerCopy(copy->marker, 1);
    TF_CHECK(EncodeMarkerCopy(DecodeMarkerCopy(again)->marker, 1) == again);
  }
  return 0;
}
