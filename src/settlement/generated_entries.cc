#include "settlement/generated_entries.h"

#include "settlement/state_keys.h"

namespace tallyfold {

GeneratedEntries::GeneratedEntries(const OpeningState& opening)
    : opening_{.generated_accounts = opening.generated_accounts,
               .generated_balance = opening.generated_balance,
               .generated_records = opening.generated_records,
               .generated_record_bytes = opening.generated_record_bytes,
               .generated_names = opening.generated_names} {}

void GeneratedEntries::AppendKey(std::string& out, std::uint64_t number) const {
  const bool is_account = number < opening_.generated_accounts;
  out.append(is_account ? kAccountPrefix : kRecordPrefix);
  opening_.generated_names.Append(out, is_account ? number : number - opening_.generated_accounts);
}

void GeneratedEntries::AddKey(ByteList& keys, std::uint64_t number) const {
  AppendKey(keys.buffer(), number);
  keys.EndItem();
}

std::string GeneratedEntries::ValueOf(std::uint64_t number) const {
  if (number < opening_.generated_accounts) return EncodeNumber(opening_.GeneratedBalance(number));
  return EncodeRecord(
      GeneratedValue(number - opening_.generated_accounts, opening_.generated_record_bytes));
}

std::optional<std::uint64_t> GeneratedEntries::NumberOf(std::string_view key) const {
  const bool is_account = key.starts_with(kAccountPrefix);
  if (!is_account && !key.starts_with(kRecordPrefix)) return std::nullopt;
  key.remove_prefix((is_account ? kAccountPrefix : kRecordPrefix).size());
  const std::optional<std::uint64_t> index = opening_.generated_names.IndexOf(key);
  if (!index || *index >= (is_account ? opening_.generated_accounts : opening_.generated_records)) {
    return std::nullopt;
  }
  return is_account ? *index : opening_.generated_accounts + *index;
}

}  // namespace tallyfold
