#pragma once

#include <atomic>

#include "stores/state.h"

namespace tallyfold {

// A fault to inject. It opens the `inner` layout, or the built-in one if that is empty, but while
// `armed` is set every number that execution reads is off. The node then computes other roots from
// the same blocks, as one with a bug or bad memory would. `armed` must outlive the engine.
// While `lies` is set, each chunk that it exports has one wrong bit.
StateOpener WrongState(StateOpener inner, const std::atomic<bool>& armed,
                       const std::atomic<bool>* lies = nullptr);

}  // namespace tallyfold
