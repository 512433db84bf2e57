package tallyfold

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tallyfold.example/clients/go/api"
)

func keyOf(label rune) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte{byte(label)})
	return ed25519.NewKeyFromSeed(seed[:])
}

type memberVector struct{ Validators, Handover hexBytes }

func memberVectors(t testing.TB) (founders *epoch, vectors [2]memberVector) {
	file, err := os.ReadFile("../../conformance/member_vectors.jsonl")
	must(t, err)
	lines := json.NewDecoder(bytes.NewReader(file))
	must(t, errors.Join(lines.Decode(&vectors[0]), lines.Decode(&vectors[1])))
	var keys [][]byte
	for _, label := range "abcd" {
		keys = append(keys, keyOf(label).Public().(ed25519.PublicKey))
	}
	return firstEpoch(sha256.Sum256([]byte("tallyfold-dev")), keys), vectors
}

func TestOnlyTheNextWholeHandoverCounts(t *testing.T) {
	e, vectors := memberVectors(t)
	for i, vector := range vectors {
		if e.handOver(vectors[1-i].Handover) != nil {
			t.Error("a handover counts out of turn")
		}
		for at := range vector.Handover {
			changed := slices.Clone(vector.Handover)
			changed[at] ^= 0x81
			if e.handOver(changed) != nil || e.handOver(vector.Handover[:at]) != nil {
				t.Errorf("handover %d counts though changed or cut at %d", i, at)
			}
		}
		if e = e.handOver(vector.Handover); e == nil || !bytes.Equal(e.hash[:], vector.Validators) {
			t.Fatalf("handover %d gave %v", i, e)
		}
	}
}

func FuzzHandover(f *testing.F) {
	founders, vectors := memberVectors(f)
	for _, vector := range vectors {
		f.Add([]byte(vector.Handover))
	}
	f.Fuzz(func(t *testing.T, handover []byte) {
		if next := founders.handOver(handover); next != nil && !bytes.Equal(next.hash[:], vectors[0].Validators) {
			t.Errorf("validators that nobody signed for took over: %x", next.keys)
		}
	})
}

func TestRetiredKeysCertifyNothing(t *testing.T) {
	founders, vectors := memberVectors(t)
	c := &Client{ledger: founders.ledger, roster: new(roster)}
	c.roster.newest.Store(founders)
	const term = 7 << eraShift
	check := func(header Header, signers string, want error) certified {
		t.Helper()
		m := &api.Certificate{Header: header.message(), Term: term}
		for place, label := range signers {
			signature := ed25519.Sign(keyOf(label), voteMessage(header, term))
			m.Votes = append(m.Votes, &api.Certificate_Vote{Validator: uint32(place), Signature: signature})
		}
		got, err := c.checkCertificate(context.Background(), m)
		if !errors.Is(err, want) {
			t.Errorf("got %v, not %v", err, want)
		}
		return got
	}
	at := func(e *epoch, version uint64) Header {
		return Header{Ledger: e.ledger, Validators: e.hash, Version: version}
	}
	check(at(founders, 9), "abcd", nil)

	directory := t.TempDir()
	c.roster.learn([][]byte{vectors[0].Handover, vectors[1].Handover}, nil,
		filepath.Join(directory, "members.cards"))
	must(t, os.WriteFile(filepath.Join(directory, "genesis.toml"), nil, 0o600))
	saved, err := LoadNetwork(directory)
	must(t, err)
	c.roster.newest.Store(founders)
	c.roster.learn(saved.Handovers, nil, "")

	e := c.roster.newest.Load()
	check(at(founders, 9), "abcd", ErrVerification)
	check(at(founders, 1), "abcd", ErrUnavailable)
	check(at(e, 9), "abcd", ErrVerification)
	check(at(e, e.handedOver.header.Version), "eb", ErrVerification)
	check(at(e, 9), "eb", nil)
	if check(e.handedOver.header, "abce", nil).term == term {
		t.Error("retired keys began an era")
	}
}
