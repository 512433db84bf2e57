package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tallyfold/checker/api"
)

func numberValue(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// numberIn reads the number that a value starts with. An absent one is zero.
func numberIn(value []byte) uint64 {
	if len(value) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}

// An operation is a transaction or a group's step.
type operation interface {
	GetOpen() *api.Open
	GetTransfer() *api.Transfer
	GetWrite() *api.Write
	GetOpenAsset() *api.OpenAsset
	GetHold() *api.Hold
	GetPost() *api.Post
	GetVoid() *api.Void
	GetOwner() *api.SetOwner
	GetForget() *api.Forget
	GetTerms() *api.Terms
	GetClose() *api.Close
	GetDeclare() *api.Declare
	GetMint() *api.Mint
	GetBurn() *api.Burn
}

// An execution is the contract applied to one transaction. A nil value is an absent key.
type execution struct {
	before     func(key string) []byte
	signers    [][]byte           // The keys of its cover, if that is good.
	signatures [][]byte           // Likewise.
	following  []*api.Transaction // The rest of its block.
	alone      bool
	place      place
	epoch      *epoch
	result     *api.ExecutedTransaction
}

func (e *execution) execute(transaction *api.Transaction) *api.ExecutedTransaction {
	e.result = &api.ExecutedTransaction{Transaction: transaction}
	e.result.Outcome = e.run(transaction)
	return e.result
}

func (e *execution) read(key string) []byte {
	for i := len(e.result.WriteSet) - 1; i >= 0; i-- {
		if write := e.result.WriteSet[i]; string(write.Key) == key {
			return write.Value
		}
	}
	return e.before(key)
}

func (e *execution) run(transaction *api.Transaction) api.Outcome {
	if transaction.Client != nil {
		key := "c/" + transaction.GetClient()
		switch last, sequence := numberIn(e.read(key)), transaction.GetSequence(); {
		case sequence <= last:
			return api.Outcome_OUTCOME_DUPLICATE
		case e.signers == nil && e.forbids(transaction.GetClient()):
			return api.Outcome_OUTCOME_UNSIGNED
		case sequence > last+1:
			return api.Outcome_OUTCOME_OUT_OF_ORDER
		default:
			e.set(key, numberValue(sequence))
		}
	}
	if transaction.GetOpen() != nil || transaction.GetTransfer() != nil || transaction.GetWrite() != nil {
		return e.step(transaction)
	}
	defer e.sortWritesFrom(len(e.result.WriteSet))
	switch {
	case transaction.GetChange() != nil:
		return e.changeMembers(transaction.GetChange())
	case e.rules() < rulesNeededBy(transaction):
		return api.Outcome_OUTCOME_INVALID
	case transaction.GetTick() != nil:
		e.set(timeKey, numberValue(max(e.now(), transaction.GetTick().Time)))
		return api.Outcome_OUTCOME_OK
	case transaction.GetCover() != nil:
		return e.cover(transaction.GetCover())
	case transaction.GetGroup() != nil:
		return e.group(transaction.GetGroup().Steps)
	case transaction.GetPayment() != nil:
		return e.payment(transaction.GetPayment())
	default:
		return e.step(transaction)
	}
}

// sortWritesFrom leaves only the last write of each key, in ascending order.
func (e *execution) sortWritesFrom(first int) {
	writes := e.result.WriteSet[first:]
	slices.Reverse(writes)
	slices.SortStableFunc(writes, func(a, b *api.StateWrite) int { return bytes.Compare(a.Key, b.Key) })
	writes = slices.CompactFunc(writes, func(a, b *api.StateWrite) bool { return bytes.Equal(a.Key, b.Key) })
	e.result.WriteSet = e.result.WriteSet[:first+len(writes)]
}

func (e *execution) step(step operation) api.Outcome {
	switch {
	case step.GetOpen() != nil:
		return e.open(&api.OpenAsset{Account: step.GetOpen().Account, Balance: step.GetOpen().Balance})
	case step.GetTransfer() != nil:
		return e.transfer(step.GetTransfer())
	case step.GetOpenAsset() != nil:
		return e.open(step.GetOpenAsset())
	case step.GetHold() != nil:
		return e.hold(step.GetHold())
	case step.GetPost() != nil:
		return e.release(step.GetPost(), step.GetPost())
	case step.GetVoid() != nil:
		return e.release(step.GetVoid(), nil)
	case step.GetOwner() != nil:
		return e.setOwner(step.GetOwner())
	case step.GetForget() != nil:
		return e.forget(step.GetForget().Id)
	case step.GetTerms() != nil:
		return e.setTerms(step.GetTerms())
	case step.GetClose() != nil:
		return e.close(step.GetClose().Account)
	case step.GetDeclare() != nil:
		return e.declare(step.GetDeclare())
	case step.GetMint() != nil:
		return e.mint(step.GetMint())
	case step.GetBurn() != nil:
		return e.burn(step.GetBurn())
	default:
		return e.write(step.GetWrite())
	}
}

func (e *execution) open(open *api.OpenAsset) api.Outcome {
	supply := e.read("s/" + open.Asset)
	switch {
	case e.forbidsMoney(open.Account) || (open.Balance > 0 || supply != nil) && e.forbidsMinting(open.Asset):
		return api.Outcome_OUTCOME_UNAUTHORIZED
	case e.read("a/"+open.Account) != nil:
		return api.Outcome_OUTCOME_EXISTS
	case numberIn(supply)+open.Balance < open.Balance:
		return api.Outcome_OUTCOME_OVERFLOW
	case supply != nil && open.Balance > 0:
		e.setNumber("s/"+open.Asset, numberIn(supply)+open.Balance)
	}
	e.emit(api.Event_KIND_OPENED, open.Account, open.Balance)
	opened := account{balance: open.Balance, asset: open.Asset, declared: supply != nil}
	if opened.declared && e.signers != nil {
		salt := sha256.Sum256(append(bytes.Join(e.signatures, nil), open.Account...))
		opened.salt = string(salt[:saltBytes])
	}
	e.set("a/"+open.Account, opened.value())
	return api.Outcome_OUTCOME_OK
}

func (e *execution) testParties(payer, payee string, amount uint64) api.Outcome {
	switch from, to := e.account(payer), e.account(payee); {
	case e.forbidsMoney(payer):
		return api.Outcome_OUTCOME_UNAUTHORIZED
	case payer == payee || amount == 0:
		return api.Outcome_OUTCOME_INVALID
	case from.closed || to.closed:
		return api.Outcome_OUTCOME_MISSING
	case from.asset != to.asset || from.declared != to.declared:
		return api.Outcome_OUTCOME_WRONG_ASSET
	case from.blocks(api.Block_BLOCK_DEBITS) || to.blocks(api.Block_BLOCK_CREDITS):
		return api.Outcome_OUTCOME_BLOCKED
	}
	return api.Outcome_OUTCOME_OK
}

func (e *execution) transfer(transfer *api.Transfer) api.Outcome {
	switch outcome := e.testParties(transfer.From, transfer.To, transfer.Amount); {
	case outcome != api.Outcome_OUTCOME_OK:
		return outcome
	case e.account(transfer.From).isShortOf(transfer.Amount):
		return api.Outcome_OUTCOME_SHORT
	case e.account(transfer.To).overflowsBy(transfer.Amount):
		return api.Outcome_OUTCOME_OVERFLOW
	}
	e.debit(transfer.From, transfer.Amount)
	e.credit(transfer.To, transfer.Amount)
	return api.Outcome_OUTCOME_OK
}

func (e *execution) account(name string) account { return accountIn(e.read("a/" + name)) }

func (e *execution) edit(name string, change func(*account)) {
	edited := e.account(name)
	change(&edited)
	e.set("a/"+name, edited.value())
}

func (e *execution) setNumber(key string, number uint64) {
	e.set(key, append(numberValue(number), e.read(key)[8:]...))
}

func (e *execution) debit(name string, amount uint64) {
	e.emit(api.Event_KIND_DEBITED, name, amount)
	e.edit(name, func(a *account) {
		own := min(a.balance, amount)
		a.balance, a.drawn = a.balance-own, a.drawn+amount-own
	})
}

func (e *execution) credit(name string, amount uint64) {
	e.emit(api.Event_KIND_CREDITED, name, amount)
	e.edit(name, func(a *account) {
		repaid := min(a.drawn, amount)
		a.balance, a.drawn, a.closed = a.balance+amount-repaid, a.drawn-repaid, false
	})
}

func (e *execution) write(write *api.Write) api.Outcome {
	keys := map[string]bool{}
	for _, put := range write.GetPuts() {
		keys[put.Key] = true
	}
	for _, key := range write.GetDeletes() {
		keys[key] = true
	}
	for key := range keys {
		if e.forbids(key) {
			return api.Outcome_OUTCOME_UNAUTHORIZED
		}
	}
	if len(keys) != len(write.GetPuts())+len(write.GetDeletes()) {
		return api.Outcome_OUTCOME_INVALID
	}
	for _, put := range write.GetPuts() {
		e.emit(api.Event_KIND_PUT, put.Key, 0)
		e.set("r/"+put.Key, append([]byte{1}, put.Value...))
	}
	for _, key := range write.GetDeletes() {
		e.emit(api.Event_KIND_DELETED, key, 0)
		e.set("r/"+key, nil)
	}
	return api.Outcome_OUTCOME_OK
}

func (e *execution) emit(kind api.Event_Kind, name string, amount uint64) {
	e.result.Events = append(e.result.Events, &api.Event{Kind: kind, Name: name, Amount: amount})
}

func (e *execution) set(key string, value []byte) {
	e.result.WriteSet = append(e.result.WriteSet, &api.StateWrite{Key: []byte(key), Value: value})
}

// usesSequence says whether a numbered transaction with this outcome ran.
func usesSequence(outcome api.Outcome) bool {
	return outcome != api.Outcome_OUTCOME_DUPLICATE && outcome != api.Outcome_OUTCOME_OUT_OF_ORDER && outcome != api.Outcome_OUTCOME_UNSIGNED
}
