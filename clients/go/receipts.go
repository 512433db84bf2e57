package tallyfold

// The checks of "Receipts" in docs/reference/proofs.md.

import (
	"bytes"
	"context"
	"slices"

	"github.com/transparency-dev/merkle/proof"

	"tallyfold.example/clients/go/api"
)

// A Receipt says where a transaction ran, and how it ended.
type Receipt struct {
	Version uint64
	Index   uint32
	Outcome api.Outcome
	Step    *uint32 // The step that made a group fail, from 0.
	// Replayed means that its number ran with this content, but perhaps not by this submission.
	Replayed bool
	// First is how a payment ended when it ran, at Step, if the Outcome is that it is repeated.
	First api.Outcome
}

// OK says whether the transaction ran and succeeded.
func (r *Receipt) OK() bool { return r != nil && r.Outcome == api.Outcome_OUTCOME_OK }

// A record is the start of a proved leaf.
type record struct {
	Receipt
	transaction []byte
	isAbridged  bool // Then nothing proves its client and number.
}

func usesNumber(outcome api.Outcome) bool {
	return outcome != api.Outcome_OUTCOME_DUPLICATE && outcome != api.Outcome_OUTCOME_OUT_OF_ORDER &&
		outcome != api.Outcome_OUTCOME_UNSIGNED
}

// records proves from one to count consecutive transactions.
func (c *Client) records(ctx context.Context, n *node, first *api.Receipt, count int) ([]record, error) {
	var reply api.GetLeavesReply
	request := &api.GetLeavesRequest{Version: first.Version, FirstIndex: first.Index, Count: uint32(count)}
	falsehood := fail(ErrVerification, "a receipt points at no transaction")
	if err := n.call(ctx, "GetLeaves", request, &reply); isAny(err, errNotFound, ErrInvalid) {
		return nil, falsehood
	} else if err != nil {
		return nil, err
	}
	header, err := c.confirm(ctx, reply.Confirmation, first.Version)
	if err != nil {
		return nil, err
	}
	parent := headerOf(reply.Parent)
	tree, ok := newTree(parent.AccumulatorSize+1+uint64(first.Index), reply.Frontier)
	for _, leaf := range reply.Leaves {
		ok = ok && tree.Append(hashOfLeaf(leaf), nil) == nil
	}
	if !ok || parent.hash() != header.Parent || len(reply.Leaves) == 0 || len(reply.Leaves) > count ||
		!areHashes(reply.Path) || proof.VerifyConsistency(hasher, tree.End(), header.AccumulatorSize,
		reply.Path, rootOf(tree), header.AccumulatorRoot[:]) != nil {
		return nil, falsehood
	}
	records, proofs := make([]record, len(reply.Leaves)), reply.PaymentProofs
	for i, leaf := range reply.Leaves {
		parts := reader{rest: leaf[1:]}
		transaction, outcome := parts.counted(), parts.part()
		records[i] = record{outcome.receipt(first.Version, first.Index+uint32(i)), transaction, isAbridged(leaf)}
		if records[i].isAbridged {
			if len(proofs) == 0 || !isPaid(records[i], header, proofs[0]) {
				return nil, falsehood
			}
			proofs = proofs[1:]
		}
	}
	return records, nil
}

// uses proves what used the numbers of the first few of a batch. It gives the receipt of each, or
// nil where that was other content.
func (c *Client) uses(ctx context.Context, n *node, batch []encoded) ([]*Receipt, error) {
	var reply api.GetReceiptReply
	request := &api.GetReceiptRequest{Client: batch[0].GetClient(), Sequence: batch[0].GetSequence()}
	if err := n.call(ctx, "GetReceipt", request, &reply); isAny(err, ErrPruned, ErrDenied) {
		return nil, err
	} else if err != nil || reply.Receipt == nil {
		return nil, fail(ErrUnavailable, "it has no receipt of sequence %d (%v)", request.Sequence, err)
	}
	records, err := c.records(ctx, n, reply.Receipt, len(batch))
	if err != nil {
		return nil, err
	}
	var receipts []*Receipt
	for i, use := range records {
		if use.transaction[0] < numberedBit || !usesNumber(use.Outcome) ||
			!bytes.HasPrefix(use.transaction[1:], encodeNumber(batch[i].Transaction)) {
			break
		}
		receipt := use.Receipt
		receipt.Replayed = true
		if receipts = append(receipts, nil); bytes.Equal(use.transaction, batch[i].bytes) {
			receipts[i] = &receipt
		} else if use.isAbridged {
			return nil, fail(ErrVerification, "only an abridged payment shows that sequence %d was taken", batch[i].GetSequence())
		}
	}
	if len(receipts) == 0 {
		return nil, fail(ErrVerification, "its receipt did not use sequence %d", request.Sequence)
	}
	return receipts, nil
}

// A verdict is what a checked reply shows.
type verdict struct {
	receipts     []*Receipt // One for each numbered transaction, and nil if it did not run.
	unsigned     bool       // Some number was still unused at `time`, for want of a good cover.
	time         uint64
	gap          bool // The number before the first is unused.
	conflict     bool // Other content or another request used some number.
	mayBeSigned  bool // The first number is unused, so a good cover could still run them all.
	coverExpired bool
}

// checkReply asks the node that gave the reply for its proofs. The ledger also records attempts
// that did nothing, and a true record of one must not hide the attempt that ran.
func (c *Client) checkReply(ctx context.Context, n *node, sent []encoded, claims []*api.Receipt) (v verdict, err error) {
	before := c.knowledge()
	if err := c.checkRecords(ctx, n, sent, claims); err != nil {
		return v, err
	}
	var newest uint64
	var conflicts, unused []encoded
	for i, claim := range claims {
		newest = max(newest, claim.Version)
		if sent[i].GetCover() != nil {
			if claims[1].Outcome == api.Outcome_OUTCOME_UNSIGNED && runLength(claims) < len(claims) {
				return v, fail(ErrVerification, "a batch was parted from its cover")
			}
			v.coverExpired = claim.Outcome == api.Outcome_OUTCOME_EXPIRED
			continue
		}
		var receipt *Receipt
		switch {
		case claim.Outcome == api.Outcome_OUTCOME_DUPLICATE:
			return v, fail(ErrVerification, "a receipt points at a retry, not at the original")
		case claim.Outcome == api.Outcome_OUTCOME_CONFLICT:
			conflicts, v.conflict = append(conflicts, sent[i]), true
		case !usesNumber(claim.Outcome):
			unused = append(unused, sent[i])
			v.gap = v.gap || claim.Outcome == api.Outcome_OUTCOME_OUT_OF_ORDER
		case claim.Origin == api.Receipt_ORIGIN_OTHER_REQUEST:
			// Whose request it was is only the node's word, so the proved receipt is given too.
			receipt, v.conflict = &Receipt{claim.Version, claim.Index, claim.Outcome, claim.Step, true, claim.First}, true
		default:
			receipt = &Receipt{claim.Version, claim.Index, claim.Outcome, claim.Step,
				claim.Replayed && claim.Origin != api.Receipt_ORIGIN_THIS_REQUEST, claim.First}
		}
		v.receipts = append(v.receipts, receipt)
	}
	for len(conflicts) > 0 {
		receipts, err := c.uses(ctx, n, conflicts)
		if err != nil {
			return v, err
		}
		if anyRan(receipts) {
			return v, fail(ErrVerification, "a transaction that ran is called a conflict")
		}
		conflicts = conflicts[len(receipts):]
	}
	if err := c.note(before, newest); err != nil || len(unused) == 0 {
		return v, err
	}
	fresh, err := c.readFresh(ctx, n, SenderKey(unused[0].GetClient()), TimeKey())
	if err != nil {
		return v, err
	}
	last, first := fresh.Values[0].Sequence, sent[len(sent)-len(v.receipts)].GetSequence()
	if last >= unused[0].GetSequence() || (v.gap && last+1 >= first) {
		return v, fail(ErrUnavailable, "it shows another copy of sequence %d", unused[0].GetSequence())
	}
	v.gap = last+1 < first // An owned name's transactions are unsigned before they are out of order.
	v.unsigned, v.mayBeSigned, v.time = !v.gap, !v.gap && last < first, fresh.Values[1].Time
	return v, nil
}

func (c *Client) checkRecords(ctx context.Context, n *node, sent []encoded, claims []*api.Receipt) error {
	if len(claims) != len(sent) {
		return fail(ErrVerification, "%d transactions got %d receipts", len(sent), len(claims))
	}
	for len(claims) > 0 {
		records, err := c.records(ctx, n, claims[0], runLength(claims))
		if err != nil {
			return err
		}
		for i, found := range records {
			outcome := claims[i].Outcome
			if outcome == api.Outcome_OUTCOME_CONFLICT {
				outcome = api.Outcome_OUTCOME_DUPLICATE
			}
			if !bytes.Equal(found.transaction, sent[i].bytes) ||
				!bytes.Equal(encodeOutcome(found.Outcome, found.First, found.Step), encodeOutcome(outcome, claims[i].First, claims[i].Step)) {
				return fail(ErrVerification, "a receipt does not match the transaction that it points at")
			}
		}
		sent, claims = sent[len(records):], claims[len(records):]
	}
	return nil
}

// runLength counts the leading receipts that are for consecutive places, and so share a proof.
func runLength(claims []*api.Receipt) (count int) {
	for count < len(claims) && claims[count].Version == claims[0].Version &&
		claims[count].Index == claims[0].Index+uint32(count) {
		count++
	}
	return count
}

func anyRan(receipts []*Receipt) bool {
	return slices.ContainsFunc(receipts, func(receipt *Receipt) bool { return receipt != nil })
}
