#pragma once

#include "node/config/member_setup.h"

namespace tallyfold {

// Tests a member's configuration and every file that it names. The member may be running.
Result<MemberSetup> CheckConfig(const Path& path);

}  // namespace tallyfold
