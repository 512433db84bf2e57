#pragma once

// The settlement rules, written plainly on top of the naive Model. It shares the byte encodings
// with the node, and none of its execution, hashing or storage.

#include <string>
#include <string_view>
#include <vector>

#include "settlement/block.h"
#include "settlement/transaction.h"
#include "support/model.h"

namespace tallyfold::sim {

class LedgerModel {
 public:
  LedgerModel(const KeyValues& genesis, const Hash& ledger, const Hash& validators)
      : state_(genesis), history_(genesis, ledger, validators) {}

  const Header& Apply(const Block& block);
  const Model& history() const { return history_; }

  static std::string Number64(std::uint64_t number);

 private:
  struct Effects {
    std::string events;
    std::string write_set;
  };

  Outcome Run(const Transaction& transaction, Effects& effects);
  Outcome Run(const OpenAccount& open, Effects& effects);
  Outcome Run(const Transfer& transfer, Effects& effects);
  Outcome Run(const WriteRecords& write, Effects& effects);
  std::optional<std::uint64_t> NumberAt(const std::string& key) const;
  void Set(const std::string& key, const Value& value, Effects& effects);

  KeyValues state_;
  Model history_;
};

}  // namespace tallyfold::sim
