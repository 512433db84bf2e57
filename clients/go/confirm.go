package tallyfold

// No proof shows that an answer is the newest, but the client may know of a later version. That
// knowledge is out of date once the ledger has gone back, which begins a new era. Only a
// certificate of that era, or a quorum's word over TLS, shows it. From then on no earlier
// certificate counts, except that of the header which such a quorum gave as its newest.

import (
	"bytes"
	"context"
	"crypto/ed25519"

	"filippo.io/edwards25519"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"tallyfold.example/clients/go/api"
)

const eraShift = 24

var (
	hasher = rfc6962.DefaultHasher
	ranges = &compact.RangeFactory{Hash: hasher.HashChildren}
)

type knowledge struct {
	era       uint64
	newest    uint64 // The highest version that was acknowledged or read as fresh.
	inherited Header // A quorum in this era has given it as the newest.
}

type certified struct {
	header Header
	term   uint64
}

// verifySignature follows libsodium, as the nodes do. Unlike crypto/ed25519 alone, it refuses
// points of small order and a key that is not canonical.
func verifySignature(key, message, signature []byte) bool {
	isSound := func(data []byte) bool {
		point, err := new(edwards25519.Point).SetBytes(data)
		return err == nil && bytes.Equal(point.Bytes(), data) &&
			point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 0
	}
	return isSound(key) && ed25519.Verify(key, message, signature) && isSound(signature[:32])
}

func (c *Client) isQuorum(count int) bool { return 3*count > 2*len(c.validators) }

// confirm gives the header of a version, if the confirmation proves it.
func (c *Client) confirm(ctx context.Context, m *api.Confirmation, version uint64) (Header, error) {
	header := headerOf(m.GetHeader())
	if header.Version != version || header.Ledger != c.ledger || header.Validators != c.validatorsHash {
		return header, fail(ErrVerification, "version %d came with another's header", version)
	}
	if version == 0 && m.Certificate == nil {
		// Nothing is signed before the first block, but TLS proves which validator is speaking.
		first, err := c.poll(ctx, &version)
		if err == nil && first.header != header {
			err = fail(ErrVerification, "version 0 differs from the validators'")
		}
		return header, err
	}
	top := certified{headerOf(m.Certificate.GetHeader()), m.Certificate.GetTerm()}
	if err := c.checkVotes(top, m.Certificate.GetVotes()); err != nil {
		return header, err
	}
	if header != top.header && proof.VerifyInclusion(hasher, header.AccumulatorSize,
		top.header.AccumulatorSize, hasher.HashLeaf(header.leaf()), m.Path,
		top.header.AccumulatorRoot[:]) != nil {
		return header, fail(ErrVerification, "version %d is not in the certified history", version)
	}
	counts := func() bool {
		known := c.enter(top, false)
		return known.era == top.term>>eraShift || known.inherited == top.header
	}
	if !counts() {
		if c.learnEra(ctx); !counts() {
			return header, fail(ErrUnavailable, "it answers from before the ledger's present era")
		}
	}
	return header, nil
}

func (c *Client) checkVotes(claim certified, votes []*api.Certificate_Vote) error {
	// Many replies share one certificate, which takes milliseconds to check.
	if last := c.checked.Load(); last != nil && *last == claim {
		return nil
	}
	message, voters := voteMessage(claim.header, claim.term), map[uint32]bool{}
	for _, vote := range votes {
		if vote.Validator >= uint32(len(c.validators)) || voters[vote.Validator] ||
			!verifySignature(c.validators[vote.Validator].key, message, vote.Signature) {
			return fail(ErrVerification, "a certificate has a forged or repeated vote")
		}
		voters[vote.Validator] = true
	}
	if !c.isQuorum(len(voters)) {
		return fail(ErrVerification, "a certificate has only %d votes", len(voters))
	}
	c.checked.Store(&claim)
	return nil
}

// poll gives the header that a quorum has for a version. For the newest, which nil stands for, it
// also gives the first term of their era.
func (c *Client) poll(ctx context.Context, version *uint64) (certified, error) {
	ctx, cancel := context.WithTimeout(ctx, c.AttemptTimeout)
	defer cancel()
	answers := make(chan *certified, len(c.validators))
	for _, n := range c.validators {
		go func(n *node) {
			var status api.NodeStatus
			var reply api.GetHeaderReply
			// The term comes first, so that the header is of no earlier era.
			if (version == nil && n.call(ctx, "GetStatus", &api.GetStatusRequest{}, &status) != nil) ||
				n.call(ctx, "GetHeader", &api.GetHeaderRequest{Version: version}, &reply) != nil {
				answers <- nil
				return
			}
			answers <- &certified{headerOf(reply.Confirmation.GetHeader()), status.Term >> eraShift << eraShift}
		}(n)
	}
	counts := map[certified]int{}
	for range c.validators {
		if answer := <-answers; answer != nil {
			if counts[*answer]++; c.isQuorum(counts[*answer]) {
				return *answer, nil
			}
		}
	}
	return certified{}, fail(ErrUnavailable, "no quorum of validators gave one header")
}

func (c *Client) learnEra(ctx context.Context) {
	if newest, err := c.poll(ctx, nil); err == nil {
		c.enter(newest, true)
	}
}

// enter notes that the ledger was at a header in a term.
func (c *Client) enter(at certified, isNewest bool) knowledge {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	era := at.term >> eraShift
	if era > c.known.era {
		c.known = knowledge{era: era, newest: min(c.known.newest, at.header.Version)}
	}
	if isNewest && era == c.known.era {
		c.known.inherited = at.header
	}
	return c.known
}

func (c *Client) knowledge() knowledge {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.known
}

// note raises the newest version, unless the era has changed since the attempt began.
func (c *Client) note(before knowledge, version uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.known.era != before.era {
		return fail(ErrUnavailable, "the ledger has entered another era")
	}
	c.known.newest = max(c.known.newest, version)
	return nil
}
