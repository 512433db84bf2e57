package tallyfold

// A node that waits for a slow ledger still answers a ping, and one that is paused or gone does not.
// An attempt is given up early only if another node answers meanwhile, so a client that is itself
// starved or cut off stays where it is.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	quiet              = 100 * time.Millisecond // After this, a node that keeps a call waiting is pinged.
	longestWithoutPing = time.Second
	untimedPing        = 130 * time.Millisecond
	lookGap            = 20 * time.Millisecond
	witnesses          = 3
	// A ping would wait behind this much on a thin link.
	largeRequestBytes = 64 << 10
)

var errSilent = errors.New("it answers no ping, and another node does")

// liveness is what a node's answers have shown. Any goroutine may call it.
type liveness struct {
	mutex         sync.Mutex // Guards the rest.
	heard, pinged time.Time
	awaitsPing    bool
	usual         time.Duration // The longest that a ping has taken lately, or 0.
	sendingBytes  int           // Of the requests that await their answers.
}

func isAnswer(err error) bool {
	return !slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, status.Code(err))
}

func later(one, other time.Time) time.Time {
	if one.After(other) {
		return one
	}
	return other
}

// during runs a call whose request has that size.
func (l *liveness) during(bytes int, call func() error) error {
	l.mutex.Lock()
	l.sendingBytes += bytes
	l.mutex.Unlock()
	err := call()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sendingBytes -= bytes; isAnswer(err) {
		l.heard = time.Now()
	}
	return err
}

func (l *liveness) wasHeardSince(since time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.heard.After(since)
}

// silence says since when a ping and all else have been unanswered, if they have.
func (l *liveness) silence() (since time.Time, usual time.Duration, isSilent bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if usual = l.usual; usual == 0 {
		usual = untimedPing
	}
	return later(l.pinged, l.heard), usual, l.awaitsPing && l.sendingBytes < largeRequestBytes
}

// pingIfDue runs send on another goroutine, one at a time.
func (l *liveness) pingIfDue(send func() error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.awaitsPing || (time.Since(later(l.pinged, l.heard)) < quiet && time.Since(l.pinged) < longestWithoutPing) {
		return
	}
	l.awaitsPing, l.pinged = true, time.Now()
	go func() {
		err := send()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.awaitsPing = false; isAnswer(err) {
			l.heard, l.usual = time.Now(), max(time.Since(l.pinged), l.usual*3/4)
		}
	}()
}

// ping uses gRPC's health check, whose empty request asks about the whole node.
func (c *Client) ping(n *node, timeout time.Duration) {
	n.liveness.pingIfDue(func() error {
		ctx, cancel := context.WithTimeout(c.life, timeout)
		defer cancel()
		result := status.Error(codes.Unavailable, "not sent")
		_ = n.use(ctx, func(link *grpc.ClientConn) (bool, error) {
			result = link.Invoke(ctx, "/grpc.health.v1.Health/Check", &emptypb.Empty{}, &emptypb.Empty{})
			return status.Code(result) != codes.Unavailable, result
		})
		return result
	})
}

// watch returns another node once that has answered and n has not, or nil when ctx ends. Each time
// that a call has left a node so, it waits twice as long.
func (c *Client) watch(ctx context.Context, n *node, timeout time.Duration, departures int) *node {
	others := slices.DeleteFunc(c.inTurn(), func(other *node) bool { return other == n })
	looks := time.NewTicker(lookGap)
	defer looks.Stop()
	for len(others) > 0 {
		c.ping(n, timeout)
		since, usual, isSilent := n.liveness.silence()
		patience := (max(quiet, timeout/50) + 3*usual) << min(departures, 6)
		if waited := time.Since(since); isSilent && waited > patience/2 {
			at := slices.IndexFunc(others, func(other *node) bool { return other.liveness.wasHeardSince(since) })
			if at >= 0 && waited > patience {
				return others[at]
			}
			for i := 0; at < 0 && i < min(witnesses, len(others)); i++ {
				c.ping(others[i], timeout)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-looks.C:
		}
	}
	return nil
}
