#pragma once

// A proposed change of the validators or the rules, as the file that operators read and sign. It
// lists only what differs, so nothing can hide in a long list.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "node/config/network.h"

namespace tallyfold {

struct Proposal {
  // Nobody signs the name. It only helps the reader.
  struct Party {
    std::string name;
    PublicKey key;
  };

  // Its epoch is the one after the newest that the network knows.
  static Proposal After(const Network& network);
  // The files are copies of one proposal, and the result has all their signatures.
  static Result<Proposal> Load(std::span<const std::string> files);
  std::string Format() const;

  // Checks all but the number of signatures. The chain must know the epoch before the proposal's.
  Result<SignedChange> ToChange(const MemberChain& chain) const;
  // The same, for one that has yet to take effect, whose names must also be the network's.
  Result<SignedChange> ToNextChange(const Network& network) const;
  // What changes, and who has yet to sign. It must have passed ToNextChange.
  std::string Describe(const Network& network) const;

  std::string ledger_id;
  Epoch epoch{};
  std::vector<Party> added;  // They go at the end of the list.
  std::vector<Party> removed;
  std::optional<std::uint64_t> rules;
  std::optional<std::uint64_t> protocol;
  std::optional<PrefixOwner> registrar;
  std::vector<SignedChange::Consent> signatures;
};

}  // namespace tallyfold
