package mirror

// A hold is voided only once a proof shows that it has expired, and with no signature. So
// neither a wrong clock nor a late copy ends one early, and any number of gateways may sweep at once.

import (
	"context"
	"errors"
	"log/slog"
	"time"

	tallyfold "tallyfold.example/clients/go"
	"tallyfold.example/clients/go/api"
)

const (
	sweepPeriod  = time.Second
	sweepTimeout = 30 * time.Second
	tickTimeout  = 3 * time.Second
	voidsAtOnce  = 500
	longestPause = time.Hour
)

// A pause keeps a hold that cannot be voided, such as an orphan, from being tried each second.
type pause struct {
	until  time.Time
	length time.Duration
}

// Sweep voids the expired holds from the bank's accounts, until ctx ends.
func (m *Mirror) Sweep(ctx context.Context) {
	var pauses map[Hold]pause
	ticker := time.NewTicker(sweepPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if _, trouble := m.Status(); trouble != nil {
			continue
		}
		if next, err := m.sweepOnce(ctx, pauses); err == nil {
			pauses = next
		} else if ctx.Err() == nil {
			slog.Warn("expired holds could not be voided", "error", err)
		}
	}
}

func (m *Mirror) sweepOnce(ctx context.Context, before map[Hold]pause) (map[Hold]pause, error) {
	at, _ := m.Status()
	now, pauses := time.Now(), map[Hold]pause{}
	for page := (Page{Limit: voidsAtOnce}); ; {
		found, err := m.Holds(ctx, "", max(now.UnixMilli(), at.Time), page)
		if err != nil {
			return nil, err
		}
		var due []Hold
		for _, hold := range found.Items {
			if pauses[hold] = before[hold]; m.bank.Has(hold.From) && now.After(before[hold].until) {
				length := min(2*max(before[hold].length, sweepPeriod), longestPause)
				due, pauses[hold] = append(due, hold), pause{now.Add(length), length}
			}
		}
		if err := m.void(ctx, due); err != nil {
			return nil, err
		}
		if page.After = found.Next; found.Next == "" {
			return pauses, nil
		}
	}
}

// void reads the holds afresh, since a mirror that is catching up has many that ended long ago.
func (m *Mirror) void(ctx context.Context, holds []Hold) error {
	if len(holds) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	// An idle ledger's time stands still. This fails if our clock is ahead, and then the read decides.
	brief, cancel := context.WithTimeout(ctx, tickTimeout)
	defer cancel()
	_ = m.AwaitTime(brief, holds[len(holds)-1].Expires-1)
	keys := []tallyfold.Key{tallyfold.TimeKey()}
	for _, hold := range holds {
		keys = append(keys, tallyfold.HoldKey(hold.ID, hold.From, hold.To))
	}
	fresh, err := m.client.Read(ctx, keys...)
	if err != nil {
		return err
	}
	var voids []*api.Void
	for i, hold := range holds {
		if value := fresh.Values[1+i]; value.Found && value.Time <= fresh.Values[0].Time {
			voids = append(voids, &api.Void{Id: hold.ID, From: hold.From, To: hold.To})
		}
	}
	return m.sendVoids(ctx, voids)
}

// sendVoids does not let a void that the nodes refuse keep the others back.
func (m *Mirror) sendVoids(ctx context.Context, voids []*api.Void) error {
	if len(voids) == 0 {
		return nil
	}
	switch err := m.client.VoidExpired(ctx, voids...); {
	case !errors.Is(err, tallyfold.ErrInvalid):
		return err
	case len(voids) == 1:
		slog.Warn("the nodes refuse to void an expired hold", "id", voids[0].Id, "from", voids[0].From, "error", err)
		return nil
	}
	return errors.Join(m.sendVoids(ctx, voids[:len(voids)/2]), m.sendVoids(ctx, voids[len(voids)/2:]))
}
