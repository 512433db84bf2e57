package main

// The settlement rules, but for what payments.go has, from docs/reference/settlement.md.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"tallyfold/checker/api"
)

const timeKey, rulesKey = "m/time", "m/rules"

type holdName interface {
	GetId() string
	GetFrom() string
	GetTo() string
}

func holdKey(name holdName) string {
	return string(appendString(appendString([]byte("h/"), name.GetFrom()), name.GetTo())) + name.GetId()
}

func ownerValue(threshold uint64, keys [][]byte) []byte {
	return appendList(binary.AppendUvarint(nil, threshold), keys)
}

// ownerOf gives the stored owner of a name's prefix, or nil. Each number in it takes one byte.
func (e *execution) ownerOf(name string) []byte {
	prefix, _, found := strings.Cut(name, "/")
	if !found {
		return nil
	}
	if prefix != "" {
		return e.read("o/" + prefix)
	}
	if rules := e.read(rulesKey); rules != nil && rules[1] > 0 {
		return rules[1:]
	}
	return nil
}

func (e *execution) hasSigned(owner []byte) bool {
	if owner == nil {
		return false
	}
	missing := int(owner[0])
	for keys := owner[2:]; len(keys) > 0; keys = keys[ed25519.PublicKeySize:] {
		for _, signer := range e.signers {
			if bytes.HasPrefix(keys, signer) {
				missing--
			}
		}
	}
	return missing <= 0
}

func (e *execution) forbids(name string) bool {
	owner := e.ownerOf(name)
	needsOne := strings.Contains(name, "/") && e.rules() > 1 && e.ownerOf("/") != nil
	return (owner != nil || needsOne) && !e.hasSigned(owner)
}

func (e *execution) forbidsMinting(asset string) bool {
	if e.ownerOf(asset) == nil {
		return e.forbids("/")
	}
	return e.forbids(asset)
}

func (e *execution) now() uint64 { return numberIn(e.read(timeKey)) }

func (e *execution) cover(cover *api.Cover) api.Outcome {
	if cover.Count == 0 || cover.Count > uint64(len(e.following)) {
		return api.Outcome_OUTCOME_INVALID
	}
	client, first := e.following[0].GetClient(), e.following[0].GetSequence()
	signed := appendList(appendNumbers(nil, cover.Count, cover.Expires), cover.Keys)
	for i, covered := range e.following[:cover.Count] {
		if covered.Client == nil || covered.GetClient() != client || covered.GetSequence() != first+uint64(i) {
			return api.Outcome_OUTCOME_INVALID
		}
		signed = appendString(signed, encodeTransaction(covered))
	}
	ledger, digest := sha256.Sum256(e.read("m/ledger")), sha256.Sum256(signed)
	message := append(append([]byte("tallyfold-cover-1"), ledger[:]...), digest[:]...)
	for i, key := range cover.Keys {
		if len(key) != ed25519.PublicKeySize || i >= len(cover.Signatures) || !ed25519.Verify(key, message, cover.Signatures[i]) {
			return api.Outcome_OUTCOME_UNAUTHORIZED
		}
	}
	e.signers = cover.Keys
	switch last := numberIn(e.read("c/" + client)); {
	case !e.hasSigned(e.ownerOf(client)):
		return api.Outcome_OUTCOME_UNAUTHORIZED
	case first <= last:
		return api.Outcome_OUTCOME_DUPLICATE
	case first > last+1:
		return api.Outcome_OUTCOME_OUT_OF_ORDER
	case cover.Expires <= e.now():
		return api.Outcome_OUTCOME_EXPIRED
	}
	return api.Outcome_OUTCOME_OK
}

func (e *execution) group(steps []*api.Group_Step) api.Outcome {
	number := e.result.WriteSet
	for index, step := range steps {
		if outcome := e.step(step); outcome != api.Outcome_OUTCOME_OK {
			failed := uint32(index)
			e.result.Step, e.result.Events, e.result.WriteSet = &failed, nil, number
			return outcome
		}
	}
	return api.Outcome_OUTCOME_OK
}

func (e *execution) hold(hold *api.Hold) api.Outcome {
	switch outcome := e.testParties(hold.From, hold.To, hold.Amount); {
	case outcome != api.Outcome_OUTCOME_OK:
		return outcome
	case e.read(holdKey(hold)) != nil:
		return api.Outcome_OUTCOME_EXISTS
	case e.testExpiry(hold.Expires) != api.Outcome_OUTCOME_OK:
		return e.testExpiry(hold.Expires)
	case e.account(hold.From).isShortOf(hold.Amount):
		return api.Outcome_OUTCOME_SHORT
	case e.account(hold.From).held+hold.Amount < hold.Amount:
		return api.Outcome_OUTCOME_OVERFLOW
	}
	e.debit(hold.From, hold.Amount)
	e.emit(api.Event_KIND_HELD, hold.Id, hold.Amount)
	value := append(numberValue(hold.Amount), numberValue(hold.Expires)...)
	if e.rules() > 1 {
		value = append(value, 1)
		e.edit(hold.From, func(a *account) { a.held, a.holds = a.held+hold.Amount, a.holds+1 })
		e.edit(hold.To, func(a *account) { a.holds++ })
		e.credit(hold.To, 0)
	}
	e.set(holdKey(hold), value)
	return api.Outcome_OUTCOME_OK
}

// release ends a hold. With no post, it voids it.
func (e *execution) release(name holdName, post *api.Post) api.Outcome {
	value := e.read(holdKey(name))
	if value == nil {
		return api.Outcome_OUTCOME_MISSING
	}
	held, paid, expired, counted := numberIn(value), post.GetAmount(), numberIn(value[8:]) <= e.now(), len(value) > 16
	switch from, to := e.account(name.GetFrom()), e.account(name.GetTo()); {
	case (post != nil || !expired) && e.forbidsMoney(name.GetTo()):
		return api.Outcome_OUTCOME_UNAUTHORIZED
	case post != nil && expired:
		return api.Outcome_OUTCOME_EXPIRED
	case post != nil && (paid == 0 || paid > held):
		return api.Outcome_OUTCOME_INVALID
	case post != nil && to.closed:
		return api.Outcome_OUTCOME_MISSING
	case post != nil && (from.blocks(api.Block_BLOCK_DEBITS) || to.blocks(api.Block_BLOCK_CREDITS)):
		return api.Outcome_OUTCOME_BLOCKED
	case to.overflowsBy(paid) || !counted && from.overflowsBy(held-paid):
		return api.Outcome_OUTCOME_OVERFLOW
	case counted:
		e.edit(name.GetFrom(), func(a *account) { a.held, a.holds = a.held-held, a.holds-1 })
		e.edit(name.GetTo(), func(a *account) { a.holds-- })
	}
	e.emit(api.Event_KIND_RELEASED, name.GetId(), held)
	e.set(holdKey(name), nil)
	if paid > 0 || counted {
		e.credit(name.GetTo(), paid)
	}
	if paid < held || counted {
		e.credit(name.GetFrom(), held-paid)
	}
	return api.Outcome_OUTCOME_OK
}

func (e *execution) setOwner(owner *api.SetOwner) api.Outcome {
	if !e.hasSigned(e.read("o/"+owner.Prefix)) && !e.hasSigned(e.ownerOf("/")) {
		return api.Outcome_OUTCOME_UNAUTHORIZED
	}
	e.emit(api.Event_KIND_OWNED, owner.Prefix, 0)
	e.set("o/"+owner.Prefix, ownerValue(owner.Threshold, owner.Keys))
	return api.Outcome_OUTCOME_OK
}
