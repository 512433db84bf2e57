#pragma once

// What the library does when the system refuses it a thread or memory.
//
// Runtime::Spawn throws std::system_error, as std::thread does. No such exception leaves the
// library: it does without a thread that only adds speed, and otherwise fails with kOverloaded.

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "tallyfold/runtime.h"
#include "tallyfold/status.h"

namespace tallyfold {

// Runs something that starts one thread, as its last step that has any effect.
Status UnlessRefusedAThread(const std::function<void()>& start);

Result<std::unique_ptr<Thread>> TrySpawn(Runtime& runtime, std::string_view name,
                                         std::function<void()> body);
// Appends `count` threads, or as many as there are before the first refusal, which it returns.
Status SpawnUpTo(Runtime& runtime, std::string_view name, std::size_t count,
                 std::vector<std::unique_ptr<Thread>>& threads, const std::function<void()>& body);

// For memory that does not come from operator new, and was refused. It does as that would: returns
// once the program's new-handler has, for another try, or else throws std::bad_alloc.
void AwaitMemory();

// `allocate` gives null if it is refused.
template <typename T>
T* AllocateAsNewDoes(T* (*allocate)()) {
  T* made = allocate();
  for (; made == nullptr; made = allocate()) AwaitMemory();
  return made;
}

}  // namespace tallyfold
