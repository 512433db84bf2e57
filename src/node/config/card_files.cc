#include "node/config/card_files.h"

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "base/text.h"
#include "node/host/console.h"

namespace tallyfold {
namespace {

constexpr std::string_view kHandoverMark = "handover:";

}  // namespace

Result<News> LoadNews(const Path& path) {
  News news;
  if (!Exists(path)) return news;
  TF_ASSIGN(std::string text, ReadLocalFile(path));
  // The text is ASCII, so this undoes a byte-order mark and UTF-16.
  std::erase_if(text, [](unsigned char byte) { return byte == 0 || byte >= 0x80; });
  const std::vector<std::string> lines = absl::StrSplit(text, absl::ByAnyChar(" \t\r\n"));
  for (const std::string_view line : lines) {
    const bool is_handover = line.starts_with(kHandoverMark);
    const Result<std::string> bytes = FromHex(line.substr(is_handover ? kHandoverMark.size() : 0));
    if (!bytes.ok()) continue;
    if (is_handover) {
      news.handovers.push_back(*bytes);
    } else if (Result<Card> card = Card::Decode(*bytes); card.ok()) {
      news.cards.push_back(*std::move(card));
    }
  }
  return news;
}

std::string FormatNews(const News& news) {
  std::string text;
  for (const std::string& handover : news.handovers) {
    text += fmt::format("{}{}\n", kHandoverMark, ToHex(handover));
  }
  for (const Card& card : news.cards) text += ToHex(card.Encode()) + '\n';
  return text;
}

void KeepNewsIn(const Path& path, CardBook& book) {
  book.KeepWith([path](News news) {
    std::erase_if(news.cards, [](const Card& card) { return card.name.empty(); });
    const std::string text = FormatNews(news);
    if (text.empty()) return;
    // The first newline ends any line that a crash cut short.
    if (const Status added = AppendToFile(path, '\n' + text); !added.ok()) {
      PrintNote(added.During("The validators have changed, and the next command will not know")
                    .message());
    }
  });
}

}  // namespace tallyfold
