#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

namespace tallyfold {

// Writes a member's log on a thread of its own, so that a reader that stalls costs lines and never
// stops the node. While the reader keeps up, a line is written before Write returns, and so
// outlasts a crash. Any thread may call it.
class LogWriter {
 public:
  // `describe_loss` gives the line that stands for those that were dropped.
  LogWriter(int file, std::function<std::string(std::uint64_t lines)> describe_loss);
  // Leaves the thread behind if it is stuck.
  ~LogWriter();

  void Write(std::string_view line);

 private:
  struct State;

  const std::shared_ptr<State> state_;
};

}  // namespace tallyfold
