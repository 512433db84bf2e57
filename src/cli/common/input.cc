#include "cli/common/input.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <filesystem>
#include <streambuf>
#include <system_error>
#include <utility>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {
namespace {

// The standard library's own buffer for standard input takes any failed read for the end.
class DescriptorStream final : private std::streambuf, public std::istream {
 public:
  DescriptorStream(int descriptor, InputObserver observe)
      : std::istream(this), descriptor_(descriptor), observe_(std::move(observe)) {}
  ~DescriptorStream() override { close(descriptor_); }

 private:
  using Traits = std::streambuf::traits_type;

  Traits::int_type underflow() override {
    for (;;) {
      const ssize_t count = ::read(descriptor_, buffer_.data(), buffer_.size());
      if (count > 0) {
        if (observe_) observe_({buffer_.data(), static_cast<std::size_t>(count)});
        setg(buffer_.data(), buffer_.data(), buffer_.data() + count);
        return Traits::to_int_type(buffer_.front());
      }
      if (count == 0) return Traits::eof();
      pollfd readable{.fd = descriptor_, .events = POLLIN};
      if (errno == EAGAIN && poll(&readable, 1, -1) >= 0) continue;
      if (errno == EINTR) continue;
      setstate(badbit);
      return Traits::eof();
    }
  }

  const int descriptor_;
  const InputObserver observe_;
  std::array<char, 64 << 10> buffer_{};
};

}  // namespace

Result<std::unique_ptr<std::istream>> OpenInput(const std::string& path, InputObserver observe) {
  if (std::error_code ignored; std::filesystem::is_directory(path, ignored)) {
    return Error(Code::kInvalid, "{} is a directory, not a file", Quote(path));
  }
  const int descriptor = path == "-" ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                     : open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor >= 0) return std::make_unique<DescriptorStream>(descriptor, std::move(observe));
  return Error(errno == ENOENT ? Code::kNotFound : Code::kIo, "cannot open {}: {}", Quote(path),
               std::generic_category().message(errno));
}

}  // namespace tallyfold
