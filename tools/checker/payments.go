package main

// What settlement rules 2 add, from docs/reference/settlement.md.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tallyfold/checker/api"
)

const twentyYearsMs = 7305 * 24 * 3600 * 1000

func (e *execution) rules() byte {
	if rules := e.read(rulesKey); rules != nil {
		return rules[0]
	}
	return 0
}

// stepsOf gives a transaction, and each of its steps.
func stepsOf(transaction *api.Transaction) []operation {
	all := []operation{transaction}
	for _, step := range append(slices.Clone(transaction.GetGroup().GetSteps()), transaction.GetPayment().GetSteps()...) {
		all = append(all, step)
	}
	return all
}

func rulesNeededBy(transaction *api.Transaction) byte {
	isNew := func(step operation) bool { return appendOperation([]byte{0}, step)[0] > 12 }
	if transaction.GetPayment() != nil || slices.ContainsFunc(stepsOf(transaction), isNew) {
		return 2
	}
	return 1
}

// forbidsMoney is for an account, an asset or a payment's id.
func (e *execution) forbidsMoney(name string) bool {
	return e.forbids(name) || e.rules() > 1 && !strings.Contains(name, "/") && e.forbids("/")
}

func (e *execution) testExpiry(expires uint64) api.Outcome {
	switch {
	case expires <= e.now():
		return api.Outcome_OUTCOME_EXPIRED
	case e.rules() > 1 && expires-e.now() > twentyYearsMs:
		return api.Outcome_OUTCOME_INVALID
	}
	return api.Outcome_OUTCOME_OK
}

func (e *execution) payment(payment *api.Payment) api.Outcome {
	key, content := "p/"+payment.Id, sha256.Sum256(appendSteps(nil, payment.Steps))
	kept := e.read(key)
	switch late := e.testExpiry(payment.KeepUntil); {
	case e.forbidsMoney(payment.Id):
		return api.Outcome_OUTCOME_UNAUTHORIZED
	case late != api.Outcome_OUTCOME_OK:
		return late
	case kept == nil:
		outcome := e.group(payment.Steps)
		kept = appendNumbers(append(numberValue(payment.KeepUntil), content[:]...), e.place.version, uint64(e.place.index), e.now())
		e.set(key, append(kept, encodeOutcome(&api.ExecutedTransaction{Outcome: outcome, Step: e.result.Step})...))
		return outcome
	case !bytes.HasPrefix(kept[8:], content[:]):
		return api.Outcome_OUTCOME_ID_CONFLICT
	case payment.KeepUntil > numberIn(kept):
		e.setNumber(key, payment.KeepUntil)
	}
	var numbers []uint64 // The version, index, time, outcome and any step.
	for rest := kept[8+len(content):]; len(rest) > 0; {
		number, size := binary.Uvarint(rest)
		numbers, rest = append(numbers, number), rest[size:]
	}
	if e.result.First = api.Outcome(numbers[3] + 1); e.result.First >= api.Outcome_OUTCOME_CONFLICT {
		e.result.First++
	}
	if len(numbers) > 4 {
		e.result.Step = proto.Uint32(uint32(numbers[4]))
	}
	return api.Outcome_OUTCOME_REPEATED
}

func (e *execution) forget(id string) api.Outcome {
	switch kept := e.read("p/" + id); {
	case kept == nil:
		return api.Outcome_OUTCOME_MISSING
	case numberIn(kept) > e.now():
		return api.Outcome_OUTCOME_UNAUTHORIZED
	}
	e.emit(api.Event_KIND_FORGOTTEN, id, 0)
	e.set("p/"+id, nil)
	return api.Outcome_OUTCOME_OK
}

func (e *execution) setTerms(terms *api.Terms) api.Outcome {
	before := e.account(terms.Account)
	issuer, _, hasPrefix := strings.Cut(before.asset, "/")
	isNamed := terms.Asset != "" || !hasPrefix || issuer == "" || strings.HasPrefix(e.result.Transaction.GetClient(), issuer+"/")
	switch {
	case before.closed:
		return api.Outcome_OUTCOME_MISSING
	case terms.Asset != "" && terms.Asset != before.asset:
		return api.Outcome_OUTCOME_WRONG_ASSET
	case e.forbidsMinting(before.asset) || !isNamed && e.ownerOf("/") != nil:
		return api.Outcome_OUTCOME_UNAUTHORIZED
	}
	e.emit(api.Event_KIND_TERMS_SET, terms.Account, 0)
	e.edit(terms.Account, func(a *account) { a.credit, a.block = terms.Credit, terms.Block })
	return api.Outcome_OUTCOME_OK
}

func (e *execution) close(name string) api.Outcome {
	switch before := e.account(name); {
	case e.forbidsMoney(name):
		return api.Outcome_OUTCOME_UNAUTHORIZED
	case before.closed:
		return api.Outcome_OUTCOME_MISSING
	case before.balance > 0 || before.drawn > 0 || before.holds > 0:
		return api.Outcome_OUTCOME_NOT_EMPTY
	}
	e.emit(api.Event_KIND_CLOSED, name, 0)
	e.edit(name, func(a *account) { a.credit, a.closed = 0, true })
	return api.Outcome_OUTCOME_OK
}

func (e *execution) declare(declare *api.Declare) api.Outcome {
	switch {
	case e.forbidsMoney(declare.Asset):
		return api.Outcome_OUTCOME_UNAUTHORIZED
	case e.read("s/"+declare.Asset) != nil:
		return api.Outcome_OUTCOME_EXISTS
	}
	e.emit(api.Event_KIND_DECLARED, declare.Asset, 0)
	e.set("s/"+declare.Asset, append(numberValue(0), byte(declare.Scale)))
	return api.Outcome_OUTCOME_OK
}

func (e *execution) testIssue(asset string, holder account, amount uint64) api.Outcome {
	switch {
	case e.forbidsMoney(asset):
		return api.Outcome_OUTCOME_UNAUTHORIZED
	case amount == 0:
		return api.Outcome_OUTCOME_INVALID
	case e.read("s/"+asset) == nil || holder.closed:
		return api.Outcome_OUTCOME_MISSING
	case holder.asset != asset:
		return api.Outcome_OUTCOME_WRONG_ASSET
	}
	return api.Outcome_OUTCOME_OK
}

func (e *execution) mint(mint *api.Mint) api.Outcome {
	to, supply := e.account(mint.To), numberIn(e.read("s/"+mint.Asset))
	switch outcome := e.testIssue(mint.Asset, to, mint.Amount); {
	case outcome != api.Outcome_OUTCOME_OK:
		return outcome
	case !to.declared:
		return api.Outcome_OUTCOME_WRONG_ASSET
	case to.blocks(api.Block_BLOCK_CREDITS):
		return api.Outcome_OUTCOME_BLOCKED
	case supply+mint.Amount < supply || to.overflowsBy(mint.Amount):
		return api.Outcome_OUTCOME_OVERFLOW
	}
	e.emit(api.Event_KIND_MINTED, mint.Asset, mint.Amount)
	e.setNumber("s/"+mint.Asset, supply+mint.Amount)
	e.credit(mint.To, mint.Amount)
	return api.Outcome_OUTCOME_OK
}

func (e *execution) burn(burn *api.Burn) api.Outcome {
	from, supply := e.account(burn.From), numberIn(e.read("s/"+burn.Asset))
	switch outcome := e.testIssue(burn.Asset, from, burn.Amount); {
	case e.forbidsMoney(burn.From):
		return api.Outcome_OUTCOME_UNAUTHORIZED
	case outcome != api.Outcome_OUTCOME_OK:
		return outcome
	case from.blocks(api.Block_BLOCK_DEBITS):
		return api.Outcome_OUTCOME_BLOCKED
	case from.balance < burn.Amount || from.declared && supply < burn.Amount:
		return api.Outcome_OUTCOME_SHORT
	case from.declared:
		e.setNumber("s/"+burn.Asset, supply-burn.Amount)
	}
	e.debit(burn.From, burn.Amount)
	e.emit(api.Event_KIND_BURNED, burn.Asset, burn.Amount)
	return api.Outcome_OUTCOME_OK
}
