#pragma once

// A submission as the API carries it, and the three ways in which it ends for its sender.

#include <variant>

#include "replica/replica.h"
#include "rpc/client/client.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

RequestId NewRequestId();

// Whether the number is still free, so that another copy of the transaction can run.
bool LeftItsNumber(const v1::Receipt& receipt);

void ToMessage(const Acknowledgement& acknowledgement, v1::SubmitReply& out);

// A quorum holds the transactions, and the reply says how each ended.
struct Ran {
  v1::SubmitReply reply;
};
// No node says that it ordered the request. That proves nothing, since one that holds it can pass
// it on later.
struct Refused {
  Status cause;
};
// Some attempt may have been ordered, whatever any later one was told. Only sending the same
// request again can settle it.
struct InDoubt {
  Status cause;
};
using Ending = std::variant<Ran, Refused, InDoubt>;

// The request is safe to repeat. A reply counts only once it has a receipt for each transaction,
// and has passed `check`.
Ending Submit(Client& client, const v1::SubmitRequest& request,
              const Client::Check<v1::SubmitReply>& check = {});

// The reply, or an error: a refusal has the nodes' own code, and doubt is kUnavailable.
Result<v1::SubmitReply> ReplyOf(Ending ending);

}  // namespace tallyfold
