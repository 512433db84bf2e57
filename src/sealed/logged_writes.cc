#include "sealed/logged_writes.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

// This bounds the memory of one round of reads.
constexpr std::size_t kWritesPerRound = 64;

// Opens each file at its first need, so a lost one fails only the reads that it is named by.
class NamedFiles {
 public:
  NamedFiles(const StackFiles& files, const TableOpener& open)
      : files_(files), open_(open), opened_(files.tables.size() + 1) {}

  // Null if the position names no file.
  Result<TableCursor*> CursorFor(std::uint64_t log_position) {
    const auto table = std::ranges::find_if(files_.tables, [&](const ListedFile& file) {
      return file.log_span.begin <= log_position && log_position < file.log_span.end;
    });
    const ListedFile* const file = table != files_.tables.end() ? &*table : files_.snapshot;
    if (file == nullptr) return nullptr;
    Opened& opened = opened_[table - files_.tables.begin()];
    if (!opened.cursor) {
      TF_ASSIGN(opened.table, open_(*file));
      opened.cursor.emplace(*opened.table, TableCursor::LargeValues::kOnDemand);
    }
    return &*opened.cursor;
  }

 private:
  struct Opened {
    std::shared_ptr<const Table> table;
    std::optional<TableCursor> cursor;
  };

  const StackFiles& files_;
  const TableOpener& open_;
  std::vector<Opened> opened_;  // For each table, and then the snapshot.
};

Result<bool> OfferAt(const TableCursor::Seek& seek, std::size_t index, const ValueOffer& offer) {
  TF_ASSIGN(const bool found, seek.cursor->Find(seek.position.key_hash, seek.position.version));
  if (!found) return false;
  TF_ASSIGN(const Entry entry, seek.cursor->Read());
  const bool is_taken = entry.value && offer(index, entry.key, *entry.value);
  seek.cursor->DropLargeValue();
  return is_taken;
}

}  // namespace

Status FindLogged(const StackFiles& files, const TableOpener& open, Version version,
                  std::span<const LoggedWrite> writes, const ValueOffer& offer) {
  if (files.tables.empty() && files.snapshot == nullptr) return {};
  NamedFiles named(files, open);
  std::vector<std::size_t> missed;
  for (std::size_t next = 0; next < writes.size();) {
    std::vector<TableCursor::Seek> seeks;
    std::vector<std::size_t> indexes;
    for (; next < writes.size() && seeks.size() < kWritesPerRound; ++next) {
      TF_ASSIGN(TableCursor* const cursor, named.CursorFor(writes[next].log_position));
      (cursor != nullptr ? indexes : missed).push_back(next);
      if (cursor != nullptr)
        seeks.push_back({cursor, Position::EndOf(writes[next].key_hash, version)});
    }
    if (seeks.size() > 1) TableCursor::Preload(seeks);
    for (std::size_t i = 0; i < seeks.size(); ++i) {
      TF_ASSIGN(const bool is_taken, OfferAt(seeks[i], indexes[i], offer));
      if (!is_taken) missed.push_back(indexes[i]);
    }
  }
  if (missed.empty()) return {};

  std::ranges::sort(missed);
  std::vector<Hash> key_hashes;
  key_hashes.reserve(missed.size());
  for (const std::size_t index : missed) key_hashes.push_back(writes[index].key_hash);
  TF_ASSIGN(const Stack stack, OpenStack(files, open));
  return stack.VisitEach(key_hashes, version,
                         [&](std::size_t index, TableCursor& cursor) -> Status {
                           TF_ASSIGN(const Entry entry, cursor.Read());
                           if (entry.value) offer(missed[index], entry.key, *entry.value);
                           return {};
                         });
}

}  // namespace tallyfold::sealed
