// Measures Pay with many callers that each wait for one payment at a time. It needs a cluster of
// rules 2 whose registrar's seed is the SHA-256 of "R", as in docs/reference/settlement.md.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"math/rand"
	"slices"
	"sync"
	"time"

	tallyfold "tallyfold.example/clients/go"
)

const accounts = 200

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	directory := flag.String("cluster", "", "the cluster's directory")
	callers := flag.Int("callers", 1000, "how many goroutines pay")
	duration := flag.Duration("time", 10*time.Second, "for how long")
	flag.Parse()
	client := must(tallyfold.NewClient(must(tallyfold.LoadNetwork(*directory))))
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), *duration+time.Minute)
	defer cancel()
	seed := sha256.Sum256([]byte("R"))
	key, bank := ed25519.NewKeyFromSeed(seed[:]), fmt.Sprintf("bank%x", rand.Uint32())
	pay := func(payer *tallyfold.Payer, id string, steps ...tallyfold.Operation) {
		if receipt := must(payer.Pay(ctx, id, steps...)); !receipt.OK() || receipt.Replayed {
			log.Fatalf("%s ended as %+v", id, receipt)
		}
	}
	account := func(number int) string { return fmt.Sprint(bank, "/", number%accounts) }
	setUp := []tallyfold.Operation{tallyfold.SetOwner(bank, 1, key.Public().(ed25519.PublicKey)), tallyfold.Declare(bank+"/EUR", 2)}
	for number := 0; number < accounts; number++ {
		setUp = append(setUp, tallyfold.OpenAsset(account(number), bank+"/EUR", 1e12))
	}
	pay(client.NewPayer("/setup", key), "/"+bank, setUp...)

	payer, waits := client.NewPayer(bank+"/pay", key), make([][]time.Duration, *callers)
	var group sync.WaitGroup
	start := time.Now()
	for caller := range waits {
		group.Add(1)
		go func(caller int) {
			defer group.Done()
			for began := time.Now(); began.Sub(start) < *duration; began = time.Now() {
				from := rand.Intn(accounts)
				pay(payer, fmt.Sprint(bank, "/e2e-", caller, "-", len(waits[caller])),
					tallyfold.Transfer(account(from), account(from+1+rand.Intn(accounts-1)), 1))
				waits[caller] = append(waits[caller], time.Since(began))
			}
		}(caller)
	}
	group.Wait()
	seconds := time.Since(start).Seconds()
	var all []time.Duration
	for _, own := range waits {
		all = append(all, own...)
	}
	slices.Sort(all)
	fmt.Printf("%.0f payments a second, with a median wait of %v and a p99 of %v\n", float64(len(all))/seconds,
		all[len(all)/2].Round(time.Millisecond), all[len(all)*99/100].Round(time.Millisecond))
}
