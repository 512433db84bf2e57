package tallyfold

// Neither call proves anything, so both give only errors. A read or the stream shows what they did.

import (
	"context"

	"tallyfold.example/clients/go/api"
)

// AwaitTime waits for ledger time to pass a moment, in milliseconds since 1970, and has an idle ledger
// tick for that.
func (c *Client) AwaitTime(ctx context.Context, moment uint64) error {
	return c.ask(ctx, func(ctx context.Context, n *node) error {
		return n.call(ctx, "FindVersion", &api.FindVersionRequest{Time: moment, Wait: true}, new(api.FindVersionReply))
	})
}

// VoidExpired sends a void for each hold, with no signature. So however late a copy runs, it cannot end
// a hold for an owned account before that expires, not even a later one of the same name.
func (c *Client) VoidExpired(ctx context.Context, holds ...*api.Void) error {
	request := new(api.SubmitRequest)
	for _, hold := range holds {
		request.Transactions = append(request.Transactions, Void(hold.Id, hold.From, hold.To))
	}
	return c.askAfter(ctx, submitting, new(int), func(ctx context.Context, n *node) error {
		return n.call(ctx, "Submit", request, new(api.SubmitReply))
	})
}
