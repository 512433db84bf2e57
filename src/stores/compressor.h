#pragma once

#include <memory>
#include <span>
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
  // Whether `packed` is a frame that fills `plain` exactly.
  [[nodiscard]] bool Unpack(std::string_view packed, std::span<char> plain);

 private:
  struct Contexts;

  const std::unique_ptr<Contexts> contexts_;
};

}  // namespace tallyfold
