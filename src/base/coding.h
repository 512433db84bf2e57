#pragma once

// The byte coding of everything stored, hashed or sent between nodes. It is canonical: each value
// has one encoding, and the reader refuses any other. Fixed-width numbers are big-endian, varints
// are LEB128, and a byte string is its length as a varint and then its bytes.

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

inline void PutByte(std::string& out, std::uint8_t value) {
  out.push_back(static_cast<char>(value));
}

inline void PutFixed32(std::string& out, std::uint32_t value) {
  value = __builtin_bswap32(value);
  out.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

inline void PutFixed64(std::string& out, std::uint64_t value) {
  value = __builtin_bswap64(value);
  out.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

inline void PutVarint(std::string& out, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) PutByte(out, static_cast<std::uint8_t>(value | 0x80));
  PutByte(out, static_cast<std::uint8_t>(value));
}

inline void PutBytes(std::string& out, std::string_view bytes) {
  PutVarint(out, bytes.size());
  out.append(bytes);
}

inline void PutHash(std::string& out, const Hash& hash) { out.append(hash.view()); }

// The count, then each item's length.
void PutLengths(std::string& out, const ByteList& list);
// The lengths, then the items end to end.
void PutByteList(std::string& out, const ByteList& list);

// Reads untrusted bytes. The first malformed or short field latches a failure, after which every
// read gives zero or nothing, so a decoder reads straight through and checks once at the end.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  bool ok() const { return ok_; }
  bool done() const { return rest_.empty(); }
  std::string_view rest() const { return rest_; }
  void Fail() {
    ok_ = false;
    rest_ = {};
  }
  // kCorrupt, naming `what`, unless every read succeeded and no byte is left.
  Status Finish(std::string_view what) const;

  std::string_view ReadRaw(std::uint64_t length) {
    if (length > rest_.size()) {
      Fail();
      return {};
    }
    const std::string_view bytes = rest_.substr(0, length);
    rest_.remove_prefix(length);
    return bytes;
  }

  std::uint8_t ReadByte() { return ReadPlain<std::uint8_t>(); }
  std::uint32_t ReadFixed32() { return __builtin_bswap32(ReadPlain<std::uint32_t>()); }
  std::uint64_t ReadFixed64() { return __builtin_bswap64(ReadPlain<std::uint64_t>()); }
  Hash ReadHash() { return {ReadPlain<decltype(Hash::bytes)>()}; }
  std::string_view ReadBytes() { return ReadRaw(ReadVarint()); }

  bool ReadBool() {
    const std::uint8_t byte = ReadByte();
    if (byte > 1) Fail();
    return byte == 1;
  }

  std::uint64_t ReadVarint() {
    const std::uint8_t first = ReadByte();
    return first < 0x80 ? first : ReadLongVarint(first);
  }

  // A count of items that take at least `item_bytes` each. It cannot claim more than the bytes
  // that are left, so it is safe to allocate for.
  std::size_t ReadCount(std::size_t item_bytes = 1) {
    const std::uint64_t count = ReadVarint();
    if (count <= rest_.size() / item_bytes) return count;
    Fail();
    return 0;
  }

  ByteList ReadByteList();

 private:
  template <typename T>
  T ReadPlain() {
    T value{};
    const std::string_view bytes = ReadRaw(sizeof(T));
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), bytes.size());
    return value;
  }

  std::uint64_t ReadLongVarint(std::uint8_t first);

  std::string_view rest_;
  bool ok_ = true;
};

}  // namespace tallyfold
