#include "engine/history/history_map.h"

#include <algorithm>
#include <map>
#include <utility>

#include "stores/paged/format/files.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

VersionSpan VersionsOf(const ListedFile& file) {
  return {file.description.first, file.description.last};
}

class Mapper {
 public:
  Mapper(const View& view, Access access)
      : view_(view), site_(view.stores->site()), mends_(access == Access::kWritable) {}

  HistoryMap Run() {
    for (std::size_t i = 1; i < held_.size(); ++i) {
      if (const Version first = Next(held_[i - 1].last); first < held_[i].first)
        AddSought({first, Previous(held_[i].first)}, Hole::Kind::kAbsent);
    }
    AddColdFiles();
    AddLostFiles();
    AddBases();
    AddLostFrames();

    HistoryMap map{held_};
    for (auto& [sort, spans] : holes_) {
      for (const VersionSpan& span : Joined(std::move(spans)))
        map.holes.push_back({span, sort.first, sort.second});
    }
    std::ranges::stable_sort(map.holes, {}, [](const Hole& hole) { return hole.versions.first; });
    return map;
  }

 private:
  void Add(VersionSpan span, Hole::Kind kind, bool may_close) {
    span = {std::max(span.first, held_.front().first), std::min(span.last, held_.back().last)};
    if (span.first <= span.last) holes_[{kind, may_close}].push_back(span);
  }

  void AddSought(VersionSpan span, Hole::Kind kind) {
    const auto covers = [&](const VersionSpan& one) {
      return one.Has(span.first) && one.Has(span.last);
    };
    Add(span, kind, mends_ && std::ranges::none_of(sought_in_vain_, covers));
  }

  // The retained versions of a file of records that no log has.
  std::optional<VersionSpan> OnlyIn(const ListedFile& file) const {
    const auto part = std::ranges::find(parts_, file.range, &Part::id);
    if (part == parts_.end()) return std::nullopt;
    const Version first = std::max(file.description.first, part->first);
    const Version end =
        std::min(Next(std::min(file.description.last, part->last)), view_.marker->log_floor());
    if (first >= end) return std::nullopt;
    return VersionSpan{first, Previous(end)};
  }

  // The header of a span's first version may be only in the file that follows it.
  void AddHeaderBefore(const ListedFile& file, Hole::Kind kind, bool may_close) {
    const Version before = Previous(file.description.first);
    if (std::ranges::count(held_, before, &VersionSpan::first) > 0 &&
        catalog_->Part(file.range).Find(Kind::kRecords, 0, before) == nullptr) {
      Add({before, before}, kind, may_close);
    }
  }

  // A reader promises no peer to keep anything, so it does not matter whose the cold folder is.
  bool IsAway(const ListedFile& file) const {
    return mends_ ? IsOutOfReach(site_, file) : file.is_cold() && !site_.cold->is_in_reach();
  }

  void AddColdFiles() {
    const auto cold = std::ranges::find_if(catalog_->listed(), &ListedFile::is_cold);
    if (cold == catalog_->listed().end() || !IsAway(*cold)) return;
    for (const ListedFile& file : catalog_->listed()) {
      if (!file.is_cold() || file.is_set_aside) continue;
      Add(VersionsOf(file), Hole::Kind::kStateless, true);
      if (file.description.kind == Kind::kRecords) {
        if (const std::optional<VersionSpan> away = OnlyIn(file)) {
          Add(*away, Hole::Kind::kAway, true);
          AddHeaderBefore(file, Hole::Kind::kAway, true);
        }
      }
    }
  }

  void AddLostFiles() {
    for (const LostFiles::Lost& lost : site_.lost_files.List()) {
      const sealed::Description& file = lost.file.description;
      if (FormOf(file.kind) == Kind::kTable)
        AddStateOf(lost.file.range, file.shard, VersionsOf(lost.file));
      if (file.kind != Kind::kRecords) continue;
      if (const std::optional<VersionSpan> damaged = OnlyIn(lost.file)) {
        AddSought(*damaged, Hole::Kind::kDamaged);
        AddHeaderBefore(lost.file, Hole::Kind::kDamaged, false);
      }
    }
  }

  void AddBases() {
    const std::span shards = std::span(StoreNames()).last(kShardCount);
    for (const Status& error : site_.damage.known().state) {
      const auto [store, file, offset, length] = error.location();
      const auto shard = std::ranges::find(shards, store);
      if (shard != shards.end() && file.substr(file.rfind('/') + 1).starts_with(paged::kBaseStem))
        AddStateOf(sealed::kLiveRange, shard - shards.begin(), {});
    }
  }

  // The loss reaches as far as the shard's next whole snapshot, the next part or the logs.
  void AddStateOf(std::uint64_t range, std::size_t shard, VersionSpan lost) {
    const auto part = std::ranges::find(parts_, range, &Part::id);
    if (part == parts_.end()) return;
    Version end = view_.PartAt(part->last).id == range ? Next(part->last) : part->last;
    if (part->is_live()) end = view_.marker->log_floor();
    for (const ListedFile& snapshot : catalog_->Part(range).Series(Kind::kSnapshot, shard)) {
      if (snapshot.description.last >= lost.last && !site_.lost_files.Has(snapshot.identity))
        end = std::min(end, snapshot.description.last);
    }
    const Version first = std::max(lost.first, part->first);
    if (first < end) Add({first, Previous(end)}, Hole::Kind::kStateless, false);
  }

  // Reads take a version from its sealed files if they can.
  void AddLostFrames() {
    for (const auto& [versions, are_records, is_left] : site_.damage.lost_frames()) {
      // An old value is reached through the key's later writes, so the state's loss goes downwards.
      const Version floor = view_.marker->log_floor();
      const VersionSpan lost{are_records ? std::max(versions.first, floor) : floor,
                             std::min(versions.last, view_.marker->version())};
      if (lost.first > lost.last) continue;
      std::vector<VersionSpan> unsealed{lost};
      for (const ListedFile& file : catalog_->Series(Kind::kRecords)) {
        if (VersionsOf(file).Meets(lost) && !site_.lost_files.Has(file.identity) && !IsAway(file)) {
          unsealed = Without(unsealed, VersionsOf(file));
        }
      }
      for (const VersionSpan& span : unsealed) {
        Add(span, are_records ? Hole::Kind::kDamaged : Hole::Kind::kStateless,
            are_records && mends_ && !is_left);
      }
    }
  }

  const View& view_;
  const Site& site_;
  const bool mends_;
  const std::vector<VersionSpan> held_ = view_.marker->held();
  const std::vector<Part> parts_ = PartsOf(*view_.marker);
  const std::shared_ptr<const sealed::Catalog> catalog_ = view_.stores->sealed().catalog().Pin();
  const std::vector<VersionSpan> sought_in_vain_ = site_.lost_files.sought_in_vain();
  std::map<std::pair<Hole::Kind, bool>, std::vector<VersionSpan>> holes_;
};

}  // namespace

HistoryMap MapHistory(const View& view, Access access) { return Mapper(view, access).Run(); }

}  // namespace tallyfold
