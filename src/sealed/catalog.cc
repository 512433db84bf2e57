#include "sealed/catalog.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

constexpr std::string_view kMagic = "TFCATLOG";
constexpr std::uint32_t kFormat = 1;
constexpr std::uint64_t kEndOfNotes = 0;
constexpr std::uint64_t kLogSpanNote = 1;
constexpr std::uint64_t kColdNote = 2;
constexpr std::uint64_t kRangeNote = 3;
constexpr std::uint64_t kVoucherNote = 4;

using SeriesName = std::tuple<std::uint64_t, Kind, std::size_t>;

SeriesName SeriesOf(const ListedFile& file) {
  return {file.range, file.description.kind, file.description.shard};
}

auto OrderOf(const ListedFile& file) { return std::pair(SeriesOf(file), file.description.first); }

// Moves the file of that identity out of the list, if it is there.
std::optional<ListedFile> Take(std::vector<ListedFile>& files, const Identity& identity) {
  const auto found = std::ranges::find(files, identity, &ListedFile::identity);
  if (found == files.end()) return std::nullopt;
  ListedFile file = std::move(*found);
  files.erase(found);
  return file;
}

bool NamesOneHistory(std::span<const ListedFile> some, std::span<const ListedFile> others) {
  std::map<std::pair<std::uint64_t, Version>, Hash> headers;
  for (const auto files : {some, others}) {
    for (const ListedFile& file : files) {
      const Description& one = file.description;
      for (const auto& [version, header] : {std::pair(Previous(one.first), one.parent_header),
                                            std::pair(one.last, one.last_header)}) {
        // A file that was lost together with the catalog may have an end that nothing names.
        if (header == Hash{} && file.file_bytes == 0) continue;
        if (headers.emplace(std::pair(file.range, version), header).first->second != header)
          return false;
      }
    }
  }
  return true;
}

// The catalog's own notes have no file. Until they are read, `cold` only has to have some path.
Status ReadNotes(Reader& reader, ColdFolder& cold, ListedFile* file = nullptr) {
  std::uint64_t tag = reader.ReadVarint();
  if (tag == kLogSpanNote && file != nullptr) {
    Reader note(reader.ReadBytes());
    file->log_span = {note.ReadVarint(), note.ReadVarint()};
    if (!note.ok() || !note.done() || file->log_span.empty()) reader.Fail();
    tag = reader.ReadVarint();
  }
  if (file == nullptr) cold = {};
  if (tag == kColdNote) {
    Reader note(reader.ReadBytes());
    if (file != nullptr) {
      file->cold_folder = cold.path;
    } else {
      cold = {std::string(note.ReadBytes()), note.ReadVarint(), note.ReadVarint()};
    }
    if (!note.ok() || !note.done() || cold.path.empty()) reader.Fail();
    tag = reader.ReadVarint();
  }
  if (tag == kRangeNote && file != nullptr) {
    Reader note(reader.ReadBytes());
    file->range = note.ReadVarint();
    file->is_set_aside = note.ReadBool();
    if (!note.ok() || !note.done() || file->range == kLiveRange) reader.Fail();
    tag = reader.ReadVarint();
  }
  if (tag == kVoucherNote && file != nullptr) {
    Reader note(reader.ReadBytes());
    if (file->description.kind == Kind::kTable) {
      file->digest = note.ReadHash();
      if (!note.ok() || !note.done()) reader.Fail();
    } else {
      file->certificate = note.rest();
    }
    tag = reader.ReadVarint();
  }
  if (tag == kEndOfNotes) return {};
  return Error(Code::kNewerFormat, "the catalog has a note of kind {}, from a later release", tag);
}

}  // namespace

std::string Catalog::Encode() const {
  std::string out(kMagic);
  PutFixed32(out, kFormat);
  PutFixed64(out, sequence_);
  for (const std::vector<ListedFile>* files : {&listed_, &retired_}) {
    PutVarint(out, files->size());
    for (const ListedFile& file : *files) {
      PutIdentity(out, file.identity);
      PutDescription(out, file.description);
      PutVarint(out, file.file_bytes);
      if (!file.log_span.empty()) {
        std::string note;
        PutVarint(note, file.log_span.begin);
        PutVarint(note, file.log_span.end);
        PutVarint(out, kLogSpanNote);
        PutBytes(out, note);
      }
      if (file.is_cold()) {
        PutVarint(out, kColdNote);
        PutBytes(out, "");
      }
      if (file.range != kLiveRange) {
        std::string note;
        PutVarint(note, file.range);
        PutByte(note, file.is_set_aside);
        PutVarint(out, kRangeNote);
        PutBytes(out, note);
      }
      if (file.digest || !file.certificate.empty()) {
        PutVarint(out, kVoucherNote);
        PutBytes(out, file.digest ? file.digest->view() : std::string_view(file.certificate));
      }
      PutVarint(out, kEndOfNotes);
    }
  }
  if (!cold_.path.empty()) {
    std::string note;
    PutBytes(note, cold_.path);
    PutVarint(note, cold_.moves);
    PutVarint(note, cold_.last_move);
    PutVarint(out, kColdNote);
    PutBytes(out, note);
  }
  PutVarint(out, kEndOfNotes);
  return out;
}

Result<Catalog> Catalog::Decode(std::string_view bytes) {
  Reader reader(bytes);
  if (reader.ReadRaw(kMagic.size()) != kMagic) reader.Fail();
  const std::uint32_t format = reader.ReadFixed32();
  if (format > kFormat) {
    return Error(Code::kNewerFormat, "the catalog has format {}, from a later release", format);
  }
  if (format != kFormat) reader.Fail();
  Catalog catalog;
  ColdFolder cold{"unknown"};
  catalog.sequence_ = reader.ReadFixed64();
  for (std::vector<ListedFile>* files : {&catalog.listed_, &catalog.retired_}) {
    files->resize(reader.ReadCount(sizeof(Identity) + kDescriptionBytes));
    for (ListedFile& file : *files) {
      file = {ReadIdentity(reader), ReadDescription(reader), reader.ReadVarint()};
      TF_TRY(ReadNotes(reader, cold, &file));
    }
  }
  TF_TRY(ReadNotes(reader, cold));
  catalog.SetColdFolder(cold);
  TF_TRY(reader.Finish("the catalog"));
  if (const auto rule = catalog.BrokenRule()) {
    return Error(Code::kCorrupt, "the catalog has {}", *rule);
  }
  catalog.MakeParts();
  return catalog;
}

bool Catalog::operator==(const Catalog& other) const {
  return std::tie(sequence_, cold_, listed_, retired_) ==
         std::tie(other.sequence_, other.cold_, other.listed_, other.retired_);
}

void Catalog::MakeParts() {
  parts_.clear();
  std::shared_ptr<Catalog> part;
  for (const ListedFile& file : listed().subspan(files().size())) {
    if (part == nullptr || part->range_ != file.range) {
      parts_[file.range] = part = std::make_shared<Catalog>();
      part->range_ = file.range;
    }
    part->listed_.push_back(file);
  }
}

const Catalog& Catalog::Part(std::uint64_t range) const {
  static const Catalog kEmpty;
  if (range == range_) return *this;
  const auto part = parts_.find(range);
  return part == parts_.end() ? kEmpty : *part->second;
}

const ListedFile* Catalog::CoverOf(const ListedFile& file) const {
  const Description& held = file.description;
  return Part(file.range).Find(held.kind, held.shard, held.last);
}

bool Catalog::Lists(const ListedFile& file) const {
  const ListedFile* const cover = CoverOf(file);
  return cover != nullptr && cover->identity == file.identity;
}

std::span<const ListedFile> Catalog::files() const {
  return std::ranges::equal_range(listed_, range_, {}, &ListedFile::range);
}

void Catalog::SetColdFolder(const ColdFolder& cold) {
  if (cold.path.empty()) return;
  cold_ = cold;
  for (std::vector<ListedFile>* files : {&listed_, &retired_}) {
    for (ListedFile& file : *files) {
      if (file.is_cold()) file.cold_folder = cold.path;
    }
  }
}

std::optional<std::string_view> Catalog::BrokenRule() const {
  std::set<Identity> identities;
  for (const std::vector<ListedFile>* files : {&listed_, &retired_}) {
    for (const ListedFile& file : *files) {
      const ListedFile& first = listed_.empty() ? retired_.front() : listed_.front();
      if (!file.description.IsValid()) return "a file that no writer makes";
      if (file.description.ledger != first.description.ledger) return "files of two ledgers";
      if (file.is_cold() && file.cold_folder != cold_.path) return "a file in an unknown folder";
      if (!identities.insert(file.identity).second) return "one file twice";
    }
  }
  const auto clash = [](const ListedFile& a, const ListedFile& b) {
    return std::pair(SeriesOf(a), a.description.last) >= OrderOf(b);
  };
  if (std::ranges::adjacent_find(listed_, clash) != listed_.end()) return "files that overlap";
  if (!NamesOneHistory(listed_, {})) return "files of two histories";
  return std::nullopt;
}

bool Catalog::Covers(const Description& file, Version expired_through) const {
  // Version 0 has only snapshots, which no licence means to pass until it passes a later version.
  const Version kept_from = expired_through == Version{0} ? Version{0} : Next(expired_through);
  for (Version next = std::max(file.first, kept_from); next <= file.last;) {
    const ListedFile* const cover = Find(file.kind, file.shard, next);
    if (cover == nullptr) return false;
    next = Next(cover->description.last);
  }
  return true;
}

Result<Catalog> Catalog::With(const CatalogChange& change) const {
  const auto refuse = [](std::string_view what) {
    return Error(Code::kInvalid, "the next catalog would have {}", what);
  };
  Catalog next = *this;
  ++next.sequence_;
  for (const Identity& identity : change.deleted) {
    if (!Take(next.retired_, identity)) return refuse("deleted a file that was not retired");
  }
  for (const std::vector<Identity>* identities : {&change.given_up, &change.retired}) {
    for (const Identity& identity : *identities) {
      const std::optional<ListedFile> file = Take(next.listed_, identity);
      if (!file) return refuse("retired a file that was not listed");
      next.retired_.push_back(*file);
    }
  }
  std::map<Identity, const ListedFile*> moved;
  for (const ListedFile& file : change.moved) moved[file.identity] = &file;
  // A retired file may yet have to stand in for its cover, so it stays in the same range.
  for (ListedFile& file : next.retired_) {
    const ListedFile* const cover = CoverOf(file);
    const auto place = cover == nullptr ? moved.end() : moved.find(cover->identity);
    if (place == moved.end()) continue;
    file.range = place->second->range;
    file.is_set_aside = place->second->is_set_aside;
    if (file.range != kLiveRange) file.log_span = {};
  }
  const auto is_moved = [&](const ListedFile& file) { return moved.contains(file.identity); };
  if (std::erase_if(next.listed_, is_moved) != change.moved.size()) {
    return refuse("moved a file that was not listed");
  }
  next.listed_.insert(next.listed_.end(), change.moved.begin(), change.moved.end());
  next.listed_.insert(next.listed_.end(), change.added.begin(), change.added.end());
  if (change.cold) next.SetColdFolder(*change.cold);
  std::ranges::sort(next.listed_, {}, OrderOf);
  if (const auto rule = next.BrokenRule()) return refuse(*rule);
  if (!NamesOneHistory(listed_, change.added)) return refuse("files of two histories");
  next.MakeParts();
  for (const ListedFile& file : next.retired().last(change.retired.size())) {
    if (!next.Part(file.range).Covers(file.description, change.expired_through)) {
      return refuse("retired a file that nothing replaces");
    }
  }
  return next;
}

std::span<const ListedFile> Catalog::Series(Kind kind, std::size_t shard) const {
  const auto series =
      std::ranges::equal_range(listed_, SeriesName(range_, kind, shard), {}, SeriesOf);
  return {series.begin(), series.end()};
}

const ListedFile* Catalog::Find(Kind kind, std::size_t shard, Version version) const {
  const std::span<const ListedFile> series = Series(kind, shard);
  const auto found = std::ranges::partition_point(
      series, [&](const ListedFile& file) { return file.description.last < version; });
  return found != series.end() && found->description.Holds(version) ? &*found : nullptr;
}

const ListedFile* Catalog::SnapshotAt(std::size_t shard, Version version) const {
  const std::span<const ListedFile> series = Series(Kind::kSnapshot, shard);
  const auto later = std::ranges::partition_point(
      series, [&](const ListedFile& file) { return file.description.last <= version; });
  return later == series.begin() ? nullptr : &*std::prev(later);
}

std::optional<Version> Catalog::sealed_point() const {
  const auto end_of = [](std::span<const ListedFile> series) {
    return series.empty() ? std::nullopt : std::optional(series.back().description.last);
  };
  std::optional<Version> point = end_of(Series(Kind::kRecords));
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    point = std::min(point, end_of(Series(Kind::kTable, shard)));
  }
  return point;
}

}  // namespace tallyfold::sealed
