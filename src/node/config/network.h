#pragma once

// Who is in a network, from the genesis file, the followers file, and the handovers and cards that
// are known.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "node/config/opening_file.h"
#include "node/config/opening_lists.h"
#include "node/config/toml_file.h"
#include "node/host/local_files.h"
#include "protocol/genesis.h"
#include "rpc/cards/card_book.h"
#include "rpc/membership.h"
#include "settlement/ledger_id.h"
#include "settlement/opening_state.h"
#include "settlement/state_keys.h"

namespace tallyfold {

inline constexpr std::string_view kCardsFile = "members.cards";

std::string_view RoleName(Role role);

struct Network {
  std::string ledger_id{kSharedLedgerId};
  bool names_its_id = true;  // The genesis of an earlier release need not.
  OpeningState opening;
  LongLists long_lists;                     // The rest of the opening state.
  std::optional<OpeningFile> opening_file;  // Stands in for all that those two list and generate.
  std::optional<HoldKeys> orphan_holds;     // By the operators' word, which outranks that file.
  // What every member must have, which sets the limit on a block. A genesis need not say.
  std::optional<std::uint64_t> least_memory_bytes;
  std::vector<Member> entries;  // As the files have them: the founders, the stubs, the followers.
  std::vector<Member> members;  // As Roll::present.
  std::optional<Member> own;    // The member whose files these are, if any.
  std::shared_ptr<CardBook> cards;  // Loading sets it.

  // Brings the members up to date with this, and with whatever else the book has learnt.
  void Learn(const News& news = {});
  // A place in `members`.
  Result<NodeId> Find(std::string_view name) const;
  // Also of a key that has left. One that nothing names is called by its first digits.
  std::string NameOf(const PublicKey& key) const;
  std::size_t Count(Role role) const;
  BlockLimit block_limit() const;
  // Its validators are the founders.
  Result<Genesis> ToGenesis() const;
  // Finds the mistakes that reading the opening state would.
  Status CheckOpeningState(OpeningFile::Holds holds = OpeningFile::Holds::kChecked) const;
};

// An empty `followers` means that there are none. Any cards in kCardsFile beside the genesis count.
Result<Network> LoadNetwork(const Path& genesis, const Path& followers,
                            ListReading lists = ListReading::kWhole);

// Reads `rules`, which is otherwise `number`, and any [registrar].
Rules ReadRules(TomlTable& file, std::uint64_t number = 0);
std::string FormatRegistrar(const PrefixOwner& registrar);

// Reads a validator's or a follower's member.toml.
Result<Member> LoadEntry(const Path& path);
// A member's entry. Entries put end to end make a genesis file or a followers file.
std::string FormatMember(const Member& member);
// It leaves out listed accounts and records, which only people write.
std::string FormatGenesis(const Network& network);
std::string FormatFollowers(const Network& network);

struct HostAndPort {
  std::string host;  // An IPv6 address keeps its brackets.
  std::uint16_t port = 0;
};
Result<HostAndPort> ParseAddress(std::string_view address);

}  // namespace tallyfold
