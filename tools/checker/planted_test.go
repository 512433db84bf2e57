package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tallyfold/checker/api"
)

type plant struct {
	name   string
	caught check
	do     func(*specimen)
}

var ledgerPlants = []plant{
	{"a wrong outcome", followsContract, func(s *specimen) {
		s.alterTransfer(func(t *api.ExecutedTransaction) { t.Outcome = api.Outcome_OUTCOME_SHORT })
	}},
	{"a missing event", followsContract, func(s *specimen) {
		s.alterTransfer(func(t *api.ExecutedTransaction) { t.Events = t.Events[1:] })
	}},
	{"a version that the stream skips", followsContract, func(s *specimen) {
		s.streamed = append(s.streamed[:2], s.streamed[3:]...)
	}},
	{"a credit with no debit", moneyConserved, func(s *specimen) {
		s.alterTransfer(func(t *api.ExecutedTransaction) {
			t.WriteSet = append(t.WriteSet, &api.StateWrite{Key: []byte("a/minted"), Value: numberValue(5)})
		})
	}},
	{"a read that mixes two versions", moneyConserved, func(s *specimen) {
		alter(s, "GetBatch", func(r *api.GetBatchReply) bool {
			pooled := len(r.Entries) > 24 && len(r.Entries) <= 48
			if pooled {
				r.Entries[0].Content = &api.Entry_Balance{Balance: r.Entries[0].GetBalance() + 1}
			}
			return pooled
		})
	}},
	{"a wrong state root in the stream", oneRoot, func(s *specimen) {
		alter(s, "Subscribe", func(p *api.VersionPart) bool { p.Header.StateRoot[0]++; return true })
	}},
	{"one node with another root", oneRoot, func(s *specimen) {
		alter(s, "GetStatus", func(r *api.NodeStatus) bool {
			if r.Header != nil {
				r.Header.StateRoot[0]++
			}
			return r.Header != nil
		})
	}},
	{"another root on a disk", oneRoot, func(s *specimen) { s.lastNote("v1", "disk").Header[140]++ }},
	{"one node with another history", sameHistory, func(s *specimen) {
		for _, call := range s.called {
			if call.method == "Digests" && call.node == "v2" && len(call.reply) > 0 {
				call.reply[0]++
			}
		}
	}},
	{"an acknowledged version that is lost", exactlyOnce, func(s *specimen) {
		s.streamed = s.streamed[:len(s.streamed)/2]
	}},
	{"an acknowledged transaction that is replaced", exactlyOnce, func(s *specimen) {
		alter(s, "Submit", func(r *api.SubmitReply) bool {
			r.Receipts[0].Index++
			return r.Receipts[0].Outcome == api.Outcome_OUTCOME_OK
		})
	}},
	{"a conflict that points at another record", exactlyOnce, func(s *specimen) {
		alter(s, "Submit", func(r *api.SubmitReply) bool {
			r.Receipts[0].Version = 1
			return r.Receipts[0].Outcome == api.Outcome_OUTCOME_CONFLICT
		})
	}},
	{"a retry that is run again", followsContract, func(s *specimen) {
		alter(s, "Subscribe", func(p *api.VersionPart) bool {
			ran := len(p.Transactions) > 0 && p.Transactions[0].Transaction.Client != nil && usesSequence(p.Transactions[0].Outcome)
			if ran {
				p.Transactions = append(p.Transactions, p.Transactions[0])
			}
			return ran
		})
	}},
	{"an unnumbered transaction that runs twice", exactlyOnce, func(s *specimen) {
		write := &api.Transaction{Operation: &api.Transaction_Write{Write: &api.Write{Deletes: []string{"k"}}}}
		s.call("v0", "Submit", &api.SubmitRequest{Transactions: []*api.Transaction{write}}, &api.SubmitReply{})
		s.called[len(s.called)-1].code = "unavailable"
		alter(s, "Subscribe", func(p *api.VersionPart) bool {
			p.Transactions = append(p.Transactions, new(execution).execute(write), new(execution).execute(write))
			return true
		})
	}},
	{"a transaction that is falsely said to have run", exactlyOnce, func(s *specimen) {
		lost := &api.Transaction{Client: proto.String("unheard"), Sequence: proto.Uint64(1)}
		s.call("v0", "Submit", &api.SubmitRequest{Transactions: []*api.Transaction{lost}}, &api.SubmitReply{})
		s.called[len(s.called)-1].code = "pruned"
	}},
	{"a cover that is falsely said to have run", exactlyOnce, func(s *specimen) {
		cover := &api.Transaction{Operation: &api.Transaction_Cover{Cover: &api.Cover{Count: 1}}}
		s.call("v0", "Submit", &api.SubmitRequest{Transactions: []*api.Transaction{cover}}, &api.SubmitReply{})
		s.called[len(s.called)-1].code = "pruned"
	}},
	{"other content that gets a used number's outcome", conflictsTold, func(s *specimen) {
		alter(s, "Submit", func(r *api.SubmitReply) bool {
			conflict := r.Receipts[0].Outcome == api.Outcome_OUTCOME_CONFLICT
			r.Receipts[0].Outcome, r.Receipts[0].Replayed = api.Outcome_OUTCOME_OK, true
			return conflict
		})
	}},
	{"a conflict for the content that ran", conflictsTold, func(s *specimen) {
		alter(s, "Submit", func(r *api.SubmitReply) bool {
			ran := r.Receipts[0].Outcome == api.Outcome_OUTCOME_OK
			r.Receipts[0].Outcome = api.Outcome_OUTCOME_CONFLICT
			return ran
		})
	}},
	{"a retry that is not marked as a replay", conflictsTold, func(s *specimen) {
		first := alter(s, "Submit", func(r *api.SubmitReply) bool {
			return r.Receipts[0].Outcome == api.Outcome_OUTCOME_OK && !r.Receipts[0].Replayed
		})
		s.called = append(s.called, first)
	}},
	{"a transaction that nobody sent", onlySubmitted, func(s *specimen) {
		s.alterTransfer(func(t *api.ExecutedTransaction) { t.Transaction.GetTransfer().Amount += 1000 })
	}},
}

var readPlants = []plant{
	{"a wrong balance", readsMatch, func(s *specimen) {
		alter(s, "GetAccount", func(r *api.GetAccountReply) bool {
			r.Entry.Content = &api.Entry_Balance{Balance: r.Entry.GetBalance() + 1}
			return r.Entry.Found
		})
	}},
	{"a record that is hidden", readsMatch, func(s *specimen) {
		alter(s, "GetRecord", func(r *api.GetRecordReply) bool {
			found := r.Entry.Found
			r.Entry = &api.Entry{}
			return found
		})
	}},
	{"a read above the ledger's end", readsMatch, func(s *specimen) {
		s.call("v0", "GetBatch", &api.GetBatchRequest{}, &api.GetBatchReply{Version: 1 << 40})
	}},
	{"an answer for another version", readsMatch, func(s *specimen) {
		s.call("v0", "GetBatch", &api.GetBatchRequest{Version: proto.Uint64(1)}, &api.GetBatchReply{Version: 2})
	}},
	{"a statement that omits changes", readsMatch, func(s *specimen) {
		key := &api.Key{Name: &api.Key_Client{Client: s.run.Prefix + "c0"}}
		last := s.audit().model.last()
		s.call("v0", "GetStatement", &api.GetStatementRequest{Key: key}, &api.GetStatementReply{Version: last})
	}},
	{"a wrong receipt", readsMatch, func(s *specimen) {
		alter(s, "GetReceipt", func(r *api.GetReceiptReply) bool { r.Receipt = &api.Receipt{}; return true })
	}},
	{"a wrong transaction", readsMatch, func(s *specimen) {
		alter(s, "GetTransaction", func(r *api.GetTransactionReply) bool { r.Executed.Outcome++; return true })
	}},
	{"a bad state proof", proofsHold, func(s *specimen) {
		alter(s, "GetAccount", func(r *api.GetAccountReply) bool {
			if proof := r.Entry.Proof; len(proof) > 0 {
				proof[len(proof)-1]++
			}
			return len(r.Entry.Proof) > 0
		})
	}},
	{"a bad inclusion proof", proofsHold, func(s *specimen) {
		alter(s, "GetTransaction", func(r *api.GetTransactionReply) bool {
			r.Path = append(r.Path, r.Leaf)
			return r.Leaf != nil
		})
	}},
	{"a bad consistency proof", proofsHold, func(s *specimen) {
		alter(s, "GetConsistency", func(r *api.GetConsistencyReply) bool {
			r.Path = append(r.Path, make([]byte, 32))
			return true
		})
	}},
	{"a certificate short of a quorum", certificatesHold, func(s *specimen) {
		s.alterCertificate(func(c *api.Certificate) { c.Votes = c.Votes[:s.run.quorum()-1] })
	}},
	{"a certificate of another term", certificatesHold, func(s *specimen) {
		s.alterCertificate(func(c *api.Certificate) { c.Term++ })
	}},
	{"a fresh read that is one version stale", readsFresh, func(s *specimen) {
		stale := s.audit().acknowledged.before(forever) - 1
		s.call("v0", "GetBatch", &api.GetBatchRequest{}, &api.GetBatchReply{Version: stale})
	}},
}

func answerWhile(state string) func(*specimen) {
	return func(s *specimen) {
		s.show("v0", &api.NodeStatus{State: state})
		s.call("v0", "GetBatch", &api.GetBatchRequest{Version: proto.Uint64(1)}, &api.GetBatchReply{Version: 1})
		s.show("v0", &api.NodeStatus{State: state})
	}
}

var lifecyclePlants = []plant{
	{"a read while halted", silentUnlessServing, answerWhile("halted")},
	{"a read while syncing", silentUnlessServing, answerWhile("syncing")},
	{"a read while starting", silentUnlessServing, answerWhile("starting")},
	{"a vote while syncing", silentUnlessServing, func(s *specimen) {
		s.show("v0", &api.NodeStatus{State: "syncing"})
		s.show("v0", &api.NodeStatus{State: "syncing", Counters: map[string]uint64{"votes_cast": 1}})
	}},
	{"an old image that serves at once", startsCaughtUp, func(s *specimen) {
		s.note(note{Event: "disk-replaced", Node: "v0"})
		s.show("v0", &api.NodeStatus{State: "serving", Header: s.headerOf(1)})
	}},
	{"a needless halt", haltsRightly, func(s *specimen) { s.show("v0", &api.NodeStatus{State: "halted"}) }},
	{"a halt that a restart forgets", haltsRightly, func(s *specimen) {
		s.note(note{Event: "fault", Node: "v0", Kind: "wrong-execution"})
		s.show("v0", &api.NodeStatus{State: "halted"})
		s.show("v0", &api.NodeStatus{State: "serving"})
	}},
	{"a restart at a lower version", commitPointKept, func(s *specimen) {
		s.show("v0", &api.NodeStatus{State: "starting", Header: s.headerOf(1)})
	}},
	{"a marker that was not durable", commitPointKept, func(s *specimen) {
		disk := s.diskOf("v0")
		disk.Header = encodeHeader(s.headerOf(versionIn(disk.Header) - 1))
		s.note(disk)
	}},
	{"a store behind the marker", storesWhole, func(s *specimen) {
		s.forgetDamage()
		*s.lastNote("v0", "disk").Stores["state_03"]--
	}},
	{"a final store that does not verify", storesWhole, func(s *specimen) {
		s.forgetDamage()
		s.lastNote("v0", "verified").Error = "corrupt: events"
	}},
	{"a flipped bit that is never mended", storesWhole, func(s *specimen) {
		s.note(note{Event: "damaged", Node: "v0", Store: "events"})
		s.note(note{Event: "verified", Node: "v0", Error: "corrupt: events"})
	}},
	{"damage that nobody did", storesWhole, func(s *specimen) {
		s.forgetDamage()
		s.note(note{Event: "complaint", Node: "v0", Error: "damage in accumulator"})
	}},
	{"an acknowledgement before a quorum's markers", quorumDurable, func(s *specimen) {
		early := encodeHeader(s.headerOf(s.audit().acknowledged.before(forever) - 1))
		for _, validator := range s.run.validators()[s.run.quorum()-1:] {
			s.lastNote(validator.Name, "disk").Header = early
		}
	}},
	{"two blocks for one version and term", votesConsistent, func(s *specimen) {
		parent := s.headerOf(1).Block
		s.vote(voteFrame{Term: farTerm, Votes: []loggedVote{{farTerm, 2, []byte("one"), parent}}},
			voteFrame{Term: farTerm, Votes: []loggedVote{{farTerm, 2, []byte("another"), parent}}})
	}},
	{"a vote without its parent", votesConsistent, func(s *specimen) {
		s.vote(voteFrame{Term: farTerm, Votes: []loggedVote{{farTerm, 2, []byte("block"), []byte("unknown")}}})
	}},
	{"a vote in a term that was given up", votesConsistent, func(s *specimen) {
		s.vote(voteFrame{Term: farTerm, Votes: []loggedVote{{farTerm - 1, 2, []byte("block"), s.headerOf(1).Block}}})
	}},
	{"a term that a restart forgets", votesConsistent, func(s *specimen) {
		before := s.diskOf("v0")
		s.vote()
		s.note(before)
	}},
	{"a term that is forgotten after damage to no store", votesConsistent, func(s *specimen) {
		before := s.diskOf("v0")
		s.vote()
		s.note(note{Event: "damaged", Node: "v0"})
		s.note(before)
	}},
	{"a blackout that loses an acknowledged version", quorumDurable, func(s *specimen) {
		early := encodeHeader(s.headerOf(s.audit().acknowledged.before(forever) - 1))
		for _, validator := range s.run.validators() {
			disk := s.diskOf(validator.Name)
			disk.Header = early
			s.note(disk)
			s.note(note{Event: "fault-end", Node: validator.Name, Kind: "blackout"})
		}
	}},
	{"two stubs in one term", termsUnique, func(s *specimen) {
		s.show("stub0", &api.NodeStatus{State: "ordering", Term: farTerm})
		s.show("stub1", &api.NodeStatus{State: "ordering", Term: farTerm})
	}},
	{"a crash", noCrash, func(s *specimen) { s.note(note{Event: "crash", Node: "v0"}) }},
	{"a node that stays behind", converges, func(s *specimen) {
		s.show("v3", &api.NodeStatus{State: "catching_up"})
	}},
	{"a submission that is never acknowledged", converges, func(s *specimen) {
		lost := &api.Transaction{Client: proto.String("unheard"), Sequence: proto.Uint64(1)}
		s.call("v0", "Submit", &api.SubmitRequest{Transactions: []*api.Transaction{lost}}, &api.SubmitReply{})
		s.called[len(s.called)-1].code = "unavailable"
	}},
	{"an observed run whose disks were not collected", recordComplete, func(s *specimen) {
		s.run.Injects = false
		s.lastNote("v0", "verified").Event = ""
	}},
	{"a run that was cut short", recordComplete, func(s *specimen) { s.lastNote("", "ended").Event = "" }},
}

// serveFrom shows v0 at the ledger's end, with that floor.
func (s *specimen) serveFrom(floor uint64) {
	last := s.audit().model.last()
	s.show("v0", &api.NodeStatus{State: "serving", Term: farTerm, Header: s.headerOf(last), Storage: &api.Storage{Floor: &floor}})
}

var historyPlants = []plant{
	{"a floor that rises with no retention", historyKept, func(s *specimen) {
		s.serveFrom(0)
		s.serveFrom(1)
	}},
	{"a floor that rises into the retention window", historyKept, func(s *specimen) {
		s.lastNote("v0", "verified").Window = 10
		s.serveFrom(0)
		s.serveFrom(s.audit().model.last() - 8)
	}},
	{"stores that are discarded unasked", historyKept, func(s *specimen) {
		s.note(note{Event: "disk", Node: "v0", Phase: "restoring"})
	}},
}

func unhealed(state string, votes uint64) *api.NodeStatus {
	return &api.NodeStatus{State: state, Term: farTerm, Gauges: map[string]uint64{"healed": 0}, Counters: map[string]uint64{"votes_cast": votes}}
}

const farEpoch = 1 << 20

// startAfterTermOf has v0 serve in farEpoch, still at a term that a stub held in the given one.
func startAfterTermOf(epoch uint64) func(*specimen) {
	return func(s *specimen) {
		s.show("stub0", &api.NodeStatus{State: "ordering", Term: farTerm, Epoch: epoch})
		for range [2]int{} {
			s.show("v0", &api.NodeStatus{State: "serving", Term: farTerm, Epoch: farEpoch, Header: s.headerOf(s.audit().model.last())})
		}
	}
}

// serveUnhealedAfter has v0 start once that epoch has begun, and serve unhealed in farEpoch.
func serveUnhealedAfter(epoch uint64) func(*specimen) {
	return func(s *specimen) {
		s.show("stub0", &api.NodeStatus{State: "standby", Epoch: epoch})
		for range [2]int{} {
			status := unhealed("serving", 0)
			status.Epoch, status.Header = farEpoch, s.headerOf(s.audit().model.last())
			s.show("v0", status)
		}
	}
}

func TestEnteringAnEpochIsNoFailureToHeal(t *testing.T) {
	for _, enter := range []func(*specimen){startAfterTermOf(farEpoch - 1), serveUnhealedAfter(farEpoch - 1)} {
		s := newSpecimen(t)
		if enter(s); s.audit().failed[healsFirst] > 0 {
			t.Error("it was taken for one")
		}
	}
}

// rejoinAfter has v0 start, and serve in the stub's term so far beyond what had been acknowledged.
func rejoinAfter(versions uint64) func(*specimen) {
	return func(s *specimen) {
		s.show("stub0", &api.NodeStatus{State: "ordering", Term: farTerm})
		version := s.audit().acknowledged.before(s.tick()) + versions
		for range [2]int{} {
			s.show("v0", &api.NodeStatus{State: "serving", Term: farTerm, Version: &version})
		}
	}
}

func TestRejoiningIsNoFailureToHeal(t *testing.T) {
	s := newSpecimen(t)
	if rejoinAfter(leadVersions)(s); s.audit().failed[healsFirst] > 0 {
		t.Error("it was taken for one")
	}
}

var healingPlants = []plant{
	{"a start that rejoins a version too soon", healsFirst, rejoinAfter(leadVersions - 1)},
	{"a start that leaves the stub's term alone", healsFirst, func(s *specimen) {
		s.show("stub0", &api.NodeStatus{State: "ordering", Term: farTerm})
		s.serveFrom(0)
		s.serveFrom(0)
	}},
	{"a start that leaves the stub's term alone in a later epoch", healsFirst, startAfterTermOf(farEpoch)},
	{"a start after a handover that serves before healing", healsFirst, serveUnhealedAfter(farEpoch)},
	{"a vote from below what was acknowledged", healsFirst, func(s *specimen) {
		for range [2]int{} {
			s.show("v0", &api.NodeStatus{State: "catching_up", Header: s.headerOf(1), Counters: map[string]uint64{"votes_cast": 1}})
		}
	}},
	{"a vote before healing", healsFirst, func(s *specimen) {
		s.show("v0", unhealed("catching_up", 0))
		s.show("v0", unhealed("catching_up", 1))
	}},
	{"an answer before healing", healsFirst, func(s *specimen) {
		s.show("v0", unhealed("catching_up", 0))
		s.call("v0", "GetBatch", &api.GetBatchRequest{Version: proto.Uint64(1)}, &api.GetBatchReply{Version: 1})
		s.show("v0", unhealed("catching_up", 0))
	}},
	{"a vote before healing in a new epoch", healsFirst, func(s *specimen) {
		for votes := uint64(0); votes < 2; votes++ {
			status := unhealed("serving", votes)
			status.Epoch, status.Header = farEpoch, s.headerOf(s.audit().model.last())
			s.show("v0", status)
		}
	}},
	{"blank disks that heal each other", healsFirst, func(s *specimen) {
		for range [2]int{} {
			for _, validator := range s.run.validators()[:s.run.quorum()] {
				s.show(validator.Name, &api.NodeStatus{State: "starting", Gauges: map[string]uint64{"blank": 1}})
			}
		}
		s.show("v0", &api.NodeStatus{State: "catching_up", Gauges: map[string]uint64{"healed": 1}})
	}},
}

func TestTheRecordIsCleanUntilSomethingIsPlanted(t *testing.T) {
	for _, result := range summarize(newSpecimen(t).audit()).Checks {
		if result.Failed > 0 {
			t.Errorf("%s: %q", result.Name, result.Examples)
		}
	}
}

func TestPlantedViolationsAreCaught(t *testing.T) {
	var planted [checkCount]bool
	for _, group := range [][]plant{ledgerPlants, readPlants, lifecyclePlants, historyPlants, healingPlants} {
		for _, p := range group {
			p := p
			planted[p.caught] = true
			t.Run(p.name, func(t *testing.T) {
				t.Parallel()
				s := newSpecimen(t)
				p.do(s)
				if s.audit().failed[p.caught] == 0 {
					t.Errorf("the check %q missed it", checkTexts[p.caught].name)
				}
			})
		}
	}
	for which, texts := range checkTexts {
		if !planted[which] {
			t.Errorf("nothing is planted for the check %q", texts.name)
		}
	}
}

func TestTheReportShowsWhatANodeSaidAsText(t *testing.T) {
	s := newSpecimen(t)
	s.note(note{Event: "crash", Node: "v0", Error: "<script>alert(1)</script>"})
	audited, path := s.audit(), filepath.Join(t.TempDir(), "report.html")
	if err := writeReport(path, audited, summarize(audited)); err != nil {
		t.Fatal(err)
	}
	page, _ := os.ReadFile(path)
	if text := string(page); strings.Contains(text, "<script") || !strings.Contains(text, "&lt;script&gt;alert") {
		t.Error("the report hides the violation, or runs it")
	}
}

func TestATruncatedFileIsAnError(t *testing.T) {
	whole, err := os.ReadFile(filepath.Join(*recordDirectory, "calls.gz"))
	path := filepath.Join(t.TempDir(), "calls.gz")
	if err != nil || os.WriteFile(path, whole[:len(whole)/2], 0o600) != nil {
		t.Fatal("cannot copy the record", err)
	}
	if exchangesIn(path)(func(*exchange) {}) == nil {
		t.Error("half a file was taken for the whole")
	}
}
