#include "lab/cluster/launcher.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <chrono>
#include <csignal>
#include <thread>

#include "base/check.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr auto kGracePeriod = 20s;

Path PidPath(const Path& member_directory) { return member_directory / "node.pid"; }

struct flock WholeFileLock() {
  struct flock lock{};
  lock.l_type = F_WRLCK;
  lock.l_whence = SEEK_SET;
  return lock;
}

bool Redirect(int descriptor, const char* path, int flags) {
  const int opened = open(path, flags, 0644);
  return opened >= 0 && dup2(opened, descriptor) >= 0;
}

// The descriptor stays open across exec, and with it the lock.
bool ClaimPidFile(const char* path) {
  const int file = open(path, O_WRONLY | O_CREAT, 0644);
  struct flock lock = WholeFileLock();
  if (file < 0 || fcntl(file, F_SETLK, &lock) != 0 || ftruncate(file, 0) != 0) return false;
  std::array<char, 16> text{};
  char* end = std::to_chars(text.begin(), text.end() - 1, getpid()).ptr;
  *end++ = '\n';
  // The text is only for people, so a full disk does not stop the node.
  [[maybe_unused]] const ssize_t written = write(file, text.data(), end - text.data());
  return true;
}

// Runs between fork and exec, where nothing may allocate or lock. It returns only on failure.
void BecomeNode(const char* pid_path, const char* log_path, int report, char* const* arguments) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  const bool detached = setsid() >= 0 && sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0 &&
                        Redirect(STDIN_FILENO, "/dev/null", O_RDONLY) &&
                        Redirect(STDOUT_FILENO, log_path, O_WRONLY | O_CREAT | O_APPEND) &&
                        dup2(STDOUT_FILENO, STDERR_FILENO) >= 0;
  if (!detached) return;
  // Another thread may have had the pid file open at the fork. Closing that descriptor drops this
  // process's lock on the file, so it must go now, and not at the exec.
  close_range(STDERR_FILENO + 1, report - 1, 0);
  close_range(report + 1, ~0U, 0);
  if (ClaimPidFile(pid_path)) execv(arguments[0], arguments);
}

void SignalAll(std::span<const Path> member_directories, int signal) {
  for (const Path& directory : member_directories) SignalProcess(directory, signal);
}

bool AwaitExits(std::span<const Path> member_directories) {
  const auto deadline = std::chrono::steady_clock::now() + kGracePeriod;
  const auto running = [](const Path& directory) { return RunningProcess(directory).has_value(); };
  while (std::ranges::any_of(member_directories, running)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

// A holder in another process namespace shows as zero.
std::optional<pid_t> LockHolder(const Path& member_directory) {
  const int file = open(PidPath(member_directory).c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return std::nullopt;
  const absl::Cleanup closer = [file] { close(file); };
  struct flock lock = WholeFileLock();
  const bool held = fcntl(file, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  return held ? std::optional(lock.l_pid) : std::nullopt;
}

}  // namespace

Path LogPath(const Path& member_directory) { return member_directory / "node.log"; }

std::optional<pid_t> RunningProcess(const Path& member_directory) {
  const std::optional<pid_t> holder = LockHolder(member_directory);
  return holder > 0 ? holder : std::nullopt;
}

// An id may be used again at any moment. A descriptor stays with the process that it was opened on.
void SignalProcess(const Path& member_directory, int signal) {
  const std::optional<pid_t> pid = RunningProcess(member_directory);
  if (!pid) return;
  const auto process = static_cast<int>(syscall(SYS_pidfd_open, *pid, 0));
  if (process < 0) return;
  if (RunningProcess(member_directory) == pid)
    syscall(SYS_pidfd_send_signal, process, signal, nullptr, 0);
  close(process);
}

Status StartProcess(const Path& member_directory, const std::vector<std::string>& arguments) {
  if (RunningProcess(member_directory)) return {};
  std::vector<std::string> words = {AbsolutePath("/proc/self/exe").string()};
  words.insert(words.end(), arguments.begin(), arguments.end());
  std::vector<char*> pointers(words.size() + 1, nullptr);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  const Path pid_path = PidPath(member_directory);
  const Path log_path = LogPath(member_directory);

  // The child sends errno if it fails. A successful exec closes the pipe with nothing sent.
  std::array<int, 2> report{};
  if (pipe2(report.data(), O_CLOEXEC) != 0) return SystemError("start a node in", member_directory);
  const pid_t child = fork();
  if (child == 0) {
    BecomeNode(pid_path.c_str(), log_path.c_str(), report[1], pointers.data());
    _exit(write(report[1], &errno, sizeof(errno)) < 0 ? 2 : 1);
  }
  int error = child < 0 ? errno : 0;
  close(report[1]);
  if (child > 0 && read(report[0], &error, sizeof(error)) < 0) error = errno;
  close(report[0]);
  if (error == 0 || RunningProcess(member_directory)) return {};
  errno = error;
  return SystemError("start a node in", member_directory);
}

Status StopProcesses(std::span<const Path> member_directories) {
  for (const Path& directory : member_directories) {
    if (LockHolder(directory) != 0) continue;
    return Error(Code::kLocked, "{} runs in another process namespace: stop it from there",
                 directory.string());
  }
  SignalAll(member_directories, SIGTERM);
  SignalAll(member_directories, SIGCONT);
  if (AwaitExits(member_directories)) return {};
  SignalAll(member_directories, SIGKILL);
  if (AwaitExits(member_directories)) return {};
  return Error(Code::kUnavailable, "a node's process is still there after being killed");
}

}  // namespace tallyfold
