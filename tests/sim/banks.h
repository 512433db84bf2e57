#pragma once

// A small world under settlement rules, and random operations on it. Banks A and B and the issuer E
// begin with the keys of those labels, and R is the registrar's. No operation replaces A's.

#include <cstdint>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "protocol/cover_signing.h"
#include "support/model.h"

namespace tallyfold::sim {

// What a genesis holds of it.
KeyValues BanksState(std::uint64_t rules = 1);

// One for each letter.
std::vector<SigningKey> BankKeys(std::string_view labels);
// A's, and most often each of the others.
std::vector<SigningKey> RandomSigners(std::mt19937_64& random);

// A group, a payment or anything that may be a step, as far as those rules have them. Some of each
// kind fail.
std::string RandomSettlement(std::mt19937_64& random, const std::optional<Sender>& sender,
                             std::uint64_t now_ms, std::uint64_t rules = 1);

}  // namespace tallyfold::sim
