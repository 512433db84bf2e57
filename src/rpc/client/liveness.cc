#include "rpc/client/liveness.h"

#include <algorithm>

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// Even a node that keeps answering is timed this often.
constexpr Duration kLongestWithoutPing = 1s;
constexpr Duration kUntimedPing = 130ms;

}  // namespace

void Liveness::NoteAnswer(const Endpoint& node, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  nodes_[node.address].heard = now;
}

bool Liveness::WasHeardSince(const Endpoint& node, Clock::time_point time) {
  const std::lock_guard lock(mutex_);
  return nodes_[node.address].heard > time;
}

bool Liveness::BeginPing(const Endpoint& node, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  Node& known = nodes_[node.address];
  if (known.awaits_ping || now < NextPing(known)) return false;
  known.awaits_ping = true;
  known.pinged = now;
  return true;
}

void Liveness::EndPing(const Endpoint& node, bool was_answered, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  Node& known = nodes_[node.address];
  known.awaits_ping = false;
  if (!was_answered) return;
  known.heard = now;
  known.usual = std::max<Duration>(now - known.pinged, known.usual.value_or(0s) * 3 / 4);
}

std::optional<Liveness::Silence> Liveness::SilenceOf(const Endpoint& node) {
  const std::lock_guard lock(mutex_);
  const Node& known = nodes_[node.address];
  if (!known.awaits_ping) return std::nullopt;
  return Silence{std::max(known.pinged, known.heard), known.usual.value_or(kUntimedPing)};
}

Liveness::Clock::time_point Liveness::NextPing(const Endpoint& node) {
  const std::lock_guard lock(mutex_);
  return NextPing(nodes_[node.address]);
}

Liveness::Clock::time_point Liveness::NextPing(const Node& node) {
  return std::min(std::max(node.heard, node.pinged) + kQuiet, node.pinged + kLongestWithoutPing);
}

}  // namespace tallyfold
