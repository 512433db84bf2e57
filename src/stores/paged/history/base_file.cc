#include "stores/paged/history/base_file.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold::paged {
namespace {

using Kind = BaseFolder::Kind;

constexpr std::size_t kFindBytes = 1 << 20;
constexpr std::size_t kLostRangeBytes = 1 << 20;
// Reading across a gap this small costs less than a second request.
constexpr std::size_t kBridgedBytes = 8 << 10;
constexpr std::size_t kUsualBlockEntries = 64;
// Of a longer index, opening reads only the head.
constexpr std::uint64_t kWholeIndexBytes = 8 * parity::kSectorPayloadBytes;
constexpr std::size_t kLongestVarintBytes = 10;
constexpr std::size_t kUsualListBytesPerBlock = 10;

Status BadSectorIn(const std::string& path, std::uint64_t offset, std::uint64_t length) {
  return Error(Code::kCorrupt, "a sector of {} fails its checksum, and parity can mend it", path)
      .At({.file = path, .offset = offset, .length = length});
}

// An index file, which is one run.
struct StoredIndex {
  static Result<StoredIndex> Open(const BaseFolder& folder, const BaseName& name,
                                  const std::string& path) {
    Result<std::unique_ptr<File>> file = folder.disk().Open(path, OpenMode::kRead);
    TF_TRY(MissingIsCorrupt(file.status()));
    return Of(folder, name, *std::move(file));
  }

  static Result<StoredIndex> Of(const BaseFolder& folder, const BaseName& name,
                                std::shared_ptr<File> file) {
    TF_ASSIGN(const std::uint64_t size, file->Size());
    const std::optional<std::uint64_t> sectors = parity::DataSectorsOf(size);
    if (!sectors) {
      return Error(Code::kCorrupt, "{} is cut short", file->path()).At({.file = file->path()});
    }
    const parity::Run run(folder.disk(), *file, folder.IdentityOf(Kind::kIndex, name, 0), 0,
                          *sectors);
    return StoredIndex{std::move(file), run};
  }

  Result<std::string> ReadUpTo(std::uint64_t length) const {
    std::string stream;
    TF_TRY(run.Read({0, std::min(length, run.stream_bytes())}, stream).status());
    return stream;
  }

  // At least what comes before the blocks.
  Result<std::string> ReadHead() const {
    if (run.stream_bytes() <= kWholeIndexBytes) return ReadUpTo(kWholeIndexBytes);
    TF_ASSIGN(std::string stream, ReadUpTo(parity::kSectorPayloadBytes));
    // Its length and its age come before the count of chunks, and that of the blocks after them.
    constexpr std::size_t kVarintsBefore = 3;
    Reader reader(stream);
    for (std::size_t i = 0; i < kVarintsBefore; ++i) reader.ReadVarint();
    const std::uint64_t chunk_count = std::min(reader.ReadVarint(), run.stream_bytes());
    const std::uint64_t head_bytes = (kVarintsBefore + 2 + 2 * chunk_count) * kLongestVarintBytes;
    if (head_bytes <= stream.size()) return stream;
    return ReadUpTo(head_bytes);
  }

  Result<bool> HasBadSector() const {
    for (std::uint64_t group = 0; group < run.group_count(); ++group) {
      TF_ASSIGN(const bool is_bad, run.Scrub(group));
      if (is_bad) return true;
    }
    return false;
  }

  std::shared_ptr<File> file;
  parity::Run run;
};

struct IndexHead {
  BaseFile::Age age;
  std::vector<BaseFile::StoredChunk> chunks;
};

IndexHead ReadIndexHead(Reader& reader) {
  IndexHead head{{Version{reader.ReadVarint()}, reader.ReadVarint()}};
  head.chunks.resize(reader.ReadCount(2));
  for (std::uint64_t end = 0; BaseFile::StoredChunk & chunk : head.chunks) {
    chunk = {reader.ReadVarint(), reader.ReadVarint()};
    if (chunk.offset < end || chunk.offset % kPageBytes != 0 || chunk.data_sectors == 0 ||
        std::max(chunk.offset, chunk.data_sectors) > kLargestBaseFileBytes) {
      reader.Fail();
    }
    end = chunk.end();
  }
  return head;
}

Result<BlockList> BlocksIn(std::string_view stream, const std::string& path) {
  Reader reader(Reader(stream).ReadBytes());
  const std::vector<BaseFile::StoredChunk> chunks = ReadIndexHead(reader).chunks;
  const std::vector<BaseBlock> blocks = ReadBlockList(reader);
  for (const BaseBlock& block : blocks) {
    const auto after = std::ranges::upper_bound(chunks, std::uint64_t{block.offset}, {},
                                                &BaseFile::StoredChunk::offset);
    if (after == chunks.begin() || block.length < kBlockSealBytes ||
        parity::SectorsFor(block.offset - after[-1].offset + block.length) >
            after[-1].data_sectors) {
      reader.Fail();
    }
  }
  TF_TRY(reader.Finish(path).At({.file = path}));
  return BlockList(blocks);
}

std::uint64_t StreamBytesOf(std::span<const BaseFile::StoredChunk> chunks) {
  std::uint64_t sectors = 0;
  for (const BaseFile::StoredChunk& chunk : chunks) sectors += chunk.data_sectors;
  return sectors * parity::kSectorPayloadBytes;
}

}  // namespace

// Of some blocks. The views point into the bytes.
struct BaseFile::Entries {
  std::unique_ptr<const std::string> bytes;
  std::vector<Hash> key_hashes;
  std::vector<std::string_view> keys;
  std::vector<std::string_view> values;
  std::size_t key_bytes = 0;
  std::size_t value_bytes = 0;
};

void AppendRange(const EntryList& from, TopRange range, EntryList& to) {
  for (std::size_t i = 0; i < from.size(); ++i) {
    if (range.Contains(from.key_hashes[i].top()))
      to.Add(from.key_hashes[i], from.keys[i], from.values[i]);
  }
}

void PutBlocks(std::string& out, const BlockList& blocks) {
  PutVarint(out, blocks.size());
  for (std::size_t i = 0; i < blocks.size(); ++i) {
    const BaseBlock block = blocks[i];
    PutFixed64(out, block.first_top);
    PutVarint(out, block.offset);
    PutVarint(out, block.length);
  }
}

std::vector<BaseBlock> ReadBlockList(Reader& reader) {
  std::vector<BaseBlock> blocks(reader.ReadCount(sizeof(std::uint64_t)));
  for (BaseBlock& block : blocks) {
    block.first_top = reader.ReadFixed64();
    block.offset = reader.ReadVarint();
    block.length = reader.ReadVarint();
  }
  if (!std::ranges::is_sorted(blocks, {}, &BaseBlock::first_top)) reader.Fail();
  return blocks;
}

Result<std::shared_ptr<File>> OpenBaseData(const BaseFolder& folder, const BaseName& name,
                                           std::uint64_t least_bytes) {
  const std::string path = folder.PathOf(Kind::kData, name);
  Result<std::unique_ptr<File>> file = folder.disk().Open(path, OpenMode::kRead);
  TF_TRY(MissingIsCorrupt(file.status()));
  TF_ASSIGN(const std::uint64_t size, (*file)->Size());
  if (size < least_bytes) return Error(Code::kCorrupt, "{} is short", path).At({.file = path});
  return std::shared_ptr<File>(*std::move(file));
}

Result<std::shared_ptr<const BaseFile>> BaseFile::Open(const BaseFolder& folder,
                                                       const BaseName& name) {
  if (name.is_of_earlier_format()) return OpenEarlier(folder, name);
  const std::string path = folder.PathOf(Kind::kIndex, name);
  TF_ASSIGN(const StoredIndex index, StoredIndex::Open(folder, name, path));
  TF_ASSIGN(const std::string stream, index.ReadHead());
  Reader reader(stream);
  reader.ReadVarint();
  auto [age, chunks] = ReadIndexHead(reader);
  const std::size_t block_count = std::min(reader.ReadVarint(), index.run.stream_bytes());
  if (!reader.ok()) return reader.Finish(path).At({.file = path});
  TF_ASSIGN(std::shared_ptr<File> file,
            OpenBaseData(folder, name, chunks.empty() ? 0 : chunks.back().end()));
  if (stream.size() < index.run.stream_bytes()) {
    return std::make_shared<const BaseFile>(folder, name, age, std::move(file), std::move(chunks),
                                            block_count, index.file);
  }
  TF_ASSIGN(BlockList blocks, BlocksIn(stream, path));
  return std::make_shared<const BaseFile>(folder, name, age, std::move(file), std::move(chunks),
                                          std::move(blocks));
}

BaseFile::BaseFile(BaseFolder folder, const BaseName& name, const Age& age,
                   std::shared_ptr<File> file, std::vector<StoredChunk> chunks, BlockList blocks)
    : folder_(std::move(folder)),
      name_(name),
      age_(age),
      seed_(folder_.IdentityOf(Kind::kData, name, 0)[0]),
      file_(std::move(file)),
      chunks_(std::move(chunks)),
      data_bytes_(blocks.data_bytes()),
      list_bytes_(blocks.memory_bytes()),
      blocks_(std::move(blocks)),
      has_blocks_(true) {}

BaseFile::BaseFile(BaseFolder folder, const BaseName& name, const Age& age,
                   std::shared_ptr<File> file, std::vector<StoredChunk> chunks,
                   std::size_t block_count, std::shared_ptr<File> index)
    : folder_(std::move(folder)),
      name_(name),
      age_(age),
      seed_(folder_.IdentityOf(Kind::kData, name, 0)[0]),
      file_(std::move(file)),
      chunks_(std::move(chunks)),
      data_bytes_(StreamBytesOf(chunks_)),
      list_bytes_(block_count * kUsualListBytesPerBlock),
      unread_index_(std::move(index)),
      blocks_({}),
      has_blocks_(false) {}

// Several threads may read it. The first to end wins.
Status BaseFile::ReadIndex() const {
  if (has_blocks_) return {};
  std::unique_lock lock(mutex_);
  const std::shared_ptr<File> unread = unread_index_;
  lock.unlock();
  if (unread == nullptr) return {};
  TF_ASSIGN(const StoredIndex index, StoredIndex::Of(folder_, name_, unread));
  TF_ASSIGN(const std::string stream, index.ReadUpTo(UINT64_MAX));
  TF_ASSIGN(BlockList blocks, BlocksIn(stream, unread->path()));
  lock.lock();
  if (std::exchange(unread_index_, nullptr) != nullptr) blocks_ = std::move(blocks);
  has_blocks_ = true;
  return {};
}

const BlockList& BaseFile::blocks() const {
  TF_CHECK(has_blocks_);
  return blocks_;
}

std::uint64_t BaseFile::file_bytes() const {
  return chunks_.empty() ? data_bytes_ : chunks_.back().end();
}

Status BaseFile::Publish() const { return WriteIndex(age_.log_position); }
Status BaseFile::PublishAtLogStart() const { return WriteIndex(0); }

Status BaseFile::WriteIndex(std::uint64_t log_position) const {
  if (name_.is_of_earlier_format()) return WriteEarlierIndex(log_position);
  TF_TRY(ReadIndex());
  std::string index;
  PutVarint(index, Number(age_.newest));
  PutVarint(index, log_position);
  PutVarint(index, chunks_.size());
  for (const StoredChunk& chunk : chunks_) {
    PutVarint(index, chunk.offset);
    PutVarint(index, chunk.data_sectors);
  }
  PutBlocks(index, blocks_);
  std::string stream;
  PutBytes(stream, index);
  const AlignedBuffer run = parity::EncodeRun(folder_.IdentityOf(Kind::kIndex, name_, 0), stream);
  return ReplaceFile(folder_.disk(), index_path(), run.view());
}

const BaseFile::StoredChunk& BaseFile::ChunkAt(std::uint64_t offset) const {
  return std::ranges::upper_bound(chunks_, offset, {}, &StoredChunk::offset)[-1];
}

parity::Run BaseFile::RunOf(const StoredChunk& chunk) const {
  return {folder_.disk(), *file_, {seed_, chunk.offset}, chunk.offset, chunk.data_sectors};
}

// Some blocks that follow one another in a chunk.
struct BaseFile::Stretch {
  const StoredChunk* chunk = nullptr;
  parity::Extent in_stream;
  std::span<const std::size_t> indexes;
};

std::vector<BaseFile::Stretch> BaseFile::StretchesOf(std::span<const std::size_t> indexes) const {
  std::vector<Stretch> all;
  for (const std::size_t& index : indexes) {
    const BaseBlock block = blocks_[index];
    const StoredChunk& chunk = ChunkAt(block.offset);
    const std::uint64_t start = block.offset - chunk.offset;
    if (all.empty() || all.back().chunk != &chunk ||
        all.back().in_stream.offset + all.back().in_stream.length != start) {
      all.push_back({&chunk, {start, 0}, {&index, 0}});
    }
    all.back().in_stream.length += block.length;
    all.back().indexes = {all.back().indexes.data(), &index + 1};
  }
  return all;
}

bool BaseFile::Unseal(const Stretch& stretch, std::string_view sealed, std::string& out) const {
  const std::size_t old_size = out.size();
  for (const std::size_t index : stretch.indexes) {
    const BaseBlock block = blocks_[index];
    const std::string_view bytes = sealed.substr(0, block.length - kBlockSealBytes);
    if (Reader(sealed.substr(bytes.size())).ReadFixed64() !=
        Checksum(bytes, seed_ + block.offset)) {
      out.resize(old_size);
      return false;
    }
    out += bytes;
    sealed.remove_prefix(block.length);
  }
  return true;
}

Status BaseFile::ReadThroughParity(const Stretch& stretch, std::string& out) const {
  const auto [offset, length] = stretch.in_stream;
  const parity::Run run = RunOf(*stretch.chunk);
  std::string sealed;
  TF_ASSIGN(const std::size_t mended, run.Read(stretch.in_stream, sealed));
  if (!Unseal(stretch, sealed, out)) {
    const parity::Extent located = run.Locate(stretch.in_stream);
    return Error(Code::kCorrupt, "part of {} fails its checksum", path())
        .At({.file = path(), .offset = located.offset, .length = located.length});
  }
  if (mended == 0 || !folder_.options().on_mended) return {};
  // The read has its answer, and the scrub will meet whatever is left.
  for (std::uint64_t group = offset / parity::kGroupPayloadBytes;
       group * parity::kGroupPayloadBytes < offset + length; ++group) {
    std::ignore = ScrubGroup(run, group, stretch.chunk->offset);
  }
  return {};
}

// A block's own seal spares a small read the rest of its sectors.
Result<std::string> BaseFile::ReadRuns(std::span<const std::size_t> indexes,
                                       BadSectors bad_sectors) const {
  const bool is_strict = bad_sectors == BadSectors::kRefused;
  const std::vector<Stretch> stretches = StretchesOf(indexes);
  std::vector<Extent> extents;
  extents.reserve(stretches.size());
  std::size_t total_bytes = 0;
  for (const Stretch& stretch : stretches) {
    const parity::Run run = RunOf(*stretch.chunk);
    const parity::Extent located =
        is_strict ? run.Locate(stretch.in_stream) : run.LocateExactly(stretch.in_stream);
    extents.push_back({file_.get(), located.offset, located.length});
    total_bytes += stretch.in_stream.length;
  }
  const Result<AlignedBuffer> buffer = ReadExtents(folder_.disk(), extents, kBridgedBytes);
  if (buffer.status().code() != Code::kCorrupt) TF_TRY(buffer.status());

  std::string bytes;
  bytes.reserve(total_bytes);
  for (std::size_t i = 0; i < stretches.size(); ++i) {
    const Stretch& stretch = stretches[i];
    const parity::Run run = RunOf(*stretch.chunk);
    std::string sealed;
    if (buffer.ok() && is_strict) run.Extract(stretch.in_stream, extents[i].bytes, sealed);
    if (buffer.ok() && !is_strict)
      sealed = run.ExtractUnchecked(stretch.in_stream, extents[i].bytes);
    if (!sealed.empty() && Unseal(stretch, sealed, bytes)) continue;
    TF_TRY(is_strict ? BadSectorIn(path(), extents[i].offset, extents[i].length)
                     : ReadThroughParity(stretch, bytes));
  }
  return bytes;
}

Result<BaseFile::Entries> BaseFile::ReadBlocks(std::span<const std::size_t> indexes,
                                               BadSectors bad_sectors) const {
  TF_ASSIGN(std::string bytes,
            name_.is_of_earlier_format() ? ReadEarlier(indexes) : ReadRuns(indexes, bad_sectors));
  Entries entries{std::make_unique<const std::string>(std::move(bytes))};
  entries.keys.reserve(indexes.size() * kUsualBlockEntries);
  entries.values.reserve(indexes.size() * kUsualBlockEntries);
  Reader reader(*entries.bytes);
  while (!reader.done()) {
    entries.key_bytes += entries.keys.emplace_back(reader.ReadBytes()).size();
    entries.value_bytes += entries.values.emplace_back(reader.ReadBytes()).size();
  }
  TF_TRY(reader.Finish("a block of the base"));
  entries.key_hashes.resize(entries.keys.size());
  Sha256Many(entries.keys, entries.key_hashes);
  return entries;
}

Result<EntryList> BaseFile::Read(BlockList::Range& blocks, std::size_t limit_bytes,
                                 BadSectors bad_sectors) const {
  std::vector<std::size_t> indexes;
  for (std::size_t bytes = 0; blocks.begin < blocks.end && bytes < limit_bytes; ++blocks.begin) {
    indexes.push_back(blocks.begin);
    bytes += this->blocks()[blocks.begin].length;
  }
  TF_ASSIGN(Entries read, ReadBlocks(indexes, bad_sectors));
  EntryList entries{.key_hashes = std::move(read.key_hashes)};
  entries.keys.Reserve(entries.size(), read.key_bytes);
  entries.values.Reserve(entries.size(), read.value_bytes);
  for (const std::string_view key : read.keys) entries.keys.Add(key);
  for (const std::string_view value : read.values) entries.values.Add(value);
  return entries;
}

Status BaseFile::FindAny(std::span<const Hash> key_hashes, const Found& found) const {
  TF_TRY(ReadIndex());
  for (std::size_t begin = 0, end = 0; begin < key_hashes.size(); begin = end) {
    std::vector<std::size_t> indexes;
    std::uint64_t listed_below = 0;  // A later key with a lower top is in the listed blocks.
    for (std::size_t bytes = 0; end < key_hashes.size() && bytes < kFindBytes; ++end) {
      const std::uint64_t top = key_hashes[end].top();
      if (top < listed_below) continue;
      const BlockList::Range range = blocks_.Covering(top, top);
      listed_below = range.end < blocks_.size() ? blocks_[range.end].first_top : UINT64_MAX;
      std::size_t index = range.begin;
      if (!indexes.empty()) index = std::max(index, indexes.back() + 1);
      for (; index < range.end; ++index) {
        indexes.push_back(index);
        bytes += blocks_[index].length;
      }
    }
    TF_ASSIGN(const Entries read, ReadBlocks(indexes, BadSectors::kMended));
    for (std::size_t i = begin, at = 0; i < end; ++i) {
      while (at < read.keys.size() && read.key_hashes[at] < key_hashes[i]) ++at;
      if (at == read.keys.size() || read.key_hashes[at] != key_hashes[i]) continue;
      TF_TRY(found(i, read.keys[at], read.values[at]));
    }
  }
  return {};
}

// All that an index says is then in memory, so it needs no parity to be mended.
Status BaseFile::CheckIndex() const {
  TF_TRY(ReadIndex());
  const std::string path = index_path();
  Status checked = [&]() -> Status {
    if (name_.is_of_earlier_format())
      return folder_.EarlierFamily(Kind::kIndex).ReadWhole(Number(name_.version)).status();
    TF_ASSIGN(const StoredIndex index, StoredIndex::Open(folder_, name_, path));
    TF_ASSIGN(const bool is_bad, index.HasBadSector());
    return is_bad ? BadSectorIn(path, 0, 0) : Status();
  }();
  if (checked.code() != Code::kCorrupt || !folder_.options().on_mended) return checked;
  if (!CheckStillAtPath(folder_.disk(), file_->path(), file_->id()).ok()) return checked;
  TF_TRY(Publish());
  folder_.options().on_mended(path);
  return {};
}

Status BaseFile::ScrubGroup(const parity::Run& run, std::uint64_t group,
                            std::uint64_t offset) const {
  TF_ASSIGN(const bool is_bad, run.Scrub(group));
  if (!is_bad) return {};
  if (!folder_.options().on_mended)
    return BadSectorIn(path(), offset + group * parity::kGroupBytes, parity::kGroupBytes);
  Result<std::unique_ptr<File>> writable = folder_.disk().Open(path(), OpenMode::kWrite);
  TF_TRY(MissingIsCorrupt(writable.status()));
  TF_TRY(run.Scrub(group, writable->get()).status());
  folder_.options().on_mended(path());
  return {};
}

Result<std::uint64_t> BaseFile::Scrub(std::uint64_t& cursor, std::uint64_t budget_bytes,
                                      TopRange used) const {
  std::uint64_t checked_bytes = 0;
  if (name_.is_of_earlier_format()) {
    const BlockList::Range blocks = blocks_.Covering(used.first, used.last);
    std::vector<std::size_t> indexes;
    for (cursor = std::max(cursor, blocks.begin);
         cursor < blocks.end && checked_bytes < budget_bytes; ++cursor) {
      checked_bytes += blocks_[indexes.emplace_back(cursor)].length;
    }
    TF_TRY(ReadEarlier(indexes).status());
    return checked_bytes;
  }
  while (checked_bytes < budget_bytes) {
    const auto chunk = std::ranges::upper_bound(chunks_, cursor, {}, &StoredChunk::end);
    if (chunk == chunks_.end()) break;
    const std::uint64_t group =
        (std::max(cursor, chunk->offset) - chunk->offset) / parity::kGroupBytes;
    const std::uint64_t begin = chunk->offset + group * parity::kGroupBytes;
    cursor = std::min(begin + parity::kGroupBytes, chunk->end());
    checked_bytes += cursor - begin;
    TF_TRY(ScrubGroup(RunOf(*chunk), group, chunk->offset));
  }
  return checked_bytes;
}

Result<std::vector<TopRange>> BaseFile::FindLost(TopRange used) const {
  TF_TRY(ReadIndex());
  std::vector<TopRange> lost;
  std::size_t lost_bytes = 0;  // Of the last of them.
  for (BlockList::Range rest = blocks_.Covering(used.first, used.last); rest.begin < rest.end;) {
    std::size_t index = rest.begin;
    const Status together = Read(rest, kFindBytes).status();
    if (together.code() != Code::kCorrupt) TF_TRY(together);
    for (; !together.ok() && index < rest.begin; ++index) {
      const Status alone = ReadBlocks({&index, 1}, BadSectors::kMended).status();
      if (alone.code() != Code::kCorrupt) {
        TF_TRY(alone);
        continue;
      }
      // Keys that share all 64 bits may lie on both sides of a block's end.
      const TopRange range{std::max(used.first, blocks_[index].first_top),
                           index + 1 < blocks_.size()
                               ? std::min(used.last, blocks_[index + 1].first_top)
                               : used.last};
      if (lost.empty() || lost.back().last < range.first || lost_bytes >= kLostRangeBytes) {
        lost.push_back(range);
        lost_bytes = 0;
      }
      lost.back().last = range.last;
      lost_bytes += blocks_[index].length;
    }
  }
  return lost;
}

}  // namespace tallyfold::paged
