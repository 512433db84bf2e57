#include "node/config/card_files.h"

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {

Result<std::vector<Card>> LoadCards(const Path& path) {
  std::vector<Card> cards;
  if (!Exists(path)) return cards;
  TF_ASSIGN(const std::string text, ReadLocalFile(path));
  const std::vector<std::string> lines = absl::StrSplit(text, absl::ByAnyChar("\r\n"));
  for (const std::string& line : lines) {
    const Result<std::string> bytes = FromHex(line);
    if (!bytes.ok()) continue;
    if (Result<Card> card = Card::Decode(*bytes); card.ok()) cards.push_back(*std::move(card));
  }
  return cards;
}

std::string FormatCards(std::span<const Card> cards) {
  std::string text;
  for (const Card& card : cards) text += ToHex(card.Encode()) + '\n';
  return text;
}

}  // namespace tallyfold
