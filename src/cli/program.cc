#include "cli/program.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <new>
#include <string_view>
#include <system_error>
#include <thread>
#include <tuple>

#include "base/allocator.h"

// Settings for jemalloc. Blocks are allocated on one thread and freed on another, and an allocator
// that gives each thread an arena strands so much memory that the process passes its bound. So
// there are few arenas, and free pages go back to the kernel within a second. Only allocations
// drive that, so an idle process needs the background thread for it. Given leave to make huge
// pages, the kernel would fill those pages in again.
extern "C" {
const char* malloc_conf =
    "narenas:4,dirty_decay_ms:1000,muzzy_decay_ms:0,lg_tcache_max:12,"
    "background_thread:true,max_background_threads:1,thp:never";
}

namespace tallyfold {
namespace {

// A large state keeps hundreds of files open, and a validator has sockets to hundreds of peers.
void RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Otherwise the next file or socket to be opened would take a closed one's number, and be printed
// into. An epoll instance stands in, since it cannot be read, written or opened as /dev/stdin.
void HoldStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    if (epoll_create1(0) < 0) {
      open("/", O_PATH);
    }
  }
}

// With address space to spare, the signal is a bug's and takes its usual course.
void OnCrash(int signal_number) {
  constexpr std::size_t kSpareBytes = 64 << 20;
  if (mmap(nullptr, kSpareBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) {
    constexpr std::string_view kMessage =
        "tallyfold: overloaded: the process has run out of address space: raise `ulimit -v`\n";
    std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
    std::_Exit(static_cast<int>(Code::kOverloaded));
  }
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

// Some refusals never reach the new-handler. jemalloc follows a null pointer if it gets no memory
// for a new thread's cache, gRPC aborts, and the main thread's stack may be unable to grow.
void ExplainCrashesAtAddressLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return;
  static std::array<char, 64 << 10> spare_stack;
  const stack_t stack{.ss_sp = spare_stack.data(), .ss_size = spare_stack.size()};
  sigaltstack(&stack, nullptr);
  struct sigaction action{};
  action.sa_handler = OnCrash;
  action.sa_flags = SA_ONSTACK;
  for (const int signal_number : {SIGSEGV, SIGABRT}) sigaction(signal_number, &action, nullptr);
}

// `main` is too late, since shared libraries allocate and open a descriptor as they are
// initialised.
void RunFirst(int /*argc*/, char** /*argv*/, char** /*environment*/) {
  HoldStandardDescriptors();
  ExplainCrashesAtAddressLimit();
}
[[gnu::used, gnu::section(".preinit_array")]] const auto kRunsFirst = &RunFirst;

// Ending here is as safe as a kill. It allocates nothing.
[[noreturn]] void ExitOverloaded(const char* cause) {
  std::fprintf(stderr, "tallyfold: overloaded: %s\n", cause);
  std::_Exit(static_cast<int>(Code::kOverloaded));
}

// The allocation is tried again each time that this returns.
void WaitForMemory() {
  using Clock = std::chrono::steady_clock;
  constexpr std::chrono::milliseconds kPause(100);
  constexpr std::chrono::seconds kPatience(10);
  static std::atomic<Clock::time_point> first_refusal;
  static std::atomic<Clock::time_point> last_refusal;
  const Clock::time_point now = Clock::now();
  if (now - last_refusal.exchange(now) > kPatience / 2) first_refusal = now;
  PurgeFreedPages();
  std::this_thread::sleep_for(kPause);
  if (now - first_refusal.load() > kPatience) ExitOverloaded("the process is refused memory");
}

// The library reports a refused thread, but the rest of a node cannot go on without one.
void ExitWhenRefused() {
  std::set_new_handler(WaitForMemory);
  static const std::terminate_handler kUsual = std::get_terminate();
  std::set_terminate([] {
    try {
      if (const std::exception_ptr thrown = std::current_exception())
        std::rethrow_exception(thrown);
    } catch (const std::system_error& error) {
      if (error.code() == std::errc::resource_unavailable_try_again) ExitOverloaded(error.what());
    } catch (...) {
      kUsual();
    }
    kUsual();
  });
}

}  // namespace

int RunProgram(int argc, char** argv, const ProgramContext& context) {
  ExitWhenRefused();
  RaiseOpenFileLimit();
  RefuseUnaskedHugePages();
  // A write past the limit on file sizes then fails like one on a full disk.
  std::signal(SIGXFSZ, SIG_IGN);
  const int exit_code = ParseAndRun(argc, argv, [&](Command program) {
    // The help lists the commands in this order.
    AddClusterCommands(program);
    AddSubmitCommand(program);
    AddSignCommand(program);
    AddReadCommands(program);
    AddExportCommand(program);
    AddVerifyProofCommand(program);
    AddLoadCommand(program);
    AddChaosCommands(program);
    AddSetupCommands(program, context);
    AddCardCommands(program);
    AddMembersCommands(program);
    AddUpgradeCommands(program);
    AddStatusCommand(program);
    AddAdminCommands(program);
    AddAdoptCommand(program);
    AddDiffCommand(program);
    AddBackupCommands(program, context);
    AddReplayCommand(program, context);
    AddInspectCommands(program, context);
    AddBenchCommand(program, context);
  });
  // gRPC's threads outlive every command, and would race with its libraries' exit handlers.
  std::fflush(nullptr);
  std::quick_exit(exit_code);
}

}  // namespace tallyfold
