#include "stores/paged/format/delta.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/coding.h"
#include "stores/paged/format/entry.h"

namespace tallyfold::paged {
namespace {

struct DeltaRecord {
  std::uint16_t mark = 0;
  bool has_key = false;
  std::string_view bytes;
  std::string_view encoded;  // All of it.
};

DeltaRecord ReadRecord(Reader& reader) {
  const std::string_view start = reader.rest();
  DeltaRecord record;
  record.mark = reader.ReadByte() << 8;
  record.mark |= reader.ReadByte();
  const std::uint64_t word = reader.ReadVarint();
  record.has_key = word % 2 == 1;
  record.bytes = reader.ReadRaw(word / 2);
  record.encoded = start.substr(0, start.size() - reader.rest().size());
  return record;
}

}  // namespace

void AmendDelta(std::string& delta, const DeltaChange& change) {
  // The key's old record, if it has one, runs from `begin` to `end`. A record with no key can only
  // be that of the page's one entry with the mark, so it is this key's unless another one is.
  Reader reader(delta);
  std::size_t begin = 0;
  std::size_t end = 0;
  bool had_key = change.before.empty();
  for (std::size_t start = 0; !reader.done();) {
    const DeltaRecord record = ReadRecord(reader);
    const std::size_t stop = delta.size() - reader.rest().size();
    if (record.mark > change.mark) break;
    if (record.mark < change.mark) {
      begin = end = stop;
    } else if (!had_key && (!record.has_key || record.bytes == change.before)) {
      begin = start;
      end = stop;
      had_key = record.has_key;
    }
    start = stop;
  }

  EntryParts after = CutEntry(change.after);
  if (!had_key && !change.mark_is_shared && CutEntry(change.before).key == after.key)
    after.key = {};
  std::string head;
  PutByte(head, change.mark >> 8);
  PutByte(head, change.mark % 256);
  const std::size_t length = after.start.size() + after.key.size() + after.rest.size();
  PutVarint(head, 2 * length + (after.key.empty() ? 0 : 1));
  delta.replace(begin, end - begin, head.size() + length, '\0');
  for (const std::string_view part : {std::string_view(head), after.start, after.key, after.rest}) {
    begin += part.copy(&delta[begin], part.size());
  }
}

bool AppendRecordsSince(std::string_view delta, std::uint64_t position, std::string& out) {
  int last_mark = -1;
  for (Reader reader(delta); !reader.done();) {
    const DeltaRecord record = ReadRecord(reader);
    if (std::exchange(last_mark, record.mark) == record.mark) return false;
    if (HeadOf(ChainOfEntry(record.bytes)) >= position) out.append(record.encoded);
  }
  return true;
}

std::string WithRecords(std::string_view delta, std::string_view newer) {
  std::string merged;
  merged.reserve(delta.size() + newer.size());
  Reader older(delta);
  for (Reader reader(newer); !reader.done();) {
    const DeltaRecord record = ReadRecord(reader);
    for (Reader ahead = older; !ahead.done(); older = ahead) {
      const DeltaRecord old = ReadRecord(ahead);
      if (old.mark > record.mark) break;
      if (old.mark < record.mark) merged.append(old.encoded);
    }
    merged.append(record.encoded);
  }
  return merged.append(older.rest());
}

std::size_t CountKeyedRecords(std::string_view delta) {
  std::size_t count = 0;
  for (Reader reader(delta); !reader.done();) count += ReadRecord(reader).has_key ? 1 : 0;
  return count;
}

void AppendRecordsIf(std::string_view delta, const std::function<bool(std::uint16_t)>& is_wanted,
                     std::string& out) {
  for (Reader reader(delta); !reader.done();) {
    const DeltaRecord record = ReadRecord(reader);
    if (is_wanted(record.mark)) out.append(record.encoded);
  }
}

bool ExpandDelta(std::string_view delta, std::span<const EntryView> paged, std::size_t bucket_depth,
                 std::string& out) {
  auto next = paged.begin();
  Reader reader(delta);
  while (!reader.done()) {
    const DeltaRecord record = ReadRecord(reader);
    if (record.has_key) {
      out.append(record.bytes);
      continue;
    }
    next = std::find_if(next, paged.end(), [&](const EntryView& entry) {
      return MarkOf(entry.key_hash->top(), bucket_depth) == record.mark;
    });
    if (next == paged.end()) return false;
    Reader parts(record.bytes);
    out.append(ReadEntryStart(parts)).append(CutEntry(next++->encoded).key).append(parts.rest());
    if (!parts.ok()) return false;
  }
  return reader.ok();
}

}  // namespace tallyfold::paged
