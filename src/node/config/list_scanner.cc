#include "node/config/list_scanner.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

namespace tallyfold {
namespace {

constexpr std::array<std::string_view, 3> kLists = {"accounts", "records", "clients"};
constexpr std::string_view kBlanks = " \t";

// How far a key has come on the way to opening.LIST.NAME.
struct Place {
  enum Level : std::uint8_t { kRoot, kOpening, kList, kEntry, kElsewhere };

  Place Below(std::string_view part) const {
    if (part.size() > 1 && (part.front() == '"' || part.front() == '\''))
      part = part.substr(1, part.size() - 2);
    if (level == kRoot && part == "opening") return {kOpening};
    if (level == kList) return {kEntry, list};
    for (const std::string_view name : kLists) {
      if (level == kOpening && part == name) return {kList, name};
    }
    return {kElsewhere};
  }

  Level level = kRoot;
  std::string_view list;
};

class Scanner {
 public:
  Scanner(std::streambuf& input, const std::function<bool(const ListEntry&)>& take)
      : input_(input), take_(take) {}

  std::string Run() && {
    CopyAll("\xef\xbb\xbf");
    for (Place table; !ended(); Accept('\n')) {
      CopyAll(kBlanks);
      if (Accept('[')) {
        table = CopyKey({});
      } else if (!IsAt("#\r\n")) {
        CopyPair(table, /*is_inline=*/false);
      }
      CopyUntil("\r\n");
      text_.append(std::exchange(owed_lines_, 0), '\n');
      Accept('\r');
    }
    return std::move(text_);
  }

 private:
  bool ended() const { return input_.sgetc() == std::streambuf::traits_type::eof(); }
  bool IsAt(std::string_view letters) const {
    const int next = input_.sgetc();
    return std::ranges::any_of(letters, [next](unsigned char letter) { return letter == next; });
  }
  void Copy() {
    text_.push_back(static_cast<char>(input_.sbumpc()));
    if (text_.back() == '\n') ++lines_;
  }
  bool Accept(char letter) {
    if (!IsAt({&letter, 1})) return false;
    Copy();
    return true;
  }
  void CopyAll(std::string_view letters) {
    while (IsAt(letters)) Copy();
  }
  void CopyUntil(std::string_view letters) {
    while (!ended() && !IsAt(letters)) Copy();
  }

  // Does nothing unless a string is next.
  bool CopyString() {
    const char quote = IsAt("'") ? '\'' : '"';
    if (!Accept(quote)) return false;
    const bool is_long = Accept(quote);
    if (is_long && !Accept(quote)) return true;
    while (!ended() && (is_long || !IsAt("\n"))) {
      if (!is_long && Accept(quote)) break;
      std::size_t quotes = 0;
      while (Accept(quote)) ++quotes;
      if (quotes >= 3) break;
      if (quote == '"') Accept('\\');
      if (!ended()) Copy();
    }
    return true;
  }

  Place CopyKey(Place place) {
    do {
      CopyAll(kBlanks);
      last_part_ = text_.size();
      if (!CopyString()) CopyUntil(" \t\n.=[]{},#\"'");
      place = place.Below(std::string_view(text_).substr(last_part_));
      CopyAll(kBlanks);
    } while (Accept('.'));
    return place;
  }

  void CopyValue(std::string_view ends, bool may_nest) {
    for (int depth = 0; !ended() && (depth > 0 || !IsAt(ends));) {
      if (IsAt("#")) {
        CopyUntil("\n");
      } else if (!CopyString()) {
        if (may_nest && IsAt("[{")) ++depth;
        if (may_nest && IsAt("]}")) --depth;
        Copy();
      }
    }
  }

  // Returns whether the pair stays in the text.
  bool CopyPair(const Place& table, bool is_inline) {
    const std::size_t start = text_.size();
    const std::size_t lines_before = lines_;
    const Place place = CopyKey(table);
    if (!Accept('=')) return true;
    CopyAll(kBlanks);
    if (place.level < Place::kEntry && Accept('{')) {
      CopyInlineTable(place);
      return true;
    }
    const bool is_entry = place.level == Place::kEntry;
    CopyValue(is_inline ? "\r\n#,}" : "\r\n#", /*may_nest=*/!is_entry);
    if (!is_entry ||
        !take_({place.list, std::string_view(text_).substr(last_part_), lines_before, is_inline}))
      return true;
    text_.resize(start);
    // No line of an inline table may end between its pairs.
    owed_lines_ += lines_ - lines_before;
    return false;
  }

  void CopyInlineTable(const Place& table) {
    bool is_kept = true;
    do {
      if (!is_kept) text_.pop_back();  // The comma after the pair that was taken.
      is_kept = CopyPair(table, /*is_inline=*/true);
      CopyAll(kBlanks);
    } while (Accept(','));
    if (!is_kept && text_.back() == ',') text_.pop_back();
    Accept('}');
  }

  std::streambuf& input_;
  const std::function<bool(const ListEntry&)>& take_;
  std::string text_;
  std::size_t lines_ = 0;
  std::size_t owed_lines_ = 0;  // Those that ended in the entries taken from this statement.
  std::size_t last_part_ = 0;   // Where in the text the last key's last part begins.
};

}  // namespace

std::string TakeListEntries(std::streambuf& input,
                            const std::function<bool(const ListEntry&)>& take) {
  return Scanner(input, take).Run();
}

}  // namespace tallyfold
