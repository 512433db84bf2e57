#include <sstream>

#include "base/check.h"
#include "execute.h"
#include "settlement/block.h"
#include "settlement/block_file.h"

using namespace tallyfold;

// Whatever the reader accepts must be a legal block, and must execute.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::istringstream input(std::string(reinterpret_cast<const char*>(data), size));
  BlockFileReader reader(input);
  for (auto block = reader.Next(); block.ok() && block->has_value(); block = reader.Next()) {
    TF_CHECK(CheckBlock(**block).ok());
    ExecuteUnderAllRules(MakeBlock(Version{1}, {}, **block));
  }
  return 0;
}
