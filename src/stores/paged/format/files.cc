#include "stores/paged/format/files.h"

#include <algorithm>
#include <charconv>
#include <cstring>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "stores/paged/history/base_folder.h"
#include "stores/paged/paged_state.h"

namespace tallyfold::paged {
namespace {

constexpr std::string_view kTreeWord = "tree";
constexpr std::string_view kHotWord = "hot";
constexpr const char* kRegionsSuffix = "regions_";

constexpr std::size_t kLargestReadBytes = 256 << 10;

std::string NameOf(std::string_view stem, std::uint64_t number) {
  return fmt::format("{}{:06}", stem, number);
}

// The number of a file or of its draft. A name that merely starts like one is someone else's (H6).
std::optional<std::uint64_t> NumberIn(std::string_view name, std::string_view stem) {
  name = WithoutDraftSuffix(name);
  if (!name.starts_with(stem)) return std::nullopt;
  std::uint64_t number = 0;
  std::from_chars(name.data() + stem.size(), name.data() + name.size(), number);
  return name == NameOf(stem, number) ? std::optional(number) : std::nullopt;
}

std::string HotStemOf(std::string_view checkpoint_stem) {
  return std::string(kHotWord).append(checkpoint_stem.substr(kTreeWord.size()));
}

}  // namespace

FileFamily HotFamilyOf(const FileFamily& checkpoints) {
  return checkpoints.WithStem(HotStemOf(checkpoints.stem()));
}

FileFamily RegionFamilyOf(const FileFamily& checkpoints) {
  return checkpoints.WithStem(checkpoints.stem() + kRegionsSuffix);
}

std::string CheckpointStem(std::size_t shard) { return fmt::format("{}_{:02}_", kTreeWord, shard); }

FileFamily::FileFamily(Disk& disk, std::string directory, std::string stem, std::string_view owner)
    : disk_(&disk),
      directory_(std::move(directory)),
      stem_(std::move(stem)),
      owner_(owner),
      seed_(Checksum(stem_, Checksum(owner))) {}

std::string FileFamily::PathOf(std::uint64_t number) const {
  return JoinPath(directory_, NameOf(stem_, number));
}

bool FileFamily::Holds(std::string_view path) const {
  const std::string folder = JoinPath(directory_, "");
  return path.starts_with(folder) && NumberIn(path.substr(folder.size()), stem_).has_value();
}

Result<std::vector<FileFamily::Name>> FileFamily::Names() const {
  std::vector<Name> names;
  Result<std::vector<std::string>> listed = disk_->List(directory_);
  if (listed.status().code() == Code::kNotFound) return names;
  TF_TRY(listed.status());
  for (std::string& text : *listed) {
    if (const auto number = NumberIn(text, stem_)) names.push_back({*number, std::move(text)});
  }
  std::ranges::stable_sort(names, {}, &Name::number);
  return names;
}

Result<std::vector<std::uint64_t>> FileFamily::List() const {
  TF_ASSIGN(const std::vector<Name> names, Names());
  std::vector<std::uint64_t> numbers;
  for (const Name& name : names) {
    if (JoinPath(directory_, name.text) == PathOf(name.number)) numbers.push_back(name.number);
  }
  return numbers;
}

Status FileFamily::RemoveIf(const std::function<bool(std::uint64_t)>& matches) const {
  TF_ASSIGN(const std::vector<Name> names, Names());
  bool removed = false;
  for (const Name& name : names) {
    if (!matches(name.number)) continue;
    TF_TRY(disk_->Remove(JoinPath(directory_, name.text)));
    removed = true;
  }
  return removed ? SyncNames() : Status();
}

Status FileFamily::RemoveAll() const {
  return RemoveIf([](std::uint64_t) { return true; });
}

void FileFamily::Seal(std::string& out, std::size_t begin, std::uint64_t label) const {
  PutFixed64(out, Checksum(std::string_view(out).substr(begin), seed_ + label));
}

Result<std::string_view> FileFamily::Unseal(std::string_view piece, std::uint64_t label,
                                            const std::string& file, std::uint64_t offset) const {
  if (piece.size() >= kSealBytes) {
    const std::string_view bytes = piece.substr(0, piece.size() - kSealBytes);
    if (Reader(piece.substr(bytes.size())).ReadFixed64() == Checksum(bytes, seed_ + label)) {
      return bytes;
    }
  }
  return Error(Code::kCorrupt, "part of {} fails its checksum", file)
      .At({.file = file, .offset = offset, .length = piece.size()});
}

Status FileFamily::WriteWhole(std::uint64_t number, std::string contents) const {
  Seal(contents, 0, number);
  return WriteCheckedFile(*disk_, PathOf(number), contents);
}

Status FileFamily::Overwrite(std::uint64_t number, std::string contents) const {
  Seal(contents, 0, number);
  TF_ASSIGN(const auto file, disk_->Open(PathOf(number), OpenMode::kCreate));
  return OverwriteCheckedFile(*file, contents);
}

Result<std::uint64_t> FileFamily::SizeOf(std::uint64_t number) const {
  TF_ASSIGN(const auto file, disk_->Open(PathOf(number), OpenMode::kRead));
  return file->Size();
}

Result<std::string> FileFamily::ReadWhole(std::uint64_t number) const {
  Result<std::string> contents = ReadCheckedFile(*disk_, PathOf(number));
  TF_TRY(MissingIsCorrupt(contents.status()).At({.file = PathOf(number)}));
  TF_TRY(Unseal(*contents, number, PathOf(number), 0).status());
  contents->resize(contents->size() - kSealBytes);
  return contents;
}

Status WritePadded(File& file, std::uint64_t offset, std::string_view bytes) {
  const AlignedBuffer buffer(RoundUp(bytes.size(), kPageBytes));
  bytes.copy(buffer.data(), bytes.size());
  std::memset(buffer.data() + bytes.size(), 0, buffer.size() - bytes.size());
  return file.Write(offset, buffer.span());
}

Result<AlignedBuffer> ReadExtents(Disk& disk, std::span<Extent> extents, std::size_t gap_bytes) {
  struct Run {
    File* file;
    std::uint64_t begin;
    std::uint64_t end;
    std::size_t buffer_offset;
  };
  if (extents.empty()) return AlignedBuffer();
  std::vector<Run> runs;
  std::vector<std::size_t> buffer_offsets;
  buffer_offsets.reserve(extents.size());
  std::size_t total_bytes = 0;
  for (const Extent& extent : extents) {
    const std::size_t unit = std::max<std::size_t>(extent.file->sector_bytes(), extent.unit_bytes);
    const std::uint64_t begin = RoundDown(extent.offset, unit);
    const std::uint64_t end = RoundUp(extent.offset + extent.length, unit);
    const bool joins = !runs.empty() && runs.back().file == extent.file &&
                       begin >= runs.back().begin && begin <= runs.back().end + gap_bytes &&
                       end - runs.back().begin <= kLargestReadBytes;
    if (!joins) runs.push_back({extent.file, begin, end, RoundUp(total_bytes, unit)});
    Run& run = runs.back();
    run.end = std::max(run.end, end);
    total_bytes = run.buffer_offset + (run.end - run.begin);
    buffer_offsets.push_back(run.buffer_offset + (extent.offset - run.begin));
  }

  AlignedBuffer buffer(total_bytes);
  std::vector<ReadRequest> requests;
  requests.reserve(runs.size());
  for (const Run& run : runs) {
    requests.push_back(
        {run.file, run.begin, buffer.span().subspan(run.buffer_offset, run.end - run.begin)});
  }
  TF_TRY(disk.ReadMany(requests));
  for (std::size_t i = 0; i < extents.size(); ++i) {
    extents[i].bytes = buffer.view().substr(buffer_offsets[i], extents[i].length);
  }
  return buffer;
}

Status MissingIsCorrupt(const Status& status) {
  if (status.code() != Code::kNotFound) return status;
  return Status(Code::kCorrupt, status.message()).At(status.location());
}

}  // namespace tallyfold::paged

namespace tallyfold {

bool IsPagedStateFileName(std::string_view name) {
  const bool may_be_a_shards =
      name.starts_with(paged::kTreeWord) || name.starts_with(paged::kHotWord);
  for (std::size_t shard = 0; shard < kShardCount && may_be_a_shards; ++shard) {
    const std::string stem = paged::CheckpointStem(shard);
    for (const std::string& own : {stem, paged::HotStemOf(stem), stem + paged::kRegionsSuffix}) {
      if (paged::NumberIn(name, own)) return true;
    }
  }
  return paged::IsBaseFileName(name) || paged::NumberIn(name, paged::kPagesStem);
}

}  // namespace tallyfold
