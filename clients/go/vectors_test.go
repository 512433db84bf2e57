package tallyfold

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tallyfold.example/clients/go/api"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestVectors(t *testing.T) {
	seen := map[byte]bool{}
	testVectors(t, "vectors.jsonl", seen)
	testVectors(t, "payment_vectors.jsonl", seen)
	if len(seen) != len(kinds)-2 { // Changes have a file of their own, and owners are set only in a group.
		t.Errorf("the vectors held only the kinds %v", seen)
	}
}

func testVectors(t *testing.T, name string, seen map[byte]bool) {
	file, err := os.ReadFile("../../conformance/" + name)
	must(t, err)
	equal := func(what string, got, want []byte) {
		if !bytes.Equal(got, want) {
			t.Errorf("%s is %x, not %x", what, got, want)
		}
	}
	tree := ranges.NewEmptyRange(0)
	block, messages := []encoded{}, map[int][]byte{}
	for lines := json.NewDecoder(bytes.NewReader(file)); lines.More(); {
		var line struct {
			Header, Leaf, Hash, Message, Key, Signature hexBytes
			Executed                                    json.RawMessage
		}
		must(t, lines.Decode(&line))
		if line.Header == nil {
			var executed api.ExecutedTransaction
			must(t, protojson.Unmarshal(line.Executed, &executed))
			leaf, err := transactionLeaf(&executed)
			must(t, err)
			equal("a leaf", leaf, line.Leaf)
			must(t, tree.Append(hasher.HashLeaf(leaf), nil))
			if line.Message != nil {
				messages[len(block)] = line.Message
			}
			transaction, _ := encode(executed.Transaction)
			decoded := &api.Transaction{Client: transaction.Client, Sequence: transaction.Sequence}
			if !(&reader{rest: transaction.bytes}).message(decoded.ProtoReflect()) || !proto.Equal(decoded, executed.Transaction) {
				t.Errorf("%v is decoded as %v", executed.Transaction, decoded)
			}
			block, seen[transaction.bytes[0]&^numberedBit] = append(block, transaction), true
			continue
		}
		header, err := ParseHeader(line.Header)
		must(t, err)
		hash := header.hash()
		equal("a header's hash", hash[:], line.Hash)
		equal("a vote", voteMessage(header, number(line.Message[len(line.Message)-8:])), line.Message)
		if !isTreeOf(tree, header) || !verifySignature(line.Key, line.Message, line.Signature) {
			t.Errorf("version %d has another accumulator or signature", header.Version)
		}
		for at, message := range messages {
			cover := block[at].GetCover()
			equal("a cover", coverMessage(header.Ledger, cover, block[at+1:][:cover.Count]), message)
		}
		must(t, tree.Append(hasher.HashLeaf(header.leaf()), nil))
		block, messages = nil, map[int][]byte{}
	}
}

func TestAKeyOfSmallOrderSignsNothing(t *testing.T) {
	identity := append([]byte{1}, make([]byte, 31)...)
	signature := join(identity, make([]byte, 32))
	if !ed25519.Verify(identity, nil, signature) || verifySignature(identity, nil, signature) {
		t.Error("only the standard library should take this signature")
	}
}

func TestNothingUnprovedHidesInALeaf(t *testing.T) {
	truth := &api.ExecutedTransaction{Transaction: Write(nil, "k"), Outcome: api.Outcome_OUTCOME_OK,
		Events: []*api.Event{{Kind: api.Event_KIND_DELETED}}, WriteSet: []*api.StateWrite{{}}}
	leaf, err := transactionLeaf(truth)
	must(t, err)
	for i, change := range []func(*api.ExecutedTransaction){
		func(e *api.ExecutedTransaction) { e.Outcome += 256 },
		func(e *api.ExecutedTransaction) { e.Step = proto.Uint32(0) },
		func(e *api.ExecutedTransaction) { e.First = api.Outcome_OUTCOME_OK },
		func(e *api.ExecutedTransaction) { e.Events[0].Kind += 256 },
		func(e *api.ExecutedTransaction) { e.Events[0].Amount = 1 },
		func(e *api.ExecutedTransaction) { e.WriteSet[0].Value = []byte{} },
		func(e *api.ExecutedTransaction) { e.Transaction.Sequence = proto.Uint64(1) },
		func(e *api.ExecutedTransaction) { e.Transaction = nil },
	} {
		changed := proto.Clone(truth).(*api.ExecutedTransaction)
		change(changed)
		if other, _ := transactionLeaf(changed); bytes.Equal(other, leaf) {
			t.Errorf("change %d leaves the leaf as it was", i)
		}
	}
}

func TestOperations(t *testing.T) {
	var want api.Transaction
	must(t, protojson.Unmarshal([]byte(`{"group":{"reference":"r","steps":[
		{"open":{"account":"a","balance":1}}, {"open_asset":{"account":"a","asset":"x","balance":2}},
		{"transfer":{"from":"a","to":"b","amount":3}}, {"write":{"deletes":["k"]}},
		{"hold":{"id":"h","from":"a","to":"b","amount":4,"expires":5}},
		{"post":{"id":"h","from":"a","to":"b","amount":6}}, {"void":{"id":"h","from":"a","to":"b"}},
		{"owner":{"prefix":"p","threshold":1,"keys":["AQ=="]}}]}}`), &want))
	got := Group("r", Open("a", 1), OpenAsset("a", "x", 2), Transfer("a", "b", 3), Write(nil, "k"),
		Hold("h", "a", "b", 4, time.UnixMilli(5)), Post("h", "a", "b", 6), Void("h", "a", "b"),
		SetOwner("p", 1, []byte{1}))
	if !proto.Equal(got, &want) {
		t.Errorf("got %v", got)
	}
	must(t, protojson.Unmarshal([]byte(`{"payment":{"id":"p","keep_until":1,"steps":[
		{"forget":{"id":"q"}}, {"terms":{"account":"a","asset":"x","credit":2,"block":"BLOCK_BOTH"}},
		{"close":{"account":"a"}}, {"declare":{"asset":"x","scale":3}},
		{"mint":{"asset":"x","to":"a","amount":4}}, {"burn":{"asset":"x","from":"a","amount":5}}]}}`), &want))
	payment := Payment("p", time.UnixMilli(1), Forget("q"), Terms("a", "x", 2, api.Block_BLOCK_BOTH), Close("a"),
		Declare("x", 3), Mint("x", "a", 4), Burn("x", "a", 5))
	if !proto.Equal(payment, &want) {
		t.Errorf("got %v", payment)
	}
	for _, bad := range []Operation{got, Group("", payment), Terms("a", "", 0, 4), Group("", Group("")), Group("", nil), Open("\xff", 0), nil, {},
		{Operation: &api.Transaction_Change{Change: &api.Change{}}}} {
		if _, err := new(Sender).number(1, []Operation{bad}); !errors.Is(err, ErrInvalid) {
			t.Errorf("%v gave %v", bad, err)
		}
	}
}
