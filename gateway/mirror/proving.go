package mirror

import (
	"context"
	"fmt"
	"math/big"
	"time"

	tallyfold "tallyfold.example/clients/go"
)

const (
	provedAtOnce = 1000
	proofTimeout = 30 * time.Second
)

// A claim is what a row says of the ledger's state.
type claim struct {
	name   string
	key    tallyfold.Key
	isTrue func(tallyfold.Value) bool
}

// claim also says that the account's entries add up to its balance.
func (a *accountRow) claim() claim {
	return claim{a.Name, tallyfold.AccountKey(a.Name), func(proved tallyfold.Value) bool {
		sum := new(big.Int).Add(&a.opening.Int, &a.credits.Int)
		return proved.Found && accountOf(a.Name, proved) == a.Account && sum.Sub(sum, &a.debits.Int).Cmp(a.net()) == 0
	}}
}

func (h Hold) claim() claim {
	return claim{h.ID, tallyfold.HoldKey(h.ID, h.From, h.To), func(proved tallyfold.Value) bool {
		return proved.Amount == h.Amount && int64(min(proved.Time, LatestTime)) == h.Expires
	}}
}

func (m *Mirror) proveChanges(ctx context.Context, b *batch) error {
	var claims []claim
	for _, row := range b.accounts {
		claims = append(claims, row.claim())
	}
	for _, hold := range b.holds {
		claims = append(claims, hold.claim())
	}
	for len(claims) > 0 {
		count := min(len(claims), provedAtOnce)
		if err := m.prove(ctx, b.at.header, claims[:count]); err != nil {
			return err
		}
		claims = claims[count:]
	}
	return nil
}

func (m *Mirror) prove(ctx context.Context, at tallyfold.Header, claims []claim) error {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	keys := make([]tallyfold.Key, len(claims))
	for i := range claims {
		keys[i] = claims[i].key
	}
	proved, err := m.client.ReadAt(ctx, at.Version, keys...)
	if err != nil {
		return err
	}
	if proved.Header != at {
		return fmt.Errorf("the mirror is at version %d: %w", at.Version, tallyfold.ErrDiverged)
	}
	for i, value := range proved.Values {
		if !claims[i].isTrue(value) {
			return fmt.Errorf("%w: %q differs at version %d", ErrIncomplete, claims[i].name, at.Version)
		}
	}
	return nil
}
