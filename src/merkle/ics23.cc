// The few protobuf fields are written directly, so that the engine does not link protobuf.
//
//   CommitmentProof    1 exist: ExistenceProof, or 2 nonexist: NonExistenceProof
//   NonExistenceProof  1 key, 2 left: ExistenceProof, 3 right: ExistenceProof
//   ExistenceProof     1 key, 2 value, 3 leaf: LeafOp, 4 path: InnerOp, repeated from the leaf up
//   InnerOp            1 hash, 2 prefix, 3 suffix

#include "merkle/ics23.h"

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "merkle/absence.h"
#include "merkle/sparse_tree.h"
#include "merkle/verify.h"

namespace tallyfold {
namespace {

using namespace std::string_view_literals;

// SHA-256 as hash, prehash_key and prehash_value, no length prefix, and the prefix 0x00.
constexpr std::string_view kLeafOp = "\x08\x01\x10\x01\x18\x01\x2a\x01\x00"sv;
// The same with no prehashing, for a key and a value that are already hashes.
constexpr std::string_view kHashedLeafOp = "\x08\x01\x2a\x01\x00"sv;

// An InnerOp up to its sibling, which is always its last 32 bytes: SHA-256, then either a prefix
// of 0x01 and the sibling, or a prefix of 0x01 and the sibling as suffix.
constexpr std::string_view kBeforeLeftSibling = "\x08\x01\x12\x21\x01"sv;
constexpr std::string_view kBeforeRightSibling = "\x08\x01\x12\x01\x01\x1a\x20"sv;

// The tag of a length-delimited field.
constexpr std::uint8_t Tag(int field) { return static_cast<std::uint8_t>(field << 3 | 2); }

// Protobuf leaves an empty field out.
void PutField(std::string& out, int field, std::string_view bytes) {
  if (bytes.empty()) return;
  PutByte(out, Tag(field));
  PutBytes(out, bytes);
}

std::string EncodeExistence(const LeafProof& leaf, std::string_view leaf_op, const Hash& path) {
  std::string out;
  out.reserve(leaf.key.size() + leaf.value.size() + 48 * (leaf.siblings.size() + 1));
  PutField(out, 1, leaf.key);
  PutField(out, 2, leaf.value);
  PutField(out, 3, leaf_op);
  for (std::size_t depth = leaf.siblings.size(); depth-- > 0;) {
    // A path that is too long is encoded all the same, and no verifier accepts it.
    const bool on_right = depth < kMaxTreeDepth && path.Bit(depth);
    const std::string_view before = on_right ? kBeforeLeftSibling : kBeforeRightSibling;
    PutByte(out, Tag(4));
    PutVarint(out, before.size() + sizeof(Hash));
    out.append(before);
    PutHash(out, leaf.siblings[depth]);
  }
  return out;
}

std::string EncodeExistence(const std::optional<LeafProof>& leaf) {
  return leaf ? EncodeExistence(*leaf, kLeafOp, Sha256(leaf->key)) : "";
}

std::string EncodeHashed(const std::optional<HashedLeaf>& leaf) {
  if (!leaf) return {};
  return EncodeExistence({.key = std::string(leaf->key_hash.view()),
                          .value = std::string(leaf->value_hash.view()),
                          .siblings = {leaf->siblings.begin(), leaf->siblings.end()}},
                         kHashedLeafOp, leaf->key_hash);
}

std::string EncodeAbsence(std::string_view key, std::string_view left, std::string_view right) {
  std::string absence;
  PutField(absence, 1, key);
  PutField(absence, 2, left);
  PutField(absence, 3, right);
  std::string out;
  PutField(out, 2, absence);
  return out;
}

// Reads the field if it comes next. Otherwise it was left out, and is empty.
std::string_view ReadField(Reader& reader, int field) {
  if (!reader.rest().starts_with(static_cast<char>(Tag(field)))) return {};
  reader.ReadByte();
  return reader.ReadBytes();
}

// Picks out the key, value and siblings. The caller checks all else by encoding them again.
std::optional<LeafProof> PickExistence(std::string_view bytes) {
  if (bytes.empty()) return std::nullopt;
  Reader reader(bytes);
  LeafProof leaf;
  leaf.key = ReadField(reader, 1);
  leaf.value = ReadField(reader, 2);
  ReadField(reader, 3);
  while (leaf.siblings.size() < kMaxTreeDepth) {
    const std::string_view step = ReadField(reader, 4);
    if (step.size() < sizeof(Hash)) break;
    leaf.siblings.push_back(Reader(step.substr(step.size() - sizeof(Hash))).ReadHash());
  }
  std::ranges::reverse(leaf.siblings);
  return leaf;
}

StateProof PickLeaves(std::string_view bytes) {
  Reader reader(bytes);
  StateProof proof;
  proof.leaf = PickExistence(ReadField(reader, 1));
  if (!proof.leaf) {
    Reader absence(ReadField(reader, 2));
    ReadField(absence, 1);
    proof.left = PickExistence(ReadField(absence, 2));
    proof.right = PickExistence(ReadField(absence, 3));
  }
  return proof;
}

// Takes a picked key and value for hashes. If they are none, they will not encode as they came.
std::optional<HashedLeaf> AsHashes(const std::optional<LeafProof>& leaf) {
  if (!leaf) return std::nullopt;
  return HashedLeaf{Reader(leaf->key).ReadHash(), Reader(leaf->value).ReadHash(), leaf->siblings};
}

}  // namespace

std::string EncodeIcs23(std::string_view key, const StateProof& proof) {
  if (!proof.leaf)
    return EncodeAbsence(key, EncodeExistence(proof.left), EncodeExistence(proof.right));
  std::string out;
  PutField(out, 1, EncodeExistence(proof.leaf));
  return out;
}

std::string EncodeIcs23HidingNeighbours(std::string_view key, const StateProof& proof) {
  if (proof.leaf) return EncodeIcs23(key, proof);
  return EncodeAbsence(Sha256(key).view(), EncodeHashed(Hashed(proof.left)),
                       EncodeHashed(Hashed(proof.right)));
}

Result<StateProof> DecodeIcs23(std::string_view key, std::string_view bytes) {
  StateProof proof = PickLeaves(bytes);
  if (EncodeIcs23(key, proof) != bytes) {
    return Error(Code::kCorrupt, "not an ICS-23 proof of this key under SmtSpec");
  }
  return proof;
}

Result<Value> VerifyIcs23(const Hash& root, std::string_view key, std::string_view bytes) {
  const Result<StateProof> proof = DecodeIcs23(key, bytes);
  if (proof.ok()) return VerifyStateProof(root, key, *proof);
  const StateProof picked = PickLeaves(bytes);
  const Hash key_hash = Sha256(key);
  const std::optional<HashedLeaf> left = AsHashes(picked.left);
  const std::optional<HashedLeaf> right = AsHashes(picked.right);
  if (EncodeAbsence(key_hash.view(), EncodeHashed(left), EncodeHashed(right)) != bytes) {
    return proof.status();
  }
  TF_TRY(VerifyAbsence(root, key_hash, left, right));
  return Value();
}

}  // namespace tallyfold
