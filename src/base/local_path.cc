#include "base/local_path.h"

#include <absl/strings/ascii.h>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {
namespace {

// Backups and files of payments are often named after a time of day, as in "monday-17:30".
bool IsInTime(std::string_view name, std::size_t colon) {
  const auto is_digit = [name](std::size_t index) {
    return index < name.size() && absl::ascii_isdigit(static_cast<unsigned char>(name[index]));
  };
  return colon >= 2 && is_digit(colon - 2) && is_digit(colon - 1) && is_digit(colon + 1) &&
         is_digit(colon + 2) && !is_digit(colon + 3);
}

bool NamesAnotherPlace(std::string_view path) {
  if (path.find("://") != std::string_view::npos) return true;
  const std::string_view first = path.substr(0, path.find('/'));
  const std::size_t colon = first.find(':');
  return colon != std::string_view::npos && !IsInTime(first, colon);
}

}  // namespace

Status CheckLocalPath(std::string_view path) {
  if (!NamesAnotherPlace(path)) return {};
  return Error(Code::kInvalid,
               "{} looks like a URL, and only a path on this machine will do. If a name here "
               "really has a colon, start the path with ./ and use single slashes",
               Quote(path));
}

}  // namespace tallyfold
