package tallyfold

// Sending again is safe, because the ledger runs each of a sender's numbers once. But a request
// cannot be called back, and no refusal shows that it will not run. A submission ends only when:
//
//   - each of its numbers is proved used, by it or by anything else, such as a write of nothing; or
//   - its name has an owner, and no cover that was made for it can be good any more.
//
// A gap that going back has left before it shows nothing, since anyone may fill that, and a false
// node may pass the request on in any era. So the sender uses up the gap too, unless its caller
// chooses numbers and may need those for its replays.

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"tallyfold.example/clients/go/api"
)

const (
	maxSigners       = 16
	coverLifeMs      = 60_000
	blanksPerRequest = 1000 // Within every network's limit on a block.
)

type submission struct {
	batch    []encoded
	isReplay bool    // The caller chose its numbers, so an earlier process may have sent some.
	request  request // The last that was made for it.
	id       uint64  // Tells its retries from another sender's identical request.
	era      uint64  // The one that its requests name.
	taken    bool    // Some attempt ended with no refusal.
	refusal  error   // Why it is being given up. It is never sent again.
	wentBack bool    // That is why, so the gap before it is used up too.
	ending   *ending

	// These leave each Settle less to do than the last.
	silences   int
	compared   []*Receipt // For its first numbers, as the era comparedIn has them.
	comparedIn uint64
}

func (s *submission) first() uint64 { return s.batch[0].GetSequence() }
func (s *submission) end() uint64   { return s.first() + uint64(len(s.batch)) }

type ending struct {
	receipts []*Receipt
	err      error
}

// A request is a batch, after its cover if it has one.
type request struct {
	transactions []encoded
	expires      uint64
}

func newRequestID() uint64 {
	var id [8]byte
	if _, err := rand.Read(id[:]); err != nil {
		panic(err)
	}
	return number(id[:]) | 1
}

// newRequest takes the latest ledger time that is known, since this machine's clock may be behind.
func (s *Sender) newRequest(batch []encoded, now uint64) (request, error) {
	if len(s.signers) == 0 {
		return request{transactions: batch}, nil
	}
	cover := &api.Cover{Count: uint64(len(batch)), Expires: max(now, ledgerTime(time.Now())) + coverLifeMs}
	for _, signer := range s.signers {
		key, _ := signer.Public().(ed25519.PublicKey)
		if len(cover.Keys) == maxSigners || slices.ContainsFunc(cover.Keys, func(other []byte) bool { return bytes.Equal(other, key) }) {
			return request{}, fail(ErrInvalid, "a sender has %d signers at most, each with its own key", maxSigners)
		}
		cover.Keys = append(cover.Keys, key)
	}
	message := coverMessage(s.client.ledger, cover, batch)
	for i, signer := range s.signers {
		signature, err := signer.Sign(rand.Reader, message, crypto.Hash(0))
		if err != nil || !verifySignature(cover.Keys[i], message, signature) {
			return request{}, errors.Join(fail(ErrInvalid, "signer %d gave no Ed25519 signature", i), err)
		}
		cover.Signatures = append(cover.Signatures, signature)
	}
	first, err := encode(&api.Transaction{Operation: &api.Transaction_Cover{Cover: cover}})
	return request{append([]encoded{first}, batch...), cover.Expires}, err
}

// lastSequence also gives an era in which the next number is in order.
func (s *Sender) lastSequence(ctx context.Context) (last, era uint64, err error) {
	err = s.client.ask(ctx, func(ctx context.Context, n *node) error {
		era = max(s.toldEra, s.client.knowledge().era)
		snapshot, err := s.client.readFresh(ctx, n, SenderKey(s.name))
		if err == nil {
			last = snapshot.Values[0].Sequence
		}
		return err
	})
	return last, era, err
}

// deliver fails if the ending is not known. It may then be called again.
func (s *Sender) deliver(ctx context.Context, sub *submission) (*ending, error) {
	for {
		step := s.sendNew
		if sub.refusal != nil {
			step = s.giveUp
		} else if sub.isReplay {
			step = s.sendRest
		}
		result, err := step(ctx, sub)
		switch {
		case errors.Is(err, errGap) && s.hasReplayed:
			return nil, fail(ErrEarly, "%v", s.wentBack(sub))
		case errors.Is(err, errGap):
			sub.refusal, sub.wentBack = s.wentBack(sub), true
		case errors.Is(err, errNotFound):
			if err := s.askForEraAfter(ctx, sub.era); err != nil {
				return nil, err
			}
			sub.era = s.toldEra
		default:
			return result, err
		}
	}
}

func (s *Sender) wentBack(sub *submission) error {
	return fail(ErrDiverged, "it went back to before sequence %d of %q", sub.first()-1, s.name)
}

func (s *Sender) askForEraAfter(ctx context.Context, ended uint64) error {
	return s.client.ask(ctx, func(ctx context.Context, n *node) error {
		var status api.NodeStatus
		if err := n.call(ctx, "GetStatus", &api.GetStatusRequest{}, &status); err != nil {
			return err
		}
		if status.Term>>eraShift <= ended {
			return fail(ErrUnavailable, "era %d is said to be over, and it knows no later", ended)
		}
		s.toldEra = status.Term >> eraShift
		return nil
	})
}

// sendNew sends the submission's request, with a new cover if an outage has outlasted the last.
func (s *Sender) sendNew(ctx context.Context, sub *submission) (*ending, error) {
	for {
		v, err := s.send(ctx, sub)
		switch {
		case errors.Is(err, errNotFound):
			return nil, err
		case errors.Is(err, ErrInvalid) && sub.taken:
			sub.refusal = err
			return s.giveUp(ctx, sub)
		case err != nil:
			if !sub.taken && (!sub.isReplay || errors.Is(err, ErrInvalid)) {
				sub.refusal = err
			}
			return nil, err
		case v.gap:
			return nil, errGap
		case v.mayBeSigned && v.time >= sub.request.expires && v.coverExpired:
			renewed, err := s.newRequest(sub.request.transactions[1:], v.time)
			if err != nil {
				return nil, err
			}
			sub.request = renewed
		case v.mayBeSigned && (v.time < sub.request.expires || sub.isReplay):
			return nil, ErrUnsigned // The owner may change, or an earlier process may have signed.
		case v.unsigned && !v.conflict:
			return &ending{v.receipts, ErrUnsigned}, nil
		case v.conflict:
			return &ending{v.receipts, ErrConflict}, nil
		default:
			return &ending{receipts: v.receipts}, nil
		}
	}
}

// sendRest sends the part of a replay whose numbers are free, if the part before it ran.
func (s *Sender) sendRest(ctx context.Context, sub *submission) (*ending, error) {
	last, era, err := s.lastSequence(ctx)
	if err != nil {
		return nil, err
	}
	if last+1 < sub.first() {
		return nil, fail(ErrEarly, "the next sequence of %q is %d", s.name, last+1)
	}
	sub.era = max(sub.era, era)
	used := min(last+1, sub.end()) - sub.first()
	receipts, err := s.compare(ctx, sub, int(used))
	if err != nil {
		return nil, err
	}
	if slices.Contains(receipts, nil) {
		// An attempt may still be on its way, perhaps an earlier process's, and would run the rest.
		sub.refusal = ErrConflict
		return s.giveUp(ctx, sub)
	}
	if len(receipts) == len(sub.batch) {
		return &ending{receipts: receipts}, nil
	}
	if sub.request, err = s.newRequest(sub.batch[used:], 0); err != nil {
		return nil, err
	}
	result, err := s.sendNew(ctx, sub)
	if err != nil || sub.refusal != nil {
		return result, err
	}
	if result.err != nil { // Another attempt used some of the numbers meanwhile.
		return s.sendRest(ctx, sub)
	}
	return &ending{receipts: append(receipts, result.receipts...)}, nil
}

// giveUp leaves free no number that the submission could use, and then finds what used each.
func (s *Sender) giveUp(ctx context.Context, sub *submission) (*ending, error) {
	for now := uint64(0); ; {
		last, _, err := s.lastSequence(ctx)
		if err != nil {
			return nil, err
		}
		free := last + 1
		if free < sub.first() && (!sub.wentBack || s.hasReplayed) {
			return nil, errGap
		}
		if free >= sub.end() {
			return s.endGivenUp(ctx, sub, len(sub.batch))
		}
		switch v, err := s.sendBlanks(ctx, free, min(sub.end()-free, blanksPerRequest), sub.era, now); {
		case err != nil:
			return nil, err
		case v.gap:
			return nil, errGap
		case v.mayBeSigned && !v.coverExpired: // The sender's keys cannot use the numbers up.
			if sub.isReplay || v.time < sub.request.expires {
				return nil, ErrUnsigned
			}
			return s.endGivenUp(ctx, sub, int(max(free, sub.first())-sub.first()))
		default:
			now = max(now, v.time)
		}
	}
}

func (s *Sender) endGivenUp(ctx context.Context, sub *submission, used int) (*ending, error) {
	receipts, err := s.compare(ctx, sub, used)
	if err != nil {
		return nil, err
	}
	receipts = append(receipts, make([]*Receipt, len(sub.batch)-used)...)
	if slices.Contains(receipts, nil) {
		return &ending{receipts, sub.refusal}, nil
	}
	return &ending{receipts: receipts}, nil
}

// compare takes how many of the submission's numbers are used, and gives a receipt for each that ran.
func (s *Sender) compare(ctx context.Context, sub *submission, used int) ([]*Receipt, error) {
	before := s.client.knowledge()
	if sub.comparedIn != before.era {
		sub.compared, sub.comparedIn = nil, before.era
	}
	for len(sub.compared) < used {
		err := s.client.ask(ctx, func(ctx context.Context, n *node) error {
			more, err := s.client.uses(ctx, n, sub.batch[len(sub.compared):used])
			sub.compared = append(sub.compared, more...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.Clone(sub.compared[:used]), s.client.note(before, 0) // All must be of one era.
}

func (s *Sender) sendBlanks(ctx context.Context, first, count, era, now uint64) (verdict, error) {
	blanks := make([]Operation, count)
	for i := range blanks {
		blanks[i] = Write(nil)
	}
	batch, err := s.number(first, blanks)
	if err != nil {
		return verdict{}, err
	}
	request, err := s.newRequest(batch, now)
	if err != nil {
		return verdict{}, err
	}
	v, err := s.send(ctx, &submission{request: request, era: era})
	if len(s.signers) > 0 && errors.Is(err, ErrInvalid) { // A ledger without the rules takes no cover.
		request.transactions = batch
		return s.send(ctx, &submission{request: request, era: era})
	}
	return v, err
}

// send tries the nodes until one gives a reply that it can prove.
func (s *Sender) send(ctx context.Context, sub *submission) (v verdict, err error) {
	message := &api.SubmitRequest{RequestId: sub.id, Era: &sub.era}
	for _, each := range sub.request.transactions {
		message.Transactions = append(message.Transactions, each.Transaction)
	}
	err = s.client.askAfter(ctx, submitting, &sub.silences, func(ctx context.Context, n *node) error {
		var reply api.SubmitReply
		err := n.call(ctx, "Submit", message, &reply)
		sub.taken = sub.taken || !isAny(err, ErrInvalid, ErrDenied, errTurnedAway)
		if err != nil {
			return err
		}
		v, err = s.client.checkReply(ctx, n, sub.request.transactions, reply.Receipts)
		if err != nil && !isAny(err, ErrVerification, ErrPruned) {
			// From here on, no error may pass for a refusal of the submission.
			return fail(ErrUnavailable, "checking the receipts: %v", err)
		}
		return err
	})
	return v, err
}
