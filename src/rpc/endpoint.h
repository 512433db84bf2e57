#pragma once

#include <string>

namespace tallyfold {

// Where a member listens, and how to know that it is the one that answers.
struct Endpoint {
  std::string name;
  std::string address;      // "host:port".
  std::string certificate;  // Canonical PEM.
};

}  // namespace tallyfold
