package mirror

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	tallyfold "tallyfold.example/clients/go"
)

const (
	batchTransactions = 20_000
	waitingVersions   = 32
	retryPause        = time.Second
	lockProgress      = "UPDATE progress SET format = format"
)

// A Mirror follows a ledger, and answers from what it has kept. Any goroutine may call it.
type Mirror struct {
	client     *tallyfold.Client
	database   Database
	bank       Bank
	hasOpening bool // The genesis may open accounts.

	mutex   sync.Mutex // Guards the rest.
	at      Position
	trouble error         // Why the last attempt to follow the ledger ended, unless it has gone on since.
	changed chan struct{} // Closed and replaced when either changes.
}

// New makes the tables if they are not there. It asks the ledger nothing.
func New(ctx context.Context, client *tallyfold.Client, database Database, bank Bank, network tallyfold.Network) (*Mirror, error) {
	m := &Mirror{client: client, database: database, bank: bank, hasOpening: network.HasOpening, changed: make(chan struct{})}
	if err := database.prepare(ctx, bank); err != nil {
		return nil, err
	}
	return m, database.read(ctx, func(t *transaction) (err error) {
		if m.at, err = t.position(); m.at.hasBegun && m.at.header.Ledger != sha256.Sum256([]byte(network.Ledger)) {
			return fmt.Errorf("it mirrors another ledger than %s: use another database", network.Ledger)
		}
		return err
	})
}

// Follow goes on until ctx ends. After any failure it starts again from what the database holds.
func (m *Mirror) Follow(ctx context.Context) {
	for {
		err := m.followOnce(ctx)
		if ctx.Err() != nil {
			return
		}
		for _, lasting := range []error{ErrIncomplete, tallyfold.ErrDiverged, tallyfold.ErrNotYetCommitted, tallyfold.ErrPruned} {
			if errors.Is(err, lasting) {
				err = fmt.Errorf("%w. If this lasts, put the database aside and start with an empty one", err)
				break
			}
		}
		at, before := m.Status()
		if before == nil || before.Error() != err.Error() {
			slog.Error("the mirror has stopped, and will try again", "version", at.Version, "error", err)
		}
		m.publish(at, err)
		m.client.MoveOn()
		select {
		case <-ctx.Done():
		case <-time.After(retryPause):
		}
	}
}

// Status gives how far the mirror has come, and what stopped it there, if anything.
func (m *Mirror) Status() (Position, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.at, m.trouble
}

func (m *Mirror) publish(at Position, trouble error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	close(m.changed)
	m.at, m.trouble, m.changed = at, trouble, make(chan struct{})
}

// Await returns once the mirror holds a version.
func (m *Mirror) Await(ctx context.Context, version uint64) error {
	return m.await(ctx, func(at Position) bool { return at.Version >= version })
}

// AwaitNewest returns once the mirror holds all that was acknowledged before the call.
func (m *Mirror) AwaitNewest(ctx context.Context) error {
	newest, err := m.client.Read(ctx)
	if err != nil {
		return err
	}
	if err := m.Await(ctx, newest.Version); err != nil {
		return err
	}
	// The mirror may be of another ledger, or of a history that was given up.
	at, _ := m.Status()
	if at.Version != newest.Version {
		newest, err = m.client.ReadAt(ctx, at.Version)
	}
	if err == nil && newest.Header != at.header {
		err = tallyfold.ErrDiverged
	}
	if err != nil {
		return fmt.Errorf("the mirror is at version %d: %w", at.Version, err)
	}
	return nil
}

// AwaitTime returns once the mirror's ledger time has passed a moment.
func (m *Mirror) AwaitTime(ctx context.Context, moment int64) error {
	if at, _ := m.Status(); at.Time <= moment {
		if err := m.client.AwaitTime(ctx, uint64(moment)); err != nil {
			return err
		}
	}
	return m.await(ctx, func(at Position) bool { return at.Time > moment })
}

func (m *Mirror) await(ctx context.Context, isEnough func(Position) bool) error {
	for {
		m.mutex.Lock()
		at, trouble, changed := m.at, m.trouble, m.changed
		m.mutex.Unlock()
		isGivenUp := errors.Is(trouble, tallyfold.ErrDiverged) || errors.Is(trouble, tallyfold.ErrNotYetCommitted)
		if at.hasBegun && !isGivenUp && isEnough(at) {
			return nil
		}
		if trouble != nil {
			return fmt.Errorf("the mirror has stopped at version %d: %w", at.Version, trouble)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("the mirror has come only to version %d: %w", at.Version, ctx.Err())
		}
	}
}

// write gives the work the database's own position, which another gateway may have moved.
func (m *Mirror) write(ctx context.Context, work func(*batch) error) (at Position, err error) {
	err = m.database.write(ctx, lockProgress, func(t *transaction) error {
		b, err := newBatch(t, m.bank)
		if err != nil {
			return err
		}
		err = work(b)
		at = b.at
		return err
	})
	return at, err
}

func (m *Mirror) followOnce(ctx context.Context) error {
	start, err := m.write(ctx, func(b *batch) error { return m.begin(ctx, b) })
	if err != nil {
		return err
	}
	if newest, err := m.client.Read(ctx); err != nil {
		return err
	} else if _, trouble := m.Status(); trouble == nil || newest.Header == start.header {
		m.publish(start, nil)
	}
	// The stream checks the next versions while the last are written.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	versions := make(chan version, waitingVersions)
	var ending error
	go func() {
		defer close(versions)
		ending = m.client.Stream(ctx, start.header, "", func(block tallyfold.Block) error {
			select {
			case versions <- m.bank.ownPart(block):
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}()
	for first := range versions {
		waiting := []version{first}
		for size := len(first.transactions); size < batchTransactions && len(versions) > 0; {
			waiting = append(waiting, <-versions)
			size += 1 + len(waiting[len(waiting)-1].transactions)
		}
		at, err := m.write(ctx, func(b *batch) error { return m.add(ctx, b, waiting) })
		if err != nil {
			return err
		}
		m.publish(at, nil)
	}
	return ending
}

func (m *Mirror) add(ctx context.Context, b *batch, versions []version) error {
	if err := b.add(versions); err != nil {
		return err
	}
	if m.client.Scoped {
		if err := m.proveChanges(ctx, b); err != nil {
			return err
		}
	}
	return b.flush()
}

// begin fills an empty mirror with the opening state, or with the newest if the nodes have pruned that.
func (m *Mirror) begin(ctx context.Context, b *batch) error {
	if b.at.hasBegun {
		return nil
	}
	start, err := m.client.ReadAt(ctx, 0, tallyfold.TimeKey())
	isPruned := errors.Is(err, tallyfold.ErrPruned)
	if isPruned {
		start, err = m.client.Read(ctx)
	}
	switch {
	case err != nil:
	case !m.client.Scoped:
		if err = m.client.State(ctx, start.Header, b.addOpening); errors.Is(err, tallyfold.ErrDenied) {
			err = fmt.Errorf("%w. A scoped certificate needs --scoped", err)
		}
	case isPruned || m.hasOpening:
		err = errors.New("a scoped certificate cannot list the accounts that the bank had before the oldest version, " +
			"so begin the database with one that is not scoped")
	}
	if err != nil {
		return err
	}
	b.at = Position{start.Version, b.at.Time, start.Version, b.at.Time, start.Header, true}
	return b.flush()
}
