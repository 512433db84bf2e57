#include "rpc/calls/lobby.h"

#include <algorithm>
#include <utility>

#include "base/text.h"

namespace tallyfold {

Duration TimeToTake(std::size_t bytes) {
  using namespace std::chrono_literals;
  return 3s + 500ms * static_cast<int>(bytes >> 20);
}

void Lobby::MakeRoom(Time now) {
  while (!places_->HasRoomFor(1) || bytes_ > most_bytes_) {
    const auto stalled =
        std::ranges::find_if(untaken_, [now](const Reply& reply) { return reply.due <= now; });
    if (stalled == untaken_.end()) break;
    // The copy outlives the reply.
    const std::function<void()> cancel = stalled->cancel;
    cancel();
  }
}

Result<std::shared_ptr<void>> Lobby::Enter(Time now) {
  MakeRoom(now);
  if (on_full_ && !places_->HasRoomFor(1)) on_full_();
  if (bytes_ > most_bytes_) {
    return Error(Code::kOverloaded, "{} of replies are waiting for their callers",
                 FormatSize(bytes_));
  }
  auto place = std::make_shared<Turnstile::Pass>(*places_);
  TF_TRY(place->Take(1));
  return std::shared_ptr<void>(std::move(place));
}

Lobby::Untaken Lobby::AwaitClient(Reply reply) {
  bytes_ += reply.bytes;
  return untaken_.insert(untaken_.end(), std::move(reply));
}

void Lobby::Taken(Untaken reply) {
  bytes_ -= reply->bytes;
  untaken_.erase(reply);
}

}  // namespace tallyfold
