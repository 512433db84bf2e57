#include "engine/sealing/steps.h"

#include "base/check.h"

namespace tallyfold {

using sealed::Kind;
using sealed::ListedFile;

std::vector<std::span<const ListedFile>> AllSeries(const sealed::Catalog& catalog,
                                                   std::initializer_list<Kind> kinds) {
  std::vector<std::span<const ListedFile>> all;
  for (const Kind kind : kinds) {
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      all.push_back(catalog.Series(kind, shard));
    }
  }
  std::erase_if(all, [](const auto& series) { return series.empty(); });
  return all;
}

Status InEachPart(const Gate& gate, Publisher& publisher,
                  const std::function<Status(const Part&)>& step) {
  Status failure;
  for (const Part& part : PartsOf(*gate.marker())) {
    TF_TRY(publisher.Settle());
    if (Status status = step(part); failure.ok()) failure = std::move(status);
  }
  return failure;
}

Status Doubt(StoreSet& stores, const sealed::Workshop& workshop, const Status& status,
             std::span<const ListedFile> files) {
  if (!IsSealedDamage(status)) return status;
  for (const ListedFile& file : files) stores.sealed().Suspect(file.identity);
  const sealed::Catalog catalog = stores.sealed().catalog().Pin()->Part(sealed::kLiveRange);
  for (const ListedFile& file : catalog.listed()) {
    if (workshop.AddressOf(file).path() == status.location().file) {
      stores.sealed().Suspect(file.identity);
    }
  }
  return status;
}

}  // namespace tallyfold
