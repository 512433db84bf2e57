package mirror

import (
	"context"
	"math/big"
	"slices"
	"strings"
)

// Totals are the sums of the bank's accounts in one asset.
type Totals struct {
	Asset    string `json:"asset"`
	Accounts int    `json:"accounts"`
	Opening  Amount `json:"opening"`
	Credits  Amount `json:"credits"`
	Debits   Amount `json:"debits"`
	Balance  Amount `json:"balance"`
	Drawn    Amount `json:"drawn"`
	Held     Amount `json:"held"`
}

// TrialBalance fails as ErrIncomplete unless each account's entries add up to its balance, and a proof
// shows that the ledger had just that account at the mirror's version.
func (m *Mirror) TrialBalance(ctx context.Context) (found List[*Totals], err error) {
	byAsset := map[string]*Totals{}
	found.Items = []*Totals{}
	err = m.database.read(ctx, func(t *transaction) (err error) {
		if found.Position, err = t.position(); err != nil {
			return err
		}
		for after := int64(0); ; {
			rows, err := list(t, scanAccount, "SELECT * FROM accounts WHERE number > ? ORDER BY number LIMIT ?", after, provedAtOnce)
			if err != nil || len(rows) == 0 {
				return err
			}
			var claims []claim
			for i := range rows {
				claims = append(claims, rows[i].claim())
				if asset := rows[i].Asset; byAsset[asset] == nil {
					byAsset[asset] = &Totals{Asset: asset}
					found.Items = append(found.Items, byAsset[asset])
				}
				byAsset[rows[i].Asset].add(&rows[i])
			}
			if err := m.prove(ctx, found.header, claims); err != nil {
				return err
			}
			after = rows[len(rows)-1].number
		}
	})
	slices.SortFunc(found.Items, func(one, other *Totals) int { return strings.Compare(one.Asset, other.Asset) })
	return found, err
}

func (t *Totals) add(row *accountRow) {
	add := func(sum *Amount, amount *big.Int) { sum.Add(&sum.Int, amount) }
	t.Accounts++
	add(&t.Opening, &row.opening.Int)
	add(&t.Credits, &row.credits.Int)
	add(&t.Debits, &row.debits.Int)
	add(&t.Balance, new(big.Int).SetUint64(row.Balance))
	add(&t.Drawn, new(big.Int).SetUint64(row.Drawn))
	add(&t.Held, new(big.Int).SetUint64(row.Held))
}
