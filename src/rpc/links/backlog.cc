#include "rpc/links/backlog.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace tallyfold::links {

Backlog::Message Backlog::Admit(Message message, Taker taker) {
  if (message->size() <= kSmallBytes) return message;
  std::size_t bytes = 0;
  Message counted;
  std::erase_if(waiting_, [&](const auto& entry) {
    const Message held = entry.second.lock();
    if (held == nullptr) return true;
    if (held == message || *held == *message) {
      counted = held;
    } else {
      bytes += held->size();
    }
    return false;
  });
  if (taker.is_behind && bytes > 0) bytes += message->size();
  const std::size_t quarters = taker.is_behind ? 2 : taker.can_wait ? 3 : 4;
  if (bytes > limit_bytes_ / 4 * quarters) return nullptr;

  if (counted == nullptr) {
    const std::string* const body = message.get();
    counted = {std::make_shared<Message>(std::move(message)), body};
    waiting_[body] = counted;
  }
  return counted;
}

Duration Backlog::NoteWait(NodeId validator, Duration wait) {
  waits_[validator] = wait;
  const auto values = std::views::values(waits_);
  std::vector<Duration> waits(values.begin(), values.end());
  const auto last = waits.begin() + std::ssize(waits) * 2 / 3;
  std::ranges::nth_element(waits, last);
  return *last;
}

}  // namespace tallyfold::links
