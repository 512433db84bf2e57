package mirror

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"

	tallyfold "tallyfold.example/clients/go"
)

// ErrIncomplete means that the nodes left something out of a filtered stream, or that the tables were edited.
var ErrIncomplete = errors.New("the mirror does not agree with the ledger")

// A batch turns proved versions into rows, within one transaction of the database.
type batch struct {
	*transaction
	bank Bank
	at   Position

	lastNumber int64
	accounts   map[string]*accountRow
	holds      map[string]Hold // By digest. One with no amount has ended.
	payments   [][]any
	entries    [][]any
}

func newBatch(t *transaction, bank Bank) (b *batch, err error) {
	b = &batch{transaction: t, bank: bank, accounts: map[string]*accountRow{}, holds: map[string]Hold{}}
	if b.at, err = t.position(); err != nil {
		return nil, err
	}
	return b, t.row("SELECT coalesce(max(number), 0) FROM accounts").Scan(&b.lastNumber)
}

// addOpening takes an item of the state that the mirror begins from.
func (b *batch) addOpening(item tallyfold.Item) error {
	if name := item.Key.GetAccount(); b.bank.Has(name) {
		row := b.open(name)
		row.Account = accountOf(name, item.Value)
		row.opening.Set(row.net())
	}
	if b.noteHoldOrTime(item); len(b.accounts)+len(b.holds) < batchTransactions {
		return nil
	}
	return b.flush()
}

func (b *batch) open(name string) *accountRow {
	b.lastNumber++
	b.accounts[name] = &accountRow{number: b.lastNumber}
	return b.accounts[name]
}

func (b *batch) noteHoldOrTime(item tallyfold.Item) {
	if name := item.Key.GetHold(); name != nil && (b.bank.Has(name.From) || b.bank.Has(name.To)) {
		hold := holdOf(name, item.Value)
		b.holds[hold.digest] = hold
	} else if item.Key.GetTime() {
		b.at.Time = int64(min(item.Time, LatestTime))
	}
}

// add skips the versions that another gateway has written.
func (b *batch) add(versions []version) error {
	if err := b.loadAccounts(versions); err != nil {
		return err
	}
	for _, v := range versions {
		if v.Version <= b.at.Version {
			continue
		}
		if v.Parent != sha256.Sum256(b.at.header.Bytes()) {
			return fmt.Errorf("the database is at version %d, which version %d does not follow", b.at.Version, v.Version)
		}
		b.at.header, b.at.Version = v.Header, v.Version
		for _, item := range v.holdsAndTimes {
			b.noteHoldOrTime(item)
		}
		for _, each := range v.transactions {
			if err := b.addTransaction(each); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *batch) loadAccounts(versions []version) error {
	var names []any
	isListed := map[string]bool{}
	for _, v := range versions {
		for _, each := range v.transactions {
			for _, change := range each.changes {
				if name := change.after.Name; !isListed[name] {
					names, isListed[name] = append(names, name), true
				}
			}
		}
	}
	for len(names) > 0 {
		count := min(len(names), rowsAtOnce)
		rows, err := list(b.transaction, scanAccount, "SELECT * FROM accounts WHERE name IN "+tuple(count), names[:count]...)
		if err != nil {
			return err
		}
		for i := range rows {
			b.accounts[rows[i].Name] = &rows[i]
		}
		names = names[count:]
	}
	return nil
}

func (b *batch) addTransaction(t ownTransaction) error {
	version, place, line := int64(b.at.Version), int64(t.index), int64(0)
	if t.reference != "" {
		b.payments = append(b.payments, []any{version, place, b.at.Time, t.reference, OutcomeName(t.outcome), t.step})
	}
	for _, change := range t.changes {
		if len(change.entries) == 0 {
			return fmt.Errorf("%w: version %d has a malformed transaction", tallyfold.ErrVerification, version)
		}
		name, before := change.after.Name, change.entries[0].NetBefore()
		row := b.accounts[name]
		if row == nil && before == nil {
			row = b.open(name)
		} else if row == nil || before == nil || before.Cmp(row.net()) != 0 {
			return fmt.Errorf("%w: it lacks an entry of %q before version %d", ErrIncomplete, name, version)
		}
		row.Account = change.after
		for _, e := range change.entries {
			amount, sum := new(big.Int).SetUint64(e.Amount), &row.credits.Int
			if e.Debit {
				sum = &row.debits.Int
			}
			if sum.Add(sum, amount); e.Debit {
				amount.Neg(amount)
			}
			b.entries = append(b.entries, []any{version, place, line, b.at.Time, row.number,
				e.Kind, e.ID, e.Reference, e.Counterparty, decimal(amount), decimal(e.Net())})
			line++
		}
	}
	return nil
}

func (b *batch) flush() error {
	var accounts, holds, changedHolds [][]any
	for _, row := range b.accounts {
		accounts = append(accounts, row.values())
	}
	for digest, hold := range b.holds {
		if changedHolds = append(changedHolds, []any{digest}); hold.Amount > 0 {
			holds = append(holds, hold.values())
		}
	}
	for _, each := range []struct {
		query string
		rows  [][]any
	}{
		{`INSERT INTO accounts VALUES %s ON CONFLICT (number) DO UPDATE SET balance = excluded.balance,
			drawn = excluded.drawn, credit = excluded.credit, held = excluded.held, block = excluded.block,
			declared = excluded.declared, closed = excluded.closed, debits = excluded.debits, credits = excluded.credits`, accounts},
		{"DELETE FROM holds WHERE digest IN (%s)", changedHolds},
		{"INSERT INTO holds VALUES %s", holds},
		{"INSERT INTO payments VALUES %s", b.payments},
		{"INSERT INTO entries VALUES %s", b.entries},
	} {
		if err := b.runInGroups(each.query, each.rows); err != nil {
			return err
		}
	}
	clear(b.accounts)
	clear(b.holds)
	b.payments, b.entries = nil, nil
	return b.save(b.at)
}
