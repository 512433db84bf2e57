package mirror

import (
	tallyfold "tallyfold.example/clients/go"
	"tallyfold.example/clients/go/api"
)

// A version is the bank's part of a block.
type version struct {
	tallyfold.Header
	holdsAndTimes []tallyfold.Item
	transactions  []ownTransaction
}

type ownTransaction struct {
	index     uint32
	reference string
	outcome   api.Outcome
	step      *uint32
	changes   []change
}

type change struct {
	entries []tallyfold.Entry
	after   Account
}

// ownPart does not rely on the nodes to have filtered the block.
func (b Bank) ownPart(block tallyfold.Block) version {
	v := version{Header: block.Header}
	for _, t := range block.Transactions {
		own := ownTransaction{index: t.Index, reference: t.Reference(), outcome: t.Outcome, step: t.Step}
		for _, item := range t.Items() {
			if name, hold := item.Key.GetAccount(), item.Key.GetHold(); b.Has(name) {
				own.changes = append(own.changes, change{t.Entries(name), accountOf(name, item.Value)})
			} else if item.Key.GetTime() && len(t.Abridged) == 0 || b.Has(hold.GetFrom()) || b.Has(hold.GetTo()) {
				v.holdsAndTimes = append(v.holdsAndTimes, item)
			}
		}
		hasRun := t.Outcome == api.Outcome_OUTCOME_OK || t.Step != nil && t.Outcome != api.Outcome_OUTCOME_REPEATED
		isOwn := b.Has(t.Transaction.GetPayment().GetId()) || t.Transaction.GetGroup() != nil && b.Has(t.Transaction.GetClient())
		if len(own.changes) > 0 || hasRun && isOwn {
			v.transactions = append(v.transactions, own)
		}
	}
	return v
}
