package web

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"

	tallyfold "tallyfold.example/clients/go"
	"tallyfold.example/clients/go/api"
	"tallyfold.example/gateway/mirror"
)

const maxBodyBytes = 128 << 10

// A receipt is the same whichever copy of the payment it answers, apart from Repeated.
type receipt struct {
	ID       string  `json:"id"`
	Status   string  `json:"status"`
	Outcome  string  `json:"outcome"`
	Step     *uint32 `json:"step,omitempty"`
	Version  uint64  `json:"version"`
	Index    uint32  `json:"index"`
	Repeated bool    `json:"repeated,omitempty"`
}

func replyReceipt(w http.ResponseWriter, id string, r *tallyfold.Receipt) error {
	status := "refused"
	if r.OK() {
		status = "paid"
	}
	return reply(w, http.StatusOK, receipt{id, status, mirror.OutcomeName(r.Outcome), r.Step, r.Version, r.Index, r.Replayed})
}

func (s *Server) checkID(id string) error {
	if !s.bank.Has(id) {
		return invalid("id", "must begin with one of the prefixes %s, and a slash", s.bank)
	}
	return nil
}

func (s *Server) pay(w http.ResponseWriter, r *http.Request) error {
	if err := parametersOf(r).err; err != nil {
		return err
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if tooLarge := (*http.MaxBytesError)(nil); errors.As(err, &tooLarge) {
		return &problem{http.StatusRequestEntityTooLarge, "invalid", "body", "is over 128 KiB"}
	} else if err != nil {
		return invalid("body", "could not be read: %v", err)
	}
	id, steps, err := parsePayment(body)
	if err != nil {
		return err
	}
	if err := s.checkID(id); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	prefix, _, _ := strings.Cut(id, "/")
	proved, err := s.payers[prefix].Pay(ctx, id, steps...)
	var unused *tallyfold.PaymentError
	switch {
	case err == nil:
		return replyReceipt(w, id, proved)
	case errors.As(err, &unused) && unused.Outcome == api.Outcome_OUTCOME_ID_CONFLICT:
		return &problem{http.StatusConflict, "id_conflict", "id", "was used for other steps"}
	case unused != nil: // The prefix has a new owner, or the gateway's clock is months wrong.
		return &problem{http.StatusBadGateway, mirror.OutcomeName(unused.Outcome), "", "the ledger did not try the payment"}
	case errors.Is(err, tallyfold.ErrInvalid):
		return &problem{http.StatusUnprocessableEntity, "invalid", "steps", "are not taken by the nodes: " + err.Error()}
	}
	return err
}

func (s *Server) payment(w http.ResponseWriter, r *http.Request) error {
	p := parametersOf(r, "id")
	id := p.name("id", required)
	if p.note(s.checkID(id)); p.err != nil {
		return p.err
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	proved, err := s.client.Read(ctx, tallyfold.PaymentKey(id))
	if err != nil {
		return err
	}
	if !proved.Values[0].Found {
		return &problem{http.StatusNotFound, "not_found", "id", "has not run so far, or has been forgotten"}
	}
	return replyReceipt(w, id, proved.Values[0].Receipt)
}
