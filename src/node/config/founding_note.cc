#include "node/config/founding_note.h"

#include "base/check.h"
#include "base/text.h"
#include "merkle/sha256.h"
#include "node/config/member_notes.h"
#include "replica/voting/pin.h"

namespace tallyfold {
namespace {

// Of what the genesis says, so another spelling has another. It leaves out the ends of long lists.
Hash HashOfOpening(const Network& network) {
  if (network.opening_file) return network.opening_file->hash();
  const OpeningState& opening = network.opening;
  std::string facts = fmt::format("{} {}\n", opening.generated_accounts, opening.generated_records);
  const auto add = [&](const auto& list) {
    for (const auto& [name, value] : list) facts += fmt::format("{} {}\n", name, value);
  };
  add(opening.accounts);
  add(opening.records);
  add(opening.clients);
  return Sha256(facts);
}

}  // namespace

std::optional<FoundingNote> FoundingNote::Of(const MemberSetup& setup) {
  const ValidatorSet founders = setup.network.cards->chain().founders();
  const std::optional<PublicKey>& key = setup.member().key;
  if (!key || !founders.PlaceOf(*key)) return std::nullopt;
  FoundingNote note;
  note.path_ = NotePath(setup.config, kFoundingNote);
  note.found_at_ = FindNote(setup.config, kFoundingNote);
  note.pin_ = setup.config.pin;
  note.genesis_ = {.ledger_id = setup.network.ledger_id, .validators = founders.validators};
  note.key_ = *key;
  note.opening_ = ToHex(HashOfOpening(setup.network));
  return note;
}

Status FoundingNote::Write(Disk& disk) const {
  const std::string text = fmt::format("{} {}\n", ToHex(genesis_.Identity()), opening_);
  if (const Result<std::string> found = ReadLocalFile(path_); found.ok() && *found == text)
    return {};
  const Result<replica::Pin> pin = replica::ReadPin(disk, pin_, genesis_, key_);
  if (!pin.ok() || pin->version == Version{0})
    return Error(Code::kNotReady, "its pin shows no commit");
  return ReplaceFile(path_, text);
}

Status FoundingNote::Check() const {
  const Result<std::string> found = ReadLocalFile(found_at_);
  if (!found.ok() || !found->starts_with(ToHex(genesis_.Identity())) ||
      found->ends_with(opening_ + '\n'))
    return {};
  return Error(Code::kInvalid,
               "this key founded a ledger with this id and these validators from another opening "
               "state, and its handovers would halt a new one: give `ledger` an id that no other "
               "has had. If this is that very ledger, delete {}",
               found_at_.string());
}

}  // namespace tallyfold
