#include "node/config/opening_file.h"

#include <algorithm>
#include <bit>
#include <fstream>
#include <mutex>
#include <string>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/text.h"
#include "merkle/sha256.h"
#include "settlement/prefix_pass.h"
#include "settlement/state_lines.h"
#include "settlement/trial_balance.h"

namespace tallyfold {
namespace {

constexpr std::size_t kSliceBytes = 1 << 20;
constexpr std::uint64_t kTextBytesPerPrefix = 2 << 20;

// Cuts a file into slices of whole lines.
class Slicer {
 public:
  struct Slice {
    std::string text;  // Empty at the end.
    std::uint64_t first_line = 0;
  };

  explicit Slicer(const Path& path) : path_(path), input_(path, std::ios::binary) {}

  Result<Slice> Next() {
    if (!input_.is_open()) return SystemError("open", path_);
    Slice slice{std::exchange(rest_, {}), next_line_};
    while (!input_.eof()) {
      const std::size_t held = slice.text.size();
      slice.text.resize(held + kSliceBytes);
      input_.read(&slice.text[held], kSliceBytes);
      if (input_.bad()) return SystemError("read", path_);
      slice.text.resize(held + input_.gcount());
      if (const std::size_t last = slice.text.rfind('\n'); last != std::string::npos) {
        rest_ = slice.text.substr(last + 1);
        slice.text.resize(last + 1);
        break;
      }
      TF_TRY(CheckStateLine(slice.text).During(fmt::format("line {}", next_line_)));
    }
    next_line_ += std::ranges::count(slice.text, '\n');
    return slice;
  }

 private:
  const Path& path_;
  std::ifstream input_;
  std::string rest_;  // The start of a line.
  std::uint64_t next_line_ = 1;
};

Result<Hash> ParseHash(std::string_view hex) {
  Hash hash;
  const Result<std::string> bytes = FromHex(hex);
  if (!bytes.ok() || bytes->size() != hash.bytes.size()) {
    return Error(Code::kInvalid, "it takes the 64 hex digits that sha256sum prints");
  }
  std::ranges::copy(*bytes, hash.bytes.begin());
  return hash;
}

EntryList Merged(EntryList many, const EntryList& few) {
  if (few.size() == 0) return many;
  EntryList all;
  const auto take = [&](const EntryList& from, std::size_t& at) {
    all.Add(from.key_hashes[at], from.keys[at], from.values[at]);
    ++at;
  };
  std::size_t next = 0;
  for (std::size_t at = 0; at < few.size(); take(few, at)) {
    while (next < many.size() && many.key_hashes[next] < few.key_hashes[at]) take(many, next);
  }
  while (next < many.size()) take(many, next);
  return all;
}

std::string Describe(const Path& path) { return "the opening state in " + path.string(); }

}  // namespace

std::optional<OpeningFile> OpeningFile::NamedIn(TomlTable& table, const Rules& rules) {
  if (!table.Has("file") && !table.Has("file_sha256")) return std::nullopt;
  OpeningFile file;
  file.ledger_.rules = rules;
  std::string hex;
  table.Require("file", file.path_);
  table.Require("file_sha256", hex);
  const Result<Hash> hash = ParseHash(hex);
  table.Check("file_sha256", hash.status());
  if (hash.ok()) file.hash_ = *hash;
  // A client, or a node that has its ledger, need not have the file.
  std::error_code absent;
  const std::uintmax_t bytes = std::filesystem::file_size(file.path_, absent);
  if (!absent) file.bytes_ = bytes;
  return file;
}

void OpeningFile::SortIn(Path directory, std::uint64_t memory_bytes) {
  scratch_directory_ = std::move(directory);
  threads_ = std::clamp<std::size_t>(memory_bytes / 2 / HashSorter::kThreadBytes, 1,
                                     std::max(1U, std::thread::hardware_concurrency()));
}

GenesisState OpeningFile::AddTo(GenesisState rest) const {
  const auto pass =
      std::make_shared<PrefixPass<HashSorter>>([file = *this] { return file.Sort(); });
  const auto read = [pass, rest = std::move(rest)](const Prefix& prefix) -> Result<EntryList> {
    TF_ASSIGN(const std::shared_ptr<HashSorter> sorter, pass->For(prefix));
    TF_ASSIGN(EntryList listed, sorter->Read(prefix));
    TF_ASSIGN(const EntryList others, rest.read(prefix));
    return Merged(std::move(listed), others);
  };
  return {.prefix_length = prefix_length(),
          .read = [read, what = Describe(path_)](const Prefix& prefix) -> Result<EntryList> {
            Result<EntryList> entries = read(prefix);
            TF_TRY(entries.status().During(what));
            return entries;
          }};
}

Status OpeningFile::Check(Holds holds) const {
  if (holds == Holds::kTakenAsListed) return CheckWith(nullptr);
  return CheckWith([](std::string_view /*key*/, const Status& fault) { return fault; });
}

Result<HoldKeys> OpeningFile::FindUnsoundHolds() const {
  std::mutex mutex;
  HoldKeys holds;
  TF_TRY(CheckWith([&](std::string_view key, const Status& /*fault*/) {
    const std::lock_guard lock(mutex);
    holds.emplace(key);
    return Status();
  }));
  return holds;
}

Status OpeningFile::CheckWith(const OpeningHolds::OnUnsound& on_unsound) const {
  const auto check = [&]() -> Status {
    TF_ASSIGN(const std::shared_ptr<HashSorter> sorter, Sort());
    const std::unique_ptr<Runtime> runtime = NewRealRuntime();
    WorkerPool workers(*runtime, "opening", threads_);
    const std::size_t length = prefix_length();
    OpeningHolds listed_holds(length, ScratchDirectory(), on_unsound);
    TrialBalance books;
    TF_TRY(workers.TryEach(std::size_t{1} << length, [&](std::size_t index) -> Status {
      TF_ASSIGN(const EntryList entries, sorter->Read(Prefix::Nth(index, length)));
      if (ledger_.rules.number >= 2) TF_TRY(books.Add(entries));
      return on_unsound ? listed_holds.AddFrom(entries) : Status();
    }));
    TF_TRY(listed_holds.CheckAgainst(*sorter, workers));
    return books.Check();
  };
  return check().During(Describe(path_));
}

// A node's data directory does not exist before its first start.
Path OpeningFile::ScratchDirectory() const {
  Path directory = scratch_directory_;
  while (directory.has_relative_path() && !Exists(directory)) directory = directory.parent_path();
  return directory;
}

Result<std::shared_ptr<HashSorter>> OpeningFile::Sort() const {
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  WorkerPool workers(*runtime, "opening", threads_);
  auto sorter = std::make_shared<HashSorter>(prefix_length(), ScratchDirectory());
  TF_TRY(ReadInto(*sorter, workers));
  TF_TRY(sorter->Finish(workers));
  return sorter;
}

Status OpeningFile::ReadInto(HashSorter& sorter, WorkerPool& workers) const {
  Slicer slicer(path_);
  Sha256Stream hash;
  std::uint64_t bytes = 0;
  bool is_blank = true;
  for (bool ended = false; !ended;) {
    std::vector<Slicer::Slice> slices(workers.width());
    for (Slicer::Slice& slice : slices) {
      TF_ASSIGN(slice, slicer.Next());
      bytes += slice.text.size();
      is_blank = is_blank && slice.text.find('{') == std::string::npos;
    }
    ended = slices.back().text.empty();
    // The size has set the length of the prefixes, and so the memory that each takes.
    if (bytes > bytes_) {
      return Error(Code::kInvalid, "it has grown since the genesis was read, or is no plain file");
    }
    TF_TRY(workers.TryEach(1 + slices.size(), [&](std::size_t task) -> Status {
      if (task == 0) {
        for (const Slicer::Slice& slice : slices) hash.Add(slice.text);
        return {};
      }
      const Slicer::Slice& slice = slices[task - 1];
      TF_ASSIGN(const EntryList entries, ParseStateLines(slice.text, slice.first_line, ledger_));
      return sorter.Add(entries);
    }));
  }
  if (const Hash found = hash.Finish(); found != hash_) {
    return Error(Code::kMismatch,
                 "its SHA-256 is {}, and the genesis names {}: it is another file, or was cut "
                 "short, edited or given other line endings",
                 ToHex(found), ToHex(hash_));
  }
  if (is_blank) return Error(Code::kInvalid, "it is empty, as after an export that failed");
  return {};
}

std::size_t OpeningFile::prefix_length() const {
  return std::max<std::size_t>(kShardBits, std::bit_width(bytes_ / kTextBytesPerPrefix));
}

}  // namespace tallyfold
