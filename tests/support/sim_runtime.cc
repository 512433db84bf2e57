#include "support/sim_runtime.h"

#include <algorithm>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "base/check.h"
#include "support/fiber.h"

namespace tallyfold {
namespace {

// Far enough from zero that code may subtract from the clock.
constexpr Time kStart = Time(std::chrono::hours(1000));

class Simulation final : public SimRuntime {
 public:
  explicit Simulation(Options options) : options_(std::move(options)), random_(options_.seed) {}

  Time Now() override { return now_; }
  void Sleep(Duration duration) override { Block(nullptr, now_ + duration); }
  std::uint64_t Random() override { return random_(); }
  void Log(Severity severity, std::string_view message) override {
    if (options_.sink) options_.sink(severity, message);
  }
  std::unique_ptr<Condition> NewCondition() override { return std::make_unique<Signal>(*this); }

  std::unique_ptr<Thread> Spawn(std::string_view name, std::function<void()> body) override {
    auto handle = std::make_unique<Handle>(*this);
    Start(name, [this, handle = handle.get(), body = std::move(body)]() mutable {
      body();
      body = nullptr;
      handle->ended = true;
      WakeAll(handle->joiners);
    });
    return handle;
  }

  void Run(std::function<void()> body) override {
    TF_CHECK(running_ == nullptr);
    Start("main", std::move(body));
    while (!tasks_.empty()) {
      if (runnable_.empty()) PassTime();
      std::swap(runnable_[random_() % runnable_.size()], runnable_.back());
      running_ = runnable_.back();
      runnable_.pop_back();
      fingerprint_ =
          (fingerprint_ ^ running_->id ^ now_.time_since_epoch().count()) * kDigestFactor;
      running_->fiber->Resume();
      if (running_->fiber->idle()) {
        idle_fibers_.push_back(std::move(running_->fiber));
        tasks_.erase(std::uint64_t{running_->id});
      }
      running_ = nullptr;
    }
  }

  void Yield() override {
    TF_CHECK(running_ != nullptr);
    runnable_.push_back(running_);
    running_->fiber->Suspend();
  }

  void Skip(Duration duration) override { MoveClockTo(now_ + duration); }

  std::uint64_t fingerprint() const override { return fingerprint_; }

 private:
  static constexpr std::uint64_t kDigestFactor = 0x100000001b3;

  struct Task;
  using Waiters = std::vector<Task*>;
  using Timers = std::multimap<Time, Task*>;

  struct Task {
    std::uint64_t id = 0;
    std::string name;
    std::unique_ptr<Fiber> fiber;
    Waiters* waiting_in = nullptr;
    std::optional<Timers::iterator> timer;
  };

  struct Handle final : Thread {
    explicit Handle(Simulation& owner) : simulation(owner) {}
    ~Handle() override {
      while (!ended) simulation.Block(&joiners, Time::max());
    }

    Simulation& simulation;
    bool ended = false;
    Waiters joiners;
  };

  struct Signal final : Condition {
    explicit Signal(Simulation& owner) : simulation(owner) {}
    ~Signal() override { TF_CHECK(waiters.empty()); }

    void Block(std::unique_lock<std::mutex>& lock) override { BlockUntil(lock, Time::max()); }
    bool BlockUntil(std::unique_lock<std::mutex>& lock, Time deadline) override {
      // A notified waiter may find the condition destroyed.
      Simulation& owner = simulation;
      lock.unlock();
      owner.Block(&waiters, deadline);
      lock.lock();
      return owner.now_ < deadline;
    }
    void NotifyOne() override {
      if (!waiters.empty()) simulation.Wake(*waiters[simulation.random_() % waiters.size()]);
    }
    void NotifyAll() override { simulation.WakeAll(waiters); }

    Simulation& simulation;
    Waiters waiters;
  };

  void Start(std::string_view name, std::function<void()> body) {
    if (idle_fibers_.empty()) idle_fibers_.push_back(std::make_unique<Fiber>());
    Task& task = tasks_[++last_id_];
    task = {.id = last_id_, .name = std::string(name), .fiber = std::move(idle_fibers_.back())};
    idle_fibers_.pop_back();
    task.fiber->Assign(std::move(body));
    runnable_.push_back(&task);
  }

  // A deadline that has passed still takes a moment, so that polling cannot stop the clock.
  void Block(Waiters* waiters, Time deadline) {
    if (running_ == nullptr) Abort("something blocked outside SimRuntime::Run");
    running_->waiting_in = waiters;
    if (waiters != nullptr) waiters->push_back(running_);
    if (deadline != Time::max()) {
      running_->timer = timers_.emplace(std::max(deadline, now_ + Duration(1)), running_);
    }
    running_->fiber->Suspend();
  }

  void Wake(Task& task) {
    if (task.waiting_in != nullptr) std::erase(*std::exchange(task.waiting_in, nullptr), &task);
    if (task.timer) timers_.erase(*std::exchange(task.timer, std::nullopt));
    runnable_.push_back(&task);
  }

  void WakeAll(Waiters& waiters) {
    while (!waiters.empty()) Wake(*waiters.back());
  }

  void PassTime() {
    if (timers_.empty()) Abort("deadlock");
    MoveClockTo(timers_.begin()->first);
  }

  void MoveClockTo(Time time) {
    now_ = time;
    if (now_ - kStart > options_.time_limit) Abort("the time limit has passed");
    while (!timers_.empty() && timers_.begin()->first <= now_) Wake(*timers_.begin()->second);
  }

  [[noreturn]] void Abort(std::string_view reason) const {
    std::map<std::string, int> counts;
    for (const auto& [id, task] : tasks_) ++counts[task.name];
    std::string message =
        fmt::format("simulation with seed {}: {}. Fibers:", options_.seed, reason);
    for (const auto& [name, count] : counts) message += fmt::format(" {} x{}", name, count);
    CheckFailed(__FILE__, __LINE__, message);
  }

  const Options options_;
  std::mt19937_64 random_;
  Time now_ = kStart;
  std::uint64_t fingerprint_ = 0;
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, Task> tasks_;
  std::vector<Task*> runnable_;
  Task* running_ = nullptr;
  Timers timers_;
  std::vector<std::unique_ptr<Fiber>> idle_fibers_;
};

}  // namespace

std::unique_ptr<SimRuntime> SimRuntime::Create(Options options) {
  return std::make_unique<Simulation>(std::move(options));
}

}  // namespace tallyfold
