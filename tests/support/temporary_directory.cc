#include "support/temporary_directory.h"

#include <cstdlib>
#include <filesystem>

#include "base/check.h"

namespace tallyfold {

TemporaryDirectory::TemporaryDirectory()
    : path_(std::filesystem::temp_directory_path() / "tallyfold-test-XXXXXX") {
  TF_CHECK(mkdtemp(path_.data()) != nullptr);
}

TemporaryDirectory::~TemporaryDirectory() { std::filesystem::remove_all(path_); }

}  // namespace tallyfold
