#include "protocol/block_check.h"

#include <algorithm>

#include "base/check.h"
#include "settlement/block.h"
#include "settlement/transaction.h"

namespace tallyfold {

Status BlockFindings::Judge(std::optional<std::uint64_t> clock_ms) const {
  TF_TRY(fault);
  const std::uint64_t lead_ms =
      latest_tick_ms - std::min(latest_tick_ms, clock_ms.value_or(UINT64_MAX));
  if (lead_ms <= kMostTickLeadMs) return {};
  return Error(Code::kInvalid, "its time is {} s ahead of this node's clock", lead_ms / 1000);
}

BlockFindings ExamineBlock(const ByteList& transactions, const BlockLimit& limit) {
  BlockFindings found;
  const auto note = [&](const Status& fault, std::size_t index) {
    if (!fault.ok() && found.fault.ok())
      found.fault = fault.During(fmt::format("transaction {}", index + 1));
  };
  // A stub puts a tick before a submission that may be at the limits by itself.
  const std::size_t free_ticks = !transactions.empty() && IsTick(transactions[0]) ? 1 : 0;
  std::uint64_t free_cost_bytes = 0;
  std::size_t total_bytes = 0;
  CostMeter meter;
  for (std::size_t i = 0; i < transactions.size(); ++i) {
    const Result<Transaction> transaction = DecodeTransaction(transactions[i]);
    if (!transaction.ok()) {
      found.decodes = false;
      note(transaction.status(), i);
      return found;
    }
    meter.Add(*transaction);
    if (i < free_ticks) free_cost_bytes = meter.total().memory_bytes;
    if (const Result<std::size_t> bytes = CheckTransaction(*transaction); bytes.ok()) {
      total_bytes += *bytes;
    } else {
      note(bytes.status(), i);
    }
    if (!NeedsRules(*transaction)) continue;
    note(CheckNetworkAssets(*transaction), i);
    if (const auto* const tick = std::get_if<Tick>(&transaction->operation))
      found.latest_tick_ms = std::max(found.latest_tick_ms, tick->time);
  }
  found.cost = meter.total();
  if (found.fault.ok()) found.fault = CheckBlockSize(transactions.size() - free_ticks, total_bytes);
  if (found.fault.ok())
    found.fault = limit.Check({found.cost.keys, found.cost.memory_bytes - free_cost_bytes});
  return found;
}

}  // namespace tallyfold
