#pragma once

// One run of `submit`: it sends transactions, and prints a line for each, in order.
//
// - A line is printed only once its outcome has been checked against a certificate.
// - A transaction whose number is already used is looked up, and not sent again.
// - Nothing is sent after a conflict, since the numbers then no longer mean what the file meant.
// - Nor after a line whose own number is used and pruned, which may be a conflict, unless the
//   caller says that an earlier run got past it.
// - Nothing is sent after a line could not be printed, or the ledger has given one up.
// - All lines are proved to be of one history. If no node holds that proof, the run ends in doubt.
// - A cover of the file's goes with its whole batch, even if that has run, unless it is pruned or
//   vouched for.
// - A cover that the run makes has no line. None is made for a client that the keys cannot sign
//   for, and nothing is sent after one that left a line unsigned.
// - One request is in flight at a time, so an error speaks for all that has not been printed.

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cli/client/proved_ledger.h"
#include "protocol/cover_signing.h"
#include "protocol/origins.h"

namespace tallyfold {

// One thread at a time may call it.
class PaymentRun {
 public:
  struct Start {
    Version version{};       // A fresh read's, from before anything was sent.
    std::string client;      // The name that the run numbers under.
    std::uint64_t used = 0;  // Its last sequence at that version. They were used for this content.
    std::uint64_t resume_after = 0;  // How many of the first transactions the caller vouches for.
    // If there are any, they cover all that the file does not, for this ledger.
    std::vector<SigningKey> signers;
    Hash ledger;
  };
  PaymentRun(ClientOptions options, ProvedLedger& ledger, const BlockLimit& limit, Start start);

  // Makes them exactly one version.
  Status SendBlock(const ByteList& transactions);
  // Takes a numbered transaction or a cover, which may wait for others until Finish.
  Status Add(std::string_view transaction);
  Status Finish();

  struct Tally {
    std::uint64_t printed = 0;
    std::uint64_t replayed = 0;
    std::uint64_t pruned = 0;   // Replayed, with an outcome that no node holds.
    std::uint64_t unknown = 0;  // Their own numbers are used, and the caller vouches for them.
    // Those that used no number and so may yet run, unless a later copy of them has.
    std::map<Hash, Outcome> left_free;
    // Which numbers were found to be used for other transactions.
    bool conflict_under_name = false;     // One that the run gave.
    bool conflict_of_own_number = false;  // One that a line came with.
    // The last request was sent, and only the nodes' word says that it failed.
    bool refused = false;
  };
  const Tally& tally() const { return tally_; }
  // The last number that is known to be used under the run's own name.
  std::uint64_t used() const { return used_.at(start_.client); }

 private:
  Result<std::vector<bool>> AreUsed(const ByteList& transactions);
  Status Recall(std::string_view transaction);
  Status RecallCover();
  Status CheckCanSign(std::string_view transaction);
  // What is sent, and which of those have lines.
  struct Request {
    ByteList transactions;
    std::vector<bool> has_line;
    std::uint64_t expires = 0;  // Of the covers that the run made.
  };
  Request Sign(const ByteList& transactions) const;
  std::uint64_t CostOfSigning(std::string_view transaction) const;
  bool IsUsed(std::string_view transaction) const;
  Status SendNumbered(const ByteList& lines);
  Status CheckOwnCovers(const Request& request, const v1::SubmitReply& reply) const;
  Result<v1::SubmitReply> SendRenewing(const ByteList& lines, Request& request);
  Result<v1::SubmitReply> Send(const ByteList& transactions, RequestId id, bool as_block);
  Status LearnEra();
  void ReportWithoutOutcome(bool is_own);
  void Report(std::string_view transaction, const Receipt& receipt, bool replayed);
  void AddLine(const Receipt& receipt, std::string_view outcome, bool replayed);
  Status Print();
  Status JudgeHistory(const Status& proof) const;

  Client client_;
  ProvedLedger& ledger_;
  const std::uint64_t batch_cost_bytes_;
  const Start start_;
  Version newest_block_;
  std::chrono::steady_clock::time_point newest_block_at_ = std::chrono::steady_clock::now();
  ProvedLedger::UsedNumbers used_;    // Of the run's own name, and the others in the batch in hand.
  std::uint64_t first_held_ = 0;      // Of the run's own name. Lower numbers are pruned.
  std::optional<std::uint64_t> era_;  // Empty until a node has said that the run may submit.
  std::uint64_t waiting_cost_bytes_ = 0;
  ByteList waiting_;
  std::uint64_t batch_left_ = 0;  // How many are still to come under the file's last cover.
  std::string lines_;             // Reported, and not yet printed.
  std::chrono::steady_clock::time_point history_seen_at_;
  Tally tally_;

  std::set<std::string, std::less<>> signable_;  // Prefixes whose owners the keys have met.
  std::optional<Version> cover_expired_at_;      // By a checked reply to the request in hand.
  std::uint64_t ledger_time_ms_ = 0;             // When a cover of the run last expired.
};

}  // namespace tallyfold
