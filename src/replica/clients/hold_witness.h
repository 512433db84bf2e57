#pragma once

#include "replica/context.h"

namespace tallyfold::replica {

// Answers a stub's inquiries about holds (orderer/hold_inquiry.h). Runs on the replica's loop. A
// thread of its own, started when first needed, reads the stores.
class HoldWitness {
 public:
  explicit HoldWitness(Context& context) : context_(context), reader_(context.runtime) {}
  void Stop() { reader_.Stop(); }

  // It says nothing if a read fails, and the stub asks again.
  void OnQuestion(NodeId stub, const wire::JudgeHolds& question, const Engine& engine);

 private:
  Context& context_;
  bool started_ = false;
  EventLoop reader_;
};

}  // namespace tallyfold::replica
