package tallyfold

// A payment runs once for its id, so sequence numbers serve only to sign it. Each batch goes under a
// name that nobody else has, and after any surprise that name is dropped and the batch is sent again.

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"tallyfold.example/clients/go/api"
)

const (
	payerLanes    = 4
	batchPayments = 2000
	batchBytes    = 1 << 20
	retryPause    = 50 * time.Millisecond
	// A retry that begins at the end of KeepFor must still find its id when it runs. So the id is kept
	// for longer than a call goes on, with as much again for clocks and for copies on their way.
	longestCall = 12 * time.Hour
	keptBeyond  = 2 * longestCall
)

// A Payer sends the payments of concurrent callers in signed batches. Any goroutine may call it. It
// keeps nothing that must be saved, and any number of processes may make one with the same name.
type Payer struct {
	// KeepFor is how long after a call it is safe to begin another with its id, which the ledger
	// keeps for a day more. Set it before the first call.
	KeepFor time.Duration

	client  *Client
	name    string
	signers []crypto.Signer

	mutex   sync.Mutex // Guards the next three.
	waiting []*order
	idle    []*Sender
	lanes   int // How many goroutines are sending.
}

// A PaymentError means that a payment did not run this time, and did not use up its id. PaymentKey
// shows whether an earlier copy ran.
type PaymentError struct {
	Outcome api.Outcome // ID_CONFLICT, UNAUTHORIZED, EXPIRED or INVALID.
}

func (e *PaymentError) Error() string { return fmt.Sprintf("the payment ended as %v", e.Outcome) }

type order struct {
	ctx     context.Context
	payment encoded
	receipt *Receipt
	done    chan error
}

// NewPayer takes a name under the signers' prefix, such as "A/pay", and their Ed25519 keys, if any.
// Each signer authorizes every payment.
func (c *Client) NewPayer(name string, signers ...crypto.Signer) *Payer {
	return &Payer{KeepFor: 90 * 24 * time.Hour, client: c, name: name, signers: signers}
}

// Pay runs the steps once for this id, all or none, and returns the proved receipt of that run, which
// is Replayed if it was an earlier copy's. After an error it may have run, or may yet, and it is safe
// to call again with the same id and steps, from any process, within KeepFor. A call lasts 12 hours
// at most.
func (p *Payer) Pay(ctx context.Context, id string, steps ...Operation) (*Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, longestCall)
	defer cancel()
	keepUntil := time.Now().Add(p.KeepFor).Add(keptBeyond)
	// The copy is what is sent, even if the caller gives up and reuses its steps.
	payment, err := encode(proto.Clone(Payment(id, keepUntil, steps...)).(Operation))
	if err != nil {
		return nil, err
	}
	o := &order{ctx: ctx, payment: payment, done: make(chan error, 1)}
	p.mutex.Lock()
	if p.waiting = append(p.waiting, o); p.lanes < payerLanes {
		p.lanes++
		go p.work()
	}
	p.mutex.Unlock()
	select {
	case err := <-o.done:
		return o.receipt, err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: the outcome is not known: %w", ErrUnavailable, context.Cause(ctx))
	}
}

func (p *Payer) work() {
	for batch := p.take(); batch != nil; batch = p.take() {
		p.deliver(batch)
	}
}

// take gives nothing if no payment waits, and then the lane is closed.
func (p *Payer) take() (batch []*order) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for size := 0; len(batch) < min(len(p.waiting), batchPayments) && size < batchBytes; {
		size += len(p.waiting[len(batch)].payment.bytes)
		batch = append(batch, p.waiting[len(batch)])
	}
	if p.waiting = slices.Clone(p.waiting[len(batch):]); batch == nil {
		p.lanes--
	}
	return batch
}

// deliver goes on until each order is answered, or its caller has left.
func (p *Payer) deliver(batch []*order) {
	for {
		if batch = slices.DeleteFunc(batch, func(o *order) bool { return o.ctx.Err() != nil }); len(batch) == 0 {
			return
		}
		var err error
		batch, err = p.attempt(batch)
		if unsettled := (*UnsettledError)(nil); errors.As(err, &unsettled) {
			err = unsettled.Cause
		}
		switch {
		case errors.Is(err, ErrInvalid) && len(batch) > 1: // One bad payment must not fail the others.
			p.deliver(batch[:len(batch)/2])
			batch = batch[len(batch)/2:]
		case isAny(err, ErrInvalid, ErrDenied, ErrUnsigned, ErrHalted, ErrVerification, ErrClosed):
			for _, o := range batch {
				o.done <- err
			}
			return
		case len(batch) > 0:
			time.Sleep(retryPause)
		}
	}
}

// attempt gives back the orders that it has not answered.
func (p *Payer) attempt(batch []*order) ([]*order, error) {
	ctx, cancel := whileAnyWaits(batch)
	defer cancel()
	sender := p.takeSender()
	receipts, err := submitOrders(ctx, sender, batch)
	if err != nil {
		return batch, err
	}
	p.mutex.Lock()
	p.idle = append(p.idle, sender)
	p.mutex.Unlock()

	var repeats []*order
	var version uint64
	for i, receipt := range receipts {
		switch o := batch[i]; {
		case receipt.Outcome == api.Outcome_OUTCOME_REPEATED:
			repeats, version = append(repeats, o), max(version, receipt.Version)
		case receipt.OK() || receipt.Step != nil:
			o.receipt = receipt
			o.done <- nil
		default:
			o.done <- &PaymentError{receipt.Outcome}
		}
	}
	if len(repeats) == 0 {
		return nil, nil
	}
	return p.answerRepeats(ctx, version, repeats)
}

// submitOrders is Submit without its read of the last number, which would take another round of the
// validators. Nobody else has the name, and it is dropped after any error.
func submitOrders(ctx context.Context, s *Sender, orders []*order) ([]*Receipt, error) {
	batch := make([]encoded, len(orders))
	for i, o := range orders {
		numbered := &api.Transaction{Operation: o.payment.Operation, Client: &s.name, Sequence: proto.Uint64(s.used + 1 + uint64(i))}
		batch[i] = encoded{numbered, withNumber(numbered, o.payment.bytes)}
	}
	request, err := s.newRequest(batch, 0)
	if err != nil {
		return nil, err
	}
	era := max(s.toldEra, s.client.knowledge().era)
	return s.finish(ctx, &submission{batch: batch, request: request, id: newRequestID(), era: era})
}

// answerRepeats reads where each first ran.
func (p *Payer) answerRepeats(ctx context.Context, version uint64, repeats []*order) (left []*order, err error) {
	keys := make([]Key, len(repeats))
	for i, o := range repeats {
		keys[i] = PaymentKey(o.payment.GetPayment().Id)
	}
	snapshot, err := p.client.ReadAt(ctx, version, keys...)
	if err != nil {
		return repeats, err
	}
	for i, o := range repeats {
		if o.receipt = snapshot.Values[i].Receipt; o.receipt == nil {
			left = append(left, o)
			continue
		}
		o.receipt.Replayed = true
		o.done <- nil
	}
	return left, nil
}

func (p *Payer) takeSender() (sender *Sender) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return p.client.NewSender(fmt.Sprintf("%s-%016x%016x", p.name, newRequestID(), newRequestID()), p.signers...)
	}
	sender, p.idle = p.idle[len(p.idle)-1], p.idle[:len(p.idle)-1]
	return sender
}

// whileAnyWaits gives a context that ends once every order's has.
func whileAnyWaits(batch []*order) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.Background())
	go func(batch []*order) {
		defer cancel()
		for _, o := range batch {
			select {
			case <-o.ctx.Done():
			case <-ctx.Done():
			}
		}
	}(slices.Clone(batch))
	return ctx, cancel
}
