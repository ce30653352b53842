package client_test

import (
	"context"
	"fmt"
	"log"
	"net/http/httptest"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
)

func Example() {
	relay := httptest.NewServer(honestRelay())
	defer relay.Close()

	auditors, err := head.NewQuorum([]string{keyA, keyB}, 2)
	if err != nil {
		log.Panic(err)
	}
	c, err := client.Open(client.Config{Logs: logs, Auditors: auditors, Relays: client.Relays{URLs: []string{relay.URL}}})
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()

	// The application adds each head against which it has checked an entry.
	h, err := logs.Open(signer.Sign(history.Tree(7)))
	if err == nil {
		err = c.Add(h)
	}
	if err != nil {
		log.Panic(err)
	}

	outcomes, err := c.Pollinate(context.Background())
	fmt.Println(outcomes[0].Status, "and covered by size", outcomes[0].CoveredBy.Size(), err)
	// Output: durable and covered by size 20 <nil>
}
