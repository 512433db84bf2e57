#include "stores/paged/checkpoint/region_files.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold::paged {
namespace {

// A lap has too many files to keep open, so each lot opens its own.
constexpr std::size_t kFilesPerLot = 16;
constexpr std::size_t kImagesPerLot = 512;
constexpr std::size_t kGapBytes = 4 << 10;
constexpr std::uint64_t kLongestImageBytes = std::uint64_t{1} << 32;

std::uint64_t LabelOf(const RegionFile& file, std::size_t index) {
  constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;
  return (file.log_position * kOdd + file.number) * kOdd + file.list.roots[index];
}

// With its seal.
Extent ExtentOf(const RegionList& list, std::size_t index) {
  return {.offset = list.BeginOf(index) + index * FileFamily::kSealBytes,
          .length = list.ends[index] - list.BeginOf(index) + FileFamily::kSealBytes};
}

Result<std::unique_ptr<File>> Open(const FileFamily& family, const RegionFile& file) {
  const std::string path = family.PathOf(file.number);
  Result<std::unique_ptr<File>> opened = family.disk().Open(path, OpenMode::kRead);
  TF_TRY(MissingIsCorrupt(opened.status()).At({.file = path}));
  return opened;
}

Status Short(const std::string& path) {
  return Error(Code::kCorrupt, "{} is short", path).At({.file = path});
}

}  // namespace

void PutRegionList(std::string& out, const RegionList& list) {
  PutVarint(out, list.roots.size());
  for (std::size_t i = 0; i < list.roots.size(); ++i) {
    PutVarint(out, list.roots[i] - (i == 0 ? 0 : list.roots[i - 1]));
    PutVarint(out, list.ends[i] - list.BeginOf(i));
  }
}

RegionList ReadRegionList(Reader& reader, std::uint64_t node_count) {
  RegionList list;
  const std::size_t count = reader.ReadCount(2);
  list.roots.reserve(count);
  list.ends.reserve(count);
  for (std::uint64_t root = 0, end = 0; list.roots.size() < count && reader.ok();) {
    const std::uint64_t distance = reader.ReadVarint();
    const std::uint64_t length = reader.ReadVarint();
    if (distance == 0 || distance >= node_count - root || length >= kLongestImageBytes) {
      reader.Fail();
    }
    list.Add(root += distance, end += length);
  }
  return list;
}

std::uint64_t RegionFile::size_bytes() const {
  if (list.roots.empty()) return 0;
  return RoundUp(list.ends.back() + list.ends.size() * FileFamily::kSealBytes, kPageBytes);
}

Status WriteRegionFile(const FileFamily& family, const RegionFile& file, std::string_view images) {
  const RegionList& list = file.list;
  if (list.roots.empty()) return {};
  std::string bytes;
  bytes.reserve(file.size_bytes());
  for (std::size_t i = 0; i < list.roots.size(); ++i) {
    const std::size_t begin = bytes.size();
    bytes.append(images.substr(list.BeginOf(i), list.ends[i] - list.BeginOf(i)));
    family.Seal(bytes, begin, LabelOf(file, i));
  }
  bytes.resize(file.size_bytes());
  return ReplaceFile(family.disk(), family.PathOf(file.number), bytes);
}

Status ReadRegionFile(const FileFamily& family, const RegionFile& file, const ImageVisitor& visit) {
  if (file.list.roots.empty()) return {};
  const std::string path = family.PathOf(file.number);
  const Result<std::string> bytes = ReadRawFile(family.disk(), path);
  TF_TRY(MissingIsCorrupt(bytes.status()).At({.file = path}));
  if (bytes->size() < file.size_bytes()) return Short(path);
  for (std::size_t i = 0; i < file.list.roots.size(); ++i) {
    const Extent extent = ExtentOf(file.list, i);
    const std::string_view sealed = std::string_view(*bytes).substr(extent.offset, extent.length);
    TF_ASSIGN(const std::string_view image,
              family.Unseal(sealed, LabelOf(file, i), path, extent.offset));
    TF_TRY(visit(image));
  }
  return {};
}

Status CheckRegionFileSize(const FileFamily& family, const RegionFile& file) {
  TF_ASSIGN(const std::unique_ptr<File> opened, Open(family, file));
  TF_ASSIGN(const std::uint64_t size_bytes, opened->Size());
  return size_bytes < file.size_bytes() ? Short(opened->path()) : Status();
}

RegionImages::RegionImages(FileFamily family, std::vector<RegionFile> files)
    : family_(std::move(family)), files_(std::move(files)) {}

std::size_t RegionImages::memory_bytes() const {
  std::size_t count = 0;
  for (const RegionFile& file : files_) count += file.list.roots.size();
  return count * (sizeof(NodeId) + sizeof(std::uint64_t));
}

RegionImages::Found RegionImages::Find(NodeId root) const {
  const auto file = std::ranges::find_if(files_, [&](const RegionFile& one) {
    const std::vector<NodeId>& roots = one.list.roots;
    return roots.front() <= root && root <= roots.back() && std::ranges::binary_search(roots, root);
  });
  TF_CHECK(file != files_.end());
  const auto found = std::ranges::lower_bound(file->list.roots, root);
  return {&*file, static_cast<std::size_t>(found - file->list.roots.begin())};
}

std::string RegionImages::PathOf(NodeId root) const {
  return family_.PathOf(Find(root).file->number);
}

Status RegionImages::Read(std::span<const NodeId> roots, const Visitor& visit) const {
  while (!roots.empty()) {
    std::vector<std::unique_ptr<File>> opened;
    std::vector<Found> lot;
    std::vector<Extent> extents;
    for (const NodeId root : roots.first(std::min(roots.size(), kImagesPerLot))) {
      const Found found = Find(root);
      if (lot.empty() || lot.back().file != found.file) {
        if (opened.size() == kFilesPerLot) break;
        TF_ASSIGN(opened.emplace_back(), Open(family_, *found.file));
      }
      lot.push_back(found);
      extents.push_back(ExtentOf(found.file->list, found.index));
      extents.back().file = opened.back().get();
    }
    TF_ASSIGN(const AlignedBuffer buffer, ReadExtents(family_.disk(), extents, kGapBytes));
    std::vector<std::string_view> images(lot.size());
    for (std::size_t i = 0; i < lot.size(); ++i) {
      TF_ASSIGN(images[i], family_.Unseal(extents[i].bytes, LabelOf(*lot[i].file, lot[i].index),
                                          extents[i].file->path(), extents[i].offset));
    }
    TF_TRY(visit(roots.first(lot.size()), images));
    roots = roots.subspan(lot.size());
  }
  return {};
}

}  // namespace tallyfold::paged
