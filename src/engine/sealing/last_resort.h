#pragma once

// Some reads of sealed versions go to the logs first. Proofs and chunks are quicker there, and so
// much memory may be needed for a piece with a large value that few reads can hold one. If the logs
// fail, the read is made again from the files, two at a time. The damage is reported all the same.

#include <mutex>
#include <type_traits>

#include "engine/gate.h"

namespace tallyfold {

template <typename Read>
std::invoke_result_t<Read, const View&> WithLastResort(const View& view, Version version,
                                                       const Read& read) {
  auto first = read(view);
  const Code code = first.status().code();
  if (view.is_last_resort || (code != Code::kCorrupt && code != Code::kIo) ||
      view.StoresAt(version).sealed().catalog().Pin()->listed().empty()) {
    return first;
  }
  View again = view;
  again.is_last_resort = true;
  const std::lock_guard turn(view.stores->sealed().NextTurn());
  auto second = read(again);
  return second.ok() ? std::move(second) : std::move(first);
}

}  // namespace tallyfold
