package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
)

func TestACleanStopOutlastsALaterCrash(t *testing.T) {
	u, base := newUser(t), must.Get(procs.FreePorts(15))
	u.run(fmt.Sprintf("init --dir net --relays 4 --auditors 1 --logs logs.toml --lease 6s --base-port %d", base))
	var nodes []*procs.Process
	for _, name := range []string{"relay-1", "relay-2", "relay-3", "relay-4", "auditor-1"} {
		nodes = append(nodes, u.start("serve", "net/"+name))
	}
	for i := range 2 { // Then its custodians hold a parcel that a lapse would show.
		u.await("true", func() string {
			_, metrics, _ := strings.Cut(fetch(fmt.Sprintf("http://127.0.0.1:%d/metrics", base+3*i+2)), "\ntreepollen_custody_sealed_total ")
			return fmt.Sprint(metrics != "" && metrics[0] >= '3')
		})
	}
	must.Do(nodes[0].Stop())
	nodes[1].Kill()
	witness := func() string { return u.read("net/relay-3.log") }
	u.await(`"a lease has lapsed" node=relay-3 owner=relay-2`, witness)
	time.Sleep(3 * time.Second)
	if strings.Contains(witness(), "owner=relay-1") {
		t.Error("the lease of the relay that stopped cleanly has lapsed")
	}
}

// fetch returns a page's body, or nothing.
func fetch(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}
