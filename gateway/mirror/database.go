// Package mirror keeps one bank's part of a ledger in SQLite or PostgreSQL.
//
//   - Whole versions are written in one transaction with the header of the last, under a lock on that
//     header. So each is written once, through any crash and however many gateways share the database.
//   - Only what the client has proved is written. Nodes abridge what they stream to a scoped client, so
//     then the accounts and holds that a transaction of the database leaves are proved before it commits.
//   - Each entry must start from the balance that the mirror has, so a filtered stream that left out a
//     payment stops the mirror at that account's next entry.
package mirror

import (
	"context"
	"database/sql"
	_ "embed"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	_ "github.com/lib/pq"
	_ "github.com/mattn/go-sqlite3"
)

const (
	format      = 1
	connections = 16
	rowsAtOnce  = 64
)

//go:embed schema.sql
var schema string

type dialect struct {
	words        *strings.Replacer // For the schema.
	lockSchema   string
	countSchemas string
	isNumbered   bool // Parameters are $1, $2 and so on.
}

var (
	sqlite = dialect{
		words:        strings.NewReplacer("AMOUNT", "TEXT", "LOOKUP", "", "CLUSTERED", "WITHOUT ROWID"),
		lockSchema:   "PRAGMA user_version = 0", // Any write takes the lock.
		countSchemas: "SELECT count(*) FROM sqlite_schema WHERE name = 'progress'",
	}
	postgres = dialect{
		words:        strings.NewReplacer("AMOUNT", "NUMERIC", "LOOKUP", "USING hash", "CLUSTERED", ""),
		lockSchema:   "SELECT pg_advisory_xact_lock(hashtext('tallyfold-gateway'))",
		countSchemas: "SELECT count(to_regclass('progress'))",
		isNumbered:   true,
	}
)

// A Database is where a mirror is kept.
type Database struct {
	pool *sql.DB
	dialect
}

// SQLite opens or makes a file. A power cut may lose the last versions, which are then streamed again.
func SQLite(absolutePath string) (Database, error) {
	name := url.URL{Scheme: "file", Path: absolutePath,
		RawQuery: "_journal_mode=WAL&_synchronous=NORMAL&_busy_timeout=30000&_cache_size=-32768"}
	return connect("sqlite3", name.String(), sqlite)
}

// PostgreSQL takes a URL. The usual variables, such as PGPASSWORD, add to it.
func PostgreSQL(address string) (Database, error) { return connect("postgres", address, postgres) }

func connect(driver, name string, d dialect) (Database, error) {
	pool, err := sql.Open(driver, name)
	if err == nil {
		pool.SetMaxOpenConns(connections)
		pool.SetMaxIdleConns(connections)
	}
	return Database{pool, d}, err
}

// Close waits for the queries that have begun.
func (d Database) Close() error { return d.pool.Close() }

// prepare makes the tables, or checks that they are this bank's.
func (d Database) prepare(ctx context.Context, bank Bank) error {
	prefixes := bank.String()
	return d.write(ctx, d.lockSchema, func(t *transaction) error {
		var count, foundFormat int
		var found string
		if err := t.row(d.countSchemas).Scan(&count); err != nil {
			return err
		}
		if count == 0 {
			if _, err := t.tx.ExecContext(ctx, d.words.Replace(schema)); err != nil {
				return err
			}
			return t.run("INSERT INTO progress VALUES (?, ?, '', 0, 0, 0)", format, prefixes)
		}
		switch err := t.row("SELECT format, prefixes FROM progress").Scan(&foundFormat, (*text)(&found)); {
		case err != nil:
			return err
		case foundFormat != format:
			return fmt.Errorf("it has format %d, and this release reads %d", foundFormat, format)
		case found != prefixes:
			return fmt.Errorf("it mirrors the prefixes %s, not %s: use another database", found, prefixes)
		}
		return nil
	})
}

// write runs a statement that takes a lock, and then the work, and commits unless either fails.
func (d Database) write(ctx context.Context, lock string, work func(*transaction) error) error {
	return d.within(ctx, nil, func(t *transaction) error {
		if _, err := t.tx.ExecContext(ctx, lock); err != nil {
			return err
		}
		return work(t)
	})
}

// read shows the work one moment.
func (d Database) read(ctx context.Context, work func(*transaction) error) error {
	return d.within(ctx, &sql.TxOptions{Isolation: sql.LevelRepeatableRead, ReadOnly: true}, work)
}

func (d Database) within(ctx context.Context, options *sql.TxOptions, work func(*transaction) error) error {
	tx, err := d.pool.BeginTx(ctx, options)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	// The end of ctx rolls it back anyway, and the drivers spend a goroutine on each statement that may end.
	if err := work(&transaction{context.WithoutCancel(ctx), tx, d.dialect, map[string]*sql.Stmt{}}); err != nil {
		return err
	}
	return tx.Commit()
}

// A transaction takes statements with ? for each value. No value is ever written into one.
type transaction struct {
	ctx context.Context
	tx  *sql.Tx
	dialect
	prepared map[string]*sql.Stmt
}

func (t *transaction) statement(query string) (*sql.Stmt, error) {
	if statement := t.prepared[query]; statement != nil {
		return statement, nil
	}
	parts := strings.SplitAfter(query, "?")
	for i := 0; t.isNumbered && i < len(parts)-1; i++ {
		parts[i] = strings.TrimSuffix(parts[i], "?") + "$" + strconv.Itoa(i+1)
	}
	statement, err := t.tx.PrepareContext(t.ctx, strings.Join(parts, ""))
	t.prepared[query] = statement
	return statement, err
}

func (t *transaction) run(query string, values ...any) error {
	statement, err := t.statement(query)
	if err == nil {
		_, err = statement.ExecContext(t.ctx, escaped(values)...)
	}
	return err
}

type scanner interface{ Scan(...any) error }

type failedRow struct{ err error }

func (r failedRow) Scan(...any) error { return r.err }

func (t *transaction) row(query string, values ...any) scanner {
	statement, err := t.statement(query)
	if err != nil {
		return failedRow{err}
	}
	return statement.QueryRowContext(t.ctx, escaped(values)...)
}

// list gives a slice that is not nil.
func list[T any](t *transaction, scan func(scanner, *T) error, query string, values ...any) ([]T, error) {
	statement, err := t.statement(query)
	if err != nil {
		return nil, err
	}
	rows, err := statement.QueryContext(t.ctx, escaped(values)...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	found := []T{}
	for rows.Next() {
		found = append(found, *new(T))
		if err := scan(rows, &found[len(found)-1]); err != nil {
			return nil, err
		}
	}
	return found, rows.Err()
}

func tuple(size int) string { return "(?" + strings.Repeat(",?", size-1) + ")" }

// runInGroups runs a statement for many rows at a time, whose values replace its %s.
func (t *transaction) runInGroups(query string, rows [][]any) error {
	for len(rows) > 0 {
		count := min(len(rows), rowsAtOnce)
		var values []any
		for _, row := range rows[:count] {
			values = append(values, row...)
		}
		tuples := strings.Repeat(","+tuple(len(rows[0])), count)[1:]
		if err := t.run(fmt.Sprintf(query, tuples), values...); err != nil {
			return err
		}
		rows = rows[count:]
	}
	return nil
}

// A name may hold the byte 0, which PostgreSQL's text cannot. So the bytes 0 and 1 are stored as pairs.
var (
	escaper   = strings.NewReplacer("\x00", "\x01\x01", "\x01", "\x01\x02")
	unescaper = strings.NewReplacer("\x01\x01", "\x00", "\x01\x02", "\x01")
)

func escaped(values []any) []any {
	values = slices.Clone(values)
	for i, value := range values {
		if name, ok := value.(string); ok && strings.ContainsAny(name, "\x00\x01") {
			values[i] = escaper.Replace(name)
		}
	}
	return values
}

// A text scans a column that may hold such pairs.
type text string

func (t *text) Scan(value any) error {
	var stored sql.NullString
	err := stored.Scan(value)
	*t = text(unescaper.Replace(stored.String))
	return err
}
