#include "sealed/catalog.h"

#include <algorithm>
#include <bitset>
#include <map>
#include <tuple>
#include <utility>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

constexpr std::string_view kMagic = "TFCATLOG";
constexpr std::string_view kTwoHistories = "files of two histories";
constexpr std::string_view kOverlap = "files that overlap";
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

SeriesName NameOfRun(const FileList::Run& run) { return SeriesOf(run.series.files().front()); }

std::uint64_t RangeOfRun(const FileList::Run& run) { return run.series.files().front().range; }

auto OrderOf(const ListedFile& file) { return std::pair(SeriesOf(file), file.description.first); }

// The `added` files are in the series, and only they can overlap another.
bool Overlaps(std::span<const ListedFile> series, std::span<const ListedFile> added) {
  const auto first_of = [](const ListedFile& file) { return file.description.first; };
  auto begin = std::ranges::lower_bound(series, first_of(added.front()), {}, first_of);
  auto end = std::ranges::upper_bound(series, first_of(added.back()), {}, first_of);
  if (begin != series.begin()) --begin;
  if (end != series.end()) ++end;
  const auto clash = [](const ListedFile& a, const ListedFile& b) {
    return a.description.last >= b.description.first;
  };
  return std::adjacent_find(begin, end, clash) != end;
}

// False unless the list has each of these once.
bool Erase(std::vector<ListedFile>& files, std::span<const Identity> identities) {
  const std::set<Identity> all(identities.begin(), identities.end());
  const auto is_one = [&](const ListedFile& file) { return all.contains(file.identity); };
  return std::erase_if(files, is_one) == identities.size();
}

// Visits the files that may have these identities, which are all that do and few others.
void VisitLikely(FileList files, const auto& identities, const auto& visit) {
  constexpr std::size_t kBits = 1 << 16;
  if (identities.empty()) return;
  std::bitset<kBits> is_wanted;
  for (const Identity& identity : identities) is_wanted.set(FileSeries::TagOf(identity) % kBits);
  for (const FileList::Run& run : files.runs()) {
    const std::span<const std::uint32_t> tags = run.series.tags();
    for (std::size_t index = 0; index < tags.size(); ++index) {
      if (is_wanted[tags[index] % kBits]) visit(run.series.files()[index]);
    }
  }
}

// The files that end at this version or later.
std::span<const ListedFile> From(std::span<const ListedFile> series, Version version) {
  const auto is_earlier = [&](const ListedFile& file) { return file.description.last < version; };
  return {std::ranges::partition_point(series, is_earlier), series.end()};
}

// The `known` files agree among themselves, and do not overlap.
bool NamesOneHistory(FileList known, std::span<const ListedFile> fresh) {
  // A search costs about as much as looking at this many files.
  constexpr std::size_t kFilesPerSearch = 8;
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
  if (!agree(fresh, true)) return false;
  return std::ranges::all_of(known.runs(), [&](const FileList::Run& run) {
    const std::span<const ListedFile> series = run.series.files();
    if (series.size() < kFilesPerSearch * headers.size()) return agree(series, false);
    // Only the oldest file can start at version 0, whose parent is in no order.
    return agree(series.first(1), false) && std::ranges::all_of(headers, [&](const auto& named) {
             const std::span<const ListedFile> later = From(series, named.first.second);
             return agree(later.first(std::min<std::size_t>(later.size(), 2)), false);
           });
  });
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

std::string Catalog::EncodeLists(const auto& listed) const {
  std::string out(kMagic);
  PutFixed32(out, kFormat);
  PutFixed64(out, sequence_);
  out.reserve((listed.size() + retired_.size()) * kUsualFileBytes);
  const auto put = [&](const auto& files) {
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
  };
  put(listed);
  put(retired_);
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

std::string Catalog::Encode() const { return EncodeLists(listed_); }

std::string Catalog::EncodeWith(std::vector<ListedFile> listed) const {
  std::ranges::sort(listed, {}, OrderOf);
  return EncodeLists(listed);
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
  std::vector<ListedFile> listed;
  std::vector<ListedFile> retired;
  for (std::vector<ListedFile>* files : {&listed, &retired}) {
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
    SetColdFolder(listed, cold.path);
    SetColdFolder(retired, cold.path);
  }
  std::optional<std::string_view> rule;
  if (!std::ranges::is_sorted(listed, {}, OrderOf)) rule = kOverlap;
  if (!rule) rule = catalog.SetFiles({}, {}, std::move(listed), std::move(retired));
  if (!rule) rule = catalog.BrokenRule(catalog.retired_);
  if (rule) return Error(Code::kCorrupt, "the catalog has {}", *rule);
  return catalog;
}

Result<Catalog> Catalog::Over(const Catalog& earlier, std::span<const Identity> removed) const {
  std::vector<const ListedFile*> gone;
  for (const auto& [identity, file] : earlier.FindListed({removed.begin(), removed.end()}))
    gone.push_back(file);
  Catalog joined;
  joined.sequence_ = sequence_;
  joined.cold_ = cold_;
  std::optional<std::string_view> rule;
  if (gone.size() != removed.size() || cold_.path != earlier.cold_.path) rule = "another start";
  if (!rule) {
    rule = joined.SetFiles(earlier.listed_, std::move(gone), {listed_.begin(), listed_.end()},
                           {retired_.begin(), retired_.end()});
  }
  if (!rule) rule = joined.BrokenRule(joined.retired_);
  if (rule) return Error(Code::kCorrupt, "the catalog has {}", *rule);
  return joined;
}

bool Catalog::operator==(const Catalog& other) const {
  return sequence_ == other.sequence_ && cold_ == other.cold_ &&
         std::ranges::equal(listed_, other.listed_) && std::ranges::equal(retired_, other.retired_);
}

std::optional<std::string_view> Catalog::SetFiles(FileList before,
                                                  std::vector<const ListedFile*> removed,
                                                  std::vector<ListedFile> fresh,
                                                  std::vector<ListedFile> retired) {
  struct Edit {
    FileSeries series;
    std::vector<std::size_t> removed;
    std::span<const ListedFile> added;
  };
  std::map<SeriesName, Edit> edits;
  for (const FileList::Run& run : before.runs()) edits[NameOfRun(run)].series = run.series;
  std::ranges::sort(removed);
  for (const ListedFile* const file : removed) {
    Edit& edit = edits.at(SeriesOf(*file));
    edit.removed.push_back(file - edit.series.files().data());
  }
  if (!std::ranges::is_sorted(fresh, {}, OrderOf)) std::ranges::sort(fresh, {}, OrderOf);
  for (std::span<const ListedFile> rest = fresh; !rest.empty();) {
    const SeriesName name = SeriesOf(rest.front());
    edits[name].added = std::ranges::equal_range(rest, name, {}, SeriesOf);
    rest = rest.subspan(edits[name].added.size());
  }

  std::vector<FileSeries> listed;
  for (const auto& [name, edit] : edits) {
    const bool is_same = edit.removed.empty() && edit.added.empty();
    FileSeries series = is_same ? edit.series : edit.series.With(edit.removed, edit.added);
    if (!series.files().empty()) listed.push_back(std::move(series));
  }
  Hold(std::move(listed), std::move(retired));
  if (const auto rule = BrokenRule(fresh)) return rule;
  for (const auto& [name, edit] : edits) {
    if (edit.added.empty()) continue;
    const auto [range, kind, shard] = name;
    if (Overlaps(Part(range).Series(kind, shard), edit.added)) return kOverlap;
  }
  if (!NamesOneHistory(before.empty() ? before : listed_, fresh)) return kTwoHistories;
  return std::nullopt;
}

void Catalog::Hold(std::vector<FileSeries> listed, std::vector<ListedFile> retired) {
  Files files{.runs = {{}}, .retired = std::move(retired)};
  for (FileSeries& series : listed) {
    const std::ptrdiff_t end = files.runs.back().start + std::ssize(series.files());
    files.runs.back().series = std::move(series);
    files.runs.push_back({end, {}});
  }
  files_ = std::make_shared<const Files>(std::move(files));
  listed_ = FileList(std::span(files_->runs).first(listed.size()));
  retired_ = files_->retired;
  for (const FileList::Run& run : listed_.runs()) {
    const std::uint64_t range = RangeOfRun(run);
    if (range == range_ || parts_.contains(range)) continue;
    const auto part = std::make_shared<Catalog>();
    part->range_ = range;
    part->files_ = files_;
    part->listed_ = FileList(std::ranges::equal_range(listed_.runs(), range, {}, RangeOfRun));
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

std::map<Identity, const ListedFile*> Catalog::FindListed(
    const std::set<Identity>& identities) const {
  std::map<Identity, const ListedFile*> found;
  VisitLikely(listed_, identities, [&](const ListedFile& file) {
    if (identities.contains(file.identity)) found.emplace(file.identity, &file);
  });
  return found;
}

FileList Catalog::files() const {
  return FileList(std::ranges::equal_range(listed_.runs(), range_, {}, RangeOfRun));
}

std::optional<std::string_view> Catalog::BrokenRule(std::span<const ListedFile> fresh) const {
  std::map<Identity, bool> is_met;
  for (const ListedFile& file : fresh) {
    if (!file.description.IsValid()) return "a file that no writer makes";
    is_met.emplace(file.identity, false);
  }
  std::optional<std::string_view> rule;
  const auto check = [&](const ListedFile& file) {
    const ListedFile& first = listed_.empty() ? retired_.front() : listed_.front();
    if (file.description.ledger != first.description.ledger) rule = "files of two ledgers";
    if (file.is_cold() && file.cold_folder != cold_.path) rule = "a file in an unknown folder";
    const auto met = is_met.find(file.identity);
    if (met != is_met.end() && std::exchange(met->second, true)) rule = "one file twice";
  };
  VisitLikely(listed_, std::views::keys(is_met), check);
  std::ranges::for_each(retired_, check);
  if (is_met.size() >= listed_.size()) return rule;
  // The first may be fresh itself. The others share one ledger, so one of them will do.
  const auto is_fresh = [&](const ListedFile& file) { return is_met.contains(file.identity); };
  if (const auto other = std::ranges::find_if_not(listed_, is_fresh); other != listed_.end())
    check(*other);
  return rule;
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
  std::vector<ListedFile> retired(retired_.begin(), retired_.end());
  if (!Erase(retired, change.deleted)) return refuse("deleted a file that was not retired");
  std::set<Identity> leaving(change.given_up.begin(), change.given_up.end());
  leaving.insert(change.retired.begin(), change.retired.end());
  for (const ListedFile& file : change.moved) leaving.insert(file.identity);
  std::map<Identity, const ListedFile*> untaken = FindListed(leaving);
  std::vector<const ListedFile*> removed;
  const auto take = [&](const Identity& identity) {
    const auto found = untaken.extract(identity);
    if (found) removed.push_back(found.mapped());
    return !found.empty();
  };
  for (const std::vector<Identity>* identities : {&change.given_up, &change.retired}) {
    if (!std::ranges::all_of(*identities, take))
      return refuse("retired a file that was not listed");
  }
  for (const ListedFile* const file : removed) retired.push_back(*file);
  if (!std::ranges::all_of(change.moved, take, &ListedFile::identity)) {
    return refuse("moved a file that was not listed");
  }
  std::map<Identity, const ListedFile*> moved;
  for (const ListedFile& file : change.moved) moved[file.identity] = &file;
  // A retired file may yet have to stand in for its cover, so it stays in the same range.
  for (ListedFile& file : retired) {
    const ListedFile* const cover = CoverOf(file);
    const auto place = cover == nullptr ? moved.end() : moved.find(cover->identity);
    if (place == moved.end()) continue;
    file.range = place->second->range;
    file.is_set_aside = place->second->is_set_aside;
    if (file.range != kLiveRange) file.log_span = {};
  }
  std::vector<ListedFile> fresh = change.moved;
  fresh.insert(fresh.end(), change.added.begin(), change.added.end());

  Catalog next;
  next.sequence_ = sequence_ + 1;
  next.cold_ = cold_;
  next.range_ = range_;
  if (change.cold && !change.cold->path.empty()) {
    next.cold_ = *change.cold;
    for (const ListedFile& file : next.cold_.path == cold_.path ? FileList() : listed_) {
      if (!file.is_cold() || leaving.contains(file.identity)) continue;
      removed.push_back(&file);
      fresh.push_back(file);
    }
    SetColdFolder(fresh, next.cold_.path);
    SetColdFolder(retired, next.cold_.path);
  }
  auto rule = next.SetFiles(listed_, std::move(removed), std::move(fresh), std::move(retired));
  if (!rule && !NamesOneHistory(listed_, change.added)) rule = kTwoHistories;
  if (rule) return refuse(*rule);
  for (const ListedFile& file : next.retired().last(change.retired.size())) {
    if (!next.Part(file.range).Covers(file.description, change.expired_through)) {
      return refuse("retired a file that nothing replaces");
    }
  }
  return next;
}

std::span<const ListedFile> Catalog::Series(Kind kind, std::size_t shard) const {
  const auto run =
      std::ranges::equal_range(listed_.runs(), SeriesName(range_, kind, shard), {}, NameOfRun);
  return run.empty() ? std::span<const ListedFile>() : run.front().series.files();
}

const ListedFile* Catalog::Find(Kind kind, std::size_t shard, Version version) const {
  const std::span<const ListedFile> later = From(Series(kind, shard), version);
  return !later.empty() && later.front().description.Holds(version) ? &later.front() : nullptr;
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
