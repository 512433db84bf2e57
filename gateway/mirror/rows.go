package mirror

// The rows of schema.sql, with the names that callers see.

import (
	"crypto/sha256"
	"database/sql"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	tallyfold "tallyfold.example/clients/go"
	"tallyfold.example/clients/go/api"
)

// LatestTime stands for every later one too. Any reader of JSON can hold it.
const LatestTime = 1<<53 - 1

// A Bank is its prefixes, in order.
type Bank []string

// Has says whether a name is under one of the prefixes.
func (b Bank) Has(name string) bool {
	prefix, _, hasPrefix := strings.Cut(name, "/")
	return hasPrefix && slices.Contains(b, prefix)
}

func (b Bank) String() string { return fmt.Sprintf("%q", []string(b)) }

// An Amount is a string in JSON, since many readers would round a number.
type Amount struct{ big.Int }

// MarshalJSON writes the string.
func (a *Amount) MarshalJSON() ([]byte, error) { return []byte(`"` + a.String() + `"`), nil }

// Scan reads a column.
func (a *Amount) Scan(value any) error {
	var digits sql.NullString
	if err := digits.Scan(value); err != nil {
		return err
	}
	return a.UnmarshalText([]byte(digits.String))
}

// decimal is String, without its cost for the usual sizes.
func decimal(number *big.Int) string {
	if number.IsInt64() {
		return strconv.FormatInt(number.Int64(), 10)
	}
	return number.String()
}

// OutcomeName gives the name that the manual uses, such as "short".
func OutcomeName(outcome api.Outcome) string {
	return strings.ToLower(strings.TrimPrefix(api.Outcome_name[int32(outcome)], "OUTCOME_"))
}

// An Account is one of the bank's.
type Account struct {
	Name     string `json:"account"`
	Asset    string `json:"asset"`
	Balance  uint64 `json:"balance,string"`
	Drawn    uint64 `json:"drawn,string"`
	Credit   uint64 `json:"credit,string"`
	Held     uint64 `json:"held,string"`
	Block    string `json:"block"`
	Declared bool   `json:"declared"`
	Closed   bool   `json:"closed"`
}

func accountOf(name string, v tallyfold.Value) Account {
	block := strings.ToLower(strings.TrimPrefix(api.Block_name[int32(v.Block)], "BLOCK_"))
	return Account{name, v.Asset, v.Amount, v.Drawn, v.Credit, v.Held, block, v.Declared, v.Closed}
}

func (a Account) net() *big.Int { return tallyfold.Entry{Balance: a.Balance, Drawn: a.Drawn}.Net() }

type accountRow struct {
	Account
	number                   int64
	opening, debits, credits Amount
}

func scanAccount(row scanner, a *accountRow) error {
	return row.Scan(&a.number, (*text)(&a.Name), (*text)(&a.Asset), &a.Balance, &a.Drawn, &a.Credit, &a.Held,
		&a.Block, &a.Declared, &a.Closed, &a.opening, &a.debits, &a.credits)
}

func digits(number uint64) string { return strconv.FormatUint(number, 10) }

func (a *accountRow) values() []any {
	return []any{a.number, a.Name, a.Asset, digits(a.Balance), digits(a.Drawn), digits(a.Credit), digits(a.Held),
		a.Block, a.Declared, a.Closed, decimal(&a.opening.Int), decimal(&a.debits.Int), decimal(&a.credits.Int)}
}

// A Hold is an open one, from or to an account of the bank.
type Hold struct {
	ID      string `json:"id"`
	From    string `json:"from"`
	To      string `json:"to"`
	Amount  uint64 `json:"amount,string"`
	Expires int64  `json:"expires"`
	digest  string
}

func holdOf(name *api.Key_HoldName, v tallyfold.Value) Hold {
	digest := sha256.Sum256([]byte(fmt.Sprint(len(name.From), ",", len(name.To), ",", name.From, name.To, name.Id)))
	return Hold{name.Id, name.From, name.To, v.Amount, int64(min(v.Time, LatestTime)), hex.EncodeToString(digest[:])}
}

func scanHold(row scanner, h *Hold) error {
	return row.Scan(&h.digest, (*text)(&h.ID), (*text)(&h.From), (*text)(&h.To), &h.Amount, &h.Expires)
}

func (h Hold) values() []any { return []any{h.digest, h.ID, h.From, h.To, digits(h.Amount), h.Expires} }

// A Payment is a payment or a group that ran.
type Payment struct {
	Version int64   `json:"version"`
	Index   int64   `json:"index"`
	Time    int64   `json:"time"`
	Outcome string  `json:"outcome"`
	Step    *int64  `json:"step,omitempty"`
	Entries []Entry `json:"entries"`
}

func scanPayment(row scanner, p *Payment) error {
	return row.Scan(&p.Version, &p.Index, &p.Time, &p.Outcome, &p.Step)
}

// An Entry is a line of a statement.
type Entry struct {
	Version      int64   `json:"version"`
	Index        int64   `json:"index"`
	Time         int64   `json:"time"`
	Account      string  `json:"account"`
	Kind         string  `json:"kind"`
	ID           string  `json:"id"`
	Reference    string  `json:"reference"`
	Counterparty string  `json:"counterparty"`
	Amount       *Amount `json:"amount"`
	Balance      *Amount `json:"balance"`
	line         int64
}

const selectEntries = `SELECT version, place, line, time, name, kind, id, reference, counterparty, amount, entries.balance
	FROM entries JOIN accounts ON number = account `

func scanEntry(row scanner, e *Entry) error {
	return row.Scan(&e.Version, &e.Index, &e.line, &e.Time, (*text)(&e.Account), &e.Kind, (*text)(&e.ID),
		(*text)(&e.Reference), (*text)(&e.Counterparty), &e.Amount, &e.Balance)
}

// A Position says which versions the mirror holds.
type Position struct {
	Version      uint64 `json:"version"`
	Time         int64  `json:"time"`
	FirstVersion uint64 `json:"first_version"`
	firstTime    int64
	header       tallyfold.Header
	hasBegun     bool
}

func (t *transaction) position() (p Position, err error) {
	var saved string
	err = t.row("SELECT header, time, first_version, first_time FROM progress").Scan(&saved, &p.Time, &p.FirstVersion, &p.firstTime)
	if err != nil || saved == "" {
		return p, err
	}
	data, err := hex.DecodeString(saved)
	if err == nil {
		p.header, err = tallyfold.ParseHeader(data)
	}
	p.Version, p.hasBegun = p.header.Version, true
	return p, err
}

func (t *transaction) save(p Position) error {
	return t.run("UPDATE progress SET header = ?, time = ?, first_version = ?, first_time = ?",
		hex.EncodeToString(p.header.Bytes()), p.Time, p.FirstVersion, p.firstTime)
}
