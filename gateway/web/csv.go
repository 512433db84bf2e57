package web

import (
	"encoding/csv"
	"fmt"
	"log/slog"
	"net/http"
	"time"
	"unicode"
	"unicode/utf8"

	"tallyfold.example/gateway/mirror"
)

var columns = []string{"time", "version", "index", "account", "asset", "kind", "id", "reference", "counterparty", "amount", "balance"}

// asText keeps a spreadsheet from reading a name as a formula, a number or a date. To undo it, drop
// one leading apostrophe.
func asText(name string) string {
	if first, _ := utf8.DecodeRuneInString(name); name == "" || unicode.IsLetter(first) {
		return name
	}
	return "'" + name
}

// replyCSV writes the whole statement, up to the version that its first page saw.
func replyCSV(w http.ResponseWriter, ask func(mirror.Page) (mirror.Statement, error)) error {
	page, err := ask(mirror.Page{Limit: defaultLimit})
	if err != nil {
		return err
	}
	last := int64(page.Version)
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("Tallyfold-Version", fmt.Sprint(last))
	w.Header().Set("Tallyfold-Final", fmt.Sprint(page.Final))
	w.Header().Set("Access-Control-Expose-Headers", "Tallyfold-Version, Tallyfold-Final")
	lines := csv.NewWriter(w)
	defer lines.Flush()
	for err = lines.Write(columns); err == nil; page, err = ask(mirror.Page{After: page.Next, Limit: defaultLimit}) {
		allowWriting(w)
		for _, e := range page.Items {
			if e.Version > last {
				return nil
			}
			moment := time.UnixMilli(e.Time).UTC().Format("2006-01-02T15:04:05.000Z")
			if lines.Write([]string{moment, fmt.Sprint(e.Version), fmt.Sprint(e.Index), asText(e.Account), asText(page.Asset), e.Kind,
				asText(e.ID), asText(e.Reference), asText(e.Counterparty), e.Amount.String(), e.Balance.String()}) != nil {
				panic(http.ErrAbortHandler)
			}
		}
		if page.Next == "" {
			return nil
		}
	}
	// The connection is broken off, so that a part of the statement cannot pass for all of it.
	slog.Warn("a statement was cut short", "error", err)
	panic(http.ErrAbortHandler)
}
