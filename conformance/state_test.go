package conformance

import (
	"testing"

	ics23 "github.com/cosmos/ics23/go"

	"tallyfold/conformance/api"
)

// What a node said of one key at one version.
type claim struct {
	version uint64
	root    []byte
	key     []byte
	value   []byte // From the tests' own copy of the state. Nil if the key is absent.
	proof   []byte
}

// Asks for every account and record at a version, and for some that never exist.
func claimsAt(t *testing.T, version uint64) []claim {
	request := &api.GetBatchRequest{Version: &version, Prove: true}
	var stateKeys []string
	for i := 0; i < nameCount+20; i++ {
		request.Keys = append(request.Keys,
			&api.Key{Name: &api.Key_Account{Account: name(i)}},
			&api.Key{Name: &api.Key_Record{Record: name(i)}})
		stateKeys = append(stateKeys, "a/"+name(i), "r/"+name(i))
	}
	reply := call(t, "GetBatch", request, &api.GetBatchReply{})
	var claims []claim
	for i, key := range stateKeys {
		root := reply.Confirmation.Header.StateRoot
		claims = append(claims, claim{version, root, []byte(key), states[version][key], reply.Entries[i].Proof})
	}
	return claims
}

func (c claim) decode(t *testing.T) *ics23.CommitmentProof {
	proof := &ics23.CommitmentProof{}
	if err := proof.Unmarshal(c.proof); err != nil {
		t.Fatalf("version %d, %s: %v", c.version, c.key, err)
	}
	return proof
}

func (c claim) isShownBy(proof *ics23.CommitmentProof) bool {
	if c.value == nil {
		return ics23.VerifyNonMembership(ics23.SmtSpec, c.root, proof, c.key)
	}
	return ics23.VerifyMembership(ics23.SmtSpec, c.root, proof, c.key, c.value)
}

func TestPresenceAndAbsenceAreAcceptedAtEveryVersion(t *testing.T) {
	seen := map[string]int{}
	for version := range states {
		for _, c := range claimsAt(t, uint64(version)) {
			proof := c.decode(t)
			if !c.isShownBy(proof) {
				t.Errorf("version %d: the proof of %s was rejected", version, c.key)
			}
			switch absence := proof.GetNonexist(); {
			case len(c.value) == 1:
				seen["an empty record"]++
			case absence == nil:
				seen["present"]++
			case absence.Left == nil:
				seen["off the left edge"]++
			case absence.Right == nil:
				seen["off the right edge"]++
			case states[version-1][string(c.key)] != nil:
				seen["just deleted"]++
			default:
				seen["between neighbours"]++
			}
		}
	}
	if t.Log(seen); len(seen) != 6 {
		t.Error("the history missed a kind of proof")
	}
}

func TestAProofShowsNoOtherClaim(t *testing.T) {
	for _, version := range []uint64{0, 7, blockCount} {
		for _, c := range claimsAt(t, version) {
			otherRoot, otherKey, otherValue, opposite := c, c, c, c
			otherRoot.root = flipped(c.root)
			otherKey.key = []byte("m/ledger")
			otherValue.value = append([]byte{1}, c.value...)
			others := []claim{otherRoot, otherKey, otherValue}
			if c.value != nil {
				opposite.value = nil
				others = append(others, opposite)
			}
			for i, other := range others {
				if other.isShownBy(c.decode(t)) {
					t.Errorf("version %d, %s: false claim %d was accepted", version, c.key, i)
				}
			}
		}
	}
}

// Picks one of the paths in a proof, or nil.
var paths = []func(*ics23.CommitmentProof) *ics23.ExistenceProof{
	(*ics23.CommitmentProof).GetExist,
	func(p *ics23.CommitmentProof) *ics23.ExistenceProof {
		if absence := p.GetNonexist(); absence != nil {
			return absence.Left
		}
		return nil
	},
	func(p *ics23.CommitmentProof) *ics23.ExistenceProof {
		if absence := p.GetNonexist(); absence != nil {
			return absence.Right
		}
		return nil
	},
}

func alterations(steps int) []func(*ics23.ExistenceProof) {
	all := []func(*ics23.ExistenceProof){
		func(p *ics23.ExistenceProof) { p.Key = flipped(p.Key) },
		func(p *ics23.ExistenceProof) { p.Value = flipped(p.Value) },
		func(p *ics23.ExistenceProof) { p.Path = append(p.Path, p.Path[0]) },
		func(p *ics23.ExistenceProof) { p.Path = p.Path[1:] },
	}
	for i := 0; i < steps; i++ {
		i := i
		all = append(all, func(p *ics23.ExistenceProof) {
			if step := p.Path[i]; len(step.Suffix) > 0 {
				step.Suffix = flipped(step.Suffix)
			} else {
				step.Prefix = flipped(step.Prefix)
			}
		})
	}
	return all
}

func TestAlteredPathsAreRejected(t *testing.T) {
	for _, version := range []uint64{blockCount / 2, blockCount} {
		for _, c := range claimsAt(t, version) {
			for _, pick := range paths {
				original := pick(c.decode(t))
				if original == nil {
					continue
				}
				for i, alter := range alterations(len(original.Path)) {
					proof := c.decode(t)
					if alter(pick(proof)); c.isShownBy(proof) {
						t.Errorf("version %d, %s: alteration %d was accepted", version, c.key, i)
					}
				}
			}
		}
	}
}

func TestOnlyTheTrueNeighboursShowAbsence(t *testing.T) {
	claims := claimsAt(t, blockCount/2)
	leaves := []*ics23.ExistenceProof{nil}
	for _, c := range claims {
		if c.value != nil {
			leaves = append(leaves, c.decode(t).GetExist())
		}
	}
	for _, c := range claims {
		if c.value != nil {
			continue
		}
		truth := c.decode(t).GetNonexist()
		for _, leaf := range leaves {
			for _, pair := range [][2]*ics23.ExistenceProof{{leaf, truth.Right}, {truth.Left, leaf}} {
				proof := &ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Nonexist{
					Nonexist: &ics23.NonExistenceProof{Key: c.key, Left: pair[0], Right: pair[1]}}}
				isTrue := keyOf(pair[0]) == keyOf(truth.Left) && keyOf(pair[1]) == keyOf(truth.Right)
				if c.isShownBy(proof) != isTrue {
					t.Errorf("%s between %q and %q: accepted is %v", c.key, keyOf(pair[0]), keyOf(pair[1]), !isTrue)
				}
			}
		}
	}
}

func keyOf(leaf *ics23.ExistenceProof) string {
	if leaf == nil {
		return ""
	}
	return string(leaf.Key)
}
