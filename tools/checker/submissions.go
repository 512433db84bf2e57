package main

import (
	"reflect"

	"tallyfold/checker/api"
)

// A batch is one request's transactions, over all the attempts to submit them.
type batch struct {
	size         int
	retried      bool // The recorder sends it until it is acknowledged.
	due          instant
	pruned       bool    // A node said that it had run, and that the receipts were gone.
	acknowledged instant // The first time, or zero.
}

func (a *audit) testSubmission(who witness, call *exchange) {
	request, reply := &api.SubmitRequest{}, &api.SubmitReply{}
	if !a.decode(who, call.request, request) || !a.decode(who, call.reply, reply) {
		return
	}
	prints := make([]fingerprint, len(request.Transactions))
	for i, transaction := range request.Transactions {
		prints[i] = fingerprintOf(encodeTransaction(transaction))
		if runs := a.unnumbered[prints[i]]; transaction.Client == nil {
			a.expect(exactlyOnce, runs <= 1, "%v was sent {%v} once, and it ran %d times", who, transaction, runs)
		}
	}
	a.noteSubmission(call, request, prints, reply.Version)
	if call.code == "pruned" {
		a.testPrunedRetry(who, request)
	}
	if !call.ok() {
		return
	}
	a.noteAnswer(call, 0, false)
	a.inLedger(exactlyOnce, who, reply.Version)
	if a.expect(exactlyOnce, len(reply.Receipts) == len(prints), "%v gave %d receipts for %d", who, len(reply.Receipts), len(prints)) {
		for i, receipt := range reply.Receipts {
			if a.testConflict(who, receipt, request.Transactions[i], prints[i]) {
				ran := a.model.at(place{receipt.Version, receipt.Index})
				recorded := ran != nil && ran.transaction == prints[i] && ran.outcome == api.Outcome_OUTCOME_DUPLICATE
				a.expect(exactlyOnce, recorded && receipt.Version <= reply.Version,
					"%v answers {%v} with {%v}, which is not its record as a duplicate", who, request.Transactions[i], receipt)
				continue
			}
			a.testClaim(who, receipt)
			if flaw := a.flawOf(receipt, request.Transactions[i], prints[i], reply.Version); !a.holds(exactlyOnce, flaw == "") {
				a.fail(exactlyOnce, "%v acknowledged {%v} as {%v}, but %s", who, request.Transactions[i], receipt, flaw)
			}
		}
	}
}

// isImpostor knows the transactions that the recorder sends under a used number on purpose.
func (a *audit) isImpostor(sent *api.Transaction) bool {
	return sent.GetOpen().GetAccount() == a.run.Prefix+"impostor"
}

// testConflict says whether the number was used for other content, and the receipt must say the same.
func (a *audit) testConflict(who witness, receipt *api.Receipt, sent *api.Transaction, print fingerprint) bool {
	where, used := a.model.receiptOf(sent.GetClient(), sent.GetSequence())
	taken := used && a.model.at(where).transaction != print
	if told := receipt.Outcome == api.Outcome_OUTCOME_CONFLICT; taken || told {
		a.expect(conflictsTold, taken == told, "%v answers {%v} with {%v}, and its number ran at %v", who, sent, receipt, where)
	}
	return taken
}

// A receipt that is not marked as a replay says that this very call made the transaction run.
func (a *audit) testClaim(who witness, receipt *api.Receipt) {
	if where := (place{receipt.Version, receipt.Index}); !receipt.Replayed && usesSequence(receipt.Outcome) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if !a.holds(conflictsTold, !a.claimed[where]) {
			a.fail(conflictsTold, "%v is not the only call to be told that it ran %v", who, where)
		}
		a.claimed[where] = true
	}
}

// A node that no longer has a retry's receipts says so, and thereby that the batch has run. Each of
// its numbers must then be used, but for those that skip ahead.
func (a *audit) testPrunedRetry(who witness, request *api.SubmitRequest) {
	const farAhead = 1_000_000_000_000
	for _, sent := range request.Transactions {
		where, used := a.model.receiptOf(sent.GetClient(), sent.GetSequence())
		ran := used && (a.model.at(where).transaction == fingerprintOf(encodeTransaction(sent)) || a.isImpostor(sent))
		if sent.GetCover() != nil {
			// The recorder signs each batch once, so it can have run only under this cover.
			ran = a.unnumbered[fingerprintOf(encodeTransaction(sent))] > 0
		}
		a.expect(exactlyOnce, ran || sent.GetSequence() >= farAhead, "%v says that {%v} ran long ago, but it never did", who, sent)
	}
}

// The model runs a sequence number once, so a receipt that names that run proves both that the
// transaction was kept and that no retry ran it again.
func (a *audit) flawOf(receipt *api.Receipt, sent *api.Transaction, print fingerprint, acknowledged uint64) string {
	ran := a.model.at(place{receipt.Version, receipt.Index})
	_, used := a.model.receiptOf(sent.GetClient(), sent.GetSequence())
	switch {
	case ran == nil || ran.transaction != print:
		return "the ledger does not have it there"
	case ran.outcome != receipt.Outcome || ran.first != receipt.First:
		return "it ended as " + ran.outcome.String()
	case !reflect.DeepEqual(ran.step, receipt.Step):
		return "it failed at another step"
	case receipt.Version > acknowledged:
		return "that is above the acknowledged version"
	case used && !usesSequence(ran.outcome):
		return "that is not where it ran"
	}
	return ""
}

func (a *audit) noteSubmission(call *exchange, request *api.SubmitRequest, prints []fingerprint, version uint64) {
	id := fingerprintOf(call.request)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, print := range prints {
		delete(a.unsent, print)
	}
	sent := a.batches[id]
	if sent == nil {
		retried := len(prints) > 0 && request.Transactions[len(prints)-1].Client != nil && !a.isImpostor(request.Transactions[0])
		sent = &batch{size: len(prints), due: call.due, retried: retried}
		a.batches[id] = sent
	}
	if call.due < sent.due {
		sent.due = call.due
	}
	sent.pruned = sent.pruned || call.code == "pruned"
	if call.ok() {
		a.acknowledged.add(call.ended, version)
		if sent.acknowledged == 0 || call.ended < sent.acknowledged {
			sent.acknowledged = call.ended
		}
	}
}
