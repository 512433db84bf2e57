// Package web serves the calls of openapi.json.
package web

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	tallyfold "tallyfold.example/clients/go"
	"tallyfold.example/gateway/mirror"
)

const (
	patience       = 30 * time.Second // With the ledger, the mirror and a caller who does not read.
	paymentsAtOnce = 10_000
	queriesAtOnce  = 256
	byteOrderMark  = "\ufeff"
)

//go:embed openapi.json
var description []byte

// A Server is one bank's handler of HTTP.
type Server struct {
	client  *tallyfold.Client
	payers  map[string]*tallyfold.Payer // By prefix.
	bank    mirror.Bank
	mirror  *mirror.Mirror
	callers *Callers
	routes  map[string]map[string]route // By path and method.
}

type route struct {
	needs  right
	room   chan struct{}
	handle func(http.ResponseWriter, *http.Request) error
}

// NewServer takes a payer for each of the bank's prefixes.
func NewServer(client *tallyfold.Client, payers map[string]*tallyfold.Payer, bank mirror.Bank, m *mirror.Mirror, callers *Callers) *Server {
	s := &Server{client: client, payers: payers, bank: bank, mirror: m, callers: callers}
	payments, queries := make(chan struct{}, paymentsAtOnce), make(chan struct{}, queriesAtOnce)
	s.routes = map[string]map[string]route{
		"/openapi.json":     {"GET": {anyone, make(chan struct{}, queriesAtOnce), describe}},
		"/v1/payments":      {"POST": {payer, payments, s.pay}, "GET": {reader, payments, s.payment}},
		"/v1/status":        {"GET": {reader, queries, s.status}},
		"/v1/accounts":      {"GET": {reader, queries, s.accounts}},
		"/v1/holds":         {"GET": {reader, queries, s.holds}},
		"/v1/references":    {"GET": {reader, queries, s.references}},
		"/v1/statement":     {"GET": {reader, queries, s.statement}},
		"/v1/trial-balance": {"GET": {reader, make(chan struct{}, 2), s.trialBalance}},
	}
	return s
}

func describe(w http.ResponseWriter, _ *http.Request) error {
	return reply(w, http.StatusOK, json.RawMessage(description))
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// Any page may call, since a browser adds no token by itself.
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "no-store")
	if err := s.serve(w, r); err != nil {
		p := problemOf(err)
		switch p.status {
		case http.StatusUnauthorized:
			w.Header().Set("WWW-Authenticate", "Bearer")
		case http.StatusTooManyRequests, http.StatusServiceUnavailable:
			w.Header().Set("Retry-After", "1")
		}
		_ = reply(w, p.status, p.body())
	}
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) error {
	methods := s.routes[r.URL.Path]
	route, ok := methods[r.Method]
	switch {
	case methods == nil:
		return &problem{http.StatusNotFound, "not_found", "path", "is none that /openapi.json lists"}
	case r.Method == http.MethodOptions:
		w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
		w.Header().Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
		return nil
	case !ok:
		for method := range methods {
			w.Header().Add("Allow", method)
		}
		return &problem{http.StatusMethodNotAllowed, "invalid", "method", "is none that this path takes"}
	}
	if err := s.callers.admit(r, route.needs); err != nil {
		return err
	}
	select {
	case route.room <- struct{}{}:
		defer func() { <-route.room }()
		return route.handle(w, r)
	default:
		return &problem{http.StatusTooManyRequests, "overloaded", "", "too many such calls are under way"}
	}
}

func allowWriting(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(patience))
}

func reply(w http.ResponseWriter, status int, body any) error {
	data, err := json.Marshal(body)
	if err != nil {
		return err
	}
	allowWriting(w)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(append(data, '\n')) // Nobody is left to tell.
	return nil
}

// A problem is an answer other than 200. Its text goes on from the name of its field, if it has one.
type problem struct {
	status            int
	code, field, text string
}

func invalid(field, format string, arguments ...any) error {
	return &problem{http.StatusBadRequest, "invalid", field, fmt.Sprintf(format, arguments...)}
}

func (p *problem) Error() string { return strings.TrimSpace(p.field + " " + p.text) }

func (p *problem) body() any {
	return struct {
		Error   string `json:"error"`
		Field   string `json:"field,omitempty"`
		Message string `json:"message"`
	}{p.code, p.field, p.Error()}
}

func problemOf(err error) (p *problem) {
	switch {
	case errors.As(err, &p):
		return p
	case errors.Is(err, mirror.ErrCursor):
		return &problem{http.StatusBadRequest, "invalid", "after", err.Error()}
	case errors.Is(err, mirror.ErrNoAccount):
		return &problem{http.StatusNotFound, "not_found", "account", err.Error()}
	case errors.Is(err, mirror.ErrTooEarly):
		return &problem{http.StatusGone, "pruned", "from", err.Error()}
	case errors.Is(err, mirror.ErrIncomplete):
		return &problem{http.StatusBadGateway, "incomplete", "", err.Error()}
	case errors.Is(err, tallyfold.ErrVerification):
		return &problem{http.StatusBadGateway, "false_answer", "", err.Error()}
	case errors.Is(err, tallyfold.ErrUnsigned):
		return &problem{http.StatusBadGateway, "unsigned", "", "the gateway's keys are not those of the prefix's owner"}
	case errors.Is(err, tallyfold.ErrDenied):
		return &problem{http.StatusBadGateway, "denied", "", "the nodes do not admit the gateway: " + err.Error()}
	}
	return &problem{http.StatusServiceUnavailable, "unavailable", "", err.Error()}
}
