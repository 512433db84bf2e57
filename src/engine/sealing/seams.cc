#include "engine/sealing/seams.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

using sealed::ListedFile;

constexpr Duration kLongestTurn = std::chrono::seconds(10);
constexpr Duration kLookInterval = std::chrono::minutes(1);

// Each is encoded.
using Seams = std::map<SeamEnds, std::string>;

std::string PathIn(const Site& site) { return JoinPath(site.options.directory, kSeamsName); }

SeamEnds EndsOf(const sealed::Description& file) { return {file.parent_header, file.last_header}; }

Result<Seams> ReadSeams(const Site& site) {
  // That disk makes a bad sector a wrong checksum.
  const Result<std::string> bytes = ReadCheckedFile(site.store_disk, PathIn(site));
  const Code code = bytes.status().code();
  Seams seams;
  if (code == Code::kNotFound || code == Code::kCorrupt) return seams;
  TF_TRY(bytes.status());
  for (Reader reader(*bytes); reader.ok() && !reader.done();) {
    const SeamEnds ends{reader.ReadHash(), reader.ReadHash()};
    seams.emplace(ends, reader.ReadBytes());
  }
  return seams;
}

Status WriteSeams(const Site& site, const Seams& seams) {
  std::string bytes;
  for (const auto& [ends, seam] : seams) {
    PutHash(bytes, ends.first);
    PutHash(bytes, ends.second);
    PutBytes(bytes, seam);
  }
  Status written = WriteCheckedFile(site.disk, PathIn(site), bytes);
  if (written.code() == Code::kDiskFull) TF_TRY(RemoveFile(site.disk, DraftOf(PathIn(site))));
  return written;
}

// A lost file whose end has been fetched is listed with an earlier end than its seam has.
Seams::const_iterator Find(const Seams& seams, const sealed::Description& file) {
  if (const auto exact = seams.find(EndsOf(file)); exact != seams.end()) return exact;
  const auto other = seams.lower_bound({file.parent_header, Hash{}});
  return other != seams.end() && other->first.first == file.parent_header ? other : seams.end();
}

Result<std::string> EncodeSeamOf(const sealed::Workshop& workshop, const ListedFile& file) {
  const std::uint64_t first = file.description.first_leaf;
  const std::uint64_t end = file.description.end_leaf;
  const std::vector<AccumulatorNode> peaks = SubtreesOf(0, end);
  std::set<AccumulatorNode> nodes(peaks.begin(), peaks.end());
  for (std::uint32_t level = 0; end >> level > 0; ++level) {
    const std::uint64_t above = first >> level;
    nodes.insert({{level, above}, {level, above | 1}});
  }
  TF_ASSIGN(const auto records, workshop.Open<sealed::Records>(file));
  sealed::RecordsCursor cursor(*records);
  std::string seam;
  for (const AccumulatorNode& node : nodes) {
    const std::uint64_t node_end = (node.index + 1) << node.level;
    if (node_end <= first || node_end > end) continue;
    TF_ASSIGN(const Hash hash, cursor.Node(node));
    PutVarint(seam, node.level);
    PutVarint(seam, node.index);
    PutHash(seam, hash);
  }
  return seam;
}

}  // namespace

Seam ReadSeam(const Site& site, const sealed::Description& records) {
  const Result<Seams> seams = ReadSeams(site);
  Seam seam;
  if (!seams.ok()) return seam;
  const auto found = Find(*seams, records);
  if (found == seams->end()) return seam;
  for (Reader reader(found->second); reader.ok() && !reader.done();) {
    const AccumulatorNode node{static_cast<std::uint32_t>(reader.ReadVarint()),
                               reader.ReadVarint()};
    seam.emplace(node, reader.ReadHash());
  }
  return seam;
}

Status SeamKeeper::Keep(const sealed::Catalog& catalog) {
  std::vector<const ListedFile*> files;
  std::set<SeamEnds> listed;
  for (const ListedFile& file : catalog.listed()) {
    if (file.description.kind != sealed::Kind::kRecords) continue;
    files.push_back(&file);
    listed.insert(EndsOf(file.description));
  }
  const Time began = site_.runtime.Now();
  if (listed == followed_ && began < look_at_) return {};
  followed_ = std::move(listed);
  look_at_ = began + kLookInterval;

  TF_ASSIGN(const Seams before, ReadSeams(site_));
  Seams after;
  std::ranges::stable_sort(files, {}, &ListedFile::is_cold);
  bool is_cold_away = false;
  for (const ListedFile* const file : files) {
    const SeamEnds ends = EndsOf(file->description);
    const auto add = [&]() -> Status {
      TF_ASSIGN(std::string seam, EncodeSeamOf(workshop_, *file));
      after.emplace(ends, std::move(seam));
      return {};
    };
    if (!before.contains(ends) && !site_.lost_files.Has(file->identity) && !is_cold_away &&
        site_.runtime.Now() < began + kLongestTurn) {
      const Status added = file->is_cold() ? run_(add) : add();
      if (added.ok()) continue;
      if (added.code() == Code::kCancelled) return added;
      is_cold_away = added.code() == Code::kUnavailable;
    }
    if (const auto kept = Find(before, file->description); kept != before.end())
      after.insert(*kept);
  }
  return after == before ? Status() : WriteSeams(site_, after);
}

}  // namespace tallyfold
