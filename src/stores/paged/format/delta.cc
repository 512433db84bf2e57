#include "stores/paged/format/delta.h"

#include <algorithm>
#include <vector>

#include "base/coding.h"
#include "stores/paged/format/entry.h"

namespace tallyfold::paged {
namespace {

struct DeltaRecord {
  std::uint16_t mark = 0;
  bool has_key = false;
  std::string_view bytes;
};

DeltaRecord ReadRecord(Reader& reader) {
  DeltaRecord record;
  record.mark = reader.ReadByte() << 8;
  record.mark |= reader.ReadByte();
  const std::uint64_t word = reader.ReadVarint();
  record.has_key = word % 2 == 1;
  record.bytes = reader.ReadRaw(word / 2);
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
  std::string record;
  PutByte(record, change.mark >> 8);
  PutByte(record, change.mark % 256);
  const std::size_t length = after.start.size() + after.key.size() + after.rest.size();
  PutVarint(record, 2 * length + (after.key.empty() ? 0 : 1));
  record.append(after.start).append(after.key).append(after.rest);
  delta.replace(begin, end - begin, record);
}

std::optional<std::string> ApplyDelta(const Place& place, std::string_view body,
                                      std::string_view delta) {
  constexpr std::size_t kUsualEntries = 64;
  std::vector<Entry> paged;
  paged.reserve(kUsualEntries);
  if (!DecodeEntries(body, paged).ok()) return std::nullopt;
  HashKeys(paged);

  std::vector<DeltaRecord> keyless;
  std::vector<Entry> keyed;
  Reader reader(delta);
  while (!reader.done()) {
    const DeltaRecord record = ReadRecord(reader);
    if (!record.has_key) {
      keyless.push_back(record);
    } else if (!DecodeEntries(record.bytes, keyed).ok()) {
      reader.Fail();
    }
  }
  if (!reader.ok()) return std::nullopt;
  HashKeys(keyed);
  std::ranges::sort(keyed, {}, &Entry::key_hash);

  std::string merged;
  merged.reserve(body.size() + delta.size());
  auto next_keyless = keyless.begin();
  auto next_keyed = keyed.begin();
  for (const Entry& entry : paged) {
    while (next_keyed != keyed.end() && next_keyed->key_hash < entry.key_hash) {
      merged.append(next_keyed++->encoded);
    }
    if (next_keyed != keyed.end() && next_keyed->key_hash == entry.key_hash) continue;
    if (next_keyless == keyless.end() ||
        next_keyless->mark != MarkOf(entry.key_hash.top(), place.depth)) {
      merged.append(entry.encoded);
      continue;
    }
    Reader record(next_keyless++->bytes);
    merged.append(ReadEntryStart(record)).append(CutEntry(entry.encoded).key).append(record.rest());
    if (!record.ok()) return std::nullopt;
  }
  while (next_keyed != keyed.end()) merged.append(next_keyed++->encoded);
  if (next_keyless != keyless.end()) return std::nullopt;
  return merged;
}

}  // namespace tallyfold::paged
