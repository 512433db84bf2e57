#include "support/fiber.h"

#include <sys/mman.h>

#include <boost/context/detail/fcontext.hpp>

#include "base/check.h"
#include "base/io_purpose.h"

// These exist only in a build with their sanitizer. Being weak, they are null in any other.
// NOLINTBEGIN(bugprone-reserved-identifier)
extern "C" {
[[gnu::weak]] void __sanitizer_start_switch_fiber(void**, const void*, std::size_t);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void*, const void**, std::size_t*);
[[gnu::weak]] void __asan_unpoison_memory_region(const volatile void*, std::size_t);
[[gnu::weak]] void* __tsan_get_current_fiber();
[[gnu::weak]] void* __tsan_create_fiber(unsigned);
[[gnu::weak]] void __tsan_destroy_fiber(void*);
[[gnu::weak]] void __tsan_switch_to_fiber(void*, unsigned);
}
// NOLINTEND(bugprone-reserved-identifier)

namespace tallyfold {
namespace {

namespace context = boost::context::detail;

constexpr std::size_t kStackBytes = 1 << 20;
constexpr std::size_t kGuardBytes = 16 << 10;

bool ChecksAddresses() { return __sanitizer_start_switch_fiber != nullptr; }
bool ChecksRaces() { return __tsan_switch_to_fiber != nullptr; }

}  // namespace

Fiber::Fiber()
    : stack_(static_cast<char*>(mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0))) {
  TF_CHECK(stack_ != MAP_FAILED && mprotect(stack_, kGuardBytes, PROT_NONE) == 0);
  if (ChecksRaces()) race_state_ = __tsan_create_fiber(0);
  context_ =
      context::make_fcontext(stack_ + kStackBytes, kStackBytes, [](context::transfer_t from) {
        Fiber& self = *static_cast<Fiber*>(from.data);
        self.caller_context_ = from.fctx;
        if (ChecksAddresses()) {
          __sanitizer_finish_switch_fiber(nullptr, &self.caller_stack_, &self.caller_stack_bytes_);
        }
        while (true) {
          self.body_();
          self.body_ = nullptr;
          self.Suspend();
        }
      });
}

Fiber::~Fiber() {
  if (ChecksRaces()) __tsan_destroy_fiber(race_state_);
  if (ChecksAddresses()) __asan_unpoison_memory_region(stack_, kStackBytes);
  munmap(stack_, kStackBytes);
}

// Both sides of a switch keep their purposes of I/O on their own stacks.
void Fiber::Resume() {
  const IoPurposeScope purpose(IoPurpose::kOther);
  void* fake_stack = nullptr;
  if (ChecksAddresses()) __sanitizer_start_switch_fiber(&fake_stack, stack_, kStackBytes);
  if (ChecksRaces()) {
    caller_race_state_ = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(race_state_, 0);
  }
  context_ = context::jump_fcontext(context_, this).fctx;
  if (ChecksAddresses()) __sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr);
}

void Fiber::Suspend() {
  const IoPurposeScope purpose(IoPurpose::kOther);
  void* fake_stack = nullptr;
  if (ChecksAddresses()) {
    __sanitizer_start_switch_fiber(&fake_stack, caller_stack_, caller_stack_bytes_);
  }
  if (ChecksRaces()) __tsan_switch_to_fiber(caller_race_state_, 0);
  caller_context_ = context::jump_fcontext(caller_context_, nullptr).fctx;
  if (ChecksAddresses()) {
    __sanitizer_finish_switch_fiber(fake_stack, &caller_stack_, &caller_stack_bytes_);
  }
}

}  // namespace tallyfold
