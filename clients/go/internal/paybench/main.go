// Measures Pay with many callers that each wait for one payment at a time. It needs a cluster of
// rules 2 whose registrar's seed is the SHA-256 of "R", as in docs/reference/settlement.md. A gateway
// must have that key too, and the prefix that -bank names.
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand"
	"net"
	"net/http"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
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

func processorTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// throughGateway writes its own requests, to leave the machine to the gateway and the nodes.
func throughGateway(address, token string) func(id, from, to string) {
	connection := must(net.Dial("tcp", address))
	replies := bufio.NewReader(connection)
	return func(id, from, to string) {
		body := fmt.Sprintf(`{"id":%q,"steps":[{"transfer":{"from":%q,"to":%q,"amount":1}}]}`, id, from, to)
		must(fmt.Fprintf(connection, "POST /v1/payments HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
			address, token, len(body), body))
		reply := must(io.ReadAll(must(http.ReadResponse(replies, nil)).Body))
		if !bytes.Contains(reply, []byte(`"status":"paid"`)) || bytes.Contains(reply, []byte("repeated")) {
			log.Fatalf("%s ended as %s", id, reply)
		}
	}
}

func main() {
	directory := flag.String("cluster", "", "the cluster's directory")
	callers := flag.Int("callers", 1000, "how many goroutines pay")
	duration := flag.Duration("time", 10*time.Second, "for how long")
	prefix := flag.String("bank", fmt.Sprintf("bank%x", rand.Uint32()), "a prefix that is not in use")
	gateway := flag.String("gateway", "", "pay through the gateway at this address, with a connection for each caller")
	token := flag.String("token", "", "the gateway's")
	isAcross := flag.Bool("across", false, "pay another bank's accounts, which costs a scoped gateway a proof for each receipt")
	profile := flag.String("profile", "", "write a profile of processor time to this file")
	flag.Parse()
	client := must(tallyfold.NewClient(must(tallyfold.LoadNetwork(*directory))))
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), *duration+time.Minute)
	defer cancel()
	seed := sha256.Sum256([]byte("R"))
	key, bank := ed25519.NewKeyFromSeed(seed[:]), *prefix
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
	payee := account
	if *isAcross {
		payee = func(number int) string { return "other-" + account(number) }
		setUp = []tallyfold.Operation{tallyfold.SetOwner("other-"+bank, 1, key.Public().(ed25519.PublicKey))}
		for number := 0; number < accounts; number++ {
			setUp = append(setUp, tallyfold.OpenAsset(payee(number), bank+"/EUR", 0))
		}
		pay(client.NewPayer("/setup", key), "/other-"+bank, setUp...)
	}

	payer, waits := client.NewPayer(bank+"/pay", key), make([][]time.Duration, *callers)
	var group sync.WaitGroup
	if *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	start, usedBefore := time.Now(), processorTime()
	for caller := range waits {
		group.Add(1)
		go func(caller int) {
			defer group.Done()
			send := func(id, from, to string) { pay(payer, id, tallyfold.Transfer(from, to, 1)) }
			if *gateway != "" {
				send = throughGateway(*gateway, *token)
			}
			for began := time.Now(); began.Sub(start) < *duration; began = time.Now() {
				from := rand.Intn(accounts)
				send(fmt.Sprintf("%s/%016x", bank, rand.Uint64()), account(from), payee(from+1+rand.Intn(accounts-1)))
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
	fmt.Printf("%d payments, %.0f a second, with a median wait of %v and a p99 of %v. Each took %v of this program's processor time\n",
		len(all), float64(len(all))/seconds, all[len(all)/2].Round(time.Millisecond), all[len(all)*99/100].Round(time.Millisecond),
		(processorTime()-usedBefore)/time.Duration(len(all)))
}
