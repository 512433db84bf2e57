package main

import (
	"encoding/binary"
	"math"

	"tallyfold/checker/api"
)

func numberValue(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// numberIn reads a balance or a sequence. An absent one is zero.
func numberIn(value []byte) uint64 {
	if len(value) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}

// An execution is the contract applied to one transaction. A nil value is an absent key.
type execution struct {
	read   func(key string) []byte
	result *api.ExecutedTransaction
}

func execute(transaction *api.Transaction, read func(key string) []byte) *api.ExecutedTransaction {
	running := execution{read, &api.ExecutedTransaction{Transaction: transaction}}
	running.result.Outcome = running.run(transaction)
	return running.result
}

func (e *execution) run(transaction *api.Transaction) api.Outcome {
	if transaction.Client != nil {
		key := "c/" + transaction.GetClient()
		switch last, sequence := numberIn(e.read(key)), transaction.GetSequence(); {
		case sequence <= last:
			return api.Outcome_OUTCOME_DUPLICATE
		case sequence > last+1:
			return api.Outcome_OUTCOME_OUT_OF_ORDER
		default:
			e.set(key, numberValue(sequence))
		}
	}
	switch {
	case transaction.GetOpen() != nil:
		return e.open(transaction.GetOpen())
	case transaction.GetTransfer() != nil:
		return e.transfer(transaction.GetTransfer())
	default:
		return e.write(transaction.GetWrite())
	}
}

func (e *execution) open(open *api.Open) api.Outcome {
	if e.read("a/"+open.Account) != nil {
		return api.Outcome_OUTCOME_EXISTS
	}
	e.emit(api.Event_KIND_OPENED, open.Account, open.Balance)
	e.set("a/"+open.Account, numberValue(open.Balance))
	return api.Outcome_OUTCOME_OK
}

func (e *execution) transfer(transfer *api.Transfer) api.Outcome {
	payer, payee := "a/"+transfer.From, "a/"+transfer.To
	from, to := e.read(payer), e.read(payee)
	switch {
	case payer == payee || transfer.Amount == 0:
		return api.Outcome_OUTCOME_INVALID
	case from == nil || to == nil:
		return api.Outcome_OUTCOME_MISSING
	case numberIn(from) < transfer.Amount:
		return api.Outcome_OUTCOME_SHORT
	case numberIn(to) > math.MaxUint64-transfer.Amount:
		return api.Outcome_OUTCOME_OVERFLOW
	}
	e.emit(api.Event_KIND_DEBITED, transfer.From, transfer.Amount)
	e.emit(api.Event_KIND_CREDITED, transfer.To, transfer.Amount)
	e.set(payer, numberValue(numberIn(from)-transfer.Amount))
	e.set(payee, numberValue(numberIn(to)+transfer.Amount))
	return api.Outcome_OUTCOME_OK
}

func (e *execution) write(write *api.Write) api.Outcome {
	keys := map[string]bool{}
	for _, put := range write.GetPuts() {
		keys[put.Key] = true
	}
	for _, key := range write.GetDeletes() {
		keys[key] = true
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
	return outcome != api.Outcome_OUTCOME_DUPLICATE && outcome != api.Outcome_OUTCOME_OUT_OF_ORDER
}
