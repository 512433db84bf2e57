package tallyfold

// The checks of "Snapshot chunks" in docs/reference/proofs.md.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math/big"
	"sort"

	"tallyfold.example/clients/go/api"
)

const hashBits = 8 * sha256.Size

// An Item is an account, a hold or ledger time, as the state has it or as a transaction left it.
type Item struct {
	Key   *api.Key
	Value // It is not Found if the transaction deleted it.
}

// itemOf fails for the other kinds of key, and for a value that is too short.
func itemOf(stored, data []byte) (Item, bool) {
	var key Key
	least := 8
	switch {
	case bytes.HasPrefix(stored, []byte("a/")):
		key = AccountKey(string(stored[2:]))
	case bytes.HasPrefix(stored, []byte("h/")):
		from, rest := cutString(stored[2:])
		to, id := cutString(rest)
		key, least = HoldKey(string(id), string(from), string(to)), 16
	case string(stored) == "m/time":
		key = TimeKey()
	default:
		return Item{}, false
	}
	item := Item{Key: key.message}
	if len(data) >= least {
		item.Value = key.decode(data)
		item.Found = true
	}
	return item, item.Found || len(data) == 0
}

// Items gives the accounts, holds and ledger time that the transaction wrote.
func (t Transaction) Items() (items []Item) {
	for _, write := range t.WriteSet {
		if item, ok := itemOf(write.Key, write.Value); ok {
			items = append(items, item)
		}
	}
	return items
}

// State calls handle for each account and hold under a header, and for its ledger time, in no useful
// order. It proves that none is missing, so it reads the whole state. It returns what handle does, if
// that is an error.
func (c *Client) State(ctx context.Context, at Header, handle func(Item) error) error {
	request := &api.GetStatePageRequest{Version: &at.Version, From: make([]byte, sha256.Size)}
	for request.From != nil {
		var page api.GetStatePageReply
		err := c.ask(ctx, func(ctx context.Context, n *node) error {
			if err := n.call(ctx, "GetStatePage", request, &page); err != nil {
				return err
			}
			if !isWholePage(&page, request.From, at.StateRoot) {
				return fail(ErrVerification, "a page is not of the state at version %d", at.Version)
			}
			return nil
		})
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if hash := sha256.Sum256(entry.Key); bytes.Compare(hash[:], request.From) < 0 {
				continue
			}
			if item, ok := itemOf(entry.Key, entry.Value); ok {
				if err := handle(item); err != nil {
					return err
				}
			}
		}
		request.From, request.PrefixBits = firstBeyond(request.From, page.PrefixBits), page.GetNext().GetPrefixBits()
	}
	return nil
}

// firstBeyond gives the first hash after all that share a hash's first bits, or nil if there is none.
func firstBeyond(hash []byte, bits uint32) []byte {
	next, rest := new(big.Int).SetBytes(hash), uint(hashBits-bits)
	if next.Rsh(next, rest).Add(next, big.NewInt(1)).Lsh(next, rest); next.BitLen() > hashBits {
		return nil
	}
	return next.FillBytes(make([]byte, sha256.Size))
}

type stateLeaf struct{ key, value []byte } // Both are hashes.

func hashOf(parts ...[]byte) []byte {
	hash := sha256.Sum256(join(parts...))
	return hash[:]
}

func goesRight(hash []byte, depth int) bool { return hash[depth/8]&(0x80>>(depth%8)) != 0 }

// isWholePage says whether the page has exactly the entries that share its number of bits with from.
func isWholePage(page *api.GetStatePageReply, from []byte, root Hash) bool {
	if page.PrefixBits > hashBits || len(page.Siblings) > int(page.PrefixBits) || !areHashes(page.Siblings) {
		return false
	}
	isUnder := func(hash []byte) bool {
		for depth := 0; depth < int(page.PrefixBits); depth++ {
			if goesRight(hash, depth) != goesRight(from, depth) {
				return false
			}
		}
		return true
	}
	var leaves []stateLeaf
	for i, entry := range page.Entries {
		key := hashOf(entry.Key)
		if !isUnder(key) || i > 0 && bytes.Compare(leaves[i-1].key, key) >= 0 {
			return false
		}
		leaves = append(leaves, stateLeaf{key, hashOf(entry.Value)})
	}
	if outside := page.OutsideLeaf; outside != nil {
		if len(leaves) > 0 || !areHashes([][]byte{outside.KeyHash, outside.ValueHash}) || isUnder(outside.KeyHash) {
			return false
		}
		leaves = []stateLeaf{{outside.KeyHash, outside.ValueHash}}
	}
	hash := subtreeOf(leaves, len(page.Siblings))
	for depth := len(page.Siblings) - 1; depth >= 0; depth-- {
		if goesRight(from, depth) {
			hash = hasher.HashChildren(page.Siblings[depth], hash)
		} else {
			hash = hasher.HashChildren(hash, page.Siblings[depth])
		}
	}
	return bytes.Equal(hash, root[:])
}

// subtreeOf takes distinct leaves, in order, that share their bits above a depth.
func subtreeOf(leaves []stateLeaf, depth int) []byte {
	switch len(leaves) {
	case 0:
		return make([]byte, sha256.Size)
	case 1:
		return hashOf([]byte{0}, leaves[0].key, leaves[0].value)
	}
	middle := sort.Search(len(leaves), func(i int) bool { return goesRight(leaves[i].key, depth) })
	return hasher.HashChildren(subtreeOf(leaves[:middle], depth+1), subtreeOf(leaves[middle:], depth+1))
}
