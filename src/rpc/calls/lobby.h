#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>

#include "rpc/memory/turnstile.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// A client has stalled if it takes longer than this over one message.
Duration TimeToTake(std::size_t bytes);

// The calls of one kind, from the start of their handlers until their replies have left. A caller
// that leaves its reply untaken keeps its place only until it has stalled and another needs it.
// Only the loop's thread may call it. Any thread may drop a place.
class Lobby {
 public:
  struct Options {
    // Several lobbies may share them.
    std::shared_ptr<Turnstile> places = std::make_shared<Turnstile>("calls", 0);
    std::uint64_t reply_bytes = UINT64_MAX;  // No call starts while more than this are untaken.
  };

  struct Reply {
    Time due;
    std::size_t bytes = 0;         // Those that nothing else counts.
    std::function<void()> cancel;  // It must end the call, and so call Taken.
  };
  using Untaken = std::list<Reply>::iterator;

  explicit Lobby(const Options& options)
      : places_(options.places), most_bytes_(options.reply_bytes) {}

  // Gives a place, or fails with kOverloaded.
  Result<std::shared_ptr<void>> Enter(Time now);

  // Ends stalled calls until there is room, or none is left.
  void MakeRoom(Time now);
  // Call it before Enter. `on_full` runs whenever a call finds no place.
  void OnFull(std::function<void()> on_full) { on_full_ = std::move(on_full); }

  Untaken AwaitClient(Reply reply);
  void Taken(Untaken reply);

 private:
  const std::shared_ptr<Turnstile> places_;
  const std::uint64_t most_bytes_;
  std::function<void()> on_full_;
  std::uint64_t bytes_ = 0;
  std::list<Reply> untaken_;  // Oldest first.
};

}  // namespace tallyfold
