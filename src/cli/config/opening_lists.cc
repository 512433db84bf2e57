#include "cli/config/opening_lists.h"

#include <algorithm>
#include <mutex>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "settlement/state_keys.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

// A parsed document takes twenty times the memory of its text.
constexpr std::size_t kSliceBytes = 256 << 10;

// The end of the line that `position` is in, past its line feed.
std::size_t EndOfLine(std::string_view text, std::size_t position) {
  return std::min(text.find('\n', position), text.size() - 1) + 1;
}

// The start of the first line from `position` on that opens a table.
std::size_t NextHeader(std::string_view text, std::size_t position) {
  for (; position < text.size(); position = EndOfLine(text, position)) {
    const std::size_t first = text.find_first_not_of(" \t", position);
    if (first != std::string_view::npos && text[first] == '[') break;
  }
  return position;
}

Status ReadSlice(const std::string& text, const Path& path, OpeningState& opening) {
  TF_ASSIGN(TomlTable file, TomlTable::Parse(text, path));
  TomlTable table = file.Table("opening");
  ReadOpeningLists(table, opening);
  return file.Finish();
}

}  // namespace

void ReadOpeningLists(TomlTable& table, OpeningState& opening) {
  const Status twice = Error(Code::kInvalid, "it is listed twice");
  TomlTable accounts = table.Table("accounts");
  for (const std::string& name : accounts.Keys()) {
    accounts.Check(name, CheckName("account", name));
    const auto [account, is_new] = opening.accounts.try_emplace(name);
    if (!is_new) accounts.Check(name, twice);
    accounts.Read(name, account->second);
  }
  TomlTable records = table.Table("records");
  for (const std::string& key : records.Keys()) {
    records.Check(key, CheckName("key", key));
    std::string base64;
    records.Read(key, base64);
    const Result<std::string> value = FromBase64(base64);
    records.Check(key, value.status());
    if (value.ok() && !opening.records.emplace(key, *value).second) records.Check(key, twice);
  }
}

LongLists::LongLists(Path path, std::string& text) : path_(std::move(path)) {
  std::vector<Slice> slices;
  for (std::size_t at = NextHeader(text, 0); at < text.size();) {
    const std::size_t body = EndOfLine(text, at);
    for (const std::string_view header : {"[opening.accounts]", "[opening.records]"}) {
      if (std::string_view(text).substr(at).starts_with(header)) Take(header, body, text, slices);
    }
    at = NextHeader(text, body);
  }
  if (!slices.empty()) slices_ = std::make_shared<const std::vector<Slice>>(std::move(slices));
}

void LongLists::Take(std::string_view header, std::size_t begin, std::string& text,
                     std::vector<Slice>& slices) {
  const auto list = std::string_view(text).substr(begin, NextHeader(text, begin) - begin);
  // A string of several lines could be cut in two.
  if (list.size() <= kSliceBytes || list.find(R"(""")") != std::string_view::npos ||
      list.find("'''") != std::string_view::npos) {
    return;
  }
  const std::size_t before = std::ranges::count(std::string_view(text).substr(0, begin), '\n');
  std::size_t lines = 0;
  for (std::size_t at = 0; at < list.size(); at += slices.back().text.size()) {
    const std::string_view slice = list.substr(at, EndOfLine(list, at + kSliceBytes) - at);
    slices.push_back({header, before + lines, std::string(slice)});
    lines += std::ranges::count(slice, '\n');
  }
  line_count_ += lines;
  text.replace(begin, list.size(), lines, '\n');
}

Status LongLists::AddTo(OpeningState& opening) const {
  for (const Slice& slice : *slices_) {
    const std::string text = fmt::format("{}\n{}", slice.header, slice.text);
    OpeningState part;
    Status read = ReadSlice(text, path_, part);
    opening.accounts.merge(part.accounts);
    opening.records.merge(part.records);
    if (read.ok() && part.accounts.empty() && part.records.empty()) continue;
    // What did not merge was there already. Read in its place, the slice names the mistake's line.
    return ReadSlice(std::string(slice.lines_before - 1, '\n') + text, path_, part);
  }
  return {};
}

Status LongLists::Check(const OpeningState& opening) const {
  if (slices_ == nullptr) return {};
  TF_ASSIGN(const GenesisState state, MakeState(kDefaultLedgerId, opening));
  return state.read(Prefix::Of({}, state.prefix_length)).status();
}

Result<GenesisState> LongLists::MakeState(std::string_view ledger_id,
                                          const OpeningState& opening) const {
  TF_ASSIGN(GenesisState state, MakeGenesisState(ledger_id, opening));
  if (slices_ == nullptr) return state;
  struct Whole {
    std::once_flag made;
    std::optional<Result<GenesisState>> state;
  };
  const auto make = [lists = *this, id = std::string(ledger_id),
                     opening]() -> Result<GenesisState> {
    OpeningState all = opening;
    TF_TRY(lists.AddTo(all));
    return MakeGenesisState(id, all);
  };
  state.prefix_length = PrefixLengthOf(opening, line_count_);
  state.read = [make,
                whole = std::make_shared<Whole>()](const Prefix& prefix) -> Result<EntryList> {
    std::call_once(whole->made, [&] { whole->state = make(); });
    TF_TRY(whole->state->status());
    return (*whole->state)->read(prefix);
  };
  return state;
}

}  // namespace tallyfold
