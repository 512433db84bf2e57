#pragma once

// A frame of a shard's change log: the shard's root after the version, then records end to end.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "log/log.h"
#include "merkle/sparse_tree.h"
#include "stores/paged/format/chain.h"
#include "stores/paged/format/place.h"

namespace tallyfold::paged {

inline constexpr std::size_t kSubtreeBytes = 1 + sizeof(Hash);
void PutPlace(std::string& out, const Place& place);
Place ReadPlace(Reader& reader);
void PutSubtree(std::string& out, const Subtree& subtree);
Subtree ReadSubtree(Reader& reader);

// Part of a value's hash. Each change holds the digest of the value that it replaced, so an old
// value is vouched for by the record that leads to it, and not only by its own checksums.
using Digest = std::uint32_t;
inline Digest DigestOf(const Hash& value_hash) { return value_hash.top() >> 32; }

// The views point into the bytes that the record was decoded from.
struct Record {
  enum class Kind : std::uint8_t { kPut, kDelete, kTier, kSplit };

  Kind kind = Kind::kPut;
  std::uint64_t position = 0;
  std::uint64_t size_bytes = 0;
  Links links;

  // A put or a delete.
  Version version{};
  std::optional<Digest> replaced;  // Empty if the key was absent.
  std::string_view key;
  std::string_view value;

  // A tier or a split.
  Place place;
  Subtree before;            // What the tier node was until this version.
  std::string_view outline;  // The buckets that the split made.
  std::string_view image;    // The body of the split bucket until this version.

  bool is_change() const { return kind == Kind::kPut || kind == Kind::kDelete; }
};

// Enough for a whole tier record, and for all of any other but its byte strings.
inline constexpr std::size_t kRecordHeadBytes = 192;

// `bytes` starts at the record and may run past it. If it ends first, the byte strings are left
// empty, and the caller sees from `size_bytes` how much to read.
Result<Record> DecodeRecord(std::string_view bytes, std::uint64_t position);

// Visits each record in order, and returns the root.
Result<Subtree> DecodeFrame(const Frame& frame, const std::function<void(const Record&)>& visit);
inline Result<Subtree> RootIn(const Frame& frame) {
  return DecodeFrame(frame, [](const Record&) {});
}

// Builds one frame. Each Add extends its owner's chain with the new record.
class FrameWriter {
 public:
  // Chains forget records before `horizon`.
  FrameWriter(Version version, std::uint64_t payload_position, std::uint64_t horizon);

  void Reserve(std::size_t bytes) { payload_.reserve(bytes); }
  void AddChange(const Hash& key_hash, std::string_view key, std::optional<std::string_view> value,
                 std::optional<Digest> replaced, std::string& chain);
  void AddTier(const Place& place, const Subtree& before, std::string& chain);
  // Returns the record's position.
  std::uint64_t AddSplit(const Place& place, std::string_view outline, std::string_view image);
  std::string Finish(const Subtree& root) &&;

 private:
  std::uint64_t position() const { return payload_position_ + payload_.size(); }
  void BeginRecord(Record::Kind kind, bool replaces, const Links& links);
  void EndRecord(std::string_view last_field);

  const Version version_;
  const std::uint64_t payload_position_;
  const std::uint64_t horizon_;
  std::string payload_;
  std::size_t record_offset_ = 0;
};

// Tier nodes on one path share their bits, so the depth joins in choosing their levels.
inline std::uint64_t OwnerOf(const Place& tier) { return tier.bits | tier.depth; }

}  // namespace tallyfold::paged
