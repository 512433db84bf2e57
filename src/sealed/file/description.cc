#include "sealed/file/description.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "base/text.h"
#include "disk/files.h"

namespace tallyfold::sealed {

void PutIdentity(std::string& out, const Identity& identity) {
  PutFixed64(out, identity.high);
  PutFixed64(out, identity.low);
}

Identity ReadIdentity(Reader& reader) { return {reader.ReadFixed64(), reader.ReadFixed64()}; }

std::string NameOf(const Identity& identity) {
  return fmt::format("{:016x}{:016x}.sealed", identity.high, identity.low);
}

std::optional<Identity> IdentityOf(std::string_view name) {
  const Result<std::string> bytes = FromHex(name.substr(0, 2 * sizeof(Identity)));
  if (!bytes.ok()) return std::nullopt;
  Reader reader(*bytes);
  const Identity identity = ReadIdentity(reader);
  if (NameOf(identity) != WithoutDraftSuffix(name)) return std::nullopt;
  return identity;
}

bool Description::Extend(const Description& next) {
  if (next.kind != kind || next.ledger != ledger || next.shard != shard ||
      next.first != Next(last) || next.parent_header != last_header) {
    return false;
  }
  last = next.last;
  last_header = next.last_header;
  end_leaf = next.end_leaf;
  largest_transaction_bytes = std::max(largest_transaction_bytes, next.largest_transaction_bytes);
  largest_version_bytes = std::max(largest_version_bytes, next.largest_version_bytes);
  return true;
}

bool Description::IsValid() const {
  const bool is_of_shard =
      kind == Kind::kTable || kind == Kind::kMarks || (kind == Kind::kSnapshot && first == last);
  const bool placed =
      (kind == Kind::kRecords && shard == 0) || (is_of_shard && shard < kShardCount);
  return placed && (Version{0} < first || kind == Kind::kSnapshot) && first <= last &&
         Number(last) < std::numeric_limits<std::uint64_t>::max();
}

void PutDescription(std::string& out, const Description& description) {
  PutByte(out, static_cast<std::uint8_t>(description.kind));
  PutByte(out, description.shard);
  PutHash(out, description.ledger);
  PutFixed64(out, Number(description.first));
  PutFixed64(out, Number(description.last));
  PutHash(out, description.last_header);
  PutHash(out, description.parent_header);
  PutFixed64(out, description.first_leaf);
  PutFixed64(out, description.end_leaf);
  PutFixed64(out, description.largest_transaction_bytes);
  PutFixed64(out, description.largest_version_bytes);
}

Description ReadDescription(Reader& reader) {
  const Description description{.kind = Kind{reader.ReadByte()},
                                .shard = reader.ReadByte(),
                                .ledger = reader.ReadHash(),
                                .first = Version{reader.ReadFixed64()},
                                .last = Version{reader.ReadFixed64()},
                                .last_header = reader.ReadHash(),
                                .parent_header = reader.ReadHash(),
                                .first_leaf = reader.ReadFixed64(),
                                .end_leaf = reader.ReadFixed64(),
                                .largest_transaction_bytes = reader.ReadFixed64(),
                                .largest_version_bytes = reader.ReadFixed64()};
  if (!description.IsValid()) reader.Fail();
  return description;
}

}  // namespace tallyfold::sealed
