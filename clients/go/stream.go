package tallyfold

// The stream keeps the accumulator's frontier, appends each version's leaves itself, and compares
// the root with the certified header's. Each header must also name the one before it, so the stream
// never passes from one history to another.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transparency-dev/merkle/compact"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tallyfold.example/clients/go/api"
)

// A Block is one committed version. To resume after it, save its header's Bytes.
type Block struct {
	Header
	Transactions []Transaction
}

// A Transaction is a committed one, with all that it did.
type Transaction struct {
	Index uint32
	*api.ExecutedTransaction
}

// Stream calls handle for each version after a header, once and in order, moving between nodes as
// they fail. It returns when ctx ends, handle returns an error, or the nodes refuse to go on. For a
// first start, take the header of Read or ReadAt.
//
// With a prefix, it gives only ticks and the transactions that name an account which starts so.
// They are proved, but nothing proves that none was left out.
func (c *Client) Stream(ctx context.Context, after Header, prefix string, handle func(Block) error) error {
	s := stream{client: c, previous: after, prefix: prefix, handle: handle, patience: c.AttemptTimeout}
	err := c.tryNodes(ctx, reading, func(ctx context.Context, n *node) error {
		start := s.previous
		err := s.follow(ctx, n)
		if s.stopped != nil {
			return nil
		}
		mayBeBehind := false
		if errors.Is(err, ErrNotYetCommitted) && s.previous != after {
			c.learnEra(ctx)
			mayBeBehind = c.knowledge().era == s.era
		}
		if mayBeBehind || s.previous != start {
			return fail(ErrUnavailable, "%v", err)
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.stopped
}

type stream struct {
	client   *Client
	prefix   string
	handle   func(Block) error
	stopped  error // What handle returned.
	previous Header
	frontier [][]byte      // Of previous, once a version has been checked.
	era      uint64        // In which previous was checked.
	patience time.Duration // For one version.
	due      uint64        // A version that was proved to exist before it arrived.
}

// follow reads from one node until it fails, or takes too long over a version. Parts earn no more
// time, since nothing proves them until the last.
func (s *stream) follow(caller context.Context, n *node) error {
	ctx, cancel := context.WithCancelCause(caller)
	defer cancel(nil)
	silence := time.AfterFunc(s.patience, func() { cancel(context.DeadlineExceeded) })
	defer silence.Stop()
	idle, endIdleness := context.WithCancel(ctx)
	defer endIdleness()
	if next := s.previous.Version + 1; s.patience > s.client.AttemptTimeout && s.client.knowledge().newest < next {
		go s.client.leaveIfLate(idle, next, cancel)
	}
	request := &api.SubscribeRequest{Prove: true, WholeTransactions: true, AccountPrefix: s.prefix,
		After: s.previous.message()}
	var falsehood error
	err := n.use(ctx, func(link *grpc.ClientConn) (bool, error) {
		parts, err := link.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, service+"Subscribe")
		if err != nil {
			return false, err
		}
		var received []*api.ExecutedTransaction
		for err = parts.SendMsg(request); err == nil && falsehood == nil && s.stopped == nil; {
			var part api.VersionPart
			if err = parts.RecvMsg(&part); err != nil {
				break
			}
			endIdleness()
			if received = append(received, part.Transactions...); part.Last {
				silence.Stop()
				falsehood, received = s.finish(ctx, &part, received), nil
				silence.Reset(s.patience)
			} else if len(part.Transactions) == 0 || len(received) > maxTransactions {
				falsehood = fail(ErrVerification, "version %d does not end", s.previous.Version+1)
			}
		}
		return true, err
	})
	if errors.Is(context.Cause(ctx), errLate) {
		s.patience = s.client.AttemptTimeout
	} else if ctx.Err() != nil {
		s.waitLonger(caller, n)
	}
	return errors.Join(falsehood, err)
}

var errLate = fmt.Errorf("%w: it does not send a version that another call has seen", context.DeadlineExceeded)

// leaveIfLate takes back the patience that an idle ledger has earned, once a version is known to exist.
func (c *Client) leaveIfLate(idle context.Context, version uint64, leave context.CancelCauseFunc) {
	for isKnown := false; ; isKnown = c.knowledge().newest >= version {
		select {
		case <-idle.Done():
			return
		case <-time.After(c.AttemptTimeout / 2):
		}
		if isKnown {
			leave(errLate)
			return
		}
	}
}

// waitLonger gives the next node more time. A paused or false node is as silent as an idle ledger,
// so that is bounded, unless the version is proved to exist and may be crossing a thin link.
func (s *stream) waitLonger(ctx context.Context, n *node) {
	ctx, cancel := context.WithTimeout(ctx, s.client.AttemptTimeout)
	defer cancel()
	next := s.previous.Version + 1
	if s.due != next {
		if _, err := s.client.readFrom(ctx, n, &next, nil); err == nil {
			s.due = next
		}
	}
	if s.patience *= 2; s.due != next {
		s.patience = min(s.patience, 8*s.client.AttemptTimeout)
	}
}

// finish checks a whole version, and hands it over.
func (s *stream) finish(ctx context.Context, last *api.VersionPart, received []*api.ExecutedTransaction) error {
	header, err := s.client.confirm(ctx, last.Confirmation, s.previous.Version+1)
	if err != nil {
		return err
	}
	if header.Parent != s.previous.hash() {
		return fail(ErrDiverged, "its version %d is another", s.previous.Version)
	}
	mismatch := fail(ErrVerification, "version %d does not match its header", header.Version)
	frontier := s.frontier
	if frontier == nil {
		frontier = last.ParentFrontier
	}
	tree, ok := newTree(s.previous.AccumulatorSize, frontier)
	if !ok || !isTreeOf(tree, s.previous) || tree.Append(hasher.HashLeaf(s.previous.leaf()), nil) != nil {
		return mismatch
	}
	block, first := Block{Header: header}, tree.End()
	for _, executed := range received {
		if executed.Skipped != nil {
			if s.prefix == "" && !s.client.Scoped {
				return fail(ErrVerification, "transactions are left out of version %d: set Client.Scoped if the certificate has a scope", header.Version)
			}
			if !appendSubtrees(tree, tree.End()+uint64(executed.Skipped.Count), executed.Skipped.Subtrees) {
				return mismatch
			}
			continue
		}
		if s.prefix == "" || isWanted(executed.Transaction, s.prefix) {
			block.Transactions = append(block.Transactions, Transaction{uint32(tree.End() - first), executed})
		}
		leaf, err := transactionLeaf(executed)
		hash := hasher.HashLeaf(leaf)
		if len(executed.Abridged) > 0 {
			if hash = executed.Abridged; !s.client.Scoped {
				return errAbridged
			}
		}
		if err != nil || executed.Piece != nil || len(hash) != len(Hash{}) || tree.Append(hash, nil) != nil {
			return errors.Join(mismatch, err)
		}
	}
	if !isTreeOf(tree, header) {
		return mismatch
	}
	s.previous, s.frontier, s.era = header, tree.Hashes(), s.client.knowledge().era
	s.patience, s.stopped = s.client.AttemptTimeout, s.handle(block)
	return nil
}

// isWanted is the nodes' filter, which a false one may not have applied.
func isWanted(t *api.Transaction, prefix string) bool {
	return t.GetTick() != nil ||
		slices.ContainsFunc(stepsOf(t), func(step accountOperation) bool { return namesAccount(step, prefix) })
}

// stepsOf gives those of a group or a payment. Any other transaction is its own only step.
func stepsOf(t *api.Transaction) (steps []accountOperation) {
	for _, list := range [][]*api.Group_Step{t.GetGroup().GetSteps(), t.GetPayment().GetSteps()} {
		for _, step := range list {
			steps = append(steps, step)
		}
	}
	if steps == nil {
		return []accountOperation{t}
	}
	return steps
}

// An accountOperation is a transaction, or a step of a group.
type accountOperation interface {
	proto.Message
	GetOpen() *api.Open
	GetOpenAsset() *api.OpenAsset
	GetTransfer() *api.Transfer
	GetHold() *api.Hold
	GetPost() *api.Post
	GetVoid() *api.Void
	GetTerms() *api.Terms
	GetClose() *api.Close
	GetMint() *api.Mint
	GetBurn() *api.Burn
}

func namesAccount(o accountOperation, prefix string) bool {
	accounts := []string{o.GetOpen().GetAccount(), o.GetOpenAsset().GetAccount(),
		o.GetTransfer().GetFrom(), o.GetTransfer().GetTo(), o.GetHold().GetFrom(), o.GetHold().GetTo(),
		o.GetPost().GetFrom(), o.GetPost().GetTo(), o.GetVoid().GetFrom(), o.GetVoid().GetTo(),
		o.GetTerms().GetAccount(), o.GetClose().GetAccount(), o.GetMint().GetTo(), o.GetBurn().GetFrom()}
	return slices.ContainsFunc(accounts, func(account string) bool {
		return account != "" && strings.HasPrefix(account, prefix)
	})
}

// areHashes matters because bytes could otherwise be moved from one sibling to the other.
func areHashes(list [][]byte) bool {
	return !slices.ContainsFunc(list, func(hash []byte) bool { return len(hash) != len(Hash{}) })
}

func newTree(size uint64, frontier [][]byte) (*compact.Range, bool) {
	tree, err := ranges.NewRange(0, size, slices.Clone(frontier))
	return tree, err == nil && areHashes(frontier)
}

func rootOf(tree *compact.Range) []byte {
	if root, _ := tree.GetRootHash(nil); root != nil { // It fails only if the tree does not start at 0.
		return root
	}
	return hasher.EmptyRoot()
}

func isTreeOf(tree *compact.Range, header Header) bool {
	return tree.End() == header.AccumulatorSize && bytes.Equal(rootOf(tree), header.AccumulatorRoot[:])
}

// appendSubtrees grows the tree to a size, by the roots of the fewest complete subtrees.
func appendSubtrees(tree *compact.Range, size uint64, roots [][]byte) bool {
	run, err := ranges.NewRange(tree.End(), size, roots)
	return err == nil && areHashes(roots) && tree.AppendRange(run, nil) == nil
}
