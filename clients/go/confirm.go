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

// That node may only be behind, so this is no lie.
var errBeforeChange = fail(ErrUnavailable, "it answers from before the validators changed")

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

// seekEpochOf looks for the handovers to a header's validators, unless they are known.
func (c *Client) seekEpochOf(ctx context.Context, header Header) error {
	isKnown := func() bool { return c.roster.newest.Load().knows(header) }
	answered := isKnown() || c.seek(ctx, nil, isKnown)
	if isKnown() {
		return nil
	} else if !answered {
		return fail(ErrUnavailable, "no member says who has certified version %d", header.Version)
	}
	return fail(ErrVerification, "version %d belongs to another genesis", header.Version)
}

// confirm gives the header of a version, if the confirmation proves it.
func (c *Client) confirm(ctx context.Context, m *api.Confirmation, version uint64) (Header, error) {
	header := headerOf(m.GetHeader())
	if header.Version != version || header.Ledger != c.ledger {
		return header, fail(ErrVerification, "version %d came with another's header", version)
	}
	if err := c.seekEpochOf(ctx, header); err != nil {
		return header, err
	}
	if version == 0 && m.Certificate == nil {
		// Nothing is signed before the first block, but TLS proves which validator is speaking.
		first, err := c.poll(ctx, &version)
		if err == nil && first.header != header {
			err = fail(ErrVerification, "version 0 differs from the validators'")
		}
		return header, err
	}
	top, err := c.checkCertificate(ctx, m.Certificate)
	if err != nil {
		return header, err
	}
	if header != top.header && version >= top.header.Version {
		return header, fail(ErrVerification, "version %d came with an earlier certificate", version)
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

// checkCertificate trusts only the newest epoch, and the header that was handed over to it, since a
// retired quorum's keys may have been stolen.
func (c *Client) checkCertificate(ctx context.Context, m *api.Certificate) (certified, error) {
	claim := certified{headerOf(m.GetHeader()), m.GetTerm()}
	if claim.header.Ledger != c.ledger {
		return claim, fail(ErrVerification, "a certificate is missing, or of another ledger")
	}
	if err := c.seekEpochOf(ctx, claim.header); err != nil {
		return claim, err
	}
	e := c.roster.newest.Load()
	if e.before != nil && claim.header == e.handedOver.header {
		return e.handedOver, nil // Retired keys could sign it again, in any era.
	}
	if claim.header.Version < e.handedOver.header.Version {
		return claim, errBeforeChange
	}
	// Many replies share one certificate, which takes milliseconds to check.
	if last := c.checked.Load(); last != nil && *last == claim && claim.header.Validators == e.hash {
		return claim, nil
	}
	if err := e.checkVotes(claim, m.Votes); err != nil {
		return claim, err
	}
	c.checked.Store(&claim)
	return claim, nil
}

// poll gives the header that a quorum has for a version. For the newest, which nil stands for, it
// also gives the first term of their era.
func (c *Client) poll(ctx context.Context, version *uint64) (certified, error) {
	ctx, cancel := context.WithTimeout(ctx, c.AttemptTimeout)
	defer cancel()
	e := c.roster.newest.Load()
	validators, unknown := c.roster.validators(e)
	if len(unknown) > 0 {
		c.seekCard(c.inTurn()[0])
	}
	answers := make(chan *certified, len(validators))
	for _, n := range validators {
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
	for range validators {
		if answer := <-answers; answer != nil {
			if counts[*answer]++; e.isQuorum(counts[*answer]) {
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
