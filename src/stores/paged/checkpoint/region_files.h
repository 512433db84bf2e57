#pragma once

// A region is the subtree under an inner node of one tier. A large tree's slices keep each region
// as an image: the records of the nodes under its root, with a seal. A start reads no image. Each
// is read when its region is first needed, and goes under the newer records that the start did
// read. A checkpoint's images are in one file, which has its number, and is written before it.

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "stores/paged/checkpoint/page_files.h"
#include "stores/paged/format/files.h"

namespace tallyfold::paged {

// The images of one slice, end to end, without their seals.
struct RegionList {
  void Add(NodeId root, std::uint64_t end) {
    roots.push_back(root);
    ends.push_back(end);
  }
  std::uint64_t BeginOf(std::size_t index) const { return index == 0 ? 0 : ends[index - 1]; }

  std::vector<NodeId> roots;  // Ascending.
  std::vector<std::uint64_t> ends;
};
void PutRegionList(std::string& out, const RegionList& list);
RegionList ReadRegionList(Reader& reader, std::uint64_t node_count);

// One file of images. The seals are bound to its checkpoint by the first two.
struct RegionFile {
  std::uint64_t number = 0;
  std::uint64_t log_position = 0;
  RegionList list;

  std::uint64_t size_bytes() const;
};

// Durably. There is no file without images.
Status WriteRegionFile(const FileFamily& family, const RegionFile& file, std::string_view images);

using ImageVisitor = std::function<Status(std::string_view image)>;
// Visits each in turn. This and the next give kCorrupt if the file is missing.
Status ReadRegionFile(const FileFamily& family, const RegionFile& file, const ImageVisitor& visit);
// Reads none of it, and gives kCorrupt if it is short.
Status CheckRegionFileSize(const FileFamily& family, const RegionFile& file);

// The images that a start left unread. Immutable. Any thread may call it.
class RegionImages {
 public:
  // The files come newest first.
  RegionImages(FileFamily family, std::vector<RegionFile> files);

  const std::vector<RegionFile>& files() const { return files_; }
  std::size_t memory_bytes() const;
  std::string PathOf(NodeId root) const;

  // Visits the newest images of these ascending roots, several at a time.
  using Visitor = std::function<Status(std::span<const NodeId>, std::span<const std::string_view>)>;
  Status Read(std::span<const NodeId> roots, const Visitor& visit) const;

 private:
  struct Found {
    const RegionFile* file;
    std::size_t index;
  };
  Found Find(NodeId root) const;

  const FileFamily family_;
  const std::vector<RegionFile> files_;
};

}  // namespace tallyfold::paged
