// Sizes and times of the ways to pack a bucket, on several kinds of keys and values.

#include <fmt/format.h>
#include <lz4.h>
#include <zstd.h>

#include <chrono>
#include <functional>
#include <memory>
#include <random>

#include "base/check.h"
#include "base/coding.h"
#include "stores/paged/format/chain.h"
#include "stores/paged/format/entry.h"
#include "stores/paged/format/packing.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kBuckets = 4000;
constexpr int kRoomBytes = 8192;

using Random = std::mt19937_64;

struct Shape {
  std::string_view name;
  double changed_share;  // Of the keys, which then have a history.
  std::function<std::string(Random&)> key;
  std::function<std::uint64_t(Random&, bool changed)> balance;
};

struct Codec {
  std::string name;
  std::function<std::string(std::string_view)> pack;
  std::function<std::string(std::string_view, std::size_t plain_bytes)> unpack;
};

std::string BodyOf(const Shape& shape, Random& random) {
  std::string body;
  for (std::size_t left = 38 + random() % 20; left > 0; --left) {
    const bool changed = std::bernoulli_distribution(shape.changed_share)(random);
    std::string chain;
    if (changed) ExtendChain(chain, 1 + random() % (1 << 30), random() % 2, 0);
    std::string value;
    PutFixed64(value, shape.balance(random, changed));
    PutEntry(body, chain, {}, "a/" + shape.key(random), value, {});
  }
  return body;
}

void Time(const Codec& codec, const std::vector<std::string>& bodies) {
  using Clock = std::chrono::steady_clock;
  std::vector<std::string> packed;
  packed.reserve(bodies.size());
  const Clock::time_point start = Clock::now();
  for (const std::string& body : bodies) packed.push_back(codec.pack(body));
  const Clock::time_point middle = Clock::now();
  std::size_t plain_bytes = 0;
  std::size_t packed_bytes = 0;
  for (std::size_t i = 0; i < bodies.size(); ++i) {
    TF_CHECK(codec.unpack(packed[i], bodies[i].size()) == bodies[i]);
    plain_bytes += bodies[i].size();
    packed_bytes += packed[i].size();
  }
  const auto each = [&](std::chrono::duration<double, std::micro> all) {
    return all.count() / bodies.size();
  };
  fmt::print("  {:<8} {:>5} B to {:>5} B, pack {:.1f} us, unpack {:.1f} us\n", codec.name,
             plain_bytes / bodies.size(), packed_bytes / bodies.size(), each(middle - start),
             each(Clock::now() - middle));
}

Codec Zstd(int level) {
  const std::shared_ptr<ZSTD_CCtx> packing(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const std::shared_ptr<ZSTD_DCtx> unpacking(ZSTD_createDCtx(), ZSTD_freeDCtx);
  return {fmt::format("zstd {}", level),
          [=](std::string_view body) {
            std::array<char, kRoomBytes> out;
            return std::string(out.data(), ZSTD_compressCCtx(packing.get(), out.data(), out.size(),
                                                             body.data(), body.size(), level));
          },
          [=](std::string_view packed, std::size_t size) {
            std::string body(size, '\0');
            ZSTD_decompressDCtx(unpacking.get(), body.data(), size, packed.data(), packed.size());
            return body;
          }};
}

Codec Lz4() {
  return {"lz4",
          [](std::string_view body) {
            std::array<char, kRoomBytes> out;
            return std::string(out.data(),
                               LZ4_compress_default(body.data(), out.data(),
                                                    static_cast<int>(body.size()), kRoomBytes));
          },
          [](std::string_view packed, std::size_t size) {
            std::string body(size, '\0');
            LZ4_decompress_safe(packed.data(), body.data(), static_cast<int>(packed.size()),
                                static_cast<int>(size));
            return body;
          }};
}

void Run() {
  const auto numbered = [](Random& random) {
    return fmt::format("n{:010}", random() % 100'000'000);
  };
  const auto hex = [](Random& random) { return fmt::format("{:016x}{:016x}", random(), random()); };
  const auto words = [](Random& random) {
    std::string name(5 + random() % 16, '\0');
    for (char& letter : name) letter = static_cast<char>('a' + random() % 26);
    return name;
  };
  const auto near_opening = [](Random& random, bool changed) -> std::uint64_t {
    return 1'000'000'000'000 + (changed ? random() % 400 - 200 : 0);
  };
  const auto scattered = [](Random& random, bool) { return random() >> (32 + random() % 20); };
  const std::vector<Shape> shapes = {
      {"the benchmark's accounts, a tenth changed", 0.1, numbered, near_opening},
      {"the benchmark's accounts, all changed", 1, numbered, near_opening},
      {"numbered names, scattered balances, half changed", 0.5, numbered, scattered},
      {"32 hex digits, scattered balances, half changed", 0.5, hex, scattered},
      {"5 to 20 letters, scattered balances, half changed", 0.5, words, scattered}};
  const std::vector<Codec> codecs = {
      {"columns", PackBody,
       [](std::string_view packed, std::size_t size) { return *UnpackBody(packed, size); }},
      Zstd(1),
      Zstd(-1),
      Lz4()};

  Random random(1);
  for (const Shape& shape : shapes) {
    std::vector<std::string> bodies(kBuckets);
    for (std::string& body : bodies) body = BodyOf(shape, random);
    fmt::print("{}\n", shape.name);
    for (const Codec& codec : codecs) Time(codec, bodies);
  }
}

}  // namespace
}  // namespace tallyfold::paged

int main() { tallyfold::paged::Run(); }
