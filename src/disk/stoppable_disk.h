#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "disk/forwarding_disk.h"

namespace tallyfold {

// Ends long reading from outside: once `should_stop` is true, every read fails with kCancelled.
// Any thread may call it, and so `should_stop` too.
class StoppableDisk final : public ForwardingDisk {
 public:
  StoppableDisk(Disk& below, std::function<bool()> should_stop)
      : ForwardingDisk(below), should_stop_(std::move(should_stop)) {}

  // kCancelled once it should stop.
  Status Check() const;

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override;
  Status ReadMany(std::span<ReadRequest> requests) override;

 private:
  const std::function<bool()> should_stop_;
};

}  // namespace tallyfold
