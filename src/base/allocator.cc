#include "base/allocator.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/types.h>
#include <unistd.h>

#include <cstddef>
#include <fstream>
#include <string_view>

#include "base/buffer_pool.h"

// Null unless the program uses jemalloc.
extern "C" [[gnu::weak]] int mallctl(const char*, void*, std::size_t*, void*, std::size_t);

namespace tallyfold {
namespace {

constexpr const char* kPurgeAllArenas = "arena.4096.purge";

template <typename T>
T Setting(const char* name) {
  T value{};
  std::size_t size = sizeof(value);
  mallctl(name, static_cast<void*>(&value), &size, nullptr, 0);
  return value;
}

// The arena for very large allocations, which comes after these, keeps no freed pages anyway.
void KeepFreedPagesFor(ssize_t milliseconds) {
  mallctl("arenas.dirty_decay_ms", nullptr, nullptr, &milliseconds, sizeof(milliseconds));
  for (unsigned arena = 0; arena < Setting<unsigned>("opt.narenas"); ++arena) {
    mallctl(fmt::format("arena.{}.dirty_decay_ms", arena).c_str(), nullptr, nullptr, &milliseconds,
            sizeof(milliseconds));
  }
}

}  // namespace

std::size_t SystemPageBytes() { return static_cast<std::size_t>(getpagesize()); }

std::size_t SystemHugePageBytes() {
  std::size_t bytes = 0;
  std::ifstream("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size") >> bytes;
  return bytes;
}

std::uint64_t ResidentBytes() {
  std::uint64_t total_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * SystemPageBytes();
}

void PurgeFreedPages() {
  if (BufferPool* const pool = IoBufferPool()) pool->Purge();
  if (mallctl != nullptr) mallctl(kPurgeAllArenas, nullptr, nullptr, nullptr, 0);
}

void RefuseUnaskedHugePages() {
  if (mallctl == nullptr) return;
  // The environment can override the program's own setting.
  const char* const mode = Setting<const char*>("opt.thp");
  if (mode == nullptr || std::string_view(mode) != "never") prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
}

void KeepStackInSmallPages() {
  pthread_attr_t attributes;
  if (pthread_getattr_np(pthread_self(), &attributes) != 0) return;
  void* stack = nullptr;
  std::size_t size_bytes = 0;
  pthread_attr_getstack(&attributes, &stack, &size_bytes);
  pthread_attr_destroy(&attributes);
  madvise(stack, size_bytes, MADV_NOHUGEPAGE);
}

EagerPurging::EagerPurging() {
  if (mallctl != nullptr) KeepFreedPagesFor(0);
}

EagerPurging::~EagerPurging() {
  if (mallctl != nullptr) KeepFreedPagesFor(Setting<ssize_t>("opt.dirty_decay_ms"));
}

}  // namespace tallyfold
