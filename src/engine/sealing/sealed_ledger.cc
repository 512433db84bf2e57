#include "engine/sealing/sealed_ledger.h"

#include <algorithm>

#include "base/check.h"
#include "merkle/ledger_leaves.h"

namespace tallyfold {

using sealed::Kind;
using sealed::ListedFile;

const sealed::Catalog& SealedLedger::catalog() {
  if (catalog_ == nullptr) catalog_ = files_.catalog().Pin();
  return *catalog_;
}

const ListedFile* SealedLedger::FileOf(Version version) {
  const ListedFile* file = catalog().Find(Kind::kRecords, 0, version);
  if (file != nullptr && version >= view_.marker->floor) return file;
  for (const OlderRange& range : view_.marker->older) {
    if (range.Holds(version)) return catalog().Part(range.id).Find(Kind::kRecords, 0, version);
  }
  return file;
}

template <typename T>
std::optional<T> SealedLedger::Take(Result<T> result) {
  if (result.ok() && records_->sectors().mended_count() > 0) files_.Suspect(file_->identity);
  if (IsSealedDamage(result.status())) files_.OnFailedRead(*file_);
  if (result.ok()) return *std::move(result);
  trouble_ = result.status();
  return std::nullopt;
}

Status SealedLedger::Trouble(Version version) const {
  if (!trouble_.ok() && !IsSealedDamage(trouble_)) return trouble_;
  return Error(Code::kCorrupt, "the sealed records of version {} cannot be read: {}",
               Number(version), trouble_.ok() ? "no file holds them" : trouble_.message())
      .At(trouble_.location());
}

Result<Ledger*> SealedLedger::Logs(Version version) {
  if (view_.IsLogged(version)) return &view_.stores->ledger();
  return LacksRecords(version) ? NoRecordsOf(version) : Trouble(version);
}

bool SealedLedger::LacksRecords(Version version) {
  return version > Version{0} && version == view_.FloorAt(version) && !view_.IsLogged(version) &&
         FileOf(version) == nullptr && FileOf(Next(version)) != nullptr;
}

Result<sealed::Boundary> SealedLedger::EndOf(Version version) {
  const ListedFile* const file = FileOf(version);
  if (GoTo(file)) {
    if (const auto summary = Take(cursor_->Summarise(version))) return summary->end;
  }
  // The first file of the part above starts without the shards' roots.
  const sealed::Catalog& part = catalog().Part(view_.PartAt(version).id);
  if (const ListedFile* const next = part.Find(Kind::kRecords, 0, Next(version));
      next != nullptr && next->description.first == Next(version) && GoTo(next)) {
    if (const auto start = Take(cursor_->Start()); start && start->MatchesHeader()) return *start;
  }
  return Trouble(version);
}

bool SealedLedger::GoTo(const ListedFile* file) {
  if (file == nullptr) return false;
  if (std::exchange(file_, file) == file) return cursor_.has_value();
  cursor_.reset();

  auto opened = files_.Open<sealed::Records>(*file);
  if (IsSealedDamage(opened.status())) files_.OnFailedRead(*file);
  if (!opened.ok()) {
    trouble_ = opened.status();
    return false;
  }
  records_ = *std::move(opened);
  cursor_.emplace(*records_, &files_.large_piece_turn(), &files_.decoded_pieces());
  return true;
}

bool SealedLedger::GoToVersion(Version version) {
  const auto recent = view_.IsLogged(version) ? view_.stores->ledger().Recent(version) : nullptr;
  // The genesis has no records, and the first file starts with its header.
  return (recent == nullptr || !recent->summary.has_records) &&
         GoTo(FileOf(std::max(version, Version{1})));
}

const ListedFile* SealedLedger::FileOfLeaf(std::uint64_t leaf_index) {
  const OverallMarker& marker = *view_.marker;
  const auto range = std::ranges::upper_bound(marker.older, leaf_index, {}, &OlderRange::end_leaf);
  const bool is_live = range == marker.older.end();
  const std::span<const ListedFile> series =
      catalog().Part(is_live ? sealed::kLiveRange : range->id).Series(Kind::kRecords);
  const auto file = std::ranges::partition_point(
      series, [&](const ListedFile& one) { return one.description.end_leaf <= leaf_index; });
  const bool holds = file != series.end() && file->description.first_leaf <= leaf_index &&
                     file->description.last >= (is_live ? marker.floor : range->first) &&
                     !(is_live && view_.stores->ledger().HasRecentLeaf(leaf_index) &&
                       file->description.first >= marker.log_floor());
  return holds ? &*file : nullptr;
}

Version SealedLedger::FloorOf(std::uint64_t leaf_index) const {
  const std::vector<OlderRange>& older = view_.marker->older;
  const auto range = std::ranges::upper_bound(older, leaf_index, {}, &OlderRange::end_leaf);
  return range == older.end() ? view_.floor() : view_.FloorAt(range->last);
}

std::optional<std::uint64_t> SealedLedger::RaiseToFloor(std::uint64_t leaf_index) {
  const Version floor = FloorOf(leaf_index);
  if (LacksRecords(floor)) return std::max(leaf_index, FileOf(Next(floor))->description.first_leaf);
  const ListedFile* const file = FileOf(floor);
  if (file == nullptr || leaf_index >= file->description.end_leaf) return leaf_index;
  if (!floor_leaves_.contains(floor)) {
    const auto summary = GoTo(file) ? Take(cursor_->Summarise(floor)) : std::nullopt;
    if (!summary) return std::nullopt;
    floor_leaves_[floor] = summary->parent.accumulator_size;
  }
  return std::max(leaf_index, floor_leaves_[floor]);
}

std::optional<sealed::RecordsCursor::Summary> SealedLedger::Summarise(Version version) {
  return GoToVersion(version) ? Take(cursor_->Summarise(version)) : std::nullopt;
}

std::optional<Snapshot::ReadingBytes> SealedLedger::BytesToRead(const VersionSummary& summary) {
  const Version version = summary.header.version;
  const auto bytes = GoToVersion(version) ? Take(cursor_->MostBytes(version)) : std::nullopt;
  if (!bytes) return std::nullopt;
  return ReadingBytesOf(
      {.all_bytes = *bytes,
       .largest_piece_bytes = std::min(*bytes, file_->description.largest_transaction_bytes)},
      summary.transaction_count);
}

std::uint64_t SealedLedger::LargeTransactionBytes(Version version) {
  if (!GoToVersion(version) ||
      file_->description.largest_transaction_bytes <= sealed::kRecordsPieceBytes)
    return 0;
  return BytesToRead({.header = {.version = version}})
      .value_or(Snapshot::ReadingBytes{})
      .one_transaction;
}

std::optional<StoredTransaction> SealedLedger::RecordsOf(Version version, std::uint32_t index) {
  auto found = GoToVersion(version) ? Take(cursor_->Transaction(version, index)) : std::nullopt;
  if (found) files_.CountReads(1);
  return found;
}

Result<bool> SealedLedger::LeadsToLastHeader(const PlacedLeaf& leaf) {
  SealedFiles::CheckedPath known;
  if (const auto last = files_.LastPathIn(file_->identity)) known = *last;
  const auto learn = [&](const Frontier& frontier) {
    auto peak = frontier.peaks().begin();
    for (const AccumulatorNode node : SubtreesOf(0, frontier.size()))
      known.nodes.emplace(node, *peak++);
  };
  TF_ASSIGN(const Frontier before, cursor_->FrontierBefore(leaf.index));
  if (known.tree.size == 0) {
    TF_ASSIGN(const auto last, cursor_->Summarise(file_->description.last));
    if (HeaderHash(last.end.header) != file_->description.last_header) return false;
    known.tree = {last.end.header.accumulator_size, last.end.header.accumulator_root};
    learn(last.end.frontier);
  }
  learn(before);
  if (leaf.index >= known.tree.size) return false;

  SealedFiles::CheckedPath used{known.tree};
  for (const AccumulatorNode peak : SubtreesOf(0, known.tree.size))
    used.nodes[peak] = known.nodes[peak];
  const NodeSource source = [&](AccumulatorNode node) -> Result<Hash> {
    const auto found = known.nodes.find(node);
    TF_ASSIGN(const Hash hash, found == known.nodes.end() ? cursor_->Node(node) : found->second);
    return used.nodes[node] = hash;
  };
  TF_ASSIGN(const auto path, ProveInclusion(leaf.index, known.tree.size, source));
  if (!VerifyInclusion(known.tree, leaf.index, leaf.hash, path).ok()) return false;
  files_.KeepPath(file_->identity, std::move(used));
  return true;
}

bool SealedLedger::NoteDenial(bool is_denied) {
  if (!is_denied) return false;
  const std::string& path = records_->sectors().path();
  trouble_ = Error(Code::kCorrupt, "{} does not lead to its last header", path).At({.file = path});
  return has_met_denial_ = true;
}

bool SealedLedger::Denies(const PlacedLeaf& leaf) {
  if (const std::optional<bool> leads = Take(LeadsToLastHeader(leaf))) return NoteDenial(!*leads);
  NoteDenial(trouble_.code() == Code::kNotFound);
  return true;
}

bool SealedLedger::Denies(const Header& header) {
  const sealed::Description& file = file_->description;
  if (header.version < file.first) return NoteDenial(HeaderHash(header) != file.parent_header);
  if (header.version == file.last) return NoteDenial(HeaderHash(header) != file.last_header);
  return Denies(PlacedLeaf{header.accumulator_size, HeaderLeafHash(header)});
}

std::optional<StoredTransaction> SealedLedger::CheckedRecordsOf(Version version,
                                                                std::uint32_t index) {
  const std::optional<sealed::RecordsCursor::Summary> summary = Summarise(version);
  if (!summary || NoteDenial(index >= summary->transaction_count)) return std::nullopt;
  std::optional<StoredTransaction> found = RecordsOf(version, index);
  if (!found) return found;
  const Hash leaf =
      TransactionLeafHash({found->transaction, found->outcome, found->events, found->write_set});
  if (Denies(PlacedLeaf{summary->parent.accumulator_size + 1 + index, leaf})) found.reset();
  return found;
}

std::optional<VersionRecords> SealedLedger::ReadVersion(Version version) {
  auto records = GoToVersion(version) ? Take(cursor_->Read(version)) : std::nullopt;
  if (records && NoteDenial(!CheckVersionRecords(*records).ok())) records.reset();
  return records;
}

std::optional<VersionRecords> SealedLedger::Records(Version version) {
  std::optional<VersionRecords> records = ReadVersion(version);
  if (records && Denies(records->header)) records.reset();
  return records;
}

std::optional<std::vector<VersionRecords>> SealedLedger::RecordsOfRun(Version first, Version last,
                                                                      std::size_t limit_bytes,
                                                                      std::uint64_t most_bytes) {
  const auto read = [&](Version version,
                        std::uint64_t room_bytes) -> Result<std::optional<VersionRecords>> {
    const auto bytes = GoToVersion(version) ? Take(cursor_->MostBytes(version)) : std::nullopt;
    if (bytes > room_bytes) return std::nullopt;
    std::optional<VersionRecords> records = bytes ? ReadVersion(version) : std::nullopt;
    if (!records) return Error(Code::kNotFound, "the files lack version {}", Number(version));
    return records;
  };
  Result<std::vector<VersionRecords>> run = ReadRun(first, last, limit_bytes, most_bytes, read);
  if (!run.ok()) return std::nullopt;
  // Each header holds its parent's hash, so the last vouches for them all.
  const auto parts = [](const VersionRecords& one, const VersionRecords& next) {
    return one.header != next.parent;
  };
  if (!run->empty() && (!GoToVersion(run->back().header.version) || Denies(run->back().header) ||
                        NoteDenial(std::ranges::adjacent_find(*run, parts) != run->end()))) {
    return std::nullopt;
  }
  return *std::move(run);
}

std::optional<Frontier> SealedLedger::FrontierBefore(std::uint64_t leaf_index) {
  const std::optional<std::uint64_t> leaf = RaiseToFloor(leaf_index);
  const ListedFile* const file = leaf ? FileOfLeaf(*leaf) : nullptr;
  if (file == nullptr) return std::nullopt;
  if (auto before = GoTo(file) ? Take(cursor_->FrontierBefore(*leaf)) : std::nullopt) return before;
  // The first leaf is the header that ends the file before.
  const Version parent = Previous(file->description.first);
  if (*leaf != file->description.first_leaf || !view_.Holds(parent)) return std::nullopt;
  const Result<sealed::Boundary> start = EndOf(parent);
  return start.ok() ? std::optional(start->frontier) : std::nullopt;
}

std::optional<Hash> SealedLedger::Node(AccumulatorNode node) {
  const std::uint64_t last_leaf = ((node.index + 1) << node.level) - 1;
  const ListedFile* const file =
      RaiseToFloor(last_leaf) == last_leaf ? FileOfLeaf(last_leaf) : nullptr;
  if (file == nullptr) return std::nullopt;
  if (const auto hash = GoTo(file) ? Take(cursor_->Node(node)) : std::nullopt) return hash;
  const auto [seam, is_new] = seams_.try_emplace(file);
  if (is_new) seam->second = ReadSeam(view_.stores->site(), file->description);
  const auto kept = seam->second.find(node);
  return kept == seam->second.end() ? std::nullopt : std::optional(kept->second);
}

Result<VersionSummary> SummaryAt(const View& view, Version version) {
  SealedLedger files(view);
  if (files.LacksRecords(version)) {
    TF_ASSIGN(const sealed::Boundary end, files.EndOf(version));
    if (files.Denies(end.header)) return files.Trouble(version);
    return VersionSummary{.header = end.header, .has_records = false};
  }
  const auto from_files = [&]() -> std::optional<VersionSummary> {
    const auto found = files.Summarise(version);
    if (!found || files.Denies(found->end.header)) return std::nullopt;
    return VersionSummary{.header = found->end.header,
                          .transaction_count = found->transaction_count};
  };
  // A log that is asked for a version that it never had would call itself damaged.
  const auto before_logs = [&]() -> Result<std::optional<VersionSummary>> {
    const std::optional<VersionSummary> found = from_files();
    if (!found) TF_TRY(files.Logs(version).status());
    return found;
  };
  Result<VersionSummary> summary = view.stores->ledger().Summary(version, before_logs);
  // A floor that was restored without its records has them once a range is joined to it.
  if (summary.ok() && !summary->has_records && view.FloorAt(version) < version) {
    return from_files().value_or(*summary);
  }
  return summary;
}

Status Disagreement(const View& view, Version version, std::string_view what) {
  if (view.IsLogged(version)) return view.stores->ledger().Disagreement(version, what);
  return Error(Code::kCorrupt, "in the sealed files at version {} {}", Number(version), what);
}

}  // namespace tallyfold
