package web

import (
	"context"
	"math"
	"net/http"
	"time"

	"tallyfold.example/gateway/mirror"
)

// answer fails if a parameter was wrong. Otherwise it asks the mirror, once that holds the newest
// version, or the one that the caller names.
func (s *Server) answer(w http.ResponseWriter, r *http.Request, p *parameters, ask func() (any, error)) error {
	if err := s.catchUp(r, p); err != nil {
		return err
	}
	found, err := ask()
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, found)
}

func (s *Server) catchUp(r *http.Request, p *parameters) error {
	version := p.number("min_version", 0, 0, math.MaxInt64)
	if p.err != nil {
		return p.err
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	if p.Has("min_version") {
		return s.mirror.Await(ctx, version)
	}
	return s.mirror.AwaitNewest(ctx)
}

func (s *Server) status(w http.ResponseWriter, r *http.Request) error {
	return s.answer(w, r, parametersOf(r, "min_version"), func() (any, error) { return s.mirror.Status() })
}

func (s *Server) accounts(w http.ResponseWriter, r *http.Request) error {
	p := parametersOf(r, "account", "after", "limit", "min_version")
	account, page := p.name("account", optional), p.page()
	return s.answer(w, r, p, func() (any, error) { return s.mirror.Accounts(r.Context(), account, page) })
}

func (s *Server) holds(w http.ResponseWriter, r *http.Request) error {
	p := parametersOf(r, "account", "after", "limit", "min_version")
	account, page := p.name("account", optional), p.page()
	return s.answer(w, r, p, func() (any, error) { return s.mirror.Holds(r.Context(), account, mirror.LatestTime, page) })
}

func (s *Server) references(w http.ResponseWriter, r *http.Request) error {
	p := parametersOf(r, "reference", "after", "limit", "min_version")
	reference, page := p.name("reference", required), p.page()
	return s.answer(w, r, p, func() (any, error) { return s.mirror.Find(r.Context(), reference, page) })
}

func (s *Server) trialBalance(w http.ResponseWriter, r *http.Request) error {
	return s.answer(w, r, parametersOf(r), func() (any, error) { return s.mirror.TrialBalance(r.Context()) })
}

func (s *Server) statement(w http.ResponseWriter, r *http.Request) error {
	p := parametersOf(r, "account", "from", "to", "format", "after", "limit", "min_version")
	account, from, to, page := p.name("account", required), p.time("from", 0), p.time("to", mirror.LatestTime), p.page()
	format := p.name("format", optional)
	switch {
	case to < from:
		p.note(invalid("to", "is before from"))
	case format != "" && format != "json" && format != "csv":
		p.note(invalid("format", "must be json or csv"))
	case format == "csv" && (p.Has("after") || p.Has("limit")):
		p.note(invalid("format", "is csv, which has no pages, so leave out after and limit"))
	}
	// A block may commit long after it got its time, so only a later time shows that a period is whole.
	if p.err == nil && !p.Has("min_version") && to < time.Now().UnixMilli() {
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		p.note(s.mirror.AwaitTime(ctx, to))
	}
	ask := func(page mirror.Page) (mirror.Statement, error) {
		return s.mirror.Statement(r.Context(), account, from, to, page)
	}
	if format != "csv" {
		return s.answer(w, r, p, func() (any, error) { return ask(page) })
	}
	if err := s.catchUp(r, p); err != nil {
		return err
	}
	return replyCSV(w, ask)
}
