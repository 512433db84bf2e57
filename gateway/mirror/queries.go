package mirror

// Each query sees one version, which its answer names. A cursor is the key of a page's last row.

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
)

var (
	// ErrCursor means that a Page's After is none that this query gave.
	ErrCursor = errors.New("is not the next of an earlier page")
	// ErrNoAccount means that the bank has no account of that name.
	ErrNoAccount = errors.New("is no account of this bank")
	// ErrTooEarly means that a period begins before the mirror's entries do.
	ErrTooEarly = errors.New("is before the mirror began")
)

// A Page asks for some rows. After is empty, or the Next of the page before.
type Page struct {
	After string
	Limit int
}

// resume reads the cursor, and leaves the fields as they are if there is none.
func (p Page) resume(layout string, fields ...any) error {
	if _, err := fmt.Sscanf(p.After+"\n", layout+"\n", fields...); err != nil && p.After != "" {
		return ErrCursor
	}
	return nil
}

// A List is a page of rows.
type List[T any] struct {
	Position
	Items []T    `json:"items"`
	Next  string `json:"next,omitempty"` // Empty on the last page.
}

// fill adds the limit to a query, and asks for one more row to see if it is the last page.
func (l *List[T]) fill(t *transaction, page Page, scan func(scanner, *T) error, cursor func(T) string, query string, values ...any) (err error) {
	if l.Position, err = t.position(); err != nil {
		return err
	}
	if l.Items, err = list(t, scan, query+" LIMIT ?", append(values, page.Limit+1)...); len(l.Items) > page.Limit {
		l.Items, l.Next = l.Items[:page.Limit], cursor(l.Items[page.Limit-1])
	}
	return err
}

// Accounts lists them in the order that the mirror met them, or only the one with a name.
func (m *Mirror) Accounts(ctx context.Context, name string, page Page) (found List[accountRow], err error) {
	var after int64
	if err := page.resume("%d", &after); err != nil {
		return found, err
	}
	where, values := "number > ?", []any{after}
	if name != "" {
		where, values = where+" AND name = ?", append(values, name)
	}
	err = m.database.read(ctx, func(t *transaction) error {
		return found.fill(t, page, scanAccount, func(a accountRow) string { return fmt.Sprint(a.number) },
			"SELECT * FROM accounts WHERE "+where+" ORDER BY number", values...)
	})
	return found, err
}

// Holds lists the open ones that expire by a time, soonest first, or only those from or to an account.
func (m *Mirror) Holds(ctx context.Context, account string, expiringBy int64, page Page) (found List[Hold], err error) {
	var after Hold
	if err := page.resume("%d.%s", &after.Expires, &after.digest); err != nil {
		return found, err
	}
	where, values := "(expires, digest) > (?, ?) AND expires <= ?", []any{after.Expires, after.digest, expiringBy}
	if account != "" {
		where, values = where+" AND ? IN (payer, payee)", append(values, account)
	}
	err = m.database.read(ctx, func(t *transaction) error {
		return found.fill(t, page, scanHold, func(h Hold) string { return fmt.Sprintf("%d.%s", h.Expires, h.digest) },
			"SELECT * FROM holds WHERE "+where+" ORDER BY expires, digest", values...)
	})
	return found, err
}

// Find lists the payments with an id and the groups with that reference, oldest first.
func (m *Mirror) Find(ctx context.Context, reference string, page Page) (found List[Payment], err error) {
	var after Payment
	if err := page.resume("%d.%d", &after.Version, &after.Index); err != nil {
		return found, err
	}
	err = m.database.read(ctx, func(t *transaction) error {
		err := found.fill(t, page, scanPayment, func(p Payment) string { return fmt.Sprintf("%d.%d", p.Version, p.Index) },
			`SELECT version, place, time, outcome, step FROM payments
			WHERE reference = ? AND (version, place) > (?, ?) ORDER BY version, place`, reference, after.Version, after.Index)
		for i := 0; err == nil && i < len(found.Items); i++ {
			p := &found.Items[i]
			p.Entries, err = list(t, scanEntry, selectEntries+"WHERE version = ? AND place = ? ORDER BY line", p.Version, p.Index)
		}
		return err
	})
	return found, err
}

// A Statement is a page of an account's entries in a period. Its balances, less drawn credit, are
// those on either side of the whole period.
type Statement struct {
	List[Entry]
	Asset   string  `json:"asset"`
	Opening *Amount `json:"opening"`
	Closing *Amount `json:"closing"`
	Final   bool    `json:"final"` // No later version can be in the period.
}

// Statement lists the entries whose ledger time is from one moment to another, oldest first. From 0
// means from wherever the mirror began.
func (m *Mirror) Statement(ctx context.Context, name string, from, to int64, page Page) (s Statement, err error) {
	after := Entry{Time: from}
	if err := page.resume("%d.%d.%d.%d", &after.Time, &after.Version, &after.Index, &after.line); err != nil || after.Time < from {
		return s, ErrCursor
	}
	err = m.database.read(ctx, func(t *transaction) error {
		var account accountRow
		if err := scanAccount(t.row("SELECT * FROM accounts WHERE name = ?", name), &account); errors.Is(err, sql.ErrNoRows) {
			return ErrNoAccount
		} else if err != nil {
			return err
		}
		err := s.fill(t, page, scanEntry, func(e Entry) string { return fmt.Sprintf("%d.%d.%d.%d", e.Time, e.Version, e.Index, e.line) },
			selectEntries+`WHERE account = ? AND (time, version, place, line) > (?, ?, ?, ?) AND time <= ?
			ORDER BY time, version, place, line`, account.number, after.Time, after.Version, after.Index, after.line, to)
		if err != nil {
			return err
		}
		if (from > 0 && from <= s.firstTime) || to < s.firstTime {
			return fmt.Errorf("%w: it has the entries after the time %d", ErrTooEarly, s.firstTime)
		}
		s.Asset, s.Final = account.Asset, s.Time > to
		if s.Opening, err = t.balanceAt(&account, from-1); err == nil {
			s.Closing, err = t.balanceAt(&account, to)
		}
		return err
	})
	return s, err
}

func (t *transaction) balanceAt(account *accountRow, moment int64) (balance *Amount, err error) {
	err = t.row(`SELECT balance FROM entries WHERE account = ? AND time <= ?
		ORDER BY time DESC, version DESC, place DESC, line DESC LIMIT 1`, account.number, moment).Scan(&balance)
	if errors.Is(err, sql.ErrNoRows) {
		return &account.opening, nil
	}
	return balance, err
}
