package tallyfold

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/status"
)

// Test for these with errors.Is. A failed transaction or an absent key is an answer, not an error.
var (
	ErrInvalid         = errors.New("invalid")
	ErrDenied          = errors.New("denied")
	ErrHalted          = errors.New("halted")
	ErrPruned          = errors.New("pruned")
	ErrNotYetCommitted = errors.New("not yet committed")
	ErrUnavailable     = errors.New("unavailable")
	ErrClosed          = errors.New("the client is closed")
	ErrVerification    = errors.New("an answer does not follow from the genesis")
	ErrDiverged        = errors.New("the ledger does not continue the history that was seen")
	ErrConflict        = errors.New("another transaction or sender used the sequence number")
	ErrUnsigned        = errors.New("the owner of the sender's name has not signed")
	ErrBlocked         = errors.New("an earlier submission must be settled first")
	// ErrForgotten ends a submission whose numbers were all used so long ago that no node can say for
	// what. Each receipt is a duplicate with no place. Do not pay again without checking.
	ErrForgotten = fmt.Errorf("%w: the numbers were used, perhaps by these very operations", ErrPruned)
	// ErrEarly is the Cause of an UnsettledError that lasts until the gap is filled.
	ErrEarly = errors.New("its numbers leave a gap, and an earlier attempt may run once that is filled")
)

var (
	errGap        = errors.New("the number before a request is unused")
	errNotFound   = errors.New("not found")
	errTurnedAway = errors.New("turned away") // The node did nothing, or was never reached.
)

var causes = map[string]error{
	"invalid": ErrInvalid, "denied": ErrDenied, "halted": ErrHalted, "pruned": ErrPruned,
	"not_yet_committed": ErrNotYetCommitted, "mismatch": ErrDiverged, "not_found": errNotFound,
	"overloaded": errTurnedAway, "not_ready": errTurnedAway,
}

// fromStatus reads the cause that a node's error message starts with.
func fromStatus(err error) error {
	message := status.Convert(err).Message()
	if name, rest, _ := strings.Cut(message, ": "); causes[name] != nil {
		return fail(causes[name], "%s", rest)
	}
	return fail(ErrUnavailable, "%s", message)
}

func fail(kind error, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", kind, fmt.Sprintf(format, arguments...))
}

func isAny(err error, kinds ...error) bool {
	for _, kind := range kinds {
		if errors.Is(err, kind) {
			return true
		}
	}
	return false
}
