package tallyfold

// What nodes send to a scoped certificate, as docs/reference/scopes.md describes it.

import (
	"bytes"
	"crypto/sha256"

	ics23 "github.com/cosmos/ics23/go"

	"tallyfold.example/clients/go/api"
)

const abridgedKind = 2

var errAbridged = fail(ErrDenied, "the node abridges transactions for this certificate, so set Client.Scoped")

// isAbsent takes a proof that shows its neighbours, or only their hashes.
func isAbsent(root []byte, proof *ics23.CommitmentProof, key string) bool {
	if ics23.VerifyNonMembership(ics23.SmtSpec, root, proof, []byte(key)) {
		return true
	}
	for _, neighbour := range []*ics23.ExistenceProof{proof.GetNonexist().Left, proof.GetNonexist().Right} {
		if neighbour != nil && !areHashes([][]byte{neighbour.Key, neighbour.Value}) {
			return false
		}
	}
	spec, hash := *ics23.SmtSpec, sha256.Sum256([]byte(key))
	spec.LeafSpec = &ics23.LeafOp{Hash: ics23.HashOp_SHA256, Prefix: []byte{0}}
	spec.PrehashKeyBeforeComparison = false
	return ics23.VerifyNonMembership(&spec, root, proof, hash[:])
}

func isAbridged(leaf []byte) bool { return len(leaf) > len(Hash{}) && leaf[0] == abridgedKind }

// hashOfLeaf takes an abridged leaf's word for the hash of the true one.
func hashOfLeaf(leaf []byte) []byte {
	if isAbridged(leaf) {
		return leaf[len(leaf)-len(Hash{}):]
	}
	return hasher.HashLeaf(leaf)
}

// isPaid says whether the state shows that an abridged record's payment was made at its place.
func isPaid(found record, header Header, proof []byte) bool {
	content := reader{rest: found.transaction}
	kind := content.byte()
	if kind >= numberedBit {
		content.counted()
		content.varint()
	}
	key, keepUntil := PaymentKey(string(content.counted())), content.varint()
	decode, steps := key.decode, sha256.Sum256(content.rest)
	key.decode = func(stored []byte) Value {
		if !bytes.HasPrefix(stored[8:], steps[:]) {
			return Value{}
		}
		return decode(stored)
	}
	kept, _ := provedValue(header.StateRoot[:], key, proof)
	return kind&^numberedBit == kinds["payment"] && kept.Receipt != nil && kept.KeepUntil >= keepUntil &&
		found.Outcome == api.Outcome_OUTCOME_OK && *kept.Receipt == found.Receipt
}
