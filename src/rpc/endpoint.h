#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

namespace tallyfold {

class CardBook;

// What a member is to this process.
enum class Welcome : std::uint8_t {
  kListed,
  kGuest,  // A follower that only other validators list. It is never dialled, and makes no calls.
  kGone,   // It only keeps its number from being used again.
};

// Where a member listens, and how to know that it is the one that answers.
struct Endpoint {
  std::string name;
  std::string address;      // "host:port".
  std::string certificate;  // Canonical PEM.
  // A longer message from it is thrown away as it comes.
  std::size_t max_message_bytes = SIZE_MAX;
  Welcome welcome = Welcome::kListed;
  bool validates = false;  // In the newest epoch that is known.
  bool is_stub = false;
  // If set, a client that cannot connect looks for the member's newer card, and keeps it here.
  std::shared_ptr<CardBook> cards;
  // Set for a node inside this process, in place of an address. It gives a new socket to it, or -1.
  std::function<int()> connect;
};

}  // namespace tallyfold
