package tallyfold_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	tallyfold "tallyfold.example/clients/go"
)

func Example() {
	network, err := tallyfold.LoadNetwork("demo")
	if err != nil {
		log.Fatal(err)
	}
	client, err := tallyfold.NewClient(network)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	receipts, err := client.NewSender("payroll").Submit(ctx, tallyfold.Transfer("alice", "bob", 5))
	for doubt := new(tallyfold.UnsettledError); errors.As(err, &doubt); time.Sleep(time.Second) {
		log.Print(doubt)
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		receipts, err = doubt.Settle(ctx)
		cancel()
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(receipts[0].Outcome)
}
