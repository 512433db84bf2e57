// The driver lets tests/e2e/test_client_scenarios.py call the client. It reads one call a line, and
// prints one answer a line. Its arguments are a cluster's directory and, as JSON, other endpoints.
package main

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	tallyfold "tallyfold.example/clients/go"
	"tallyfold.example/clients/go/api"
)

type call struct {
	Expired                   bool // Its context has ended before it begins.
	ID                        int
	Do, Name, Account, Prefix string
	Seeds                     [][]byte
	Operations                []json.RawMessage
	First                     uint64
	Count                     int
	Since                     uint64
}

type driver struct {
	client   *tallyfold.Client
	senders  map[string]*tallyfold.Sender
	doubt    *tallyfold.UnsettledError
	streamed []byte // The header that the next stream resumes after.
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	network, err := tallyfold.LoadNetwork(os.Args[1])
	must(err)
	if len(os.Args) > 2 {
		network.Endpoints = nil
		must(json.Unmarshal([]byte(os.Args[2]), &network.Endpoints))
	}
	client, err := tallyfold.NewClient(network)
	must(err)
	defer client.Close()
	client.AttemptTimeout = 30 * time.Second // A slow refusal must not pass for a silence.
	d := driver{client: client, senders: map[string]*tallyfold.Sender{}}
	actions := map[string]func(context.Context, call) any{
		"submit": d.submit, "settle": d.settle, "balance": d.balance, "stream": d.stream,
		"pay": d.pay, "entries": d.entries, "read": d.read,
	}
	cancels := map[int]context.CancelFunc{}
	for input := json.NewDecoder(os.Stdin); input.More(); {
		var c call
		if must(input.Decode(&c)); c.Do == "expire" {
			cancels[c.ID]()
			continue
		}
		if c.Do == "scope" {
			client.Scoped = true
			continue
		}
		if c.Do == "hurry" {
			client.AttemptTimeout = time.Duration(c.Count) * time.Millisecond
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
		cancels[c.ID] = cancel
		if c.Expired {
			cancel()
		}
		go func() { must(json.NewEncoder(os.Stdout).Encode(actions[c.Do](ctx, c))) }()
	}
}

func (c call) signers() (signers []crypto.Signer) {
	for _, seed := range c.Seeds {
		signers = append(signers, ed25519.NewKeyFromSeed(seed))
	}
	return signers
}

func (c call) operations() []tallyfold.Operation {
	operations := make([]tallyfold.Operation, len(c.Operations))
	for i, text := range c.Operations {
		operations[i] = new(api.Transaction)
		must(protojson.Unmarshal(text, operations[i]))
	}
	return operations
}

func (d *driver) submit(ctx context.Context, c call) any {
	who, operations := fmt.Sprint(c.Name, c.Seeds), c.operations()
	if d.senders[who] == nil {
		d.senders[who] = d.client.NewSender(c.Name, c.signers()...)
	}
	if c.First != 0 {
		return d.ending(d.senders[who].Replay(ctx, c.First, operations...))
	}
	return d.ending(d.senders[who].Submit(ctx, operations...))
}

// pay has a caller of its own pay each operation, whose id is the prefix and its place in the list.
func (d *driver) pay(ctx context.Context, c call) any {
	payer, endings := d.client.NewPayer(c.Name, c.signers()...), make([]any, len(c.Operations))
	var callers sync.WaitGroup
	for i, step := range c.operations() {
		callers.Add(1)
		go func(i int, step tallyfold.Operation) {
			defer callers.Done()
			receipt, err := payer.Pay(ctx, fmt.Sprint(c.Prefix, i), step)
			if endings[i] = receipt; err != nil {
				endings[i] = nameOf(err)
			}
		}(i, step)
	}
	callers.Wait()
	return endings
}

func (d *driver) entries(ctx context.Context, c call) any {
	newest, err := d.client.Read(ctx)
	must(err)
	entries := []tallyfold.Entry{}
	err = d.client.Entries(ctx, c.Account, newest.Header, c.Since, func(entry tallyfold.Entry) error {
		entries = append(entries, entry)
		return nil
	})
	if err != nil {
		return nameOf(err)
	}
	return entries
}

// read takes the name for that of an account, a payment and a supply.
func (d *driver) read(ctx context.Context, c call) any {
	snapshot, err := d.client.Read(ctx, tallyfold.AccountKey(c.Name), tallyfold.PaymentKey(c.Name), tallyfold.SupplyKey(c.Name))
	must(err)
	return snapshot.Values
}

func (d *driver) settle(ctx context.Context, _ call) any { return d.ending(d.doubt.Settle(ctx)) }

func (d *driver) ending(receipts []*tallyfold.Receipt, err error) any {
	if errors.As(err, &d.doubt) {
		if log.Print(err); d.doubt.Refused {
			return "refused"
		}
		return "in doubt"
	}
	if err != nil {
		return nameOf(err)
	}
	var outcomes []string
	for _, receipt := range receipts {
		outcome := strings.ToLower(strings.TrimPrefix(receipt.Outcome.String(), "OUTCOME_"))
		if receipt.Step != nil {
			outcome += fmt.Sprint(" at ", *receipt.Step)
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

func nameOf(err error) string {
	for name, kind := range map[string]error{
		"invalid": tallyfold.ErrInvalid, "denied": tallyfold.ErrDenied, "blocked": tallyfold.ErrBlocked,
		"conflict": tallyfold.ErrConflict, "went back": tallyfold.ErrDiverged,
		"false": tallyfold.ErrVerification, "unsigned": tallyfold.ErrUnsigned, "forgotten": tallyfold.ErrForgotten,
	} {
		if errors.Is(err, kind) {
			return name
		}
	}
	return err.Error()
}

func (d *driver) balance(ctx context.Context, c call) any {
	snapshot, err := d.client.Read(ctx, tallyfold.AccountKey(c.Account))
	if err != nil {
		return nameOf(err)
	}
	if !snapshot.Values[0].Found {
		return nil
	}
	return snapshot.Values[0].Amount
}

// stream gives the amounts of the next credits.
func (d *driver) stream(ctx context.Context, c call) any {
	if d.streamed == nil {
		first, err := d.client.ReadAt(ctx, 0)
		must(err)
		d.streamed = first.Bytes()
	}
	after, err := tallyfold.ParseHeader(d.streamed)
	must(err)
	var credits []uint64
	enough := errors.New("enough")
	err = d.client.Stream(ctx, after, c.Prefix, func(block tallyfold.Block) error {
		for _, transaction := range block.Transactions {
			for _, event := range transaction.Events {
				if event.Kind == api.Event_KIND_CREDITED {
					credits = append(credits, event.Amount)
				}
			}
		}
		if len(credits) < c.Count {
			return nil
		}
		d.streamed = block.Bytes()
		return enough
	})
	if err != enough {
		return nameOf(err)
	}
	return credits
}
