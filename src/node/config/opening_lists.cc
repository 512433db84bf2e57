#include "node/config/opening_lists.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "merkle/sha256.h"
#include "merkle/sparse_tree.h"
#include "node/config/list_scanner.h"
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

// Some entries of one list, as a document of their own in which they keep their distances in lines.
struct Slice {
  explicit Slice(const ListEntry& first)
      : is_inline(first.is_inline),
        lines_before(first.lines_before - (is_inline || first.lines_before == 0 ? 0 : 1)),
        last_line(first.lines_before),
        text(is_inline ? fmt::format("opening.{} = {{", first.list)
                       : fmt::format("[opening.{}]\n", first.list)) {}

  void Add(const ListEntry& entry) {
    if (!is_inline) text.append(entry.lines_before - last_line, '\n');
    text.append(entry.text).append(is_inline ? "," : "");
    last_line = entry.lines_before + std::ranges::count(entry.text, '\n');
  }

  Slice Finished() && {
    if (is_inline) text.back() = '}';
    text += '\n';
    text.shrink_to_fit();
    return std::move(*this);
  }

  bool is_inline;
  std::size_t lines_before;
  std::size_t last_line;
  std::string text;
};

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

// Each slice's text is freed as it is packed.
struct LongLists::Contents {
  std::vector<Slice> slices;
  std::once_flag packing;
  std::optional<Result<PackedLists>> packed;
};

Result<std::string> LongLists::Read(const Path& path, ListReading reading) {
  // ReadLocalFile also says what is wrong with a file.
  std::error_code unknown;
  const std::uintmax_t file_bytes = std::filesystem::file_size(path, unknown);
  std::filebuf file;
  if (file_bytes <= kSliceBytes || file_bytes > kMostFileBytes ||
      file.open(path, std::ios::in | std::ios::binary) == nullptr) {
    return ReadLocalFile(path, Secrecy::kPublic, kMostFileBytes);
  }
  path_ = path;
  std::vector<Slice> slices;
  std::map<std::string_view, Slice> filling;  // By list.
  std::size_t listed_bytes = 0;
  const auto take = [&](const ListEntry& entry) {
    // The first entry always stays, so the parser sees that something is listed.
    if (std::exchange(listed_bytes, listed_bytes + entry.text.size()) <= kSliceBytes) return false;
    if (reading == ListReading::kSkippingLong) return true;
    Slice& slice = filling.try_emplace(entry.list, entry).first->second;
    slice.Add(entry);
    if (slice.text.size() > kSliceBytes) {
      slices.push_back(std::move(slice).Finished());
      filling.erase(entry.list);
    }
    ++entry_count_;
    return true;
  };
  std::string text;
  try {
    text = TakeListEntries(file, take);
  } catch (const std::ios::failure& failure) {
    return Error(Code::kIo, "cannot read {}: {}", path.string(), failure.code().message());
  }
  for (auto& [list, slice] : filling) slices.push_back(std::move(slice).Finished());
  if (slices.empty()) return text;
  for (const Slice& slice : slices) text_bytes_ += slice.text.size();
  contents_ = std::make_shared<Contents>();
  contents_->slices = std::move(slices);
  return text;
}

Result<PackedLists> LongLists::Pack(const OpeningState& opening) const {
  const auto lists = std::make_shared<std::vector<PackedList>>();
  lists->reserve(contents_->slices.size());
  // The first bits of each key's hash, in a table that is at most half full.
  std::vector<std::uint64_t> seen(2 * (entry_count_ + contents_->slices.size()));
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
    const std::string text = std::move(slice.text);
    OpeningState part;
    const Status read = ReadSlice(text, path_, part);
    OpeningState repeated;
    for (const auto& account : part.accounts) {
      if (opening.accounts.contains(account.first) || is_repeated(AccountKey(account.first)))
        repeated.accounts.insert(account);
    }
    for (const auto& record : part.records) {
      if (opening.records.contains(record.first) || is_repeated(RecordKey(record.first)))
        repeated.records.insert(record);
    }
    for (const auto& client : part.clients) {
      if (opening.clients.contains(client.first) || is_repeated(ClientKey(client.first)))
        repeated.clients.insert(client);
    }
    if (!read.ok() || repeated != OpeningState{}) {
      // Read in its place, the slice names the mistake's line.
      TF_TRY(ReadSlice(std::string(slice.lines_before, '\n') + text, path_, repeated));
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
  state.prefix_length = PrefixLengthOf(opening, entry_count_ + text_bytes_ / kTextBytesPerEntry);
  state.read = [make,
                whole = std::make_shared<Whole>()](const Prefix& prefix) -> Result<EntryList> {
    std::call_once(whole->made, [&] { whole->state = make(); });
    TF_TRY(whole->state->status());
    return (*whole->state)->read(prefix);
  };
  return state;
}

std::uint64_t LongLists::held_bytes() const {
  return text_bytes_ + kHeldBytesPerLine * entry_count_;
}

// The text is held beside a table while it is packed, and what is freed may not be used again.
std::uint64_t LongLists::least_memory_bytes() const {
  if (contents_ == nullptr) return 0;
  const std::uint64_t table_bytes = 2 * sizeof(std::uint64_t) * entry_count_;
  return kBuildingBytes + std::max<std::uint64_t>(2 * text_bytes_, held_bytes() + table_bytes);
}

}  // namespace tallyfold
