#include "lab/thin/key_index.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <functional>
#include <utility>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "settlement/generated_index.h"
#include "stores/paged/format/files.h"

namespace tallyfold::thin {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::string_view kMagic = "TFTHIN01";
constexpr std::size_t kBodyBytes = kPageBytes - sizeof(std::uint64_t);
static_assert((1 + KeyIndex::kSlotKeys) * sizeof(std::uint32_t) == kBodyBytes);
// Three standard deviations below what a slot holds, so about one key in 80,000 is left out.
constexpr std::uint64_t kUsualSlotKeys = 930;
// The slots are written in groups of 32 to 64 thousand keys, each under one prefix.
constexpr int kGroupKeyBits = 16;

std::uint64_t SlotAmong(std::uint64_t slots, const Hash& key_hash) {
  return static_cast<std::uint64_t>(static_cast<__uint128_t>(key_hash.top()) * slots >> 64);
}

std::uint64_t OffsetOf(std::uint64_t slot) { return (1 + slot) * kPageBytes; }

void PutPage(std::string& out, std::string body, std::uint64_t seed) {
  body.resize(kBodyBytes);
  out += body;
  PutFixed64(out, Checksum(body, seed));
}

// Gives the page's body, in `buffer`.
Result<std::string_view> ReadPage(File& file, std::uint64_t offset, std::uint64_t seed,
                                  const AlignedBuffer& buffer) {
  TF_TRY(ReadPadded(file, offset, buffer.span()));
  Reader reader(buffer.view());
  const std::string_view body = reader.ReadRaw(kBodyBytes);
  if (reader.ReadFixed64() == Checksum(body, seed)) return body;
  return Error(Code::kCorrupt, "{} is no thin disk's index, or is damaged at byte {}", file.path(),
               offset);
}

std::string HeaderOf(const OpeningState& opening, std::uint64_t slots) {
  std::string body(kMagic);
  PutVarint(body, slots);
  PutVarint(body, opening.generated_accounts);
  PutVarint(body, opening.generated_balance);
  PutVarint(body, opening.generated_records);
  PutVarint(body, opening.generated_record_bytes);
  PutVarint(body, opening.generated_names.digits);
  body.resize(kBodyBytes);
  return body;
}

std::string BodyOf(const KeyIndex::Slot& slot) {
  std::string body;
  PutFixed32(body, slot.size());
  return body.append(reinterpret_cast<const char*>(slot.data()), slot.size() * sizeof(slot[0]));
}

}  // namespace

Status KeyIndex::Write(Disk& disk, const std::string& path, const OpeningState& opening,
                       WorkerPool& workers) {
  const GeneratedEntries entries(opening);
  if (entries.count() == 0 || entries.count() > kMostKeys) {
    return Error(Code::kInvalid, "a thin disk needs 1 to {} generated accounts and records, not {}",
                 kMostKeys, entries.count());
  }
  TF_CHECK(opening.generated_names == GeneratedNames{.digits = opening.generated_names.digits});
  const std::size_t group_bits =
      std::max<std::size_t>(1, std::bit_width(entries.count() >> kGroupKeyBits));
  const std::uint64_t group_slots = (entries.count() >> group_bits) / kUsualSlotKeys + 1;
  const std::uint64_t slots = group_slots << group_bits;
  const std::string header = HeaderOf(opening, slots);
  const std::uint64_t id = Checksum(header);

  TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(DraftOf(path), OpenMode::kCreate));
  TF_TRY(file->Truncate(0));
  TF_TRY(file->Allocate(OffsetOf(slots)));
  GeneratedIndex sorted(entries.count(), group_bits,
                        std::bind_front(&GeneratedEntries::AddKey, &entries));
  TF_TRY(workers.TryEach(std::size_t{1} << group_bits, [&](std::size_t group) {
    const std::uint64_t first = group * group_slots;
    std::vector<Slot> filled(group_slots);
    for (const GeneratedIndex::Found& found : sorted.Find(Prefix::Nth(group, group_bits))) {
      Slot& slot = filled.at(SlotAmong(slots, found.key_hash) - first);
      if (slot.size() < kSlotKeys) slot.push_back(found.number);
    }
    std::string pages;
    for (std::size_t i = 0; i < filled.size(); ++i)
      PutPage(pages, BodyOf(filled[i]), id + first + i);
    return paged::WritePadded(*file, OffsetOf(first), pages);
  }));
  std::string page;
  PutPage(page, header, 0);
  TF_TRY(paged::WritePadded(*file, 0, page));
  TF_TRY(file->Sync());
  TF_TRY(disk.Rename(DraftOf(path), path));
  return disk.SyncDirectory(ParentOf(path));
}

Result<std::unique_ptr<KeyIndex>> KeyIndex::Open(Disk& disk, const std::string& path) {
  TF_ASSIGN(std::unique_ptr<File> file, disk.Open(path, OpenMode::kRead));
  const AlignedBuffer buffer(kPageBytes);
  TF_ASSIGN(const std::string_view header, ReadPage(*file, 0, 0, buffer));
  Reader reader(header);
  const std::string_view magic = reader.ReadRaw(kMagic.size());
  const std::uint64_t slots = reader.ReadVarint();
  const OpeningState opening{.generated_accounts = reader.ReadVarint(),
                             .generated_balance = reader.ReadVarint(),
                             .generated_records = reader.ReadVarint(),
                             .generated_record_bytes = reader.ReadVarint(),
                             .generated_names = {.digits = reader.ReadVarint()}};
  if (magic != kMagic || !reader.ok() || opening.generated_names.digits > kMostNameDigits) {
    return Error(Code::kMismatch, "{} is not an index that this release wrote", path);
  }
  TF_ASSIGN(const std::uint64_t size_bytes, file->Size());
  if (size_bytes != OffsetOf(slots)) {
    return Error(Code::kCorrupt, "the index {} has {} bytes, and should have {}", path, size_bytes,
                 OffsetOf(slots));
  }
  return std::make_unique<KeyIndex>(std::move(file), opening, slots, Checksum(header));
}

KeyIndex::KeyIndex(std::unique_ptr<File> file, const OpeningState& opening, std::uint64_t slots,
                   std::uint64_t id)
    : file_(std::move(file)), entries_(opening), slots_(slots), id_(id) {}

std::uint64_t KeyIndex::SlotOf(const Hash& key_hash) const { return SlotAmong(slots_, key_hash); }

Result<KeyIndex::Slot> KeyIndex::ReadSlot(std::uint64_t slot) const {
  const AlignedBuffer buffer(kPageBytes);
  TF_ASSIGN(const std::string_view body, ReadPage(*file_, OffsetOf(slot), id_ + slot, buffer));
  Reader reader(body);
  Slot numbers(std::min<std::size_t>(reader.ReadFixed32(), kSlotKeys));
  reader.rest().copy(reinterpret_cast<char*>(numbers.data()), numbers.size() * sizeof(numbers[0]));
  return numbers;
}

}  // namespace tallyfold::thin
