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

// Each asset's accounts are named after it. Those in euros are from before its declaration.
Transaction::Operation RandomStepOfRules2(std::mt19937_64& random, std::uint64_t now_ms) {
  struct Currency {
    std::string_view asset;
    std::array<std::string_view, 4> accounts;
  };
  static constexpr auto kCurrencies =
      std::to_array<Currency>({{"E/CHF", {"A/chf", "B/chf", "E/chf", "chf"}},
                               {"E/CHF", {"A/chf", "B/chf", "B/chf2", "F/chf"}},
                               {"E/EUR", {"A/eur", "B/eur", "A/eur2", "B/full"}},
                               {"gold", {"A/gold", "B/gold", "/gold", "A/chf"}},
                               {"F/X", {"A/x", "B/x", "E/x", "A/eur"}}});
  const auto& [asset, accounts] = kCurrencies[random() % kCurrencies.size()];
  const HoldName name{"h", accounts[random() % 4], accounts[random() % 4]};
  const std::uint64_t amount =
      random() % 24 == 0 ? UINT64_MAX - random() % 2000 : random() % 5 * 20;
  switch (random() % 24) {
    case 0:
      return DeclareAsset{asset, 2};
    case 1:
      return OpenAsset{name.from, asset, amount % 2 * amount};
    case 2:
      return Mint{asset, name.to, amount};
    case 3:
    case 4:
      return Burn{asset, name.from, amount};
    case 5:
    case 6:
      return SetTerms{name.from,
                      amount,
                      static_cast<Blocked>(random() % 4 == 0 ? random() % 4 : 0),
                      {random() % 2 == 0 ? asset : ""}};
    case 7:
      return CloseAccount{Pick(random, {"A/eur2", "B/chf2", "E/x", "A/usd"})};
    case 8:
      return ForgetPayment{Pick(random, {"A/p", "B/p", "p"})};
    case 9:
    case 10:
    case 11:
      return PlaceHold{name, amount, random() % 16 == 0 ? UINT64_MAX : now_ms + random() % 4000};
    case 12:
    case 13:
      return PostHold{name, amount};
    case 14:
    case 15:
      return VoidHold{name};
    case 16:
    case 17:
    case 18:
      return RandomStep(random, now_ms);
    default:
      return Transfer{name.from, name.to, amount};
  }
}

// An id often comes again with the same steps, since they follow from a small seed.
Payment RandomPayment(std::mt19937_64& random, std::uint64_t now_ms) {
  const std::uint64_t period = now_ms / 4000;
  Payment payment{Pick(random, {"A/p", "A/p", "B/p", "F/p", "p"}),
                  random() % 16 == 0 ? UINT64_MAX : now_ms - 600 + random() % 1000};
  std::mt19937_64 content(2 * period + random() % 2);
  for (std::size_t count = 1 + content() % 2; count > 0; --count) {
    payment.steps.push_back({RandomStepOfRules2(content, 4000 * (period + 1))});
  }
  return payment;
}

}  // namespace

KeyValues BanksState(std::uint64_t rules) {
  KeyValues state{{"m/rules", EncodeRules({rules, OwnerWith("R")})},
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
                             std::uint64_t now_ms, std::uint64_t rules) {
  if (rules > 1 && random() % 5 == 0)
    return EncodeTransaction({RandomPayment(random, now_ms), sender});
  const auto draw = rules > 1 ? RandomStepOfRules2 : RandomStep;
  if (random() % 2 == 0) return EncodeTransaction({draw(random, now_ms), sender});
  StepGroup group{Pick(random, {"", "invoice"})};
  for (std::size_t count = 1 + random() % 3; count > 0; --count) {
    group.steps.push_back({draw(random, now_ms)});
  }
  return EncodeTransaction({std::move(group), sender});
}

}  // namespace tallyfold::sim
