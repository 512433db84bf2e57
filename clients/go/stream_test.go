package tallyfold

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestAnIdleStreamLeavesItsNodeOnlyForAVersionThatIsKnownToExist(t *testing.T) {
	client := &Client{AttemptTimeout: time.Millisecond, known: knowledge{newest: 7}}
	stream, leave := context.WithCancelCause(context.Background())
	idle, endIdleness := context.WithTimeout(stream, 20*time.Millisecond)
	defer endIdleness()
	if client.leaveIfLate(idle, 8, leave); stream.Err() != nil {
		t.Fatal("it left a node that had nothing to send")
	}
	if client.leaveIfLate(stream, 7, leave); !errors.Is(context.Cause(stream), errLate) {
		t.Fatalf("it ended as %v", context.Cause(stream))
	}
}
