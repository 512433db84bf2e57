// Package tallyfold is a client of a Tallyfold ledger. It trusts only the genesis: every receipt,
// read and streamed version is checked against a certificate, as docs/reference/proofs.md says.
package tallyfold

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Client reaches a ledger through all of its nodes. Any goroutine may call it. A call goes on
// trying nodes until its context ends, so give it a deadline.
type Client struct {
	// AttemptTimeout is how long a call first waits for one node. It leaves one that answers no ping
	// after about a 50th of that. Set it before the first call.
	AttemptTimeout time.Duration
	// Scoped lets Stream and Entries take the abridged transactions that nodes show to a scoped
	// certificate, which are a node's word. Reads and receipts are proved either way. Set it before the
	// first call.
	Scoped bool

	ledger    Hash
	roster    *roster
	cardsFile string
	current   atomic.Pointer[node] // The last to answer.
	checked   atomic.Pointer[certified]
	life      context.Context
	end       context.CancelFunc

	mutex sync.Mutex
	known knowledge // Guarded by mutex.
}

// NewClient connects to nothing until the first call.
func NewClient(network Network) (*Client, error) {
	if len(network.Validators) == 0 || len(network.Endpoints) == 0 {
		return nil, fail(ErrInvalid, "the network needs validators and endpoints")
	}
	c := &Client{AttemptTimeout: 5 * time.Second, ledger: sha256.Sum256([]byte(network.Ledger))}
	roster, err := newRoster(network, c.ledger, c.seekCard)
	if err != nil {
		return nil, err
	}
	c.roster, c.cardsFile = roster, network.CardsFile
	c.life, c.end = context.WithCancel(context.Background())
	return c, nil
}

// Close ends every call and connection.
func (c *Client) Close() {
	c.end()
	c.roster.close()
}

// MoveOn has the next call choose its node afresh, for a caller that has caught one in a lie.
func (c *Client) MoveOn() { c.current.Store(nil) }

func shuffled(nodes []*node) []*node {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// inTurn shuffles the nodes, so that a failed one's clients do not all crowd its neighbour.
func (c *Client) inTurn() []*node {
	nodes := shuffled(c.roster.endpoints())
	if at := slices.Index(nodes, c.current.Load()); at > 0 {
		nodes[0], nodes[at] = nodes[at], nodes[0]
	}
	return nodes
}

// One node's refusal ends a read only if no other can know. A refused submission stays in doubt anyway.
type purpose int

const (
	reading purpose = iota
	submitting
)

func (c *Client) ask(ctx context.Context, attempt func(context.Context, *node) error) error {
	return c.askAfter(ctx, reading, new(int), attempt)
}

// askAfter is tryNodes with a limit on each attempt, which doubles whenever a node has used it up.
func (c *Client) askAfter(ctx context.Context, p purpose, silences *int, attempt func(context.Context, *node) error) error {
	departures := 0
	return c.tryNodes(ctx, p, func(ctx context.Context, n *node) error {
		patience := c.AttemptTimeout << min(*silences, 6)
		deadline := time.Now().Add(patience)
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		ctx, leave := context.WithCancelCause(ctx)
		defer leave(nil)
		timeout, before := c.AttemptTimeout, departures
		defer time.AfterFunc(quiet, func() {
			if witness := c.watch(ctx, n, timeout, before); witness != nil {
				c.current.Store(witness)
				leave(errSilent)
			}
		}).Stop()
		err := attempt(ctx, n)
		if err != nil && errors.Is(context.Cause(ctx), errSilent) {
			departures++
			return fmt.Errorf("%w (%v)", err, errSilent)
		}
		if time.Until(deadline) < patience/4 {
			*silences++
		}
		return err
	})
}

// tryNodes goes round the nodes until one succeeds, their refusals are final, or ctx ends.
func (c *Client) tryNodes(ctx context.Context, p purpose, attempt func(context.Context, *node) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.life, func() { cancel(ErrClosed) })()
	last := errors.New("no node was asked")
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second/2) {
		var final, shared, own []error
		listed, nodes := c.roster.endpoints(), c.inTurn()
		for i := range nodes {
			// One that has answered meanwhile goes next.
			if at := slices.Index(nodes, c.current.Load()); at > i {
				nodes[i], nodes[at] = nodes[at], nodes[i]
			}
			n := nodes[i]
			if ctx.Err() != nil {
				return fmt.Errorf("%w: %w (%v)", ErrUnavailable, context.Cause(ctx), last)
			}
			err := attempt(ctx, n)
			if err == nil {
				c.current.Store(n)
				return nil
			}
			c.current.CompareAndSwap(n, nil) // Or calls with short deadlines would never leave it.
			last = fmt.Errorf("%s: %w", n.name, err)
			switch {
			case isAny(err, ErrInvalid, errNotFound): // Every honest node would say the same.
				if final = append(final, last); len(final) == 2 {
					return last
				}
			case isAny(err, ErrDiverged, ErrHalted, ErrVerification, ErrNotYetCommitted):
				shared = append(shared, last)
			case isAny(err, ErrPruned, ErrDenied): // These say nothing of any other node.
				own = append(own, last)
			}
		}
		if len(final) > 0 && (p == submitting || len(final)+len(own) == len(nodes)) {
			return final[0]
		}
		// Validators that have retired may still answer, if only to refuse.
		isRefused := 2*len(shared) > len(nodes) || len(shared)+len(own) == len(nodes)
		if !isRefused {
			c.seekCard(nodes[0])
		} else if errors.Is(errors.Join(own...), ErrDenied) {
			c.seek(ctx, nil, func() bool { return true })
		}
		if isRefused && slices.Equal(listed, c.roster.endpoints()) {
			return errors.Join(append(shared, own...)...)
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}
