#include "engine/history/annexes.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "engine/accumulator_nodes.h"
#include "engine/history/at_stake.h"
#include "engine/sealing/history_export.h"

namespace tallyfold {
namespace {

bool AnyHolds(std::span<const VersionSpan> spans, VersionSpan wanted) {
  return std::ranges::any_of(spans, [&](const VersionSpan& span) {
    return span.first <= wanted.first && wanted.last <= span.last;
  });
}

}  // namespace

std::shared_ptr<const Annexes::List> Annexes::list() const {
  const std::lock_guard lock(mutex_);
  return list_;
}

void Annexes::Replace(List annexes) {
  auto other = std::make_shared<const List>(std::move(annexes));  // Closing a reader may block.
  const std::lock_guard lock(mutex_);
  list_.swap(other);
}

Result<Annexes::List> Annexes::WithArchivesFound() const {
  TF_ASSIGN(const auto archives, FindArchives(site_.disk, site_.options.directory));
  const std::shared_ptr<const List> known = list();
  List annexes;
  for (const FoundArchive& archive : archives) {
    const std::optional<OverallMarker>& marker = archive.marker;
    if (!marker || !marker->commit_point() || marker->identity != site_.identity()) continue;
    const Annex found{archive.directory, {marker->floor, marker->version()}};
    const auto same = std::ranges::find(*known, found.directory, &Annex::directory);
    annexes.push_back(same != known->end() && same->stored == found.stored ? *same : found);
    annexes.back().is_attached = archive.attached;
  }
  return annexes;
}

Status Annexes::LookForArchives() {
  const std::lock_guard lock(changing_);
  TF_ASSIGN(List annexes, WithArchivesFound());
  Replace(std::move(annexes));
  return {};
}

Status Annexes::ServeArchives() {
  const std::lock_guard lock(changing_);
  TF_ASSIGN(List annexes, WithArchivesFound());
  Status obstacle;
  for (std::size_t index = 0; index < annexes.size(); ++index) {
    Annex& annex = annexes[index];
    if (annex.reader != nullptr || annex.is_other_history) continue;
    if (Status opened = Open(annex, std::span(annexes).first(index)); !opened.ok())
      obstacle = std::move(opened);
  }
  for (List within; const Annex& annex : annexes | std::views::reverse) {
    if (annex.reader != nullptr) annex.reader->annexes().Replace(within);
    within.insert(within.begin(), annex)->gives_only_nodes = true;
  }
  Replace(std::move(annexes));
  return obstacle;
}

// A header stands for all the versions before it.
Status Annexes::Open(Annex& archive, std::span<const Annex> above) const {
  const auto is_within = [&](Version first) {
    return archive.stored.first < first && first <= archive.stored.last;
  };
  std::optional<Header> shared;
  for (const Annex& outer : above) {
    if (outer.reader == nullptr || !is_within(outer.stored.first)) continue;
    TF_ASSIGN(shared, outer.reader->HeaderAt(outer.stored.first));
  }
  for (const VersionSpan& span : gate_.marker()->held()) {
    if (!is_within(span.first)) continue;
    TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(span.first));
    TF_ASSIGN(const VersionSummary own, SummaryAt(*pass, span.first));
    shared = own.header;
  }
  if (!shared) return {};
  EngineOptions options = ArchiveOptions(site_.options);
  options.directory = archive.directory;
  TF_ASSIGN(std::shared_ptr<const Engine> reader, OpenArchive(options));
  TF_ASSIGN(archive.end, reader->HeaderAt(shared->version));
  archive.is_other_history = archive.end != *shared;
  if (!archive.is_other_history) archive.reader = std::move(reader);
  return {};
}

Result<std::shared_ptr<const Engine>> Annexes::OpenArchive(const EngineOptions& options) const {
  const std::shared_ptr<const List> annexes = list();
  const auto open = std::ranges::find(*annexes, options.directory, &Annex::directory);
  // One that has met damage would remember it, though the files have been put right.
  if (open != annexes->end() && open->reader != nullptr && open->reader->statistics().is_whole())
    return open->reader;
  TF_ASSIGN(std::unique_ptr<Engine> reader,
            Engine::OpenReadOnly(options, site_.disk, site_.runtime));
  return std::shared_ptr<const Engine>(std::move(reader));
}

void Annexes::Close() {
  const std::lock_guard lock(changing_);
  List annexes = *list();
  for (Annex& annex : annexes)
    annex = {
        .directory = annex.directory, .stored = annex.stored, .is_attached = annex.is_attached};
  Replace(std::move(annexes));
}

void Annexes::CloseExpired() {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  const auto has_expired = [&](const Annex& annex) { return annex.IsDroppedBy(*marker); };
  if (std::ranges::none_of(*list(), has_expired)) return;
  const std::lock_guard lock(changing_);
  List annexes = *list();
  std::erase_if(annexes, has_expired);
  Replace(std::move(annexes));
}

std::optional<Annexes::Annex> Annexes::Find(Version version) const {
  const std::shared_ptr<const List> annexes = list();
  if (annexes->empty()) return std::nullopt;
  const View view{gate_.marker()};
  if (version > view.marker->commit_point() || view.Holds(version)) return std::nullopt;
  for (const Annex& annex : *annexes) {
    if (annex.reader == nullptr || annex.gives_only_nodes || version > annex.end.version) continue;
    if (!annex.IsDroppedBy(*view.marker) && AnyHolds(annex.reader->held(), {version, version}))
      return annex;
  }
  return std::nullopt;
}

// Where two meet, only the older has the state that the version starts from.
std::optional<Annexes::Annex> Annexes::FindChangesOf(Version version) const {
  std::optional<Annex> older = Find(Previous(std::max(version, Version{1})));
  return older ? std::move(older) : Find(version);
}

std::shared_ptr<const Engine> Annexes::ServingChangesOf(Version version) const {
  return FindChangesOf(version).value_or(Annex{}).reader;
}

std::shared_ptr<const Engine> Annexes::Serving(Version version) const {
  return Find(version).value_or(Annex{}).reader;
}

std::vector<VersionSpan> Annexes::AddServed(std::vector<VersionSpan> held) const {
  const std::shared_ptr<const List> annexes = list();
  if (const View view{gate_.marker()}; view.LacksArchive()) {
    if (annexes->empty()) held.push_back({Version{0}, view.marker->floor});
    for (const Annex& annex : *annexes) {
      if (annex.is_attached && !annex.is_other_history) held.push_back(annex.stored);
    }
  }
  return AddReadable(std::move(held));
}

std::vector<VersionSpan> Annexes::AddReadable(std::vector<VersionSpan> held) const {
  for (const std::shared_ptr<const List> annexes = list(); const Annex& annex : *annexes) {
    if (annex.reader == nullptr) continue;
    for (const VersionSpan& span : annex.reader->held()) {
      const Version last = std::min(span.last, annex.end.version);
      if (span.first < last && (Find(span.first) || Find(Previous(last))))
        held.push_back({span.first, last});
    }
  }
  std::ranges::sort(held, {}, &VersionSpan::first);
  std::vector<VersionSpan> joined;
  for (const VersionSpan& span : held) {
    if (joined.empty() || joined.back().last < span.first) joined.push_back(span);
    joined.back().last = std::max(joined.back().last, span.last);
  }
  return joined;
}

Status Annexes::Refusal(Version version, Status refusal) const {
  if (refusal.code() != Code::kPruned) return refusal;
  const auto has_it = [&](const Annex& annex) {
    return !annex.is_other_history && !annex.IsDroppedBy(*gate_.marker()) &&
           AnyHolds({&annex.stored, 1}, {version, version});
  };
  return std::ranges::any_of(*list(), has_it) ? NotImported(version) : refusal;
}

bool Annexes::HasUnheldArchive() const {
  return std::ranges::any_of(*list(), [&](const Annex& annex) {
    const std::shared_ptr<const OverallMarker> marker = gate_.marker();
    const VersionSpan older{annex.stored.first, std::min(annex.stored.last, marker->floor)};
    return !annex.is_other_history && older.first < marker->floor && !annex.IsDroppedBy(*marker) &&
           !AnyHolds(marker->held(), older);
  });
}

Result<sealed::Excerpt> Annexes::ExportExcerpt(const Engine& engine,
                                               sealed::ExcerptRequest request) const {
  const std::optional<Annex> annex = FindChangesOf(request.first);
  if (!annex && !Find(request.anchor)) return engine.ExportExcerpt(request);
  for (const VersionSpan& span : engine.held()) {
    if (!annex && request.first <= span.last) request.last = std::min(request.last, span.last);
  }
  if (annex) request.last = std::min(request.last, annex->end.version);
  TF_ASSIGN(const std::shared_ptr<const Snapshot> anchor, engine.ReadAt(request.anchor));
  const Annexes& holder = annex ? annex->reader->annexes() : *this;
  return tallyfold::ExportExcerpt(holder.site_, holder.gate_, request, anchor.get());
}

Result<Hash> Annexes::Node(AccumulatorNode node) const {
  Result<Hash> hash = Error(Code::kPruned, "no archive has that node");
  for (const std::shared_ptr<const List> annexes = list(); const Annex& annex : *annexes) {
    if (annex.reader == nullptr || (node.index + 1) << node.level > annex.end.accumulator_size)
      continue;
    TF_ASSIGN(const Gate::Pass pass, annex.reader->annexes().gate_.Enter());
    hash = AccumulatorNodes(*pass, annex.end).Node(node);
    if (hash.status().code() != Code::kPruned) break;
  }
  return hash;
}

}  // namespace tallyfold
