#pragma once

#include <string_view>

namespace tallyfold {

// How a stub's refusal of a change begins if the cause may pass by itself (M2.1).
inline constexpr std::string_view kUnreadyForChange =
    "the change would leave no live, caught-up quorum";

}  // namespace tallyfold
