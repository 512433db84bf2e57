#include "stores/paged/history/base_file.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kFindBytes = 1 << 20;
// Reading across a gap this small costs less than a second request.
constexpr std::size_t kBridgedBytes = 8 << 10;
constexpr std::size_t kUsualBlockEntries = 64;

template <typename Visit>
Status VisitEntries(std::string_view block, const Visit& visit) {
  Reader reader(block);
  while (!reader.done()) {
    const std::string_view key = reader.ReadBytes();
    visit(key, reader.ReadBytes());
  }
  return reader.Finish("a block of the base");
}

}  // namespace

// The entries of some blocks, where they were read to.
struct Base::Run {
  AlignedBuffer buffer;
  std::vector<Hash> key_hashes;
  std::vector<std::string_view> keys;
  std::vector<std::string_view> values;
  std::size_t key_bytes = 0;
  std::size_t value_bytes = 0;
};

void AppendRange(const EntryList& from, std::uint64_t first, std::uint64_t last, EntryList& to) {
  for (std::size_t i = 0; i < from.size(); ++i) {
    const std::uint64_t top = from.key_hashes[i].top();
    if (first <= top && top <= last) to.Add(from.key_hashes[i], from.keys[i], from.values[i]);
  }
}

Status DecodeBaseBlock(std::string_view bytes, EntryList& entries) {
  return VisitEntries(bytes, [&](std::string_view key, std::string_view value) {
    entries.keys.Add(key);
    entries.values.Add(value);
  });
}

Result<Base::Opened> Base::Open(const BaseFiles& files) {
  TF_ASSIGN(const std::vector<std::uint64_t> versions, files.index.List());
  if (versions.empty()) {
    return Error(Code::kCorrupt, "there is no file like {}", files.index.PathOf(0));
  }
  TF_ASSIGN(const std::string index, files.index.ReadWhole(versions.back()));
  Reader reader(index);
  const std::uint64_t log_position = reader.ReadVarint();
  std::string outline(reader.ReadBytes());
  std::vector<BaseBlock> blocks(reader.ReadCount(sizeof(std::uint64_t)));
  for (BaseBlock& block : blocks) {
    block.first_top = reader.ReadFixed64();
    block.offset = reader.ReadVarint();
    block.length = reader.ReadVarint();
  }
  TF_TRY(reader.Finish(files.index.PathOf(versions.back())));

  auto file = files.data.disk().Open(files.data.PathOf(versions.back()), OpenMode::kRead);
  TF_TRY(MissingIsCorrupt(file.status()));
  TF_ASSIGN(const std::uint64_t file_bytes, (*file)->Size());
  for (const BaseBlock& block : blocks) {
    if (std::uint64_t{block.offset} + block.length > file_bytes) {
      return Error(Code::kCorrupt, "{} is short", (*file)->path());
    }
  }
  return Opened{std::make_shared<Base>(files, Version{versions.back()}, log_position,
                                       *std::move(file), BlockList(blocks)),
                std::move(outline)};
}

Base::Base(BaseFiles files, Version version, std::uint64_t log_position, std::shared_ptr<File> file,
           BlockList blocks)
    : files_(std::move(files)),
      version_(version),
      log_position_(log_position),
      file_(std::move(file)),
      blocks_(std::move(blocks)) {}

Status Base::Publish(std::string_view outline) const {
  std::string index;
  PutVarint(index, log_position_);
  PutBytes(index, outline);
  PutVarint(index, blocks_.size());
  for (std::size_t i = 0; i < blocks_.size(); ++i) {
    const BaseBlock block = blocks_[i];
    PutFixed64(index, block.first_top);
    PutVarint(index, block.offset);
    PutVarint(index, block.length);
  }
  return files_.index.WriteWhole(Number(version_), std::move(index));
}

Result<Base::Run> Base::ReadBlocks(std::span<const std::size_t> indexes) const {
  std::vector<Extent> extents;
  extents.reserve(indexes.size());
  for (const std::size_t index : indexes) {
    const BaseBlock block = blocks_[index];
    extents.push_back({file_.get(), block.offset, block.length});
  }
  Run run;
  TF_ASSIGN(run.buffer, ReadExtents(files_.data.disk(), extents, kBridgedBytes));
  run.keys.reserve(indexes.size() * kUsualBlockEntries);
  run.values.reserve(indexes.size() * kUsualBlockEntries);
  for (const Extent& extent : extents) {
    TF_ASSIGN(const std::string_view block,
              files_.data.Unseal(extent.bytes, BaseLabel(version_, extent.offset), file_->path(),
                                 extent.offset));
    TF_TRY(VisitEntries(block, [&](std::string_view key, std::string_view value) {
      run.keys.push_back(key);
      run.values.push_back(value);
      run.key_bytes += key.size();
      run.value_bytes += value.size();
    }));
  }
  run.key_hashes.resize(run.keys.size());
  Sha256Many(run.keys, run.key_hashes);
  return run;
}

Result<EntryList> Base::Read(std::size_t& next_block, std::size_t limit_bytes) const {
  std::vector<std::size_t> indexes;
  for (std::size_t bytes = 0; next_block < blocks_.size() && bytes < limit_bytes; ++next_block) {
    indexes.push_back(next_block);
    bytes += blocks_[next_block].length;
  }
  TF_ASSIGN(Run run, ReadBlocks(indexes));
  EntryList entries{.key_hashes = std::move(run.key_hashes)};
  entries.keys.Reserve(entries.size(), run.key_bytes);
  entries.values.Reserve(entries.size(), run.value_bytes);
  for (const std::string_view key : run.keys) entries.keys.Add(key);
  for (const std::string_view value : run.values) entries.values.Add(value);
  return entries;
}

Result<EntryList> Base::ReadRange(std::uint64_t first, std::uint64_t last) const {
  EntryList entries;
  for (auto [next, end] = blocks_.Covering(first, last); next < end;) {
    TF_ASSIGN(const EntryList block, Read(next, 1));
    AppendRange(block, first, last, entries);
  }
  return entries;
}

Status Base::RewriteBlock(std::size_t index, const EntryList& entries) const {
  const BaseBlock block = blocks_[index];
  std::string bytes;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    PutBytes(bytes, entries.keys[i]);
    PutBytes(bytes, entries.values[i]);
  }
  files_.data.Seal(bytes, 0, BaseLabel(version_, block.offset));
  if (bytes.size() != block.length) {
    return Error(Code::kCorrupt, "fetched keys do not fit their block of {}", file_->path());
  }
  TF_ASSIGN(const std::unique_ptr<File> file,
            files_.data.disk().Open(file_->path(), OpenMode::kWrite));
  Extent extent{file.get(), block.offset, block.length};
  TF_ASSIGN(const AlignedBuffer sectors, ReadExtents(files_.data.disk(), {&extent, 1}, 0));
  const std::size_t lead_bytes = extent.bytes.data() - sectors.data();
  std::ranges::copy(bytes, sectors.data() + lead_bytes);
  TF_TRY(file->Write(block.offset - lead_bytes, sectors.span()));
  return file->Sync();
}

Status Base::Find(std::span<const Hash> key_hashes, const Found& found) const {
  std::size_t count = 0;
  TF_TRY(FindAny(key_hashes, [&](std::size_t index, std::string_view key, std::string_view value) {
    ++count;
    return found(index, key, value);
  }));
  if (count == key_hashes.size()) return {};
  return Error(Code::kCorrupt, "{} lacks a key that it should hold", file_->path());
}

Status Base::FindAny(std::span<const Hash> key_hashes, const Found& found) const {
  for (std::size_t begin = 0, end = 0; begin < key_hashes.size(); begin = end) {
    std::vector<std::size_t> indexes;
    for (std::size_t bytes = 0; end < key_hashes.size() && bytes < kFindBytes; ++end) {
      const BlockList::Range range = blocks_.Covering(key_hashes[end].top(), key_hashes[end].top());
      std::size_t index = range.begin;
      if (!indexes.empty()) index = std::max(index, indexes.back() + 1);
      for (; index < range.end; ++index) {
        indexes.push_back(index);
        bytes += blocks_[index].length;
      }
    }
    TF_ASSIGN(const Run run, ReadBlocks(indexes));
    for (std::size_t i = begin, at = 0; i < end; ++i) {
      while (at < run.keys.size() && run.key_hashes[at] < key_hashes[i]) ++at;
      if (at == run.keys.size() || run.key_hashes[at] != key_hashes[i]) continue;
      TF_TRY(found(i, run.keys[at], run.values[at]));
    }
  }
  return {};
}

}  // namespace tallyfold::paged
