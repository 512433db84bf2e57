#include "engine/sealing/deletion.h"

#include <algorithm>

#include "base/check.h"
#include "disk/files.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

using sealed::ListedFile;

bool LiesOutside(const OverallMarker& marker, const sealed::Catalog& catalog,
                 const ListedFile& file) {
  const auto range = std::ranges::find(marker.set_aside, file.range, &OlderRange::id);
  return range != marker.set_aside.end() &&
         sealed::IsOutside(catalog.Part(file.range), file, range->first, range->last);
}

bool MayDelete(const OverallMarker* durable, const sealed::Catalog& catalog,
               const std::string& path) {
  const std::optional<sealed::Identity> identity =
      sealed::IdentityOf(path.substr(path.rfind('/') + 1));
  if (!identity) return false;
  if (const ListedFile* const listed = catalog.FindListed({*identity})[*identity]) {
    return durable != nullptr && !listed->is_cold() && !MayNeed(*durable, catalog, *listed);
  }
  return WithoutDraftSuffix(path) != path ||
         std::ranges::count(catalog.retired(), *identity, &ListedFile::identity) > 0;
}

Status Delete(Disk& disk, const OverallMarker* durable, const sealed::Catalog& catalog,
              const std::string& path) {
  if (!MayDelete(durable, catalog, path)) {
    return Error(Code::kInvalid, "{} may hold history that nothing has given up", path);
  }
  const Status removed = disk.Remove(path);
  return removed.code() == Code::kNotFound ? Status() : removed;
}

}  // namespace

std::optional<Version> FirstKept(const OverallMarker& marker, const ListedFile& file) {
  if (file.range == sealed::kLiveRange) {
    return marker.commit_point() ? std::optional(marker.floor) : std::nullopt;
  }
  for (const std::vector<OlderRange>* ranges : {&marker.older, &marker.set_aside}) {
    const auto range = std::ranges::find(*ranges, file.range, &OlderRange::id);
    if (range != ranges->end()) return range->first;
  }
  return std::nullopt;
}

bool MayNeed(const OverallMarker& marker, const ListedFile& file) {
  const std::optional<Version> first = FirstKept(marker, file);
  const sealed::Description& held = file.description;
  return first && (held.last >= *first || FormOf(held.kind) == sealed::Kind::kTable);
}

bool MayNeed(const OverallMarker& marker, const sealed::Catalog& catalog, const ListedFile& file) {
  return MayNeed(marker, file) && !LiesOutside(marker, catalog, file);
}

Status DeleteSealedFile(Disk& disk, const OverallMarker& durable, const sealed::Catalog& catalog,
                        const std::string& path) {
  return Delete(disk, &durable, catalog, path);
}

Status DeleteSealedFile(Disk& disk, const sealed::Catalog& catalog, const std::string& path) {
  return Delete(disk, nullptr, catalog, path);
}

}  // namespace tallyfold
