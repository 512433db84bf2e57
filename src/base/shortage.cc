#include "base/shortage.h"

#include <new>
#include <system_error>
#include <utility>

#include "base/check.h"

namespace tallyfold {

Status UnlessRefusedAThread(const std::function<void()>& start) {
  try {
    start();
    return {};
  } catch (const std::system_error& error) {
    return {Code::kOverloaded, error.what()};
  }
}

Result<std::unique_ptr<Thread>> TrySpawn(Runtime& runtime, std::string_view name,
                                         std::function<void()> body) {
  std::unique_ptr<Thread> thread;
  TF_TRY(UnlessRefusedAThread([&] { thread = runtime.Spawn(name, std::move(body)); }));
  return thread;
}

Status SpawnUpTo(Runtime& runtime, std::string_view name, std::size_t count,
                 std::vector<std::unique_ptr<Thread>>& threads, const std::function<void()>& body) {
  for (; count > 0; --count) {
    TF_ASSIGN(std::unique_ptr<Thread> thread, TrySpawn(runtime, name, body));
    threads.push_back(std::move(thread));
  }
  return {};
}

void AwaitMemory() {
  const std::new_handler handler = std::get_new_handler();
  if (handler == nullptr) throw std::bad_alloc();
  handler();
}

}  // namespace tallyfold
