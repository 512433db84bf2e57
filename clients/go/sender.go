package tallyfold

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"tallyfold.example/clients/go/api"
)

const (
	maxTransactions = 100_000
	maxBytes        = 64 << 20
)

// A Sender numbers transactions under one name, which nothing else should be using. Any goroutine
// may call it, but its submissions go one at a time, so use many names for throughput.
type Sender struct {
	client  *Client
	name    string
	signers []crypto.Signer

	turn    chan struct{} // Guards the next six, and every submission.
	next    uint64        // The number that should come next, or 0 if any may.
	used    uint64        // The highest number that a receipt has shown to be used.
	open    *submission   // In doubt.
	toldEra uint64        // A node's word, since an idle ledger has no certificate of its era.

	hasReplayed bool  // The caller chooses numbers.
	untold      error // The ledger went back, but the submission that showed it ran.

	mutex  sync.Mutex
	putOff []*submission // Guarded by mutex. Unsettled replays, other than the open one, that keep their numbers.
}

// NewSender takes the Ed25519 keys, if any, that sign each of its batches.
func (c *Client) NewSender(name string, signers ...crypto.Signer) *Sender {
	return &Sender{client: c, name: name, signers: signers, turn: make(chan struct{}, 1)}
}

// An UnsettledError means that a submission may have run, or may yet. It does not unwrap, so that
// its cause cannot be mistaken for an ending.
type UnsettledError struct {
	Cause error
	// Refused means that no node says it took the submission. That is only their word, so Settle
	// gives it up by using its numbers for writes of nothing.
	Refused bool

	sender     *Sender
	submission *submission
}

func (e *UnsettledError) Error() string { return fmt.Sprintf("the outcome is not known: %v", e.Cause) }

// Settle goes on with the submission, and returns as Submit does. It may be called again.
func (e *UnsettledError) Settle(ctx context.Context) ([]*Receipt, error) {
	if err := e.sender.takeTurn(ctx); err != nil {
		return nil, &UnsettledError{err, e.Refused, e.sender, e.submission}
	}
	defer e.sender.endTurn()
	return e.sender.finish(ctx, e.submission)
}

// Submit runs each operation once, in order, and returns a proved receipt for each.
//
// After an *UnsettledError, every Submit fails with ErrBlocked until that one is settled. After any
// other error, the operations that have no receipt, or a nil one, did not run and never will.
// Beside ErrConflict, a replayed receipt may be that of another sender's identical operation.
func (s *Sender) Submit(ctx context.Context, operations ...Operation) ([]*Receipt, error) {
	if len(operations) == 0 {
		return nil, nil
	}
	if err := s.takeTurn(ctx); err != nil {
		return nil, err
	}
	defer s.endTurn()
	if s.open != nil {
		return nil, ErrBlocked
	}
	if err := s.untold; err != nil {
		s.untold = nil
		return nil, err
	}
	last, era, err := s.lastSequence(ctx)
	if err != nil {
		return nil, err
	}
	if s.isReserved(last+1, last+1+uint64(len(operations))) {
		return nil, ErrBlocked
	}
	// The caller hears once of each surprise.
	if last < s.used || (s.next != 0 && s.next != last+1) {
		kind := ErrConflict
		if last < s.used {
			kind = ErrDiverged
		}
		s.next, s.used = 0, 0
		return nil, fail(kind, "nothing was sent, since the last sequence of %q is now %d", s.name, last)
	}
	batch, err := s.number(last+1, operations)
	if err != nil {
		return nil, err
	}
	request, err := s.newRequest(batch, 0)
	if err != nil {
		return nil, err
	}
	return s.finish(ctx, &submission{batch: batch, request: request, id: newRequestID(), era: era})
}

// Replay is Submit with the caller's own numbers, for a program that must survive its own crash. It
// saves the first number and the operations, and after a restart replays them. Those that had run
// get their original receipts. If a number was used for anything else, the rest is given up.
func (s *Sender) Replay(ctx context.Context, first uint64, operations ...Operation) ([]*Receipt, error) {
	batch, err := s.number(first, operations)
	if err != nil || len(batch) == 0 {
		return nil, err
	}
	// An earlier process may have sent it, so it is in doubt from the start.
	sub := &submission{batch: batch, isReplay: true}
	s.reserve(sub)
	return (&UnsettledError{sender: s, submission: sub}).Settle(ctx)
}

func (s *Sender) reserve(sub *submission) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.putOff = append(s.putOff, sub)
}

// takeOver makes a replay stand for each earlier try whose numbers are all its own, and for each
// refused one that it corrects. Their errors may have been dropped.
func (s *Sender) takeOver(sub *submission) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.putOff = slices.DeleteFunc(s.putOff, func(o *submission) bool {
		if o.refusal != nil {
			return o.first() < sub.end() && sub.first() < o.end()
		}
		return sub.first() <= o.first() && o.end() <= sub.end()
	})
}

func (s *Sender) isReserved(first, end uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.putOff, func(o *submission) bool { return first < o.end() && o.first() < end })
}

func (s *Sender) takeTurn(ctx context.Context) error {
	select {
	case s.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrUnavailable, context.Cause(ctx))
	}
}

func (s *Sender) endTurn() { <-s.turn }

// number copies the operations, so that a caller cannot change what is in doubt.
func (s *Sender) number(first uint64, operations []Operation) ([]encoded, error) {
	batch, size := make([]encoded, len(operations)), 0
	for i, operation := range operations {
		if operation == nil || operation.GetTick() != nil || operation.GetCover() != nil ||
			operation.GetChange() != nil {
			return nil, fail(ErrInvalid, "operation %d is nil, a tick, a cover or a change", i)
		}
		numbered := proto.Clone(operation).(*api.Transaction)
		numbered.Client, numbered.Sequence = &s.name, proto.Uint64(first+uint64(i))
		var err error
		if batch[i], err = encode(numbered); err != nil {
			return nil, fmt.Errorf("operation %d: %w", i, err)
		}
		size += len(batch[i].bytes)
	}
	if first == 0 || first > math.MaxUint64-uint64(len(batch)) {
		return nil, fail(ErrInvalid, "sequence %d is out of range", first)
	}
	if len(batch) > maxTransactions || size > maxBytes {
		return nil, fail(ErrInvalid, "a submission holds 100,000 operations or 64 MiB at most")
	}
	return batch, nil
}

func (s *Sender) finish(ctx context.Context, sub *submission) ([]*Receipt, error) {
	if sub.ending == nil {
		err := ErrBlocked
		if sub.isReplay {
			s.hasReplayed = true
			// Giving up a refused try would use the numbers that its correction needs.
			if o := s.open; o != nil && o.isReplay && errors.Is(o.refusal, ErrInvalid) &&
				o != sub && sub.first() < o.end() {
				s.reserve(o)
				s.open = nil
			}
		}
		// Its caller may have dropped the error of the one in the way, which keeps its ending.
		if s.open != nil && s.open != sub {
			_, _ = s.finish(ctx, s.open)
		}
		if s.open == nil || s.open == sub {
			s.open = sub
			if sub.isReplay {
				s.takeOver(sub)
			}
			// An early one keeps only its own numbers, since its gap must be filled first.
			if sub.ending, err = s.deliver(ctx, sub); err == nil || errors.Is(err, ErrEarly) {
				s.open = nil
				if err != nil && sub.isReplay {
					s.reserve(sub)
				}
			} else if errors.Is(err, ErrPruned) {
				switch last, _, _ := s.lastSequence(ctx); {
				case last+1 >= sub.end():
					s.open, sub.ending, err = nil, forgotten(sub), nil
				case last >= sub.first() && sub.isReplay:
					// Only its caller can say whether the rest should run, by replaying that alone.
					s.reserve(sub)
					s.open, s.next = nil, 0
				}
			}
		}
		if err != nil {
			return nil, &UnsettledError{err, sub.refusal != nil && !sub.wentBack, s, sub}
		}
		s.next = 0
		if errors.Is(sub.ending.err, ErrDiverged) {
			s.used = 0
		} else if sub.wentBack {
			s.untold = sub.refusal
		}
		for i, receipt := range sub.ending.receipts {
			if receipt != nil {
				s.used = max(s.used, sub.first()+uint64(i))
			}
		}
		if sub.ending.err == nil && !sub.isReplay {
			s.next = sub.end()
		}
	}
	return sub.ending.receipts, sub.ending.err
}

// forgotten gives no nil receipt, since that would say that an operation did not run.
func forgotten(sub *submission) *ending {
	receipts := make([]*Receipt, len(sub.batch))
	for i := range receipts {
		receipts[i] = &Receipt{Outcome: api.Outcome_OUTCOME_DUPLICATE}
	}
	return &ending{receipts, ErrForgotten}
}
