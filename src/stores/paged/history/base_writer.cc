#include "stores/paged/history/base_writer.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold::paged {
namespace {

// A block ends once it has both this many bytes and this many entries, which keeps the index at
// half a byte a key, or once it is so long that reading more of it for one value would hurt.
constexpr std::size_t kBlockBytes = 4000;
constexpr std::size_t kBlockEntries = 32;
constexpr std::size_t kLongBlockBytes = 64 << 10;

// A chunk's header is its data sectors, its block count, its prefix, and each block's first top and
// length.
constexpr std::size_t HeaderBytes(std::size_t block_count) {
  return 4 + 4 + sizeof(Hash) + 4 + block_count * 12;
}

// The index of the entry after each block, for the entries from `begin` to `end`.
std::vector<std::size_t> BlockEnds(const EntryList& entries, std::size_t begin, std::size_t end) {
  std::vector<std::size_t> ends;
  std::size_t bytes = 0;
  std::size_t count = 0;
  for (std::size_t i = begin; i < end; ++i) {
    bytes += entries.keys[i].size() + entries.values[i].size() + 2;
    ++count;
    if ((bytes >= kBlockBytes && count >= kBlockEntries) || bytes >= kLongBlockBytes ||
        i + 1 == end) {
      ends.push_back(i + 1);
      bytes = count = 0;
    }
  }
  return ends;
}

bool Within(const Prefix& inner, const Prefix& outer) {
  return inner.length >= outer.length && outer.Contains(inner.bits);
}

}  // namespace

Result<std::unique_ptr<BaseWriter>> BaseWriter::Open(const BaseFolder& folder,
                                                     const BaseName& name) {
  TF_ASSIGN(std::shared_ptr<File> file,
            folder.disk().Open(folder.PathOf(BaseFolder::Kind::kData, name), OpenMode::kCreate));
  TF_TRY(folder.SyncNames());
  auto writer = std::make_unique<BaseWriter>(folder, name, std::move(file));
  TF_TRY(writer->Recover());
  return writer;
}

BaseWriter::BaseWriter(BaseFolder folder, const BaseName& name, std::shared_ptr<File> file)
    : folder_(std::move(folder)), name_(name), file_(std::move(file)) {}

parity::Run BaseWriter::RunOf(const BaseFile::StoredChunk& chunk) const {
  return {folder_.disk(), *file_, folder_.IdentityOf(BaseFolder::Kind::kData, name_, chunk.offset),
          chunk.offset, chunk.data_sectors};
}

Status BaseWriter::Recover() {
  TF_ASSIGN(const std::uint64_t file_bytes, file_->Size());
  if (file_bytes == 0) return {};
  // A chunk is known to be durable once anything follows it.
  std::optional<Written> last;
  while (true) {
    Result<Written> chunk = ReadHeader(last ? last->stored.end() : 0, file_bytes);
    if (chunk.status().code() == Code::kCorrupt) break;
    TF_TRY(chunk.status());
    if (last) Record(*std::move(last));
    last = *std::move(chunk);
  }
  if (last) {
    const Status whole = Secure(last->stored, /*is_durable=*/last->stored.end() < file_bytes);
    if (whole.code() != Code::kCorrupt) {
      TF_TRY(whole);
      Record(*std::move(last));
    }
  }
  return end_ == file_bytes ? MarkDurable(end_) : DropUnrecorded();
}

// It leaves a page after the last chunk, which is too little to follow the next.
Status BaseWriter::DropUnrecorded() {
  TF_ASSIGN(const std::uint64_t file_bytes, file_->Size());
  const std::uint64_t kept_bytes = end_ == 0 ? 0 : end_ + kPageBytes;
  if (kept_bytes < file_bytes) TF_TRY(file_->Truncate(kept_bytes));
  return file_->Sync();
}

Status BaseWriter::MarkDurable(std::uint64_t end) {
  TF_TRY(file_->Sync());
  TF_TRY(WritePadded(*file_, end, std::string(kPageBytes, '\0')));
  return file_->Sync();
}

Result<BaseWriter::Written> BaseWriter::ReadHeader(std::uint64_t offset,
                                                   std::uint64_t file_bytes) const {
  const Status torn = Error(Code::kCorrupt, "no whole chunk");
  if (offset + kPageBytes > file_bytes) return torn;
  const AlignedBuffer page(kPageBytes);
  TF_TRY(ReadExactly(*file_, offset, page.span()));
  Reader counts(page.view());
  Written chunk{.stored = {offset, counts.ReadFixed32()}};
  const std::size_t block_count = counts.ReadFixed32();
  if (chunk.stored.data_sectors == 0 || chunk.stored.end() > file_bytes) return torn;
  // The counts are believed only once their sector has been checked.
  const parity::Run run = RunOf(chunk.stored);
  std::string header;
  if (!run.Extract({0, std::min(HeaderBytes(block_count), parity::kSectorPayloadBytes)},
                   page.view(), header)) {
    return torn;
  }
  TF_TRY(run.Read({header.size(), HeaderBytes(block_count) - header.size()}, header).status());
  Reader reader(header);
  reader.ReadFixed64();
  chunk.prefix.bits = reader.ReadHash();
  chunk.prefix.length = std::min<std::uint32_t>(reader.ReadFixed32(), 8 * sizeof(Hash));
  std::uint64_t stream_bytes = header.size();
  chunk.blocks.resize(block_count);
  for (BaseBlock& block : chunk.blocks) {
    block.first_top = reader.ReadFixed64();
    block.offset = offset + stream_bytes;
    block.length = reader.ReadFixed32();
    stream_bytes += block.length;
  }
  if (stream_bytes > run.stream_bytes()) return torn;
  return chunk;
}

Status BaseWriter::Check(const BaseFile::StoredChunk& chunk) const {
  const parity::Run run = RunOf(chunk);
  for (std::uint64_t group = 0; group < run.group_count(); ++group) {
    TF_ASSIGN(const bool is_bad, run.Scrub(group));
    if (is_bad) return Error(Code::kCorrupt, "no whole chunk");
  }
  return {};
}

Status BaseWriter::ReadBack(const Prefix& prefix) const { return Check(chunks_.at(prefix).stored); }

// After a kill or a failed sync the last chunk may read well and yet be only in cache, where no
// later sync would save it. Writing it again does, but a power cut may tear that write. So a chunk
// is confirmed only once something follows it, and is then never written again.
Status BaseWriter::Secure(const BaseFile::StoredChunk& chunk, bool is_durable) {
  TF_TRY(Check(chunk));
  if (is_durable) return {};
  const AlignedBuffer buffer(chunk.end() - chunk.offset);
  TF_TRY(ReadExactly(*file_, chunk.offset, buffer.span()));
  return file_->Write(chunk.offset, buffer.span());
}

void BaseWriter::Record(Written chunk) {
  auto next = chunks_.lower_bound(chunk.prefix);
  while (next != chunks_.end() && Within(next->first, chunk.prefix)) next = chunks_.erase(next);
  end_ = chunk.stored.end();
  const Prefix prefix = chunk.prefix;
  chunks_.emplace(prefix, std::move(chunk));
}

std::vector<Prefix> BaseWriter::chunks() const {
  std::vector<Prefix> prefixes;
  prefixes.reserve(chunks_.size());
  for (const auto& [prefix, chunk] : chunks_) prefixes.push_back(prefix);
  return prefixes;
}

bool BaseWriter::Covers(const Prefix& prefix) const {
  const auto after = chunks_.upper_bound(prefix);
  return after != chunks_.begin() && Within(prefix, std::prev(after)->first);
}

Status BaseWriter::Append(const Prefix& prefix, const EntryList& entries, bool sync) {
  const std::span<const Hash> hashes = entries.key_hashes;
  std::size_t next =
      std::ranges::lower_bound(hashes, name_.place.bits, {}, &Hash::top) - hashes.begin();
  const std::vector<std::size_t> ends = BlockEnds(
      entries, next,
      std::ranges::upper_bound(hashes, name_.place.last(), {}, &Hash::top) - hashes.begin());
  Written chunk{.prefix = prefix};
  std::string stream(HeaderBytes(ends.size()), '\0');
  stream.reserve(stream.size() + entries.keys.bytes().size() + entries.values.bytes().size() +
                 4 * entries.size() + kBlockSealBytes * ends.size());
  const parity::RunIdentity identity = folder_.IdentityOf(BaseFolder::Kind::kData, name_, end_);
  std::string listed;
  for (const std::size_t end : ends) {
    const std::size_t begin = stream.size();
    BaseBlock& block = chunk.blocks.emplace_back();
    block.first_top = hashes[next].top();
    block.offset = end_ + begin;
    for (; next < end; ++next) {
      TF_TRY(CheckEntrySize(entries.keys[next].size() + entries.values[next].size()));
      PutBytes(stream, entries.keys[next]);
      PutBytes(stream, entries.values[next]);
    }
    PutFixed64(stream,
               Checksum(std::string_view(stream).substr(begin), identity[0] + block.offset));
    block.length = stream.size() - begin;
    PutFixed64(listed, block.first_top);
    PutFixed32(listed, block.length);
  }
  chunk.stored = {end_, parity::SectorsFor(stream.size())};
  if (chunk.stored.end() > kLargestBaseFileBytes) {
    return Error(Code::kInvalid, "{} would pass 1 TiB, which is the most for a file of a base",
                 file_->path());
  }
  std::string header;
  PutFixed32(header, chunk.stored.data_sectors);
  PutFixed32(header, ends.size());
  PutHash(header, prefix.bits);
  PutFixed32(header, prefix.length);
  header += listed;
  stream.replace(0, header.size(), header);
  const AlignedBuffer run = parity::EncodeRun(identity, stream);

  if (std::exchange(has_failed_, true)) TF_TRY(DropUnrecorded());
  TF_TRY(file_->Write(end_, run.span()));
  if (sync) TF_TRY(MarkDurable(chunk.stored.end()));
  has_failed_ = false;
  unsynced_ = !sync;
  Record(std::move(chunk));
  return {};
}

Result<std::shared_ptr<const BaseFile>> BaseWriter::Finish(const BaseFile::Age& age) {
  if (std::exchange(unsynced_, false)) TF_TRY(file_->Sync());
  std::vector<BaseFile::StoredChunk> stored;
  stored.reserve(chunks_.size());
  std::vector<BaseBlock> blocks;
  for (const auto& [prefix, chunk] : chunks_) {
    stored.push_back(chunk.stored);
    blocks.insert(blocks.end(), chunk.blocks.begin(), chunk.blocks.end());
  }
  std::ranges::sort(stored, {}, &BaseFile::StoredChunk::offset);
  return std::make_shared<const BaseFile>(folder_, name_, age, file_, std::move(stored),
                                          BlockList(blocks));
}

Result<BaseLoader> BaseLoader::Open(const BaseFolder& folder, Version version) {
  TF_ASSIGN(const std::vector<BaseName> indexes, folder.List(BaseFolder::Kind::kIndex));
  TF_ASSIGN(const std::vector<BaseName> names, folder.List(BaseFolder::Kind::kData));
  const std::uint64_t published = indexes.empty() ? 0 : indexes.front().serial;
  const std::uint64_t written = names.empty() ? 0 : names.front().serial;
  const auto is_alike = [&](const BaseName& name) {
    return name.serial != written ||
           (name.version == version && name.place.depth == names.front().place.depth);
  };
  const bool resumes = written > published && std::ranges::all_of(names, is_alike);
  BaseLoader loader(folder, version);
  loader.serial_ = resumes ? written : std::max(published, written) + 1;
  for (const BaseName& name : names) {
    if (!loader.Owns(name)) break;
    loader.depth_ = name.place.depth;
    TF_TRY(loader.WriterOf(name.place).status());
  }
  return loader;
}

std::vector<Place> BaseLoader::PlacesUnder(const Prefix& prefix) const {
  const Place whole = Place::Of(prefix.bits.top(), std::min<std::size_t>(prefix.length, *depth_));
  std::vector<Place> places{Place::Of(whole.bits, *depth_)};
  while (places.back().last() < whole.last())
    places.push_back(Place::Of(places.back().last() + 1, *depth_));
  return places;
}

Result<BaseWriter*> BaseLoader::WriterOf(const Place& place) {
  if (!writers_.contains(place.bits)) {
    TF_ASSIGN(std::unique_ptr<BaseWriter> writer,
              BaseWriter::Open(folder_, {version_, place, serial_}));
    writers_.emplace(place.bits, std::move(writer));
  }
  return writers_.at(place.bits).get();
}

// A chunk that spans several files counts once they all have their parts of it.
std::vector<Prefix> BaseLoader::chunks() const {
  std::vector<Prefix> whole;
  for (const auto& [bits, writer] : writers_) {
    for (const Prefix& prefix : writer->chunks()) {
      const auto has_it = [&](const Place& place) {
        return writers_.contains(place.bits) && writers_.at(place.bits)->Covers(prefix);
      };
      if (!whole.empty() && Within(prefix, whole.back())) continue;
      if (!std::ranges::all_of(PlacesUnder(prefix), has_it)) continue;
      while (!whole.empty() && Within(whole.back(), prefix)) whole.pop_back();
      whole.push_back(prefix);
    }
  }
  return whole;
}

Status BaseLoader::Append(const Prefix& prefix, const EntryList& entries) {
  if (!depth_) {
    const std::size_t bytes = entries.keys.bytes().size() + entries.values.bytes().size();
    depth_ = folder_.DepthFor(bytes, std::ldexp(1, 64 - static_cast<int>(prefix.length)));
  }
  for (const Place& place : PlacesUnder(prefix)) {
    TF_ASSIGN(BaseWriter* const writer, WriterOf(place));
    if (!writer->Covers(prefix)) TF_TRY(writer->Append(prefix, entries, /*sync=*/true));
  }
  return {};
}

bool BaseLoader::CoversPartOf(const Prefix& prefix) const {
  return std::ranges::any_of(writers_, [&](const auto& one) { return one.second->Covers(prefix); });
}

Status BaseLoader::ReadBack(const Prefix& prefix) const {
  for (const Place& place : PlacesUnder(prefix)) TF_TRY(writers_.at(place.bits)->ReadBack(prefix));
  return {};
}

Result<std::shared_ptr<const Base>> BaseLoader::Finish() {
  depth_ = depth_.value_or(kShardBits);
  std::vector<Base::Share> shares;
  for (const Place& place : PlacesUnder(folder_.options().shard.ToPrefix())) {
    TF_ASSIGN(BaseWriter* const writer, WriterOf(place));
    TF_ASSIGN(std::shared_ptr<const BaseFile> file, writer->Finish({.newest = version_}));
    shares.push_back({TopRange::Of(place), std::move(file)});
    writers_.erase(place.bits);
  }
  return std::make_shared<const Base>(std::move(shares));
}

Status Publish(const Base& base) {
  for (const Base::Share& share : base.shares()) TF_TRY(share.file->Publish());
  return {};
}

}  // namespace tallyfold::paged
