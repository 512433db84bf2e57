#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace tallyfold {

// zstd at its fastest level. Setting up a context costs more than packing a small block, so
// contexts are reused. Any thread may call it.
class Compressor {
 public:
  Compressor();
  ~Compressor();

  // One zstd frame, which may be a little longer than `plain`.
  std::string Pack(std::string_view plain);
  // Empty unless `packed` is one frame, of no more than `limit_bytes` unpacked.
  std::optional<std::string> Unpack(std::string_view packed, std::size_t limit_bytes);

 private:
  struct Contexts;

  const std::unique_ptr<Contexts> contexts_;
};

}  // namespace tallyfold
