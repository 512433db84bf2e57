package main

// Changes of the validators and the rules, from docs/reference/member-formats.md.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"tallyfold/checker/api"
)

const membersKey = "m/members"

// An epoch is the versions that one list of validators certifies.
type epoch struct {
	number, first uint64
	keys          [][]byte
	name          hash // As its headers have it.
}

func firstEpoch(described *run) (first epoch) {
	for _, key := range described.Founders {
		first.keys = append(first.keys, key)
	}
	if first.keys == nil {
		for _, validator := range described.validators() {
			first.keys = append(first.keys, validator.Key)
		}
	}
	first.name = sha256.Sum256(bytes.Join(first.keys, nil))
	return first
}

func (m *model) epochAt(version uint64) *epoch {
	index := len(m.epochs) - 1
	for m.epochs[index].first > version {
		index--
	}
	return &m.epochs[index]
}

func quorumOf(validators int) int { return validators*2/3 + 1 }

// The rest of a change's number is the members' protocol.
const rulesNumbers = 1 << 16

func rulesValue(change *api.Change) []byte {
	return append(appendNumbers(nil, change.Rules%rulesNumbers), ownerValue(change.RegistrarThreshold, change.RegistrarKeys)...)
}

func memberRecord(change *api.Change) []byte {
	return append(appendList(appendNumbers(nil, change.Epoch), change.Validators), append(appendNumbers(nil, change.Rules), ownerValue(change.RegistrarThreshold, change.RegistrarKeys)...)...)
}

func changeMessage(ledger []byte, present *epoch, change *api.Change) []byte {
	ledgerHash := sha256.Sum256(ledger)
	return bytes.Join([][]byte{[]byte("tallyfold-change-1"), ledgerHash[:], present.name[:], memberRecord(change)}, nil)
}

type keySet map[string]bool

func setOf(keys [][]byte) keySet {
	set := keySet{}
	for _, key := range keys {
		set[string(key)] = true
	}
	return set
}

func (signers keySet) areQuorumOf(list keySet) bool {
	count := 0
	for key := range list {
		if signers[key] {
			count++
		}
	}
	return count >= quorumOf(len(list))
}

func (e *execution) hasConsent(change *api.Change) bool {
	before, after, signers := setOf(e.epoch.keys), setOf(change.Validators), keySet{}
	message := changeMessage(e.read("m/ledger"), e.epoch, change)
	for _, consent := range change.Consents {
		key := string(consent[:min(len(consent), ed25519.PublicKeySize)])
		known := len(key) == ed25519.PublicKeySize && (before[key] || after[key])
		if !known || signers[key] || !ed25519.Verify([]byte(key), message, consent[len(key):]) {
			return false
		}
		signers[key] = true
	}
	for key := range after {
		if !before[key] && !signers[key] {
			return false
		}
	}
	return signers.areQuorumOf(before) && signers.areQuorumOf(after)
}

func (e *execution) changeMembers(change *api.Change) api.Outcome {
	rules := e.read(rulesKey)
	if rules == nil {
		rules = rulesValue(&api.Change{})
	}
	switch owned := change.RegistrarThreshold > 0; {
	case !e.alone, change.Epoch != e.epoch.number+1, !slices.EqualFunc(change.Previous, e.epoch.keys, bytes.Equal),
		len(setOf(change.Validators)) != len(change.Validators), !e.hasConsent(change),
		change.Rules < uint64(rules[0]), owned && change.Rules == 0, !owned && e.ownerOf("/") != nil:
		return api.Outcome_OUTCOME_INVALID
	}
	e.emit(api.Event_KIND_CHANGED, "members", change.Epoch)
	e.set(membersKey, memberRecord(change))
	if !bytes.Equal(rules, rulesValue(change)) {
		e.set(rulesKey, rulesValue(change))
	}
	return api.Outcome_OUTCOME_OK
}
