#pragma once

// Charges a simulated node for the processor time of its blocks. A write to the store of
// transactions takes a time for each byte, so a larger block takes longer and a node has a highest
// rate. Nothing is charged for messages, or for serving peers.

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "disk/forwarding_disk.h"
#include "disk/forwarding_file.h"
#include "tallyfold/runtime.h"

namespace tallyfold::sim {

struct WorkCost {
  Duration per_write{};
  Duration per_byte{};
};

// Any thread may call it.
class CostlyDisk final : public ForwardingDisk {
 public:
  // Each write takes between none and twice this.
  CostlyDisk(Disk& below, Runtime& runtime, WorkCost cost)
      : ForwardingDisk(below), runtime_(runtime), cost_(cost) {}

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    TF_ASSIGN(std::unique_ptr<File> file, below().Open(path, mode));
    if (path.find("/transactions") == std::string::npos) return file;
    return std::make_unique<CostlyFile>(std::move(file), *this);
  }
  Status ReadMany(std::span<ReadRequest> requests) override {
    std::vector<ReadRequest> passed(requests.begin(), requests.end());
    for (ReadRequest& request : passed) {
      if (const auto* file = dynamic_cast<CostlyFile*>(request.file)) request.file = &file->below();
    }
    Status first = below().ReadMany(passed);
    for (std::size_t i = 0; i < passed.size(); ++i) requests[i].status = passed[i].status;
    return first;
  }

 private:
  class CostlyFile final : public ForwardingFile {
   public:
    CostlyFile(std::unique_ptr<File> below, const CostlyDisk& disk)
        : ForwardingFile(std::move(below)), disk_(disk) {}

    Status Write(std::uint64_t offset, std::span<const char> bytes) override {
      const auto percent = static_cast<std::int64_t>(disk_.runtime_.Random() % 201);
      disk_.runtime_.Sleep((disk_.cost_.per_write + disk_.cost_.per_byte * std::ssize(bytes)) *
                           percent / 100);
      return below().Write(offset, bytes);
    }

   private:
    const CostlyDisk& disk_;
  };

  Runtime& runtime_;
  const WorkCost cost_;
};

}  // namespace tallyfold::sim
