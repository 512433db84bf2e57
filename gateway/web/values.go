package web

// The values that both bodies and URLs have.

import (
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tallyfold.example/gateway/mirror"
)

const (
	maxNameBytes = 4096
	maxAmount    = math.MaxUint64
	defaultLimit = 1000
	maxLimit     = 10_000
	// From 1973 to 5138. A number outside them is in seconds, or in less than milliseconds.
	leastTime, mostTime = 1e11, 1e14
)

func shortened(text string) string {
	if len(text) > 64 {
		text = text[:64] + "..."
	}
	return strings.ToValidUTF8(text, "?")
}

func checkName(field, name string, limit int) error {
	if name == "" || len(name) > limit || !utf8.ValidString(name) {
		return invalid(field, "must be a string of 1 to %d bytes of UTF-8", limit)
	}
	return nil
}

// parseNumber takes no point, even in 100.00, whose writer may mean 10000 of the smallest unit.
func parseNumber(field, written string, least, most uint64) (uint64, error) {
	number, err := strconv.ParseUint(written, 10, 64)
	if err != nil || number < least || number > most {
		return 0, invalid(field, "must be a whole number from %d to %d, in digits only", least, most)
	}
	return number, nil
}

func parseTime(field, written string) (uint64, error) {
	moment, err := strconv.ParseInt(written, 10, 64)
	if parsed, other := time.Parse(time.RFC3339, written); other == nil {
		moment, err = parsed.UnixMilli(), nil
	}
	if err != nil || moment < leastTime || moment > mostTime {
		return 0, invalid(field, "must be a time after 1973, in milliseconds since 1970 or as in 2030-01-31T17:00:00Z")
	}
	return uint64(moment), nil
}

// parameters are those of a URL. Each getter notes the first thing that is wrong.
type parameters struct {
	url.Values
	err error
}

type need bool

const required, optional need = true, false

func parametersOf(r *http.Request, known ...string) *parameters {
	values, err := url.ParseQuery(r.URL.RawQuery)
	p := &parameters{Values: values}
	if err != nil {
		p.note(invalid("query", "is malformed: %v", err))
	}
	for key, given := range values {
		if !slices.Contains(known, key) {
			p.note(invalid(shortened(key), "is not a parameter of this call"))
		} else if len(given) > 1 {
			p.note(invalid(key, "is given twice"))
		}
	}
	return p
}

func (p *parameters) note(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *parameters) name(key string, n need) string {
	if p.Has(key) {
		p.note(checkName(key, p.Get(key), maxNameBytes))
	} else if n == required {
		p.note(invalid(key, "is missing"))
	}
	return p.Get(key)
}

func (p *parameters) number(key string, otherwise, least, most uint64) uint64 {
	if !p.Has(key) {
		return otherwise
	}
	number, err := parseNumber(key, p.Get(key), least, most)
	p.note(err)
	return number
}

func (p *parameters) time(key string, otherwise int64) int64 {
	if !p.Has(key) {
		return otherwise
	}
	moment, err := parseTime(key, strings.Replace(p.Get(key), " ", "+", 1)) // A URL reads a zone's + as a space.
	p.note(err)
	return int64(moment)
}

func (p *parameters) page() mirror.Page {
	return mirror.Page{After: p.name("after", optional), Limit: int(p.number("limit", defaultLimit, 1, maxLimit))}
}
