package main

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// A check is one thing that must hold. tools/checker/README.md lists them with their promises.
type check int

const (
	followsContract check = iota
	oneRoot
	sameHistory
	moneyConserved
	exactlyOnce
	conflictsTold
	onlySubmitted
	readsMatch
	proofsHold
	certificatesHold
	readsFresh
	commitPointKept
	historyKept
	storesWhole
	quorumDurable
	silentUnlessServing
	startsCaughtUp
	healsFirst
	haltsRightly
	votesConsistent
	termsUnique
	noCrash
	converges
	recordComplete
	checkCount
)

var checkTexts = [checkCount]struct{ name, promises, claim string }{
	followsContract:     {"contract", "P2 P3", "Every streamed outcome, event and write set is the model's"},
	oneRoot:             {"one-root", "P2 A1", "Every header that any node shows or stores is the model's"},
	sameHistory:         {"same-history", "P2 P5", "At the end each node streams the same versions, byte for byte"},
	moneyConserved:      {"money", "P4", "Balances change only by what was opened, in each version and each read of the pool"},
	exactlyOnce:         {"exactly-once", "A6", "Every receipt names the one place where its transaction ran"},
	conflictsTold:       {"conflicts", "A6", "Other content under a used number is told so, and only one call is told that it ran a transaction"},
	onlySubmitted:       {"only-submitted", "P3", "The ledger holds nothing that no client sent"},
	readsMatch:          {"reads", "P4", "Every answer equals the model at its version"},
	proofsHold:          {"proofs", "P4", "Every proof verifies with the stock libraries"},
	certificatesHold:    {"certificates", "A1", "Every certificate has a quorum of good signatures from one term, by its version's validators"},
	readsFresh:          {"fresh", "A7", "No fresh read is older than a commit acknowledged before it began"},
	commitPointKept:     {"commit-point", "P1", "A node's commit point never falls, through any restart"},
	historyKept:         {"history", "H1", "A node gives up versions only under its retention window, or when it is told to"},
	storesWhole:         {"stores", "P1 P3 P5", "After every crash all 22 stores reach the marker, and at the end they verify"},
	quorumDurable:       {"quorum-durable", "A6", "When all are down, a quorum's disks hold every acknowledged version"},
	silentUnlessServing: {"silence", "P5 A4 A5", "A node that is starting, syncing or halted neither answers nor votes"},
	startsCaughtUp:      {"caught-up", "A5", "A node serves only once it has all that was acknowledged before it started"},
	healsFirst:          {"healing", "A8 A9 A16", "A validator votes and answers only once it has healed, and blank disks wait for a permit"},
	haltsRightly:        {"halts", "P2 A4", "Only a node that executed wrongly halts, and it stays halted until cleared"},
	votesConsistent:     {"votes", "A2", "One block for each version and term, votes that chain, and nothing lowered"},
	termsUnique:         {"terms", "A3", "No two stubs order in one term"},
	noCrash:             {"no-crash", "P3", "No process ends unasked"},
	converges:           {"convergence", "A3 A5", "Once healed, every submission is acknowledged and every node serves the last version"},
	recordComplete:      {"record", "", "The record is whole, so that nothing went unchecked"},
}

const examplesPerCheck = 10

// findings counts how often each check was made and failed. Any goroutine may use it.
type findings struct {
	made     [checkCount]atomic.Int64
	mutex    sync.Mutex // Guards the rest.
	failed   [checkCount]int
	examples [checkCount][]string
}

// holds counts one check. Its caller reports a failure, so that success formats nothing.
func (f *findings) holds(which check, condition bool) bool {
	f.made[which].Add(1)
	return condition
}

func (f *findings) fail(which check, format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failed[which]++
	if len(f.examples[which]) < examplesPerCheck {
		f.examples[which] = append(f.examples[which], fmt.Sprintf(format, arguments...))
	}
}

func (f *findings) expect(which check, condition bool, format string, arguments ...any) bool {
	if !f.holds(which, condition) {
		f.fail(which, format, arguments...)
	}
	return condition
}
