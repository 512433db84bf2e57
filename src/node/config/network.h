#pragma once

// Who is in a network, from the genesis file and the followers file.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "node/config/opening_file.h"
#include "node/config/opening_lists.h"
#include "node/host/local_files.h"
#include "protocol/genesis.h"
#include "rpc/cards/card_book.h"
#include "rpc/membership.h"
#include "settlement/opening_state.h"
#include "settlement/state_keys.h"

namespace tallyfold {

inline constexpr std::string_view kCardsFile = "members.cards";

std::string_view RoleName(Role role);

struct Network {
  std::string ledger_id{kDefaultLedgerId};
  OpeningState opening;
  LongLists long_lists;                     // The rest of the opening state.
  std::optional<OpeningFile> opening_file;  // Stands in for all that those two list and generate.
  // What every member must have, which sets the limit on a block. A genesis need not say.
  std::optional<std::uint64_t> least_memory_bytes;
  std::vector<Member> members;      // Indexed by NodeId.
  std::shared_ptr<CardBook> cards;  // Loading sets it.

  // Gives the members the addresses and certificates of those that are newer.
  void Learn(std::span<const Card> found);
  Result<NodeId> Find(std::string_view name) const;
  std::size_t Count(Role role) const;
  BlockLimit block_limit() const;
  Result<Genesis> ToGenesis() const;
  // Finds the mistakes that reading the opening state would.
  Status CheckOpeningState() const;
};

// An empty `followers` means that there are none. Any cards in kCardsFile beside the genesis count.
Result<Network> LoadNetwork(const Path& genesis, const Path& followers);

// A member's entry. Entries put end to end make a genesis file or a followers file.
std::string FormatMember(const Member& member);
// It leaves out listed accounts and records, which only people write.
std::string FormatGenesis(const Network& network);
std::string FormatFollowers(const Network& network);

// Names become directory names and metric labels, so they are short and plain.
Status CheckMemberName(std::string_view name);

struct HostAndPort {
  std::string host;  // An IPv6 address keeps its brackets.
  std::uint16_t port = 0;
};
Result<HostAndPort> ParseAddress(std::string_view address);

}  // namespace tallyfold
