package main

import (
	"crypto/sha256"
	"fmt"
	"sort"
	"strings"

	"tallyfold/checker/api"
)

type place struct {
	version uint64
	index   uint32
}

type ranTransaction struct {
	transaction, leaf fingerprint
	outcome, first    api.Outcome
	step              *uint32
}

type modelVersion struct {
	header       *api.Header
	transactions []ranTransaction
	poolMoney    uint64 // All that was opened in the accounts that pay only each other.
}

type change struct {
	version uint64
	value   []byte
}

// A model is the ledger that the contract makes of the blocks, with all its history.
type model struct {
	run      *run
	versions []modelVersion
	epochs   []epoch
	changes  map[string][]change // The genesis's accounts are apart, in opening.
	receipts map[string][]place  // For each client, where sequence 1 and up ran.

	opening     map[string][]byte
	state       *subtree
	accumulator accumulator
}

func newModel(described *run) *model {
	m := &model{
		run:      described,
		epochs:   []epoch{firstEpoch(described)},
		changes:  map[string][]change{"m/ledger": {{0, []byte(described.Ledger)}}},
		receipts: map[string][]place{},
		opening:  map[string][]byte{},
	}
	edits := []edit{newEdit("m/ledger", []byte(described.Ledger))}
	if len(described.Rules) > 0 {
		m.opening[rulesKey] = described.Rules
		edits = append(edits, newEdit(rulesKey, described.Rules))
	}
	for number := uint64(0); number < described.Accounts; number++ {
		name, balance := described.generatedAccount(number)
		key, value := "a/"+name, numberValue(balance)
		m.opening[key] = value
		edits = append(edits, newEdit(key, value))
	}
	m.state = m.state.edited(edits)
	m.versions = []modelVersion{{header: m.nextHeader(hash{}, hash{})}}
	return m
}

func (m *model) last() uint64 { return uint64(len(m.versions) - 1) }

// valueAt gives what the key holds after the version, or nil.
func (m *model) valueAt(key string, version uint64) []byte {
	changes := m.changes[key]
	if count := countUpTo(changes, version); count > 0 {
		return changes[count-1].value
	}
	return m.opening[key]
}

// generatedAccount gives the name and the balance of one of the genesis's accounts.
func (r *run) generatedAccount(number uint64) (name string, balance uint64) {
	if r.Digits == 0 {
		return fmt.Sprintf("n%010d", number), r.Balance
	}
	for word := number; len(name) < r.Digits; {
		word = splitMix(word + 0x9e3779b97f4a7c15)
		name += fmt.Sprintf("%016x", word)
	}
	return name[:r.Digits], r.Balance - splitMix(^number)%max(r.Balance/2, 1)
}

func splitMix(word uint64) uint64 {
	word = (word ^ word>>30) * 0xbf58476d1ce4e5b9
	word = (word ^ word>>27) * 0x94d049bb133111eb
	return word ^ word>>31
}

func countUpTo(changes []change, version uint64) int {
	if count := len(changes); count == 0 || changes[count-1].version <= version {
		return count
	}
	return sort.Search(len(changes), func(i int) bool { return changes[i].version > version })
}

// at gives the transaction at a place, or nil.
func (m *model) at(where place) *ranTransaction {
	if where.version > m.last() || int(where.index) >= len(m.versions[where.version].transactions) {
		return nil
	}
	return &m.versions[where.version].transactions[where.index]
}

// receiptOf says where a client's sequence was used up.
func (m *model) receiptOf(client string, sequence uint64) (where place, used bool) {
	if places := m.receipts[client]; sequence >= 1 && sequence <= uint64(len(places)) {
		return places[sequence-1], true
	}
	return place{}, false
}

func (m *model) isPooled(account string) bool { return strings.HasPrefix(account, m.run.Prefix+"pool") }

// append runs a block as the next version.
func (m *model) append(block []*api.Transaction) {
	parent, number := m.versions[m.last()], m.last()+1
	next := modelVersion{poolMoney: parent.poolMoney, transactions: make([]ranTransaction, len(block))}
	m.accumulator.add(headerLeaf(parent.header))
	written := map[string][]byte{}
	read := func(key string) []byte {
		if value, found := written[key]; found {
			return value
		}
		return m.valueAt(key, number)
	}
	encoded := make([][]byte, len(block))
	covers := make([]*api.Cover, len(block))
	for index, transaction := range block {
		context := execution{before: read, signers: covers[index].GetKeys(), signatures: covers[index].GetSignatures(), following: block[index+1:], alone: len(block) == 1, place: place{number, uint32(index)}, epoch: m.epochAt(number)}
		executed := context.execute(transaction)
		if change := transaction.GetChange(); change != nil && executed.Outcome == api.Outcome_OUTCOME_OK {
			m.epochs = append(m.epochs, epoch{change.Epoch, number + 1, change.Validators, sha256.Sum256(memberRecord(change))})
		}
		if cover := transaction.GetCover(); cover != nil && executed.Outcome == api.Outcome_OUTCOME_OK {
			for offset := 1; offset <= int(cover.Count); offset++ {
				covers[index+offset] = cover
			}
		}
		for _, write := range executed.WriteSet {
			written[string(write.Key)] = write.Value
		}
		if client := transaction.Client; client != nil && usesSequence(executed.Outcome) {
			m.receipts[*client] = append(m.receipts[*client], place{number, uint32(index)})
		}
		if open := transaction.GetOpen(); executed.Outcome == api.Outcome_OUTCOME_OK && m.isPooled(open.GetAccount()) {
			next.poolMoney += open.Balance
		}
		leaf := encodeLeaf(executed)
		m.accumulator.add(leaf)
		encoded[index] = encodeTransaction(transaction)
		next.transactions[index] = ranTransaction{fingerprintOf(encoded[index]), fingerprintOf(leaf), executed.Outcome, executed.First, executed.Step}
	}

	edits := make([]edit, 0, len(written))
	for key, value := range written {
		m.changes[key] = append(m.changes[key], change{number, value})
		edits = append(edits, newEdit(key, value))
	}
	m.state = m.state.edited(edits)
	next.header = m.nextHeader(sha256.Sum256(encodeHeader(parent.header)), hashBlock(number, parent.header.Block, encoded))
	m.versions = append(m.versions, next)
}

func (m *model) nextHeader(parent, block hash) *api.Header {
	validators := m.epochAt(uint64(len(m.versions))).name
	ledger, stateRoot, accumulatorRoot := sha256.Sum256([]byte(m.run.Ledger)), m.state.root(), m.accumulator.root()
	return &api.Header{
		Ledger: ledger[:], Validators: validators[:], Version: uint64(len(m.versions)),
		Parent: parent[:], Block: block[:], StateRoot: stateRoot[:],
		AccumulatorRoot: accumulatorRoot[:], AccumulatorSize: m.accumulator.size,
	}
}
