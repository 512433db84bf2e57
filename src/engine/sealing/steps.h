#pragma once

// What the steps that keep the sealed files have in common.

#include <functional>
#include <span>
#include <vector>

#include "engine/sealing/publisher.h"

namespace tallyfold {

// Those of these kinds that have any files.
std::vector<std::span<const sealed::ListedFile>> AllSeries(
    const sealed::Catalog& catalog, std::initializer_list<sealed::Kind> kinds);

// Takes a step in the live range, and then in each older one. A failure holds no other back.
Status InEachPart(const Gate& gate, Publisher& publisher,
                  const std::function<Status(const Part&)>& step);

// If the status speaks of damage, has these files checked, and the one that it names. Returns it.
Status Doubt(StoreSet& stores, const sealed::Workshop& workshop, const Status& status,
             std::span<const sealed::ListedFile> files);

}  // namespace tallyfold
