#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

namespace tallyfold {

// Why an operation failed. The numbers are stable: they are the program's exit codes.
enum class Code : std::uint8_t {
  kOk = 0,
  kInternal = 1,
  kInvalid = 2,          // Malformed or oversized input, or a bad option.
  kNotFound = 3,         // No such file, transaction or node. An absent key is not an error.
  kNotYetCommitted = 4,  // The version is above the commit point.
  kPruned = 5,           // The version is below the history floor.
  kNotReady = 6,         // Starting, recovering or syncing. Worth retrying.
  kHalted = 7,
  kDiskFull = 8,
  kIo = 9,
  kCorrupt = 10,      // Stored or received bytes fail their checks.
  kMismatch = 11,     // Whole data that belongs to another ledger, store or history.
  kNewerFormat = 12,  // Written by a later release.
  kLocked = 13,       // Another process holds the directory.
  kUnavailable = 14,  // A peer or a quorum did not answer in time.
  kOverloaded = 15,   // A queue is full, or descriptors or memory are short. Worth retrying.
  kCancelled = 16,
  kDenied = 17,
  kExists = 18,
};

// A stable lower-case name, such as "not_yet_committed".
std::string_view CodeName(Code code);

// Where in the stored data an error was met. What is not known is empty.
struct Location {
  std::string store;
  std::string file;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;  // Zero stands for the whole file.
  friend bool operator==(const Location&, const Location&) = default;
};

// Success, or a cause with a message that says what was being done and where.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Code code, std::string message) : code_(code), message_(std::move(message)) {}

  bool ok() const { return code_ == Code::kOk; }
  Code code() const { return code_; }
  const std::string& message() const { return message_; }

  // Code branches on this and on the cause, never on the message.
  Location location() const;

  // The same error, with those parts of `location` that it did not know. Success stays success.
  Status At(Location location) const;
  // The same error with "context: " before its message. Success stays success.
  Status During(std::string_view context) const;
  std::string ToString() const;

 private:
  Code code_ = Code::kOk;
  std::string message_;
  std::shared_ptr<const Location> location_;
};

// Reports a bug in the caller or in this library, and aborts. Bad bytes never come here.
[[noreturn]] void CheckFailed(const char* file, int line, std::string_view what);

// A value, or the error that prevented it. Using the value of a failed result is a bug.
template <typename T>
class [[nodiscard]] Result {
 public:
  template <typename U = T>
    requires(std::is_convertible_v<U &&, T> && !std::is_same_v<std::decay_t<U>, Status> &&
             !std::is_same_v<std::decay_t<U>, Result>)
  Result(U&& value) : value_(std::in_place, std::forward<U>(value)) {}

  Result(Status error) : status_(std::move(error)) {
    if (status_.ok()) CheckFailed(__FILE__, __LINE__, "a result needs a value or an error");
  }

  bool ok() const { return value_.has_value(); }
  const Status& status() const { return status_; }

  T& operator*() & { return *Checked(*this); }
  const T& operator*() const& { return *Checked(*this); }
  T&& operator*() && { return std::move(*Checked(*this)); }
  T* operator->() { return Checked(*this); }
  const T* operator->() const { return Checked(*this); }

 private:
  template <typename Self>
  static auto* Checked(Self& self) {
    if (!self.value_.has_value()) CheckFailed(__FILE__, __LINE__, self.status_.ToString());
    return &*self.value_;
  }

  Status status_;
  std::optional<T> value_;
};

}  // namespace tallyfold
