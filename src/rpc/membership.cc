#include "rpc/membership.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {

Status CheckMemberName(std::string_view name) {
  constexpr std::size_t kMostBytes = 64;
  const auto is_plain = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '-' || letter == '_';
  };
  if (!name.empty() && name.size() <= kMostBytes && name[0] != '-' &&
      std::ranges::all_of(name, is_plain)) {
    return {};
  }
  return Error(Code::kInvalid, "{} is not a name: use up to {} letters, digits, - and _",
               Quote(name), kMostBytes);
}

}  // namespace tallyfold
