#include "node/config/founding_note.h"

#include "base/check.h"
#include "base/text.h"
#include "replica/voting/pin.h"
#include "tallyfold/directory.h"

namespace tallyfold {

std::optional<FoundingNote> FoundingNote::Of(const MemberSetup& setup) {
  const ValidatorSet founders = setup.network.cards->chain().founders();
  const std::optional<PublicKey>& key = setup.member().key;
  if (!key || !founders.PlaceOf(*key)) return std::nullopt;
  FoundingNote note;
  note.path_ = SavedCardsOf(setup.config).replace_extension(".founded");
  note.pin_ = setup.config.pin;
  note.data_dir_ = setup.config.data_dir;
  note.genesis_ = {.ledger_id = setup.network.ledger_id, .validators = founders.validators};
  note.key_ = *key;
  if (const auto& file = setup.network.opening_file) note.opening_file_ = ToHex(file->hash());
  return note;
}

Status FoundingNote::Write(Disk& disk) const {
  const std::string text = fmt::format("{} {}\n", ToHex(genesis_.Identity()), opening_file_);
  if (const Result<std::string> found = ReadLocalFile(path_); found.ok() && *found == text)
    return {};
  if (!HasCommitted(disk)) return Error(Code::kNotReady, "its pin shows no commit");
  return ReplaceFile(path_, text);
}

Status FoundingNote::Check(Disk& disk) const {
  if (opening_file_.empty()) return {};
  const Result<std::string> found = ReadLocalFile(path_);
  if (!found.ok() || !found->starts_with(ToHex(genesis_.Identity())) ||
      found->ends_with(opening_file_ + '\n') || HasCommitted(disk))
    return {};
  if (const auto stored = ReadIdentity(data_dir_, disk); !stored.ok() || *stored) return {};
  return Error(Code::kInvalid,
               "this key founded a ledger with this id and these validators from another opening "
               "state, and its handovers would halt a new one: give `ledger` an id that no other "
               "has had. If this is that very ledger, delete {}",
               path_.string());
}

bool FoundingNote::HasCommitted(Disk& disk) const {
  const Result<replica::Pin> pin = replica::ReadPin(disk, pin_, genesis_, key_);
  return pin.ok() && pin->version > Version{0};
}

}  // namespace tallyfold
