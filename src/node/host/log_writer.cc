#include "node/host/log_writer.h"

#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <string_view>
#include <thread>
#include <utility>

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostQueuedBytes = 1 << 20;
// A line that takes longer shows that the reader has stalled. Nobody waits again until it is level.
constexpr auto kPatience = 50ms;
constexpr auto kPatienceAtExit = 1s;

// A log that cannot be written has nowhere to say so.
void WriteAll(int file, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(file, text.data(), text.size());
    if (written < 0 && errno != EINTR) return;
    if (written > 0) text.remove_prefix(static_cast<std::size_t>(written));
  }
}

}  // namespace

struct LogWriter::State {
  void Drain(int file, const std::function<std::string(std::uint64_t)>& describe_loss) {
    std::unique_lock lock(mutex);
    for (;;) {
      changed.wait(lock, [this] { return written < queued || stopping; });
      if (written == queued) return;
      std::string text = std::exchange(queue, {});
      if (dropped > 0) text += describe_loss(std::exchange(dropped, 0));
      const std::uint64_t taken = queued;
      lock.unlock();
      WriteAll(file, text);
      lock.lock();
      written = taken;
      stalled = stalled && written < queued;
      changed.notify_all();
    }
  }

  std::mutex mutex;  // Guards everything below.
  std::condition_variable changed;
  std::string queue;
  // These count lines.
  std::uint64_t queued = 0;
  std::uint64_t written = 0;
  std::uint64_t dropped = 0;
  bool stalled = false;
  bool stopping = false;
};

LogWriter::LogWriter(int file, std::function<std::string(std::uint64_t)> describe_loss)
    : state_(std::make_shared<State>()) {
  std::thread([state = state_, file, describe_loss = std::move(describe_loss)] {
    state->Drain(file, describe_loss);
  }).detach();
}

LogWriter::~LogWriter() {
  std::unique_lock lock(state_->mutex);
  state_->stopping = true;
  state_->changed.notify_all();
  state_->changed.wait_for(lock, kPatienceAtExit,
                           [this] { return state_->written == state_->queued; });
}

void LogWriter::Write(std::string_view line) {
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  if (state.queue.size() >= kMostQueuedBytes) {
    ++state.dropped;
    return;
  }
  state.queue += line;
  const std::uint64_t number = ++state.queued;
  state.changed.notify_all();
  if (!state.changed.wait_for(lock, kPatience,
                              [&] { return state.stalled || state.written >= number; })) {
    state.stalled = true;
  }
}

}  // namespace tallyfold
