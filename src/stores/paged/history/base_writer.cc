#include <algorithm>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "stores/paged/history/base_file.h"

namespace tallyfold::paged {
namespace {

// A block ends once it has both this many bytes and this many entries, which keeps the index at
// half a byte a key, or once it is so long that reading more of it for one value would hurt.
constexpr std::size_t kBlockBytes = 4000;
constexpr std::size_t kBlockEntries = 32;
constexpr std::size_t kLongBlockBytes = 64 << 10;

// A chunk's header is its block count, its prefix, each block's first top and length, and a seal.
constexpr std::size_t HeaderBytes(std::size_t block_count) {
  return 4 + sizeof(Hash) + 4 + block_count * 12 + FileFamily::kSealBytes;
}

// The index of the entry after each block.
std::vector<std::size_t> BlockEnds(const EntryList& entries) {
  std::vector<std::size_t> ends;
  std::size_t bytes = 0;
  std::size_t count = 0;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    bytes += entries.keys[i].size() + entries.values[i].size() + 2;
    ++count;
    if ((bytes >= kBlockBytes && count >= kBlockEntries) || bytes >= kLongBlockBytes ||
        i + 1 == entries.size()) {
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

Result<std::unique_ptr<BaseWriter>> BaseWriter::Open(const BaseFiles& files, Version version) {
  TF_ASSIGN(std::shared_ptr<File> file,
            files.data.disk().Open(files.data.PathOf(Number(version)), OpenMode::kCreate));
  TF_TRY(files.data.SyncNames());
  auto writer = std::make_unique<BaseWriter>(files, version, std::move(file));
  TF_TRY(writer->Recover());
  return writer;
}

BaseWriter::BaseWriter(BaseFiles files, Version version, std::shared_ptr<File> file)
    : files_(std::move(files)), version_(version), file_(std::move(file)) {}

Status BaseWriter::Recover() {
  TF_ASSIGN(const std::uint64_t file_bytes, file_->Size());
  if (file_bytes == 0) return {};
  // A chunk is known to be durable once anything follows it.
  std::optional<StoredChunk> last;
  while (true) {
    Result<StoredChunk> chunk = ReadHeader(last ? last->end : 0, file_bytes);
    if (chunk.status().code() == Code::kCorrupt) break;
    TF_TRY(chunk.status());
    if (last) Record(*std::move(last));
    last = *std::move(chunk);
  }
  if (last) {
    const Status whole = Secure(*last, /*is_durable=*/last->end < file_bytes);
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

Result<BaseWriter::StoredChunk> BaseWriter::ReadHeader(std::uint64_t offset,
                                                       std::uint64_t file_bytes) const {
  const Status torn = Error(Code::kCorrupt, "no whole chunk");
  if (offset + kPageBytes > file_bytes) return torn;
  Extent extent{file_.get(), offset, kPageBytes};
  TF_ASSIGN(AlignedBuffer buffer, ReadExtents(files_.data.disk(), {&extent, 1}, 0));
  extent.length = HeaderBytes(Reader(extent.bytes).ReadFixed32());
  // Noise in the count must not become a huge read.
  if (offset + extent.length > file_bytes || extent.length > (file_bytes >> 8) + kPageBytes) {
    return torn;
  }
  if (extent.length > kPageBytes) {
    TF_ASSIGN(buffer, ReadExtents(files_.data.disk(), {&extent, 1}, 0));
  }
  TF_ASSIGN(const std::string_view header,
            files_.data.Unseal(extent.bytes.substr(0, extent.length), BaseLabel(version_, offset),
                               file_->path(), offset));
  Reader reader(header);
  StoredChunk chunk{.blocks = std::vector<BaseBlock>(reader.ReadFixed32()),
                    .end = offset + extent.length};
  chunk.prefix.bits = reader.ReadHash();
  chunk.prefix.length = std::min<std::uint32_t>(reader.ReadFixed32(), 8 * sizeof(Hash));
  for (BaseBlock& block : chunk.blocks) {
    block.first_top = reader.ReadFixed64();
    block.offset = chunk.end;
    block.length = reader.ReadFixed32();
    chunk.end += block.length;
  }
  chunk.end = RoundUp(chunk.end, kPageBytes);
  if (chunk.end > file_bytes) return torn;
  return chunk;
}

// After a kill or a failed sync the last chunk may read well and yet be only in cache, where no
// later sync would save it. Writing it again does, but a power cut may tear that write. So a chunk
// is confirmed only once something follows it, and is then never written again.
Status BaseWriter::Secure(const StoredChunk& chunk, bool is_durable) {
  Extent extent{file_.get(), end_, chunk.end - end_};
  TF_ASSIGN(const AlignedBuffer buffer, ReadExtents(files_.data.disk(), {&extent, 1}, 0));
  for (const BaseBlock& block : chunk.blocks) {
    TF_TRY(files_.data
               .Unseal(extent.bytes.substr(block.offset - end_, block.length),
                       BaseLabel(version_, block.offset), file_->path(), block.offset)
               .status());
  }
  return is_durable ? Status() : file_->Write(end_, buffer.span());
}

void BaseWriter::Record(StoredChunk chunk) {
  auto next = chunks_.lower_bound(chunk.prefix);
  while (next != chunks_.end() && Within(next->first, chunk.prefix)) next = chunks_.erase(next);
  chunks_.emplace(chunk.prefix, std::move(chunk.blocks));
  end_ = chunk.end;
}

std::vector<Prefix> BaseWriter::chunks() const {
  std::vector<Prefix> prefixes;
  prefixes.reserve(chunks_.size());
  for (const auto& [prefix, blocks] : chunks_) prefixes.push_back(prefix);
  return prefixes;
}

bool BaseWriter::Covers(const Prefix& prefix) const {
  const auto after = chunks_.upper_bound(prefix);
  return after != chunks_.begin() && Within(prefix, std::prev(after)->first);
}

Status BaseWriter::Append(const Prefix& prefix, const EntryList& entries, bool sync) {
  const std::vector<std::size_t> ends = BlockEnds(entries);
  StoredChunk chunk{.prefix = prefix};
  std::string header;
  PutFixed32(header, ends.size());
  PutHash(header, prefix.bits);
  PutFixed32(header, prefix.length);

  std::string bytes(HeaderBytes(ends.size()), '\0');
  bytes.reserve(bytes.size() + entries.keys.bytes().size() + entries.values.bytes().size() +
                4 * entries.size() + FileFamily::kSealBytes * ends.size());
  std::size_t next = 0;
  for (const std::size_t end : ends) {
    const std::size_t begin = bytes.size();
    BaseBlock& block = chunk.blocks.emplace_back();
    block.first_top = entries.key_hashes[next].top();
    block.offset = end_ + begin;
    for (; next < end; ++next) {
      TF_TRY(CheckEntrySize(entries.keys[next].size() + entries.values[next].size()));
      PutBytes(bytes, entries.keys[next]);
      PutBytes(bytes, entries.values[next]);
    }
    files_.data.Seal(bytes, begin, BaseLabel(version_, block.offset));
    block.length = bytes.size() - begin;
    PutFixed64(header, block.first_top);
    PutFixed32(header, block.length);
  }
  files_.data.Seal(header, 0, BaseLabel(version_, end_));
  bytes.replace(0, header.size(), header);
  chunk.end = end_ + RoundUp(bytes.size(), kPageBytes);

  if (std::exchange(has_failed_, true)) TF_TRY(DropUnrecorded());
  TF_TRY(WritePadded(*file_, end_, bytes));
  if (sync) TF_TRY(MarkDurable(chunk.end));
  has_failed_ = false;
  unsynced_ = !sync;
  Record(std::move(chunk));
  return {};
}

Result<std::shared_ptr<const Base>> BaseWriter::Finish(std::uint64_t log_position) {
  if (std::exchange(unsynced_, false)) TF_TRY(file_->Sync());
  std::vector<BaseBlock> all;
  for (const auto& [prefix, blocks] : chunks_) all.insert(all.end(), blocks.begin(), blocks.end());
  return std::make_shared<const Base>(files_, version_, log_position, file_, BlockList(all));
}

}  // namespace tallyfold::paged
