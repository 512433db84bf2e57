#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

namespace tallyfold {

// Where a member listens, and how to know that it is the one that answers.
struct Endpoint {
  std::string name;
  std::string address;      // "host:port".
  std::string certificate;  // Canonical PEM.
  // A longer message from it is thrown away as it comes.
  std::size_t max_message_bytes = SIZE_MAX;
};

}  // namespace tallyfold
