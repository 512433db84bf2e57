#include "engine/history/set_aside_view.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "engine/history/certificates.h"
#include "engine/history/range_starts.h"

namespace tallyfold {
namespace {

class SetAsideView {
 public:
  explicit SetAsideView(StoreSet& stores) : stores_(stores) {
    all_.insert(all_.end(), own_.older.begin(), own_.older.end());
    std::ranges::stable_sort(all_, {}, &OlderRange::first);
  }

  Result<OverallMarker> Through(const OlderRange& range, Version last) const {
    TF_ASSIGN(const Header header, HeaderIn(range, last));
    std::vector<OlderRange> chain = {EndingWith(range, header)};
    TF_ASSIGN(std::string certificate, CertificateOf(chain.back(), header));
    while (true) {
      TF_ASSIGN(const std::optional<OlderRange> below, Below(chain));
      if (!below || below->last < chain.front().first) RaiseToStart(chain.front());
      if (!below) break;
      chain.insert(chain.begin(), *below);
    }
    return OverallMarker{.phase = Phase::kLive,
                         .identity = own_.identity,
                         .committed = {header, std::move(certificate)},
                         .floor = Next(last),
                         .older = std::move(chain)};
  }

 private:
  static OlderRange EndingWith(const OlderRange& range, const Header& last) {
    return {range.id, range.first, last.version, HeaderHash(last), last.accumulator_size};
  }

  Result<std::string> CertificateOf(const OlderRange& range, const Header& last) const {
    const Site& site = stores_.site();
    TF_ASSIGN(std::string own, FindCertificate(site, *catalog_, range));
    if (!own.empty() || !site.options.confirm_earlier) return own;
    TF_ASSIGN(const auto proof, FindLaterCertificate(site, range.last_header));
    return proof ? site.options.confirm_earlier(proof->later, last, proof->path) : own;
  }

  Result<Header> HeaderIn(const OlderRange& range, Version version) const {
    TF_ASSIGN(const sealed::Boundary end, BoundaryIn(workshop_, catalog_->Part(range.id), version));
    return end.header;
  }

  // A range that shares the chain's first version, or else the nearest with a bridge into it.
  Result<std::optional<OlderRange>> Below(std::span<const OlderRange> chain) const {
    const Version first = chain.front().first;
    const Result<Header> start = HeaderIn(chain.front(), first);
    if (IsSealedDamage(start.status())) return std::nullopt;
    TF_TRY(start.status());
    std::optional<OlderRange> bridged;
    for (const OlderRange& range : all_) {
      if (range.first >= first) break;
      if (range.last >= first) {
        const Result<Header> shared = HeaderIn(range, first);
        if (shared.ok() && *shared == *start) return std::optional(EndingWith(range, *start));
        if (!IsSealedDamage(shared.status())) TF_TRY(shared.status());
      } else if (!range.bridge.hashes.empty() && (!bridged || bridged->last < range.last) &&
                 start->accumulator_size <= range.bridge.tree_size &&
                 range.bridge.tree_size <= chain.back().end_leaf) {
        const Result<bool> leads = LeadsInto(range, chain);
        if (!IsSealedDamage(leads.status())) TF_TRY(leads.status());
        if (leads.ok() && *leads) bridged = range;
      }
    }
    return bridged;
  }

  // The bridge may lead into a history that has since been given up.
  Result<bool> LeadsInto(const OlderRange& range, std::span<const OlderRange> chain) const {
    const auto& [size, hashes] = range.bridge;
    const OlderRange& above = *std::ranges::lower_bound(chain, size, {}, &OlderRange::end_leaf);
    VersionSpan span{above.first, above.last};
    while (span.first < span.last) {
      const Version middle{std::midpoint(Number(span.first), Number(span.last))};
      TF_ASSIGN(const Header probed, HeaderIn(above, middle));
      span = probed.accumulator_size < size ? VersionSpan{Next(middle), span.last}
                                            : VersionSpan{span.first, middle};
    }
    TF_ASSIGN(const Header anchor, HeaderIn(above, span.first));
    return VerifyInclusion({anchor.accumulator_size, anchor.accumulator_root}, range.end_leaf,
                           hashes.front(), std::span(hashes).subspan(1))
        .ok();
  }

  // If it has lost its start, the state is known from its first whole set of snapshots on.
  void RaiseToStart(OlderRange& range) const {
    Version first = range.first;
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      const auto snapshots = catalog_->Part(range.id).Series(sealed::Kind::kSnapshot, shard);
      if (snapshots.empty()) return;
      first = std::max(first, snapshots.front().description.last);
    }
    if (first <= range.last) range.first = first;
  }

  StoreSet& stores_;
  const OverallMarker& own_ = stores_.opened_at();
  const std::shared_ptr<const sealed::Catalog> catalog_ = stores_.sealed().catalog().Pin();
  const sealed::Workshop workshop_ = stores_.sealed().WorkshopOn(stores_.site().disk);
  std::vector<OlderRange> all_ = own_.set_aside;
};

}  // namespace

OverallMarker WithNoCommitPoint(const OverallMarker& marker) {
  return {.identity = marker.identity,
          .store_directories = marker.store_directories,
          .catalog = marker.catalog,
          .cold = marker.cold,
          .set_aside = marker.set_aside,
          .former_live_range = marker.former_live_range,
          .older = marker.older};
}

Result<OverallMarker> MarkerOfSetAside(StoreSet& stores, Version last) {
  TF_TRY(stores.LoadCatalog());
  std::vector<OlderRange> ranges = stores.opened_at().set_aside;
  std::string listed;
  for (const OlderRange& range : ranges) {
    listed += fmt::format(", {} to {}", Number(range.first), Number(range.last));
  }
  Result<OverallMarker> best =
      Error(Code::kNotFound, "version {} is not set aside. The ranges that are set aside are: {}",
            Number(last), listed.empty() ? "none" : listed.substr(2));
  // A node may serve a range again at any moment, which must not fail a job that was to save it.
  if (std::ranges::none_of(ranges, [&](const OlderRange& range) { return range.Holds(last); }))
    ranges = stores.opened_at().older;
  // After a going back two histories may hold that version, and the one that ends there is meant.
  const bool ends_one = std::ranges::count(ranges, last, &OlderRange::last) > 0;
  const SetAsideView view(stores);
  for (const OlderRange& range : ranges) {
    if (ends_one ? range.last != last : !range.Holds(last)) continue;
    Result<OverallMarker> found = view.Through(range, last);
    if (!best.ok() || (found.ok() && found->oldest() < best->oldest())) best = std::move(found);
  }
  return best;
}

}  // namespace tallyfold
