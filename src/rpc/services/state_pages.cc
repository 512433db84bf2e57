#include "rpc/services/state_pages.h"

#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "merkle/sha256.h"
#include "merkle/verify.h"
#include "rpc/messages.h"
#include "rpc/services/caller.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

// Of keys and values. A page of one entry may be larger.
constexpr std::size_t kStatePageBytes = 256 << 10;
// What an entry takes in a chunk and in a reply, beside its key and value.
constexpr std::size_t kStateEntryOverheadBytes = 224;

Result<Hash> ReadWholeHash(std::string_view bytes) {
  Reader reader(bytes);
  const Hash hash = reader.ReadHash();
  TF_TRY(reader.Finish("a hash"));
  return hash;
}

// The nearest subtree to the right of a prefix, at its largest.
std::optional<Prefix> RightOf(const Prefix& prefix) {
  for (std::size_t length = prefix.length; length-- > 0;) {
    if (!prefix.bits.Bit(length)) return Prefix::Of(prefix.bits, length).Child(/*right=*/true);
  }
  return std::nullopt;
}

std::size_t BytesOf(const EntryList& entries) {
  return entries.keys.bytes().size() + entries.values.bytes().size();
}

void ToMessage(const Chunk& chunk, v1::GetStatePageReply& reply) {
  reply.mutable_prefix()->assign(chunk.prefix.bits.view());
  reply.set_prefix_bits(chunk.prefix.length);
  for (std::size_t index = 0; index < chunk.entries.size(); ++index) {
    v1::GetStatePageReply::StateEntry& entry = *reply.add_entries();
    entry.mutable_key()->assign(chunk.entries.keys[index]);
    entry.mutable_value()->assign(chunk.entries.values[index]);
  }
  tallyfold::ToMessage(chunk.siblings, *reply.mutable_siblings());
  if (chunk.outside_leaf) {
    reply.mutable_outside_leaf()->mutable_key_hash()->assign(chunk.outside_leaf->key_hash.view());
    reply.mutable_outside_leaf()->mutable_value_hash()->assign(
        chunk.outside_leaf->value_hash.view());
  }
  const std::optional<Prefix> right = RightOf(chunk.prefix);
  if (!right) return;
  // Hashes are spread evenly, so the next page suits the same length, or after a sparse one less.
  const bool widen = BytesOf(chunk.entries) < kStatePageBytes / 4;
  v1::GetStatePageRequest& next = *reply.mutable_next();
  next.set_version(reply.version());
  next.mutable_from()->assign(right->bits.view());
  next.set_prefix_bits(std::max<int>(right->length, chunk.prefix.length - (widen ? 1 : 0)));
}

Result<Chunk> ChunkOf(const v1::GetStatePageReply& reply) {
  if (reply.prefix_bits() > kMaxTreeDepth) return Error(Code::kCorrupt, "a prefix is too long");
  Chunk chunk{.prefix = {.length = static_cast<std::uint16_t>(reply.prefix_bits())}};
  TF_ASSIGN(chunk.prefix.bits, ReadWholeHash(reply.prefix()));
  for (const auto& entry : reply.entries()) {
    chunk.entries.Add(Sha256(entry.key()), entry.key(), entry.value());
  }
  TF_ASSIGN(chunk.siblings, FromMessage(reply.siblings()));
  if (reply.has_outside_leaf()) {
    Chunk::OutsideLeaf& leaf = chunk.outside_leaf.emplace();
    TF_ASSIGN(leaf.key_hash, ReadWholeHash(reply.outside_leaf().key_hash()));
    TF_ASSIGN(leaf.value_hash, ReadWholeHash(reply.outside_leaf().value_hash()));
  }
  return chunk;
}

}  // namespace

Status AnswerStatePage(const Snapshot& snapshot, const v1::GetStatePageRequest& request,
                       ReadRoom::Claim& claim, v1::GetStatePageReply& reply) {
  const Result<Hash> from = request.from().empty() ? Hash{} : ReadWholeHash(request.from());
  if (!from.ok() || request.prefix_bits() > kMaxTreeDepth) {
    return Error(Code::kInvalid, "from is a hash of 32 bytes, and prefix_bits is {} at most",
                 kMaxTreeDepth);
  }
  // A prefix of the full length holds one entry at most, which always fits.
  for (std::size_t length = request.prefix_bits(); reply.prefix().empty(); ++length) {
    TF_TRY(CheckCaller(claim.call()));
    TF_TRY(claim.Look(1, [&]() -> Status {
      TF_ASSIGN(const std::optional<Chunk> chunk,
                snapshot.Export(Prefix::Of(*from, length), kStatePageBytes));
      if (!chunk) return {};
      // Not every caller checks, and an old version's bytes have been compared with no root yet.
      TF_TRY(VerifyChunk(snapshot.header().state_root, *chunk).status());
      TF_TRY(claim.Add(2 * BytesOf(chunk->entries) +
                       chunk->entries.size() * kStateEntryOverheadBytes));
      ToMessage(*chunk, reply);
      return {};
    }));
  }
  return {};
}

void MarkOrphans(const OrphanHolds& orphans, v1::GetStatePageReply& reply) {
  for (int index = 0; index < reply.entries_size(); ++index) {
    const std::string_view key = reply.entries(index).key();
    if (key.starts_with(kHoldPrefix) && orphans.MayInclude(key)) reply.add_orphans(index);
  }
}

Result<StatePage> CheckStatePage(const Hash& state_root, const Hash& from,
                                 const v1::GetStatePageReply& reply) {
  TF_ASSIGN(Chunk chunk, ChunkOf(reply));
  TF_TRY(VerifyChunk(state_root, chunk).status());
  if (!chunk.prefix.Contains(from)) {
    return Error(Code::kCorrupt, "the page is of another part of the state");
  }
  StatePage page{std::move(chunk.entries)};
  if (const std::optional<Prefix> right = RightOf(chunk.prefix)) page.next = right->bits;
  page.orphans.insert(reply.orphans().begin(), reply.orphans().end());
  return page;
}

}  // namespace tallyfold
