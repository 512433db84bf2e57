#include "node/config/opening_lists.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <mutex>
#include <optional>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "merkle/sha256.h"
#include "merkle/sparse_tree.h"
#include "settlement/state_keys.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

// A parsed document takes twenty times the memory of its text.
constexpr std::size_t kSliceBytes = 256 << 10;
constexpr std::size_t kMostFileBytes = 256 << 20;
// What a packed entry may take beyond its line.
constexpr std::uint64_t kHeldBytesPerLine = 10;
// Long lines count as several entries, so that no prefix holds too much.
constexpr std::size_t kTextBytesPerEntry = 160;
// What a node needs beside the lists to build version 0.
constexpr std::uint64_t kBuildingBytes = 96 << 20;

constexpr std::array<std::string_view, 3> kListHeaders = {"[opening.accounts]", "[opening.records]",
                                                          "[opening.clients]"};

// The end of the line that `position` is in, past its line feed.
std::size_t EndOfLine(std::string_view text, std::size_t position) {
  return std::min(text.find('\n', position), text.size() - 1) + 1;
}

// The start of the first line from `position` on that opens a table, after any byte order mark.
std::size_t NextHeader(std::string_view text, std::size_t position) {
  for (; position < text.size(); position = EndOfLine(text, position)) {
    const std::size_t first = text.find_first_not_of(" \t\xef\xbb\xbf", position);
    if (first != std::string_view::npos && text[first] == '[') break;
  }
  return position;
}

// The plain form of a list's header, however the line spaces and quotes it. Empty for other lines.
std::string_view ListHeaderIn(std::string_view line) {
  const std::size_t open = line.find('[');
  std::string header;
  for (const auto part : std::views::split(line.substr(open + 1, line.find(']') - open - 1), '.')) {
    std::string_view key(part.begin(), part.end());
    key = key.substr(0, key.find_last_not_of(" \t") + 1);
    key.remove_prefix(std::min(key.find_first_not_of(" \t"), key.size()));
    if (key.size() > 1 && key.front() == key.back() &&
        (key.front() == '"' || key.front() == '\'')) {
      key = key.substr(1, key.size() - 2);
    }
    header.append(header.empty() ? "[" : ".").append(key);
  }
  const auto found = std::ranges::find(kListHeaders, header + "]");
  return found == kListHeaders.end() ? "" : *found;
}

// A string of several lines could be cut in two, or hold what looks like a header.
bool MayHoldLongString(std::string_view text) {
  return text.find(R"(""")") != std::string_view::npos ||
         text.find("'''") != std::string_view::npos;
}

Status ReadSlice(const std::string& text, const Path& path, OpeningState& opening) {
  TF_ASSIGN(TomlTable file, TomlTable::Parse(text, path));
  TomlTable table = file.Table("opening");
  ReadOpeningLists(table, opening);
  return file.Finish();
}

Status ListedTwice() { return Error(Code::kInvalid, "it is listed twice"); }

void ReadNumbers(TomlTable list, std::string_view what,
                 std::map<std::string, std::uint64_t>& numbers) {
  for (const std::string& name : list.Keys()) {
    list.Check(name, CheckName(what, name));
    const auto [entry, is_new] = numbers.try_emplace(name);
    if (!is_new) list.Check(name, ListedTwice());
    list.Read(name, entry->second);
  }
}

}  // namespace

void ReadOpeningLists(TomlTable& table, OpeningState& opening) {
  ReadNumbers(table.Table("accounts"), "account", opening.accounts);
  ReadNumbers(table.Table("clients"), "client", opening.clients);
  TomlTable records = table.Table("records");
  for (const std::string& key : records.Keys()) {
    records.Check(key, CheckName("key", key));
    std::string base64;
    records.Read(key, base64);
    const Result<std::string> value = FromBase64(base64);
    records.Check(key, value.status());
    if (value.ok() && !opening.records.emplace(key, *value).second)
      records.Check(key, ListedTwice());
  }
}

Result<std::string> ReadGenesisText(const Path& path, ListReading lists) {
  const auto read_whole = [&] { return ReadLocalFile(path, Secrecy::kPublic, kMostFileBytes); };
  std::error_code unknown;
  if (lists == ListReading::kWhole || std::filesystem::file_size(path, unknown) > kMostFileBytes) {
    return read_whole();
  }
  std::ifstream file(path, std::ios::binary);
  std::string text;
  std::optional<std::size_t> list_start;  // In the text, while it reads a list.
  std::size_t list_bytes = 0;
  for (std::string line; std::getline(file, line);) {
    text.append(line).push_back('\n');
    if (NextHeader(line, 0) < line.size()) {
      list_start = ListHeaderIn(line).empty() ? std::nullopt : std::optional(text.size());
      list_bytes = 0;
    } else if (list_start) {
      if (MayHoldLongString(line)) return read_whole();
      list_bytes += line.size() + (file.eof() ? 0 : 1);
      if (list_bytes <= kSliceBytes) continue;
      const std::size_t lines =
          std::ranges::count(std::string_view(text).substr(*list_start), '\n');
      list_start = text.erase(*list_start).append(lines, '\n').size();
    }
  }
  return file.eof() ? text : read_whole();
}

// Each slice's text is freed as it is packed.
struct LongLists::Contents {
  std::vector<Slice> slices;
  std::once_flag packing;
  std::optional<Result<PackedLists>> packed;
};

LongLists::LongLists(Path path, std::string& text) : path_(std::move(path)) {
  std::vector<Slice> slices;
  for (std::size_t at = NextHeader(text, 0); at < text.size();) {
    const std::size_t body = EndOfLine(text, at);
    const std::string_view header = ListHeaderIn(std::string_view(text).substr(at, body - at));
    if (!header.empty()) Take(header, body, text, slices);
    at = NextHeader(text, body);
  }
  if (slices.empty()) return;
  contents_ = std::make_shared<Contents>();
  contents_->slices = std::move(slices);
}

void LongLists::Take(std::string_view header, std::size_t begin, std::string& text,
                     std::vector<Slice>& slices) {
  const auto list = std::string_view(text).substr(begin, NextHeader(text, begin) - begin);
  if (list.size() <= kSliceBytes || MayHoldLongString(list)) return;
  const std::size_t before = std::ranges::count(std::string_view(text).substr(0, begin), '\n');
  std::size_t lines = 0;
  for (std::size_t at = 0; at < list.size(); at += slices.back().text.size()) {
    const std::string_view slice = list.substr(at, EndOfLine(list, at + kSliceBytes) - at);
    slices.push_back({header, before + lines, std::string(slice)});
    lines += std::ranges::count(slice, '\n');
  }
  line_count_ += lines;
  text_bytes_ += list.size();
  text.replace(begin, list.size(), lines, '\n');
}

Result<PackedLists> LongLists::Pack(const OpeningState& opening) const {
  const auto lists = std::make_shared<std::vector<PackedList>>();
  lists->reserve(contents_->slices.size());
  // The first bits of each key's hash, in a table that is at most half full.
  std::vector<std::uint64_t> seen(2 * (line_count_ + contents_->slices.size()));
  const auto is_repeated = [&](const std::string& key) {
    const Hash hash = Sha256(key);
    const std::uint64_t mark = hash.top() | 1;
    std::size_t place = hash.top() % seen.size();
    while (seen[place] != 0 && seen[place] != mark) place = (place + 1) % seen.size();
    if (std::exchange(seen[place], mark) == 0) return false;
    std::vector<PackedList::Entry> found;
    for (const PackedList& list : *lists) list.Find(Prefix::Of(hash, kMaxTreeDepth), found);
    return !found.empty();
  };
  for (Slice& slice : contents_->slices) {
    const std::string text = fmt::format("{}\n{}", slice.header, slice.text);
    std::string().swap(slice.text);
    OpeningState part;
    const Status read = ReadSlice(text, path_, part);
    OpeningState repeated;
    for (const auto& account : part.accounts) {
      if (is_repeated(AccountKey(account.first))) repeated.accounts.insert(account);
    }
    for (const auto& record : part.records) {
      if (is_repeated(RecordKey(record.first))) repeated.records.insert(record);
    }
    for (const auto& client : part.clients) {
      if (is_repeated(ClientKey(client.first))) repeated.clients.insert(client);
    }
    if (!read.ok() || repeated != OpeningState{}) {
      // Read in its place, the slice names the mistake's line.
      TF_TRY(ReadSlice(std::string(slice.lines_before - 1, '\n') + text, path_, repeated));
    }
    TF_TRY(CheckLists(part, opening).During("the opening state"));
    lists->emplace_back(part);
  }
  return PackedLists(lists);
}

Status LongLists::Check(const OpeningState& opening) const {
  if (contents_ == nullptr) return {};
  std::call_once(contents_->packing, [&] { contents_->packed = Pack(opening); });
  return contents_->packed->status();
}

Result<GenesisState> LongLists::MakeState(std::string_view ledger_id,
                                          const OpeningState& opening) const {
  TF_ASSIGN(GenesisState state, MakeGenesisState(ledger_id, opening));
  if (contents_ == nullptr) return state;
  struct Whole {
    std::once_flag made;
    std::optional<Result<GenesisState>> state;
  };
  const auto make = [lists = *this, id = std::string(ledger_id),
                     opening]() -> Result<GenesisState> {
    TF_TRY(lists.Check(opening));
    return MakeGenesisState(id, opening, **lists.contents_->packed);
  };
  state.prefix_length = PrefixLengthOf(opening, line_count_ + text_bytes_ / kTextBytesPerEntry);
  state.read = [make,
                whole = std::make_shared<Whole>()](const Prefix& prefix) -> Result<EntryList> {
    std::call_once(whole->made, [&] { whole->state = make(); });
    TF_TRY(whole->state->status());
    return (*whole->state)->read(prefix);
  };
  return state;
}

std::uint64_t LongLists::held_bytes() const {
  return text_bytes_ + kHeldBytesPerLine * line_count_;
}

// The text is held twice while the file is read, and beside a table while it is packed.
std::uint64_t LongLists::least_memory_bytes() const {
  if (contents_ == nullptr) return 0;
  const std::uint64_t table_bytes = 2 * sizeof(std::uint64_t) * line_count_;
  return kBuildingBytes + std::max<std::uint64_t>(2 * text_bytes_, held_bytes() + table_bytes);
}

}  // namespace tallyfold
