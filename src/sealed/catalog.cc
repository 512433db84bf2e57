#include "sealed/catalog.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

constexpr std::string_view kMagic = "TFCATLOG";
constexpr std::uint32_t kFormat = 1;
constexpr std::uint64_t kEndOfNotes = 0;
constexpr std::uint64_t kLogSpanNote = 1;
constexpr std::uint64_t kColdNote = 2;

std::pair<Kind, std::size_t> SeriesOf(const ListedFile& file) {
  return {file.description.kind, file.description.shard};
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
  std::map<Version, Hash> headers;
  for (const auto files : {some, others}) {
    for (const ListedFile& file : files) {
      const Description& one = file.description;
      for (const auto& [version, header] : {std::pair(Previous(one.first), one.parent_header),
                                            std::pair(one.last, one.last_header)}) {
        if (headers.emplace(version, header).first->second != header) return false;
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
  return catalog;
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
  for (Version done = std::max(Previous(file.first), expired_through); done < file.last;) {
    const ListedFile* const cover = Find(file.kind, file.shard, Next(done));
    if (cover == nullptr) return false;
    done = cover->description.last;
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
  next.listed_.insert(next.listed_.end(), change.added.begin(), change.added.end());
  if (change.cold) next.SetColdFolder(*change.cold);
  std::ranges::sort(next.listed_, {}, OrderOf);
  if (const auto rule = next.BrokenRule()) return refuse(*rule);
  if (!NamesOneHistory(listed_, change.added)) return refuse("files of two histories");
  for (const ListedFile& file : next.retired().last(change.retired.size())) {
    if (!next.Covers(file.description, change.expired_through)) {
      return refuse("retired a file that nothing replaces");
    }
  }
  return next;
}

std::span<const ListedFile> Catalog::Series(Kind kind, std::size_t shard) const {
  const auto series = std::ranges::equal_range(listed_, std::pair(kind, shard), {}, SeriesOf);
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
