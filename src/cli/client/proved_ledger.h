#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/client/client.h"
#include "rpc/client/verifier.h"
#include "settlement/ledger_view.h"

namespace tallyfold {

// What a command needs to know of the ledger, each answer checked against a certificate. It fetches
// transactions a page at a time. One thread at a time may call it.
class ProvedLedger {
 public:
  // No proof shows that an answer is the newest, so only `trusted` nodes are asked for that,
  // unless every one of them denies this client.
  ProvedLedger(Genesis genesis, const ClientOptions& all, ClientOptions trusted);

  struct Sequences {
    Version version{};
    std::optional<Header> header;     // Of that version, if it is proved.
    std::vector<std::uint64_t> last;  // For each client. Zero if it has used none.

    std::optional<Hash> header_hash() const {
      return header ? std::optional(HeaderHash(*header)) : std::nullopt;
    }
  };
  // A fresh read.
  Result<Sequences> LastSequences(std::span<const std::string_view> clients);
  // The newer of two nodes' fresh reads, unless only one node lists this client. A false node can
  // prove an old version, so this is for concluding that something has not happened.
  Result<Sequences> SecondedSequences(std::span<const std::string_view> clients);
  // Gives what `judge` says of a fresh read. It refuses only by a seconded one.
  Status JudgeNewest(std::span<const std::string_view> clients,
                     const std::function<Status(const Sequences&)>& judge);
  // A proof of version 0 costs hashing the opening state. A submitter needs none that a number is
  // free there, since the ledger runs nothing under a used one.
  void SpareProofOfOpening() { spares_opening_ = true; }

  struct Recorded {
    Receipt receipt;
    std::string_view transaction;  // Valid until the next call.
    bool is_abridged = false;      // Then nothing proves its client and number.
  };
  // The transaction that used a number, which is known to be used. kPruned if no node holds it, and
  // kDenied if they show only an abridged one that is not `expected`.
  Result<Recorded> UseOf(const Sender& sender, std::string_view expected = {});
  // The same for a caller that needs to know only whether it is pruned.
  Status CheckHeld(const Sender& sender) { return FindUse(sender, std::nullopt).status(); }
  // The lowest of a client's used numbers up to `last` that some node holds, or else one more.
  Result<std::uint64_t> FirstHeld(const Sender& pruned, std::uint64_t last);

  struct ProvedEntry {
    Header header;
    v1::Entry entry;
  };
  // These four ask only about versions that are known to be committed.
  Result<ProvedEntry> EntryAt(Version version, const v1::Key& key);
  // The same for many versions, a few at a time. It leaves out any that it cannot prove.
  std::map<Version, ProvedEntry> TryEntriesAt(std::span<const Version> versions,
                                              const v1::Key& key);
  // Whether any of the version's transactions before index `end` writes or deletes the key.
  Result<bool> Writes(const Header& header, const v1::Key& key, std::uint32_t end = UINT32_MAX);
  // kMismatch unless the two are of one history.
  Status CheckLeadsTo(const Header& older, const Header& newer);
  // These two are kMismatch if the ledger has given up a transaction that this has shown, and
  // kPruned if no node can prove that it has not. The first compares those since its last call with
  // each other and with the earlier ones. The second compares those with a fresh read.
  Status CheckShownAreOfOneHistory();
  Status CheckShownAreKept(bool era_has_ended);
  std::uint64_t shown_in_era() const { return shown_ ? shown_->era : UINT64_MAX; }

  // For each client, a number that is known to be used, or zero.
  using UsedNumbers = std::map<std::string, std::uint64_t, std::less<>>;
  // These check the reply that `node` gave to a request of these transactions. A block was first
  // sent when version `after` had been committed.
  Status CheckBlockReply(const ByteList& transactions, Version after, const v1::SubmitReply& reply,
                         std::size_t node);
  // If the reply is true, `used` gains the numbers that it shows to be used.
  Status CheckNumberedReply(const ByteList& transactions, UsedNumbers& used,
                            const v1::SubmitReply& reply, std::size_t node);

 private:
  // The newest of some versions that are of one history.
  struct Shown {
    std::uint64_t era = 0;
    Header header;
    Header certified;  // The same or a later one of that history, which is pruned later.
  };

  Result<Recorded> FindUse(const Sender& sender, std::optional<std::string_view> expected);
  // Fetches `count` from there on, unless the page holds that place.
  Result<Recorded> At(Version version, std::uint32_t index, std::uint32_t count);
  Status CheckLeadsTo(const Header& older, const Header& newer, Client& nodes);
  // It does not wait for a node that is away, if `prover`, which gave `newer`, has pruned the
  // proof.
  Status CheckLeadsToIfHeld(const Header& older, const Header& newer, const Endpoint& prover);
  // Makes `shown_` stand for this too, if they are of one history.
  Status Join(const Shown& other);
  void NotePageAsShown();
  Status CheckNumberedReceipts(const ByteList& transactions, UsedNumbers& used,
                               const v1::SubmitReply& reply);
  Result<Recorded> InPage(std::size_t offset) const;
  Status Fetch(Version version, std::uint32_t first_index, std::uint32_t count);
  Result<Sequences> ReadInParts(std::span<const std::string_view> clients, bool seconded);
  Status ReadSequences(std::span<const std::string_view> clients, bool seconded,
                       Sequences& sequences);
  // Prepares to ask that node for the records of these transactions.
  void TurnTo(std::size_t node, const ByteList& transactions);
  Status CheckRecords(const ByteList& transactions, bool as_block, const v1::SubmitReply& reply);
  Status CheckStillUnused(const ByteList& transactions, const v1::SubmitReply& reply);
  Status CheckNumbered(std::string_view transaction, const v1::Receipt& claimed,
                       std::uint64_t used);

  const std::shared_ptr<CardBook> book_;
  Verifier verifier_;
  // One is used within another's check, so each kind of question has its own.
  Client sequences_;
  Client receipts_;
  Client leaves_;
  Client entries_;
  const ClientOptions asking_once_;
  Client links_;
  std::vector<Client> side_by_side_;
  bool denied_by_trusted_ = false;
  bool spares_opening_ = false;
  std::size_t clients_per_read_ = 256;
  Version acknowledged_{};          // The newest that a checked reply has named.
  std::optional<Shown> shown_;      // Before the last comparison.
  std::vector<Shown> newly_shown_;  // Since then, with one for each certificate.

  v1::GetLeavesRequest page_request_;
  v1::GetLeavesReply page_reply_;
  Verifier::Leaves page_;
  Shown page_version_;
  std::size_t cursor_ = 0;  // In the page: just after the use that was found last.
};

}  // namespace tallyfold
