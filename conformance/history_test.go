// Package conformance checks a live cluster's proofs with libraries that know nothing of it.
package conformance

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	"tallyfold/conformance/api"
)

var (
	address         = flag.String("node", "", "host:port of a node whose ledger is at version 0")
	nodeCertificate = flag.String("node-certificate", "", "the node's TLS certificate")
	certificate     = flag.String("certificate", "", "a TLS certificate that may submit")
	key             = flag.String("key", "", "that certificate's private key")
)

const (
	blockCount = 40
	nameCount  = 60
)

var (
	node *grpc.ClientConn
	// The accounts and records that each version must hold.
	states = []map[string][]byte{{}}
	// The number of transactions in each version.
	transactionCounts = []int{0}
	lastSequence      uint64
)

func TestMain(m *testing.M) {
	flag.Parse()
	if err := connect(); err != nil {
		log.Fatalf("connecting (conformance/run sets the flags): %v", err)
	}
	random := rand.New(rand.NewSource(1))
	for len(states) <= blockCount {
		if err := commitBlock(random); err != nil {
			log.Fatalf("committing version %d: %v", len(states), err)
		}
	}
	os.Exit(m.Run())
}

func connect() error {
	identity, err := tls.LoadX509KeyPair(*certificate, *key)
	if err != nil {
		return err
	}
	pem, err := os.ReadFile(*nodeCertificate)
	if err != nil {
		return err
	}
	trusted := x509.NewCertPool()
	if !trusted.AppendCertsFromPEM(pem) {
		return errors.New("the node's certificate is not PEM")
	}
	node, err = grpc.Dial(*address, grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{
			ServerName:   "tallyfold",
			RootCAs:      trusted,
			Certificates: []tls.Certificate{identity},
		})))
	return err
}

func invoke(method string, request, reply proto.Message) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return node.Invoke(ctx, "/tallyfold.v1.Ledger/"+method, request, reply)
}

func call[Reply proto.Message](t *testing.T, method string, request proto.Message, reply Reply) Reply {
	t.Helper()
	if err := invoke(method, request, reply); err != nil {
		t.Fatalf("%s(%v): %v", method, request, err)
	}
	return reply
}

func name(index int) string { return fmt.Sprintf("náme-%d", index) }

func number(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func commitBlock(random *rand.Rand) error {
	version := len(states)
	state := map[string][]byte{}
	for key, value := range states[version-1] {
		state[key] = value
	}
	// The first blocks are small, so that small trees are covered. Some are empty.
	count := random.Intn(version + 1)
	request := &api.SubmitRequest{AsBlock: true}
	for len(request.Transactions) < count {
		// Numbering keeps the leaves distinct. Two equal ones could rightly swap their proofs.
		lastSequence++
		transaction := randomTransaction(random, state)
		transaction.Client, transaction.Sequence = proto.String("go"), proto.Uint64(lastSequence)
		request.Transactions = append(request.Transactions, transaction)
	}
	reply := &api.SubmitReply{}
	if err := invoke("Submit", request, reply); err != nil {
		return err
	}
	if reply.Version != uint64(version) {
		return fmt.Errorf("the block became version %d", reply.Version)
	}
	states = append(states, state)
	transactionCounts = append(transactionCounts, count)
	return nil
}

// Returns a transaction, which may be one that fails, and applies it to the state.
func randomTransaction(random *rand.Rand, state map[string][]byte) *api.Transaction {
	chosen := name(random.Intn(nameCount))
	write := &api.Write{}
	switch random.Intn(4) {
	case 0:
		open := &api.Open{Account: chosen, Balance: random.Uint64()}
		if state["a/"+chosen] == nil {
			state["a/"+chosen] = number(open.Balance)
		}
		return &api.Transaction{Operation: &api.Transaction_Open{Open: open}}
	case 1:
		write.Deletes = []string{chosen}
		delete(state, "r/"+chosen)
	default:
		value := make([]byte, []int{0, 1, 40, 20_000}[random.Intn(4)])
		random.Read(value)
		write.Puts = []*api.Write_Put{{Key: chosen, Value: value}}
		state["r/"+chosen] = append([]byte{1}, value...)
	}
	return &api.Transaction{Operation: &api.Transaction_Write{Write: write}}
}

// Returns a copy with one bit changed.
func flipped(data []byte) []byte {
	changed := append([]byte(nil), data...)
	changed[len(changed)-1] ^= 1
	return changed
}
