package main

import (
	"bufio"
	"compress/gzip"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sort"
)

// An instant counts microseconds since 1970.
type instant int64

const second instant = 1_000_000

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

type member struct {
	Name, Role string
	Key        hexBytes
}

// A run says which network was tested, and how.
type run struct {
	Format   int
	Seed     uint64
	Rate     float64
	Injects  bool   // The recorder made the faults itself, and was the only client.
	Prefix   string // Starts every name that the recorder made up.
	Ledger   string
	Accounts uint64
	Balance  uint64
	Digits   int        // Of each generated name, or 0 if they are numbered.
	Members  []member   // At the start of the run.
	Founders []hexBytes // Unset if they are the validators among those.
	Rules    hexBytes   // As the state holds them, if there are any.
}

func (r *run) withRole(roles ...string) (members []member) {
	for _, candidate := range r.Members {
		if contains(roles, candidate.Role) {
			members = append(members, candidate)
		}
	}
	return members
}

func (r *run) validators() []member { return r.withRole("validator") }
func (r *run) nodes() []member      { return r.withRole("validator", "follower") }
func (r *run) quorum() int          { return quorumOf(len(r.validators())) }

type loggedVote struct {
	Term, Version uint64
	Block, Parent hexBytes
}

type voteFrame struct {
	Term   uint64
	Header hexBytes // Of the commit point.
	Votes  []loggedVote
}

// A note is something that was done to a member, or found on its disk.
type note struct {
	Time                     instant `json:"time_us"`
	Event, Node, Kind, Error string
	Version                  uint64
	Window                   uint64 `json:"retain_versions"`
	Store, Phase             string
	Header                   hexBytes
	Stores                   map[string]*uint64
	VoteLog                  [][]voteFrame `json:"vote_log"` // By generation, oldest first.
}

// An exchange is one request to one member, and what came of it.
type exchange struct {
	method, node      string
	due, began, ended instant
	code, message     string
	request, reply    []byte
}

func (e *exchange) ok() bool { return e.code == "ok" }

// A source yields exchanges in turn, so that a long run need not fit in memory.
type source func(yield func(*exchange)) error

type record struct {
	run           run
	notes         []note // In order of time.
	ledger, calls source
}

func openRecord(directory string) (*record, error) {
	opened := &record{
		ledger: exchangesIn(filepath.Join(directory, "ledger.gz")),
		calls:  exchangesIn(filepath.Join(directory, "calls.gz")),
	}
	text, err := os.ReadFile(filepath.Join(directory, "run.json"))
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &opened.run); err != nil {
		return nil, fmt.Errorf("run.json: %w", err)
	}
	if opened.run.Format != 1 {
		return nil, fmt.Errorf("run.json: format %d is unknown", opened.run.Format)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if matches, _ := filepath.Match("notes*.jsonl", entry.Name()); matches {
			if err := opened.readNotes(filepath.Join(directory, entry.Name())); err != nil {
				return nil, fmt.Errorf("%s: %w", entry.Name(), err)
			}
		}
	}
	sort.SliceStable(opened.notes, func(a, b int) bool {
		return opened.notes[a].Time < opened.notes[b].Time
	})
	return opened, nil
}

func (r *record) readNotes(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var next note
		if err := decoder.Decode(&next); err != nil {
			return err
		}
		r.notes = append(r.notes, next)
	}
	return nil
}

// notesOf gives a node's notes of some events. The empty name gives every node's.
func (r *record) notesOf(node string, events ...string) (found []*note) {
	for i := range r.notes {
		if candidate := &r.notes[i]; (node == "" || candidate.Node == node) && contains(events, candidate.Event) {
			found = append(found, candidate)
		}
	}
	return found
}

func exchangesIn(path string) source {
	return func(yield func(*exchange)) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		unpacked, err := gzip.NewReader(file)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		fields := fieldReader{Reader: bufio.NewReaderSize(unpacked, 1<<20)}
		for {
			if _, err := fields.Peek(1); err == io.EOF {
				return nil
			}
			next := &exchange{
				method: string(fields.bytes()), node: string(fields.bytes()),
				due: instant(fields.number()), began: instant(fields.number()), ended: instant(fields.number()),
				code: string(fields.bytes()), message: string(fields.bytes()),
				request: fields.bytes(), reply: fields.bytes(),
			}
			if fields.err != nil {
				return fmt.Errorf("%s: %w", path, fields.err)
			}
			yield(next)
		}
	}
}

// A fieldReader gives zeros after its first error.
type fieldReader struct {
	*bufio.Reader
	err error
}

func (f *fieldReader) number() (number uint64) {
	if f.err == nil {
		number, f.err = binary.ReadUvarint(f)
	}
	return number
}

func (f *fieldReader) bytes() []byte {
	length := f.number()
	if length > 1<<30 {
		f.err = errors.New("a field is too long")
	}
	if f.err != nil {
		return nil
	}
	field := make([]byte, length)
	_, f.err = io.ReadFull(f, field)
	return field
}

func contains[T comparable](items []T, wanted T) bool {
	for _, item := range items {
		if item == wanted {
			return true
		}
	}
	return false
}
