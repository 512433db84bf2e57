package tallyfold

// The validators of each epoch are proved by a handover from those before.
// docs/reference/member-formats.md has the bytes.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tallyfold.example/clients/go/api"
)

// An epoch never changes once it is made.
type epoch struct {
	number       uint64
	keys         [][]byte
	ledger, hash Hash      // As its headers have them.
	handedOver   certified // The last version of the epoch before.
	before       *epoch
}

func firstEpoch(ledger Hash, keys [][]byte) *epoch {
	return &epoch{keys: keys, ledger: ledger, hash: sha256.Sum256(join(keys...))}
}

func (e *epoch) isQuorum(count int) bool { return 3*count > 2*len(e.keys) }

func (e *epoch) lists(key []byte) bool {
	return slices.ContainsFunc(e.keys, func(each []byte) bool { return slices.Equal(each, key) })
}

func (e *epoch) hasEverListed(key []byte) bool {
	return e != nil && (e.lists(key) || e.before.hasEverListed(key))
}

// knows says whether the header names this epoch or an earlier one.
func (e *epoch) knows(header Header) bool {
	return e != nil && (e.hash == header.Validators || e.before.knows(header))
}

func (e *epoch) checkVotes(claim certified, votes []*api.Certificate_Vote) error {
	if h := claim.header; h.Ledger != e.ledger || h.Validators != e.hash ||
		(e.before != nil && h.Version <= e.handedOver.header.Version) {
		return fail(ErrVerification, "version %d is not certified in epoch %d", h.Version, e.number)
	}
	return e.checkQuorum(voteMessage(claim.header, claim.term), votes)
}

func (e *epoch) checkQuorum(message []byte, votes []*api.Certificate_Vote) error {
	voters := map[uint32]bool{}
	for _, vote := range votes {
		if vote.Validator >= uint32(len(e.keys)) || voters[vote.Validator] ||
			!verifySignature(e.keys[vote.Validator], message, vote.Signature) {
			return fail(ErrVerification, "a certificate has a forged or repeated vote")
		}
		voters[vote.Validator] = true
	}
	if !e.isQuorum(len(voters)) {
		return fail(ErrVerification, "a certificate has only %d votes", len(voters))
	}
	return nil
}

// handOver gives the next epoch, or nil unless this is a genuine handover to it.
func (e *epoch) handOver(handover []byte) *epoch {
	r := reader{rest: slices.Clone(handover)}
	next := &epoch{number: r.varint(), keys: r.keys(), ledger: e.ledger, before: e}
	_, _, _ = r.varint(), r.varint(), r.keys() // The rules, with their registrar.
	record := handover[:len(handover)-len(r.rest)]
	header, err := ParseHeader(r.raw(binary.Size(Header{})))
	next.hash, next.handedOver = sha256.Sum256(record), certified{header, number(r.raw(8))}
	votes, closings := r.votes(), r.votes()
	if r.failed || err != nil || next.number != e.number+1 || e.checkVotes(next.handedOver, votes) != nil ||
		e.checkQuorum(join([]byte("tallyfold-close-1"), header.Bytes(), record), closings) != nil {
		return nil
	}
	return next
}

func (r *reader) keys() (keys [][]byte) {
	for count := r.varint(); count > 0 && !r.failed; count-- {
		keys = append(keys, r.raw(ed25519.PublicKeySize))
	}
	return keys
}

func (r *reader) votes() (votes []*api.Certificate_Vote) {
	for count := r.varint(); count > 0 && !r.failed; count-- {
		votes = append(votes,
			&api.Certificate_Vote{Validator: uint32(r.varint()), Signature: r.raw(ed25519.SignatureSize)})
	}
	return votes
}
