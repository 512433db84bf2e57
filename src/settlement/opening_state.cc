#include "settlement/opening_state.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <functional>
#include <memory>
#include <vector>

#include "base/check.h"
#include "base/coding.h"
#include "base/mix.h"
#include "base/text.h"
#include "merkle/sha256.h"
#include "settlement/generated_entries.h"
#include "settlement/generated_index.h"
#include "settlement/prefix_pass.h"
#include "settlement/state_keys.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

// The engine reads several prefixes at once, so each is kept small.
constexpr std::uint64_t kPrefixBytes = 4 << 20;
constexpr std::uint64_t kBytesPerEntry = 160;

// How many first bytes the hashes under a prefix can have.
int FirstByteCount(const Prefix& prefix) { return 1 << (8 - std::min<int>(prefix.length, 8)); }

// Serves the opening state by prefix.
class OpeningReader {
 public:
  OpeningReader(std::string_view ledger_id, const OpeningState& opening, PackedLists more)
      : entries_(opening), ledger_id_(ledger_id), listed_(opening), more_(std::move(more)) {}

  Result<EntryList> Read(const Prefix& prefix) {
    TF_ASSIGN(const std::shared_ptr<GeneratedIndex> generated, generated_.For(prefix));
    EntryList entries;
    const std::vector<PackedList::Entry> found = FindListed(prefix);
    auto listed = found.begin();
    const auto add_listed_while = [&](const auto& wanted) {
      for (; listed != found.end() && wanted(listed->key_hash); ++listed) {
        entries.Add(listed->key_hash, listed->key, listed->value);
      }
    };
    for (const GeneratedIndex::Found& entry : generated->Find(prefix)) {
      add_listed_while([&](const Hash& hash) { return hash < entry.key_hash; });
      entries.key_hashes.push_back(entry.key_hash);
      entries_.AddKey(entries.keys, entry.number);
      entries.values.Add(entries_.ValueOf(entry.number));
    }
    add_listed_while([&](const Hash& hash) { return prefix.Contains(hash); });
    return entries;
  }

 private:
  std::vector<PackedList::Entry> FindListed(const Prefix& prefix) const {
    std::vector<PackedList::Entry> found;
    if (const Hash hash = Sha256(kLedgerKey); prefix.Contains(hash)) {
      found.push_back({hash, kLedgerKey, ledger_id_});
    }
    listed_.Find(prefix, found);
    for (std::size_t i = 0; more_ != nullptr && i < more_->size(); ++i) {
      (*more_)[i].Find(prefix, found);
    }
    std::ranges::sort(found, {}, &PackedList::Entry::key_hash);
    return found;
  }

  std::shared_ptr<GeneratedIndex> MakeIndex() const {
    return std::make_shared<GeneratedIndex>(entries_.count(), PrefixLengthOf(entries_.opening()),
                                            std::bind_front(&GeneratedEntries::AddKey, &entries_));
  }

  const GeneratedEntries entries_;
  const std::string ledger_id_;
  const PackedList listed_;
  const PackedLists more_;
  PrefixPass<GeneratedIndex> generated_{[this] { return MakeIndex(); }};
};

Status CheckListed(std::string_view what, std::string_view name, const GeneratedNames& names,
                   std::uint64_t generated) {
  TF_TRY(CheckName(what, name));
  if (names.IndexOf(name).value_or(generated) >= generated) return {};
  return Error(Code::kInvalid, "the {} {} is both listed and generated", what, Quote(name));
}

Status CheckValueSize(std::size_t bytes) {
  if (bytes <= kMaxValueBytes) return {};
  return Error(Code::kInvalid, "a record has {} bytes, over the limit of 4 MiB", bytes);
}

Status CheckOpening(std::string_view ledger_id, const OpeningState& opening) {
  TF_TRY(CheckName("ledger id", ledger_id));
  TF_TRY(CheckRules(opening.rules));
  if (std::max(opening.generated_accounts, opening.generated_records) > kMaxGenerated) {
    return Error(Code::kInvalid, "at most {} accounts or records can be generated", kMaxGenerated);
  }
  if (const std::size_t digits = opening.generated_names.digits;
      digits != 0 && (digits < kLeastNameDigits || digits > kMostNameDigits)) {
    return Error(Code::kInvalid, "generated names have {} to {} digits, not {}", kLeastNameDigits,
                 kMostNameDigits, digits);
  }
  TF_TRY(CheckValueSize(opening.generated_record_bytes));
  return CheckLists(opening, opening);
}

}  // namespace

PackedList::PackedList(const OpeningState& lists) {
  ByteList texts;  // Each key is followed by its value.
  std::vector<std::pair<Hash, std::size_t>> order;
  const auto add = [&](std::string_view key, std::string_view value) {
    order.emplace_back(Sha256(key), texts.size());
    texts.Add(key);
    texts.Add(value);
  };
  for (const auto& [name, balance] : lists.accounts) add(AccountKey(name), EncodeNumber(balance));
  for (const auto& [key, value] : lists.records) add(RecordKey(key), EncodeRecord(value));
  for (const auto& [name, sequence] : lists.clients) add(ClientKey(name), EncodeNumber(sequence));
  if (lists.rules.number > 0) add(kRulesKey, EncodeRules(lists.rules));
  std::ranges::sort(order);

  auto next = order.begin();
  for (std::size_t byte = 0; byte + 1 < starts_.size(); ++byte) {
    for (; next != order.end() && next->first.bytes[0] == byte; ++next) {
      PutBytes(bytes_, texts[next->second]);
      PutBytes(bytes_, texts[next->second + 1]);
    }
    starts_[byte + 1] = bytes_.size();
  }
  bytes_.shrink_to_fit();
}

void PackedList::Find(const Prefix& prefix, std::vector<Entry>& found) const {
  const std::size_t begin = starts_[prefix.bits.bytes[0]];
  const std::size_t end = starts_[prefix.bits.bytes[0] + FirstByteCount(prefix)];
  for (Reader reader(std::string_view(bytes_).substr(begin, end - begin)); !reader.done();) {
    const std::string_view key = reader.ReadBytes();
    const Entry entry{Sha256(key), key, reader.ReadBytes()};
    if (prefix.Contains(entry.key_hash)) found.push_back(entry);
  }
}

Status CheckLists(const OpeningState& lists, const OpeningState& opening) {
  for (const auto& [name, balance] : lists.accounts) {
    TF_TRY(CheckListed("account", name, opening.generated_names, opening.generated_accounts));
  }
  for (const auto& [key, value] : lists.records) {
    TF_TRY(CheckListed("record", key, opening.generated_names, opening.generated_records));
    TF_TRY(CheckValueSize(value.size()));
  }
  for (const auto& [name, sequence] : lists.clients) TF_TRY(CheckName("client", name));
  return {};
}

std::uint64_t OpeningState::GeneratedBalance(std::uint64_t index) const {
  const bool numbered = generated_names.digits == 0 && !generated_names.ibans;
  if (numbered || generated_balance < 2) return generated_balance;
  return generated_balance - Mix(~index) % (generated_balance / 2);
}

std::string GeneratedValue(std::uint64_t seed, std::size_t size_bytes) {
  // SplitMix64, in little-endian words. A genesis root depends on these exact bytes.
  static_assert(std::endian::native == std::endian::little);
  std::string value(size_bytes + sizeof(seed), '\0');
  std::uint64_t state = seed * 0xd1342543de82ef95;
  for (std::size_t at = 0; at < size_bytes; at += sizeof(state)) {
    const std::uint64_t word = Mix(state += kGoldenGamma);
    std::memcpy(&value[at], &word, sizeof(word));
  }
  value.resize(size_bytes);
  return value;
}

std::size_t PrefixLengthOf(const OpeningState& opening, std::uint64_t more_accounts) {
  const std::uint64_t entry_bytes = kBytesPerEntry + opening.generated_names.digits;
  const std::uint64_t total_bytes =
      (opening.generated_accounts + opening.accounts.size() + opening.clients.size() +
       more_accounts) *
          entry_bytes +
      opening.generated_records * (entry_bytes + opening.generated_record_bytes);
  return std::max<std::size_t>(kShardBits, std::bit_width(total_bytes / kPrefixBytes));
}

Result<GenesisState> MakeGenesisState(std::string_view ledger_id, const OpeningState& opening,
                                      PackedLists more) {
  TF_TRY(CheckOpening(ledger_id, opening).During("the opening state"));
  auto reader = std::make_shared<OpeningReader>(ledger_id, opening, std::move(more));
  return GenesisState{
      .prefix_length = PrefixLengthOf(opening),
      .read = [reader](const Prefix& prefix) -> Result<EntryList> { return reader->Read(prefix); }};
}

}  // namespace tallyfold
