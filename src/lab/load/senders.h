#pragma once

// The two kinds of client that a load runs. Each has a connection and a thread of its own.

#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "protocol/signing.h"
#include "rpc/client/client.h"
#include "rpc/client/verifier.h"
#include "settlement/generated_names.h"
#include "settlement/workload.h"

namespace tallyfold::load {

// The accounts that a load uses, which are named as the genesis names its own.
struct Accounts {
  GeneratedNames names;
  KeyPicker picker;
};

// The registrar's keys, which sign each batch, or none.
struct Signers {
  Hash ledger;
  std::vector<SigningKey> keys;
};

// Sends numbered transactions under one client name, a batch at a time.
class Payer {
 public:
  Payer(ClientOptions options, std::string name, const Accounts& accounts, const Signers& signers,
        std::uint64_t seed);

  void Connect() { client_.Connect(); }
  // Opens the accounts from `first` up to `end`. Those that exist are left as they are.
  Status Open(std::uint64_t first, std::uint64_t end);
  Status Pay(std::uint64_t transfers);
  // Proves that the ledger has run exactly as many of this client's transactions as it sent.
  Status Audit(Verifier& verifier);

  std::uint64_t failed_transfers() const { return failed_transfers_; }
  std::uint64_t retries() const { return client_.retries(); }
  std::uint64_t version() const { return version_; }

 private:
  // Numbers the request's transactions. Returns how many did not succeed.
  Result<std::uint64_t> Send();
  // Puts a cover before them.
  Status Sign();

  Client client_;
  const std::string name_;
  const Accounts& accounts_;
  const Signers& signers_;
  std::mt19937_64 random_;
  v1::SubmitRequest request_;  // Reused, which spares its allocations.
  std::uint64_t sequence_ = 0;
  std::uint64_t failed_transfers_ = 0;
  std::uint64_t version_ = 0;
};

// Makes fresh reads of balances, and verifies every proof.
class Prover {
 public:
  Prover(const ClientOptions& options, Genesis genesis, const Accounts& accounts,
         std::uint64_t seed);

  void Connect() { client_.Connect(); }
  Status Read(std::uint64_t count);

 private:
  Client client_;
  Verifier verifier_;
  const Accounts& accounts_;
  std::mt19937_64 random_;
};

}  // namespace tallyfold::load
