#include "sealed/catalog.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

constexpr std::string_view kMagic = "TFCATLOG";
constexpr std::string_view kTwoHistories = "files of two histories";
constexpr std::uint32_t kFormat = 1;
constexpr std::size_t kUsualFileBytes = 220;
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

// Moves the files of these identities out of the list, in their order. Nothing if one is not there.
std::optional<std::vector<ListedFile>> Take(std::vector<ListedFile>& files,
                                            std::span<const Identity> identities) {
  std::map<Identity, std::size_t> places;
  for (const Identity& identity : identities) places.emplace(identity, places.size());
  if (places.size() < identities.size()) return std::nullopt;
  std::vector<ListedFile> taken(identities.size());
  if (taken.empty()) return taken;
  const std::size_t count = std::erase_if(files, [&](const ListedFile& file) {
    const auto place = places.find(file.identity);
    if (place != places.end()) taken[place->second] = file;
    return place != places.end();
  });
  return count == taken.size() ? std::optional(std::move(taken)) : std::nullopt;
}

// The `known` files agree among themselves.
bool NamesOneHistory(std::span<const ListedFile> known, std::span<const ListedFile> fresh) {
  std::map<std::pair<std::uint64_t, Version>, Hash> headers;
  const auto agree = [&](std::span<const ListedFile> files, bool are_fresh) {
    for (const ListedFile& file : files) {
      const Description& one = file.description;
      for (const auto& [version, header] : {std::pair(Previous(one.first), &one.parent_header),
                                            std::pair(one.last, &one.last_header)}) {
        // A file that was lost together with the catalog may have an end that nothing names.
        if (file.file_bytes == 0 && *header == Hash{}) continue;
        const std::pair place(file.range, version);
        const auto named = are_fresh ? headers.emplace(place, *header).first : headers.find(place);
        if (named != headers.end() && named->second != *header) return false;
      }
    }
    return true;
  };
  return fresh.empty() || (agree(fresh, true) && agree(known, false));
}

void SetColdFolder(std::span<ListedFile> files, const std::string& path) {
  for (ListedFile& file : files) {
    if (file.is_cold()) file.cold_folder = path;
  }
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
  out.reserve((listed_.size() + retired_.size()) * kUsualFileBytes);
  for (const std::span<const ListedFile> files : {listed_, retired_}) {
    PutVarint(out, files.size());
    for (const ListedFile& file : files) {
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
  Files all;
  for (std::vector<ListedFile>* files : {&all.listed, &all.retired}) {
    files->resize(reader.ReadCount(sizeof(Identity) + kDescriptionBytes));
    for (ListedFile& file : *files) {
      file = {ReadIdentity(reader), ReadDescription(reader), reader.ReadVarint()};
      TF_TRY(ReadNotes(reader, cold, &file));
    }
  }
  TF_TRY(ReadNotes(reader, cold));
  TF_TRY(reader.Finish("the catalog"));
  if (!cold.path.empty()) {
    catalog.cold_ = cold;
    SetColdFolder(all.listed, cold.path);
    SetColdFolder(all.retired, cold.path);
  }
  catalog.SetFiles(std::move(all));
  auto rule = catalog.BrokenRule(catalog.listed_);
  if (!rule) rule = catalog.BrokenRule(catalog.retired_);
  if (!rule && !NamesOneHistory({}, catalog.listed_)) rule = kTwoHistories;
  if (rule) return Error(Code::kCorrupt, "the catalog has {}", *rule);
  return catalog;
}

bool Catalog::operator==(const Catalog& other) const {
  return sequence_ == other.sequence_ && cold_ == other.cold_ &&
         std::ranges::equal(listed_, other.listed_) && std::ranges::equal(retired_, other.retired_);
}

void Catalog::SetFiles(Files files) {
  files_ = std::make_shared<const Files>(std::move(files));
  listed_ = files_->listed;
  retired_ = files_->retired;
  for (auto begin = listed_.begin(), end = begin; begin != listed_.end(); begin = end) {
    const std::uint64_t range = begin->range;
    end = std::find_if(begin, listed_.end(), [&](const auto& file) { return file.range != range; });
    if (range == range_) continue;
    const auto part = std::make_shared<Catalog>();
    part->range_ = range;
    part->files_ = files_;
    part->listed_ = {begin, end};
    parts_[range] = part;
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

std::optional<std::string_view> Catalog::BrokenRule(std::span<const ListedFile> fresh) const {
  std::map<Identity, bool> is_met;
  for (const ListedFile& file : fresh) {
    if (!file.description.IsValid()) return "a file that no writer makes";
    is_met.emplace(file.identity, false);
  }
  for (const std::span<const ListedFile> files : {listed_, retired_}) {
    for (const ListedFile& file : files) {
      const ListedFile& first = listed_.empty() ? retired_.front() : listed_.front();
      if (file.description.ledger != first.description.ledger) return "files of two ledgers";
      if (file.is_cold() && file.cold_folder != cold_.path) return "a file in an unknown folder";
      const auto met = is_met.find(file.identity);
      if (met != is_met.end() && std::exchange(met->second, true)) return "one file twice";
    }
  }
  const auto clash = [](const ListedFile& a, const ListedFile& b) {
    return std::pair(SeriesOf(a), a.description.last) >= OrderOf(b);
  };
  if (std::ranges::adjacent_find(listed_, clash) != listed_.end()) return "files that overlap";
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
  Files files{.retired = {retired_.begin(), retired_.end()}};
  files.listed.reserve(listed_.size() + change.added.size());
  files.listed.assign(listed_.begin(), listed_.end());
  if (!Take(files.retired, change.deleted)) return refuse("deleted a file that was not retired");
  for (const std::vector<Identity>* identities : {&change.given_up, &change.retired}) {
    const auto taken = Take(files.listed, *identities);
    if (!taken) return refuse("retired a file that was not listed");
    files.retired.insert(files.retired.end(), taken->begin(), taken->end());
  }
  std::map<Identity, const ListedFile*> moved;
  for (const ListedFile& file : change.moved) moved[file.identity] = &file;
  // A retired file may yet have to stand in for its cover, so it stays in the same range.
  for (ListedFile& file : files.retired) {
    const ListedFile* const cover = CoverOf(file);
    const auto place = cover == nullptr ? moved.end() : moved.find(cover->identity);
    if (place == moved.end()) continue;
    file.range = place->second->range;
    file.is_set_aside = place->second->is_set_aside;
    if (file.range != kLiveRange) file.log_span = {};
  }
  const auto is_moved = [&](const ListedFile& file) { return moved.contains(file.identity); };
  if (!moved.empty() && std::erase_if(files.listed, is_moved) != change.moved.size()) {
    return refuse("moved a file that was not listed");
  }
  std::vector<ListedFile> fresh = change.moved;
  fresh.insert(fresh.end(), change.added.begin(), change.added.end());
  std::ranges::sort(fresh, {}, OrderOf);
  const auto middle = files.listed.insert(files.listed.end(), fresh.begin(), fresh.end());
  std::ranges::inplace_merge(files.listed, middle, {}, OrderOf);

  Catalog next;
  next.sequence_ = sequence_ + 1;
  next.cold_ = cold_;
  next.range_ = range_;
  if (change.cold && !change.cold->path.empty()) {
    next.cold_ = *change.cold;
    SetColdFolder(files.listed, next.cold_.path);
    SetColdFolder(files.retired, next.cold_.path);
  }
  next.SetFiles(std::move(files));
  if (const auto rule = next.BrokenRule(fresh)) return refuse(*rule);
  if (!NamesOneHistory(next.listed_, fresh) || !NamesOneHistory(listed_, change.added)) {
    return refuse(kTwoHistories);
  }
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
