#pragma once

#include <chrono>

#include "tallyfold/runtime.h"

namespace tallyfold {

// How long members wait for each other. Safety depends on none of it. Give every member of a
// network the same values.
struct Timing {
  // How often an idle stub shows that it lives, and an idle follower renews its subscription.
  Duration heartbeat = std::chrono::milliseconds(100);
  // The least wait before asking again for something that has not come.
  Duration retry = std::chrono::milliseconds(50);
  // The silence after which a stub counts as gone, and a standby takes over.
  Duration takeover = std::chrono::milliseconds(1000);
};

}  // namespace tallyfold
