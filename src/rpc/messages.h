#pragma once

// Converts between the API's messages and the ledger's own types. Whatever takes a message takes
// untrusted input.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "merkle/ledger_leaves.h"
#include "protocol/certificate.h"
#include "settlement/account_entries.h"
#include "settlement/ledger_view.h"
#include "settlement/transaction.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

// The first byte of a leaf that a scoped reader is not shown whole.
inline constexpr char kAbridgedLeafKind = 0x02;

using HashList = google::protobuf::RepeatedPtrField<std::string>;

void ToMessage(std::span<const Hash> hashes, HashList& out);
Result<std::vector<Hash>> FromMessage(const HashList& hashes);

void ToMessage(const Header& header, v1::Header& out);
Result<Header> FromMessage(const v1::Header& header);

void ToMessage(const Certificate& certificate, v1::Certificate& out);
Result<Certificate> FromMessage(const v1::Certificate& certificate);

void ToMessage(const SignedChange& change, v1::Change& out);
void ToMessage(const Transaction& transaction, v1::Transaction& out);
// Checks the limits. The result points into the message.
Result<Transaction> FromMessage(const v1::Transaction& transaction);

v1::Outcome ToMessage(Outcome outcome);
Result<Outcome> FromMessage(v1::Outcome outcome);

void ToMessage(const Receipt& receipt, v1::Receipt& out);
Result<Receipt> FromMessage(const v1::Receipt& receipt);
Status ToMessage(const TransactionRecords& records, v1::ExecutedTransaction& out);

void ToMessage(const AccountEntry& entry, Version version, std::uint32_t index,
               v1::AccountEntry& out);

// Checks the name, and gives the key that the state holds it under.
Result<std::string> StateKeyOf(const v1::Key& key);
// Any other key that is absent has no earlier history.
inline bool CanBeDeleted(const v1::Key& key) {
  return key.has_record() || key.has_hold() || key.has_payment();
}
// Fills in all but the proof, from what the state holds for the key.
Status ToEntry(const v1::Key& key, const Value& stored, v1::Entry& out);

// A read of the ledger time.
v1::GetBatchRequest TimeRequest(Version version, bool prove);

}  // namespace tallyfold
