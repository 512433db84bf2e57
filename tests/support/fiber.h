#pragma once

#include <cstddef>
#include <functional>

namespace tallyfold {

// A stack that runs one body after another on the thread that resumes it. It tells the
// sanitizers about every switch.
class Fiber {
 public:
  Fiber();
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  // Gives an idle fiber its next body, which starts at the next Resume.
  void Assign(std::function<void()> body) { body_ = std::move(body); }
  bool idle() const { return !body_; }

  // Runs the fiber until it suspends itself or its body ends.
  void Resume();
  // Called on the fiber.
  void Suspend();

 private:
  std::function<void()> body_;
  char* stack_ = nullptr;
  void* context_ = nullptr;
  void* caller_context_ = nullptr;

  const void* caller_stack_ = nullptr;
  std::size_t caller_stack_bytes_ = 0;
  void* race_state_ = nullptr;
  void* caller_race_state_ = nullptr;
};

}  // namespace tallyfold
