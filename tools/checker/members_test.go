package main

// A record holds no private keys, so these tests make a small ledger of their own.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"os"
	"testing"

	"tallyfold/checker/api"
)

// Each letter is a validator.
func keyOf(letter rune) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte{byte(letter)})
	return ed25519.NewKeyFromSeed(seed[:])
}

func listOf(letters string) (keys [][]byte) {
	for _, letter := range letters {
		keys = append(keys, keyOf(letter).Public().(ed25519.PublicKey))
	}
	return keys
}

func foundedBy(letters string) *audit {
	described := run{Ledger: "tallyfold-dev"}
	for _, key := range listOf(letters) {
		described.Founders = append(described.Founders, key)
	}
	return newAudit(&record{run: described})
}

func (a *audit) signed(change *api.Change, signers string) *api.Transaction {
	present := a.model.epochAt(a.model.last() + 1)
	change.Previous = present.keys
	for _, letter := range signers {
		signature := ed25519.Sign(keyOf(letter), changeMessage([]byte(a.run.Ledger), present, change))
		change.Consents = append(change.Consents, append(listOf(string(letter))[0], signature...))
	}
	return &api.Transaction{Operation: &api.Transaction_Change{Change: change}}
}

func TestChangesGiveThePublishedVectors(t *testing.T) {
	text, err := os.ReadFile("../../conformance/member_vectors.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	a, lines := foundedBy("abcd"), json.NewDecoder(bytes.NewReader(text))
	compare := func(transaction *api.Transaction) {
		var want struct{ Change, Closing hexBytes }
		if err := lines.Decode(&want); err != nil {
			t.Fatal(err)
		}
		a.model.append([]*api.Transaction{transaction})
		closed := append(encodeHeader(a.model.versions[a.model.last()].header), memberRecord(transaction.GetChange())...)
		if !bytes.Equal(encodeTransaction(transaction), want.Change) || !bytes.HasSuffix(want.Closing, closed) {
			t.Errorf("version %d differs", a.model.last())
		}
	}
	compare(a.signed(&api.Change{Epoch: 1, Validators: listOf("abce")}, "abce"))
	compare(a.signed(&api.Change{Epoch: 2, Validators: listOf("eb"), Rules: 1, RegistrarThreshold: 1, RegistrarKeys: listOf("R")}, "ecb"))
}

func TestAChangeThatShouldHaveFailedIsCaught(t *testing.T) {
	for index, planted := range []struct {
		epoch         uint64
		list, signers string
	}{{1, "abce", "abce"}, {2, "abce", "abce"}, {1, "abce", "abe"}, {1, "abce", "abcd"}, {1, "cd", "abc"}, {1, "abca", "abc"}, {1, "abc", "abcc"}} {
		a := foundedBy("abcd")
		transaction := a.signed(&api.Change{Epoch: planted.epoch, Validators: listOf(planted.list)}, planted.signers)
		a.model.append([]*api.Transaction{transaction})
		a.compareTransactions(witness{}, 1, []*api.ExecutedTransaction{{
			Transaction: transaction, Outcome: api.Outcome_OUTCOME_OK,
			Events:   []*api.Event{{Kind: api.Event_KIND_CHANGED, Name: "members", Amount: planted.epoch}},
			WriteSet: []*api.StateWrite{{Key: []byte(membersKey), Value: memberRecord(transaction.GetChange())}},
		}})
		if caught, isSound := a.failed[followsContract] > 0, index == 0; caught == isSound {
			t.Errorf("%v is misjudged", planted)
		}
	}
}

func TestACertificateOfTheWrongEpochIsCaught(t *testing.T) {
	for version, rightful := range map[uint64]rune{1: 'a', 2: 'b'} {
		for _, signer := range "ab" {
			a := foundedBy("a")
			a.model.append([]*api.Transaction{a.signed(&api.Change{Epoch: 1, Validators: listOf("b")}, "ab")})
			a.model.append(nil)
			certificate := &api.Certificate{Header: a.model.versions[version].header}
			certificate.Votes = []*api.Certificate_Vote{{Signature: ed25519.Sign(keyOf(signer), voteMessage(certificate))}}
			a.testCertificate(witness{}, certificate)
			if caught := a.failed[certificatesHold] > 0; caught == (signer == rightful) {
				t.Errorf("%c's certificate of version %d is misjudged", signer, version)
			}
		}
	}
}
