// The bases of formats 1 to 4, which are read until they have been copied into files with parity.

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "stores/paged/history/base_file.h"

namespace tallyfold::paged {
namespace {

using Kind = BaseFolder::Kind;

// Reading across a gap this small costs less than a second request.
constexpr std::size_t kBridgedBytes = 8 << 10;

}  // namespace

Result<std::shared_ptr<const BaseFile>> BaseFile::OpenEarlier(const BaseFolder& folder,
                                                              const BaseName& name) {
  TF_ASSIGN(const std::string index,
            folder.EarlierFamily(Kind::kIndex).ReadWhole(Number(name.version)));
  Reader reader(index);
  const Age age{name.version, reader.ReadVarint()};
  reader.ReadBytes();  // The shape of the tree, which the log gives too.
  const std::vector<BaseBlock> blocks = ReadBlockList(reader);
  const std::string path = folder.PathOf(Kind::kIndex, name);
  TF_TRY(reader.Finish(path).At({.file = path}));
  std::uint64_t end = 0;
  for (const BaseBlock& block : blocks)
    end = std::max(end, std::uint64_t{block.offset} + block.length);
  TF_ASSIGN(std::shared_ptr<File> file, OpenBaseData(folder, name, end));
  return std::make_shared<const BaseFile>(folder, name, age, std::move(file),
                                          std::vector<StoredChunk>(), BlockList(blocks));
}

Status BaseFile::WriteEarlierIndex(std::uint64_t log_position) const {
  std::string index;
  PutVarint(index, log_position);
  PutBytes(index, {});
  PutBlocks(index, blocks_);
  return folder_.EarlierFamily(Kind::kIndex).WriteWhole(Number(name_.version), std::move(index));
}

Result<std::string> BaseFile::ReadEarlier(std::span<const std::size_t> indexes) const {
  std::vector<Extent> extents;
  extents.reserve(indexes.size());
  for (const std::size_t index : indexes) {
    const BaseBlock block = blocks_[index];
    extents.push_back({file_.get(), block.offset, block.length});
  }
  TF_ASSIGN(const AlignedBuffer buffer, ReadExtents(folder_.disk(), extents, kBridgedBytes));
  const FileFamily family = folder_.EarlierFamily(Kind::kData);
  std::string bytes;
  bytes.reserve(buffer.size());
  for (const Extent& extent : extents) {
    const std::uint64_t label = (Number(name_.version) << 40) + extent.offset;
    TF_ASSIGN(const std::string_view block,
              family.Unseal(extent.bytes, label, path(), extent.offset));
    bytes += block;
  }
  return bytes;
}

}  // namespace tallyfold::paged
