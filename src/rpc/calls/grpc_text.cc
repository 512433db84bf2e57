#include "rpc/calls/grpc_text.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <array>
#include <chrono>
#include <cstdint>

namespace tallyfold {

std::optional<Duration> ParseGrpcTimeout(std::string_view text) {
  using namespace std::chrono_literals;
  constexpr std::string_view kLetters = "HMSmun";
  constexpr std::array<Duration, kLetters.size()> kUnits = {1h, 1min, 1s, 1ms, 1us, 1ns};
  constexpr Duration kYear = 365 * 24h;
  const std::size_t unit = text.empty() ? std::string_view::npos : kLetters.find(text.back());
  std::uint32_t count = 0;
  if (unit == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(0, text.size() - 1)), &count) ||
      count > kYear / kUnits[unit]) {
    return std::nullopt;
  }
  return count * kUnits[unit];
}

std::string EncodeGrpcMessage(std::string_view message) {
  std::string encoded;
  for (std::size_t index = 0; index < message.size(); ++index) {
    const auto byte = static_cast<unsigned char>(message[index]);
    // HTTP/2 forbids a value to end with a space.
    const bool is_inner_space = byte == ' ' && index + 1 < message.size();
    if (is_inner_space || (byte > ' ' && byte <= '~' && byte != '%')) {
      encoded.push_back(message[index]);
    } else {
      encoded += fmt::format("%{:02X}", byte);
    }
  }
  return encoded;
}

}  // namespace tallyfold
