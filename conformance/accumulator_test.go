package conformance

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"tallyfold/conformance/api"
)

var hasher = rfc6962.DefaultHasher

func encodeHeader(h *api.Header) []byte {
	return bytes.Join([][]byte{h.Ledger, h.Validators, number(h.Version), h.Parent, h.Block,
		h.StateRoot, h.AccumulatorRoot, number(h.AccumulatorSize)}, nil)
}

func headerLeaf(h *api.Header) []byte { return append([]byte{0}, encodeHeader(h)...) }

func confirmationOf(t *testing.T, version uint64) *api.Confirmation {
	return call(t, "GetHeader", &api.GetHeaderRequest{Version: &version}, &api.GetHeaderReply{}).Confirmation
}

// The path with one hash too many, with one too few, and with each one changed.
func alteredPaths(path [][]byte) [][][]byte {
	altered := [][][]byte{append([][]byte{hasher.EmptyRoot()}, path...)}
	if len(path) > 0 {
		altered = append(altered, path[1:])
	}
	for i := range path {
		changed := append([][]byte(nil), path...)
		changed[i] = flipped(path[i])
		altered = append(altered, changed)
	}
	return altered
}

func checkInclusion(t *testing.T, tree *api.Header, index uint64, leaf []byte, path [][]byte) {
	t.Helper()
	verify := func(index uint64, leaf []byte, path [][]byte, root []byte) error {
		return proof.VerifyInclusion(hasher, index, tree.AccumulatorSize, hasher.HashLeaf(leaf), path, root)
	}
	root := tree.AccumulatorRoot
	if err := verify(index, leaf, path, root); err != nil {
		t.Errorf("leaf %d of version %d: %v", index, tree.Version, err)
	}
	refusals := []error{
		verify(index+1, leaf, path, root),
		verify(index, flipped(leaf), path, root),
		verify(index, leaf, path, flipped(root)),
	}
	for _, altered := range alteredPaths(path) {
		refusals = append(refusals, verify(index, leaf, altered, root))
	}
	for i, refusal := range refusals {
		if refusal == nil {
			t.Errorf("leaf %d of version %d: alteration %d was accepted", index, tree.Version, i)
		}
	}
}

// Also rebuilds the whole accumulator from the leaves, with the library's own arithmetic.
func TestEveryTransactionIsIncluded(t *testing.T) {
	rebuilt := (&compact.RangeFactory{Hash: hasher.HashChildren}).NewEmptyRange(0)
	add := func(leaf []byte) {
		if err := rebuilt.Append(hasher.HashLeaf(leaf), nil); err != nil {
			t.Fatal(err)
		}
	}
	for version := uint64(1); version <= blockCount; version++ {
		parent, header := confirmationOf(t, version-1).Header, confirmationOf(t, version).Header
		if hash := sha256.Sum256(encodeHeader(parent)); !bytes.Equal(hash[:], header.Parent) {
			t.Errorf("version %d does not name its parent", version)
		}
		add(headerLeaf(parent))
		for index := 0; index < transactionCounts[version]; index++ {
			request := &api.GetTransactionRequest{Version: version, Index: uint32(index), Prove: true}
			reply := call(t, "GetTransaction", request, &api.GetTransactionReply{})
			checkInclusion(t, header, rebuilt.End(), reply.Leaf, reply.Path)
			add(reply.Leaf)
		}
		if root, err := rebuilt.GetRootHash(nil); err != nil || !bytes.Equal(root, header.AccumulatorRoot) {
			t.Fatalf("version %d: its leaves give the root %x (%v)", version, root, err)
		}
	}
}

func TestEveryOlderHeaderIsIncludedInACertifiedOne(t *testing.T) {
	for version := uint64(0); version < blockCount; version++ {
		c := confirmationOf(t, version)
		checkInclusion(t, c.Certificate.Header, c.Header.AccumulatorSize, headerLeaf(c.Header), c.Path)
	}
}

func TestEveryTwoVersionsAreConsistent(t *testing.T) {
	for version := uint64(0); version <= blockCount; version++ {
		for olderVersion := uint64(0); olderVersion <= version; olderVersion++ {
			request := &api.GetConsistencyRequest{OlderVersion: olderVersion, Version: &version}
			reply := call(t, "GetConsistency", request, &api.GetConsistencyReply{})
			older, newer := reply.Older.Header, reply.Newer.Header
			verify := func(path [][]byte, olderRoot, newerRoot []byte) error {
				return proof.VerifyConsistency(hasher, older.AccumulatorSize, newer.AccumulatorSize, path, olderRoot, newerRoot)
			}
			if err := verify(reply.Path, older.AccumulatorRoot, newer.AccumulatorRoot); err != nil {
				t.Errorf("versions %d and %d: %v", olderVersion, version, err)
			}
			var refusals []error
			for _, altered := range alteredPaths(reply.Path) {
				refusals = append(refusals, verify(altered, older.AccumulatorRoot, newer.AccumulatorRoot))
			}
			// Every tree extends the empty one, whatever its root.
			if olderVersion > 0 {
				refusals = append(refusals,
					verify(reply.Path, flipped(older.AccumulatorRoot), newer.AccumulatorRoot),
					verify(reply.Path, older.AccumulatorRoot, flipped(newer.AccumulatorRoot)))
			}
			for i, refusal := range refusals {
				if refusal == nil {
					t.Errorf("versions %d and %d: alteration %d was accepted", olderVersion, version, i)
				}
			}
		}
	}
}
