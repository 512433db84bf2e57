#include "sealed/file/packed_key.h"

#include "base/text.h"
#include "support/expect.h"

namespace tallyfold::sealed {
namespace {

TEST(PackedKeyTest, AnyByteAtAnyPlaceOfAnyLengthComesBack) {
  const std::string digits = "0123456789abcdeffedcba98765432100f1e2d3c4b5a69788";
  for (std::size_t length = 1; length <= digits.size(); ++length) {
    for (std::size_t place = 0; place < length; ++place) {
      for (int byte = 0; byte < 256; ++byte) {
        std::string key = digits.substr(0, length);
        key[place] = static_cast<char>(byte);
        ByteSink packed;
        PackKey(key, packed, packed);
        Reader reader(packed.view());
        const PackedKey read = PackedKey::Read(reader, reader);
        const std::size_t run = length - (key.find_last_not_of("0123456789abcdef") + 1);
        ASSERT_EQ(read.digits.size(), run < 16 ? 0 : run / 2) << Quote(key);
        ByteSink plain;
        ASSERT_EQ(read.AppendTo(plain), key);
      }
    }
  }
}

}  // namespace
}  // namespace tallyfold::sealed
