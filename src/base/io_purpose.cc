#include "base/io_purpose.h"

#include <utility>

namespace tallyfold {
namespace {

// Fibers share it, so whatever switches between them holds a scope across each switch.
thread_local IoPurpose current_purpose = IoPurpose::kOther;

}  // namespace

IoPurpose CurrentIoPurpose() { return current_purpose; }

IoPurposeScope::IoPurposeScope(IoPurpose purpose)
    : outer_(std::exchange(current_purpose, purpose)) {}

IoPurposeScope::~IoPurposeScope() { current_purpose = outer_; }

}  // namespace tallyfold
