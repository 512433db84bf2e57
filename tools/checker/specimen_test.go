package main

import (
	"encoding/json"
	"flag"
	"testing"

	"google.golang.org/protobuf/proto"

	"tallyfold/checker/api"
)

var recordDirectory = flag.String("record", "", "a record of `tallyfold chaos run` with no violation")

// A specimen is a private copy of a real record, in which a test plants a violation.
type specimen struct {
	*testing.T
	*record
	streamed, called []*exchange
	now              instant // Past everything that is in it.
}

func newSpecimen(t *testing.T) *specimen {
	if *recordDirectory == "" {
		t.Fatal("give -record DIR, as tests/e2e/test_chaos.py does")
	}
	opened, err := openRecord(*recordDirectory)
	if err != nil {
		t.Fatal(err)
	}
	s := &specimen{T: t, record: opened, now: opened.notes[len(opened.notes)-1].Time + 10*second}
	s.ledger, s.calls = s.hold(opened.ledger, &s.streamed), s.hold(opened.calls, &s.called)
	return s
}

func (s *specimen) hold(from source, held *[]*exchange) source {
	if err := from(func(next *exchange) { *held = append(*held, next) }); err != nil {
		s.Fatal(err)
	}
	return func(yield func(*exchange)) error {
		for _, next := range *held {
			yield(next)
		}
		return nil
	}
}

func (s *specimen) audit() *audit {
	done, err := runAudit(s.record)
	if err != nil {
		s.Fatal(err)
	}
	return done
}

func (s *specimen) encode(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		s.Fatal(err)
	}
	return encoded
}

// alter offers a method's replies to `change`, newest first, and keeps the first change it makes.
func alter[Reply any, Pointer interface {
	*Reply
	proto.Message
}](s *specimen, method string, change func(Pointer) bool) *exchange {
	exchanges := s.called
	if method == "Subscribe" {
		exchanges = s.streamed
	}
	for i := len(exchanges) - 1; i >= 0; i-- {
		call, reply := exchanges[i], Pointer(new(Reply))
		if call.method == method && call.ok() && proto.Unmarshal(call.reply, reply) == nil && change(reply) {
			call.reply = s.encode(reply)
			return call
		}
	}
	s.Fatalf("the record has no %s that suits", method)
	return nil
}

// alterTransfer changes a successful transfer in the streamed ledger.
func (s *specimen) alterTransfer(change func(*api.ExecutedTransaction)) {
	alter(s, "Subscribe", func(part *api.VersionPart) bool {
		for _, executed := range part.Transactions {
			if executed.Outcome == api.Outcome_OUTCOME_OK && executed.Transaction.GetTransfer() != nil {
				change(executed)
				return true
			}
		}
		return false
	})
}

// alterCertificate changes the certificate of a header. Version 0 has none.
func (s *specimen) alterCertificate(change func(*api.Certificate)) {
	alter(s, "GetHeader", func(reply *api.GetHeaderReply) bool {
		certificate := reply.GetConfirmation().GetCertificate()
		if certificate != nil {
			change(certificate)
		}
		return certificate != nil
	})
}

func (s *specimen) headerOf(version uint64) *api.Header {
	return s.audit().model.versions[version].header
}

func (s *specimen) tick() instant {
	s.now += 1000
	return s.now
}

// call adds an answered request after the end of the run.
func (s *specimen) call(node, method string, request, reply proto.Message) {
	s.called = append(s.called, &exchange{
		method: method, node: node, began: s.tick(), ended: s.tick(), code: "ok",
		request: s.encode(request), reply: s.encode(reply),
	})
}

// show adds a status of a process that has only just started.
func (s *specimen) show(node string, status *api.NodeStatus) {
	if status.Name = node; status.Header != nil {
		status.Version = &status.Header.Version
	}
	s.call(node, "GetStatus", &api.GetStatusRequest{}, status)
}

func (s *specimen) note(added note) {
	added.Time = s.tick()
	s.notes = append(s.notes, added)
}

func (s *specimen) lastNote(node, event string) *note {
	notes := s.notesOf(node, event)
	return notes[len(notes)-1]
}

// diskOf gives a copy of the node's final disk, as a later look would find it.
func (s *specimen) diskOf(node string) (disk note) {
	final := s.lastNote(node, "disk")
	stores, _ := json.Marshal(final.Stores)
	disk = *final
	disk.Stores = nil
	if err := json.Unmarshal(stores, &disk.Stores); err != nil {
		s.Fatal(err)
	}
	disk.VoteLog = append([][]voteFrame(nil), final.VoteLog...)
	return disk
}

// vote adds a generation to v0's vote log. Its terms are above any that was really taken.
func (s *specimen) vote(frames ...voteFrame) {
	disk := s.diskOf("v0")
	disk.VoteLog = append(disk.VoteLog, append([]voteFrame{{Term: farTerm}}, frames...))
	s.note(disk)
}

const farTerm = 1 << 40

// forgetDamage takes away the excuse that a store's bit was flipped on purpose.
func (s *specimen) forgetDamage() {
	for _, damage := range s.notesOf("", "damaged") {
		damage.Store = "nothing that exists"
	}
}
