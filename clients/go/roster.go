package tallyfold

// Handovers say which keys validate, and the card that each key signs says where it is.
// docs/reference/links.md has a card's bytes.

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"slices"
	"sync"
	"sync/atomic"
)

// A roster holds the members that a client knows. Any goroutine may call it.
type roster struct {
	identity     tls.Certificate
	seek         func(*node)
	given, stubs []*node
	follows      bool                  // A client that was given only some of the nodes keeps to those.
	newest       atomic.Pointer[epoch] // It changes under mutex.

	mutex  sync.Mutex       // Guards the rest.
	byKey  map[string]*node // The founders, and all others that have cards.
	all    []*node
	closed bool
}

func newRoster(network Network, ledger Hash, seek func(*node)) (*roster, error) {
	r := &roster{identity: network.Identity, seek: seek, follows: true, byKey: map[string]*node{}}
	nodes := map[Member]*node{}
	for _, members := range [][]Member{network.Validators, network.Endpoints, network.Stubs} {
		for _, member := range members {
			if nodes[member] != nil {
				continue
			}
			var err error
			if nodes[member], err = r.add(member); err != nil {
				return nil, err
			}
		}
	}
	var keys [][]byte
	for _, member := range network.Validators {
		n := nodes[member]
		if len(n.key) != ed25519.PublicKeySize {
			return nil, fail(ErrInvalid, "the public key of %s is not 32 bytes", member.Name)
		}
		keys, r.byKey[string(n.key)] = append(keys, n.key), n
		r.follows = r.follows && slices.Contains(network.Endpoints, member)
	}
	for _, member := range network.Endpoints {
		r.given = append(r.given, nodes[member])
	}
	for _, member := range network.Stubs {
		if r.follows {
			r.stubs = append(r.stubs, nodes[member])
		}
	}
	r.newest.Store(firstEpoch(ledger, keys))
	r.learn(network.Handovers, network.Cards, "")
	return r, nil
}

func (r *roster) add(member Member) (*node, error) {
	n, err := newNode(member, &r.identity, r.seek)
	if err != nil {
		return nil, err
	}
	if r.all = append(r.all, n); n.hasCards {
		r.byKey[string(n.key)] = n
	}
	return n, nil
}

func (r *roster) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closed = true
	for _, n := range r.all {
		n.close()
	}
}

// validators also gives the keys that have neither an entry nor a card.
func (r *roster) validators(e *epoch) (found []*node, unknown [][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, key := range e.keys {
		if n := r.byKey[string(key)]; n != nil {
			found = append(found, n)
		} else {
			unknown = append(unknown, key)
		}
	}
	return found, unknown
}

// endpoints gives the network's, with the newest validators in place of those that have retired.
func (r *roster) endpoints() []*node {
	if e := r.newest.Load(); r.follows {
		nodes, _ := r.validators(e)
		for _, n := range r.given {
			if !slices.Contains(nodes, n) && (e.lists(n.key) || !e.hasEverListed(n.key)) {
				nodes = append(nodes, n)
			}
		}
		if len(nodes) > 0 {
			return nodes
		}
	}
	return slices.Clone(r.given)
}

// learn ignores whatever is false or known. It adds each new handover to the file, if one is named,
// and the cards of validators that joined later.
func (r *roster) learn(handovers, cards [][]byte, file string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.closed {
		return
	}
	var lines []string
	for _, handover := range handovers {
		if next := r.newest.Load().handOver(handover); next != nil {
			r.newest.Store(next)
			lines = append(lines, handoverMark+hex.EncodeToString(handover))
		}
	}
	for _, card := range cards {
		if r.learnCard(card) {
			lines = append(lines, hex.EncodeToString(card))
		}
	}
	if file != "" && len(lines) > 0 {
		saveLines(file, lines)
	}
}

// learnCard says whether the card is new, and of a validator that joined later, whose card alone has a name.
func (r *roster) learnCard(card []byte) bool {
	e, end := r.newest.Load(), max(len(card)-ed25519.SignatureSize, 0)
	fields := reader{rest: card[:end]}
	kind, key, serial := fields.raw(1)[0], fields.raw(ed25519.PublicKeySize), number(fields.raw(8))
	address, certificate, _, name := fields.counted(), fields.counted(), fields.counted(), fields.counted()
	owner := r.byKey[string(key)]
	if fields.failed || kind != ownKind || (owner == nil && !e.lists(key)) ||
		!verifySignature(key, join([]byte("tallyfold-card-1"), e.ledger[:], card[:end]), card[end:]) {
		return false
	}
	at, ok := newPlace(serial, string(address), certificate)
	if !ok {
		return false
	}
	isNew := owner == nil
	if isNew {
		member := Member{string(name), at.address, string(certificate), hex.EncodeToString(key), true}
		if _, err := r.add(member); err != nil {
			return false
		}
	}
	for _, n := range r.all {
		if n.hasCards && slices.Equal(n.key, key) {
			isNew = n.moveTo(at) || isNew
		}
	}
	return isNew && e.lists(key) && len(name) > 0
}
