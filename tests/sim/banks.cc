#include "sim/banks.h"

#include <array>

#include "settlement/state_keys.h"

namespace tallyfold::sim {
namespace {

using Names = std::initializer_list<std::string_view>;

std::string_view Pick(std::mt19937_64& random, Names names) {
  return names.begin()[random() % names.size()];
}

std::string_view AnyAccount(std::mt19937_64& random) {
  if (random() % 4 != 0) return Pick(random, {"A/eur", "B/eur", "eur"});
  return Pick(random, {"A/usd", "B/usd", "A/new", "F/new", "/new", "new"});
}

PrefixOwner OwnerWith(std::string_view labels, std::uint64_t threshold = 1) {
  PrefixOwner owner{threshold};
  for (const SigningKey& key : BankKeys(labels)) owner.keys.push_back(OwnerKeyOf(key));
  return owner;
}

Transaction::Operation RandomStep(std::mt19937_64& random, std::uint64_t now_ms) {
  const HoldName name{Pick(random, {"h", "i"}), AnyAccount(random),
                      random() % 12 == 0 ? "B/full" : AnyAccount(random)};
  const std::uint64_t amount = random() % 16 == 0 ? random() % 2 * 5000 : random() % 50;
  const auto record = [&] { return Pick(random, {"A/note", "B/note", "F/note", "note"}); };
  switch (random() % 12) {
    case 0:
      return OpenAccount{name.from, amount};
    case 1:
      return OpenAsset{name.from, Pick(random, {"E/EUR", "F/X", "gold"}), amount};
    case 2:
      return WriteRecords{{{record(), Pick(random, {"", "x", "yy"})}}, {record()}};
    case 3:
      return SetOwner{Pick(random, {"B", "E", "F"}),
                      {1 + random() % 2, OwnerWith(Pick(random, {"BE", "AB", "ERB"})).keys}};
    case 4:
    case 5:
    case 6:
      return PlaceHold{name, amount, now_ms - 200 + random() % 4000};
    case 7:
      return PostHold{name, amount};
    case 8:
      return VoidHold{name};
    default:
      return Transfer{name.from, name.to, amount};
  }
}

}  // namespace

KeyValues BanksState() {
  KeyValues state{{"m/rules", EncodeRules({1, OwnerWith("R")})},
                  {"a/eur", EncodeAccount({1000, "E/EUR"})},
                  {"a/B/full", EncodeAccount({UINT64_MAX, "E/EUR"})}};
  for (const std::string bank : {"A", "B", "E"}) {
    state["o/" + bank] = EncodeOwner(OwnerWith(bank));
    state["a/" + bank + "/eur"] = EncodeAccount({1000, "E/EUR"});
    state["a/" + bank + "/usd"] = EncodeAccount({1000, "E/USD"});
  }
  return state;
}

std::vector<SigningKey> BankKeys(std::string_view labels) {
  std::vector<SigningKey> keys;
  for (const char& label : labels) keys.push_back(SigningKey::Insecure({&label, 1}));
  return keys;
}

std::vector<SigningKey> RandomSigners(std::mt19937_64& random) {
  std::string labels = "A";
  for (const char label : {'B', 'E', 'R'}) {
    if (random() % 3 != 0) labels += label;
  }
  return BankKeys(labels);
}

std::string RandomSettlement(std::mt19937_64& random, const std::optional<Sender>& sender,
                             std::uint64_t now_ms) {
  if (random() % 2 == 0) return EncodeTransaction({RandomStep(random, now_ms), sender});
  StepGroup group{Pick(random, {"", "invoice"})};
  for (std::size_t count = 1 + random() % 3; count > 0; --count) {
    group.steps.push_back({RandomStep(random, now_ms)});
  }
  return EncodeTransaction({std::move(group), sender});
}

}  // namespace tallyfold::sim
