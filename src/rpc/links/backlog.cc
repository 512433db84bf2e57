#include "rpc/links/backlog.h"

#include <utility>

namespace tallyfold::links {

Backlog::Message Backlog::Admit(Message message, Taker taker) {
  constexpr std::size_t kSmallBytes = 64 << 10;
  if (message->size() <= kSmallBytes) return message;
  std::size_t bytes = 0;
  std::erase_if(waiting_, [&](const auto& entry) {
    const Message held = entry.second.lock();
    if (held != nullptr && held != message) bytes += held->size();
    return held == nullptr;
  });
  const std::size_t quarters = taker.is_behind ? 2 : taker.can_wait ? 3 : 4;
  if (bytes > limit_bytes_ / 4 * quarters) return nullptr;

  const std::string* const body = message.get();
  Message counted = waiting_[body].lock();
  if (counted == nullptr) {
    counted = {std::make_shared<Message>(std::move(message)), body};
    waiting_[body] = counted;
  }
  return counted;
}

}  // namespace tallyfold::links
