#include "base/io_purpose.h"

#include <algorithm>
#include <utility>

namespace tallyfold {
namespace {

// Fibers share these, so whatever switches between them holds a scope across each switch.
thread_local IoPurpose current_purpose = IoPurpose::kOther;
thread_local const IoBacklog* current_backlog = nullptr;

}  // namespace

void IoBacklog::Set(double amount, double usual, double much) {
  level_ = std::clamp((amount - usual) / (much - usual), 0.0, 1.0);
}

IoPurpose CurrentIoPurpose() { return current_purpose; }

const IoBacklog* CurrentIoBacklog() { return current_backlog; }

IoPurposeScope::IoPurposeScope(IoPurpose purpose, const IoBacklog* backlog)
    : outer_(std::exchange(current_purpose, purpose)),
      outer_backlog_(std::exchange(current_backlog, backlog)) {}

IoPurposeScope::~IoPurposeScope() {
  current_purpose = outer_;
  current_backlog = outer_backlog_;
}

}  // namespace tallyfold
