#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold {

// A copy of a marker as another release would write it. Formats 1 to 3 have no `features`.
inline std::string InFormat(std::string_view copy, std::uint32_t format,
                            std::optional<std::uint64_t> features = std::nullopt) {
  Reader reader(copy);
  std::string out(reader.ReadRaw(8));
  reader.ReadFixed32();
  PutFixed32(out, format);
  const std::uint32_t length = reader.ReadFixed32();
  PutFixed32(out, length);
  PutFixed64(out, reader.ReadFixed64());
  reader.ReadFixed64();
  if (features) PutFixed64(out, *features);
  PutBytes(out, reader.ReadBytes());
  out.resize(length - 8);
  PutFixed64(out, Checksum(out));
  return out;
}

}  // namespace tallyfold
