#include "disk/checked_pieces.h"

#include <algorithm>
#include <optional>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/coding.h"
#include "base/shortage.h"
#include "disk/xxh3.h"

namespace tallyfold {

RunningChecksum::RunningChecksum(std::uint64_t seed) : state_(AllocateAsNewDoes(XXH3_createState)) {
  XXH3_64bits_reset_withSeed(state_, seed);
}

RunningChecksum::~RunningChecksum() { XXH3_freeState(state_); }

void RunningChecksum::Add(std::string_view piece) {
  XXH3_64bits_update(state_, piece.data(), piece.size());
}

std::uint64_t RunningChecksum::value() const { return XXH3_64bits_digest(state_); }

Status ReadCheckedPieces(File& file, const std::function<void(std::string_view)>& visit) {
  constexpr std::uint64_t kPieceBytes = 1 << 20;
  TF_ASSIGN(const std::uint64_t size, file.Size());
  const AlignedBuffer buffer(std::min(RoundUp(size, file.sector_bytes()), kPieceBytes));
  RunningChecksum sum;
  std::optional<std::uint64_t> seal;
  for (std::uint64_t offset = 0; offset < size; offset += buffer.size()) {
    TF_ASSIGN(const std::size_t length, file.Read(offset, buffer.span()));
    Reader reader(buffer.view().substr(0, length));
    if (offset == 0 && length >= sizeof(std::uint64_t)) seal = reader.ReadFixed64();
    sum.Add(reader.rest());
    visit(reader.rest());
  }
  if (seal == sum.value()) return {};
  return Error(Code::kCorrupt, "{} fails its checksum", file.path()).At({.file = file.path()});
}

}  // namespace tallyfold
