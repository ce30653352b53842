package e2e

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
)

// A caller is a log that asks one auditor for cosignatures, one call at a time.
type caller struct {
	*simlog.Log
	mu       sync.Mutex
	cosigned int64
}

// call follows a 409, and reports whether it got a cosignature that verifies.
func (c *caller) call(client *http.Client, network *localnet.Network, growth int64) bool {
	signed := c.Sign(c.cosigned + growth)
	for range 3 {
		body := fmt.Appendf(nil, "old %d\n", c.cosigned)
		for _, hash := range c.Proof(c.cosigned, signed.Size) {
			body = fmt.Appendln(body, hash)
		}
		response, err := client.Post(network.Auditors[0].URL+"/add-checkpoint", "text/plain", bytes.NewReader(fmt.Appendf(body, "\n%s", signed.Note)))
		if err != nil {
			return false
		}
		answer, err := io.ReadAll(response.Body)
		if err := errors.Join(err, response.Body.Close()); err != nil {
			return false
		}
		switch response.StatusCode {
		case http.StatusOK:
			c.cosigned = signed.Size
			auditor, _ := network.Directory.Node(network.Auditors[0].Name)
			alone := must.Get(head.NewQuorum([]string{head.CosignerKey(auditor.Name, auditor.Key)}, 1))
			return alone.Met(must.Get(network.Directory.Logs().Open(signed.Note)), answer)
		case http.StatusConflict:
			c.cosigned = must.Get(strconv.ParseInt(string(bytes.TrimSpace(answer)), 10, 64))
			signed = c.Sign(max(signed.Size, c.cosigned))
		default:
			return false
		}
	}
	return false
}

// BenchmarkWitnessOfManyLogs sends 100 calls a second at random times to one auditor, whatever it answers: first
// each log's first call, and then 2,000 more, half of them from a tenth of the logs. Run it with -benchtime 1x.
// TREEPOLLEN_BINARY names another build for the nodes.
func BenchmarkWitnessOfManyLogs(b *testing.B) {
	for _, logs := range []int{500, 1000, 4000} {
		b.Run(fmt.Sprint(logs), func(b *testing.B) {
			callers, configs := make([]*caller, logs), make([]head.LogConfig, logs)
			for i := range callers {
				callers[i] = &caller{Log: simlog.New(simlog.Config{Origin: fmt.Sprint("example.com/log-", i), Size: 1 << 20})}
				configs[i] = head.LogConfig{Origin: callers[i].Origin(), Key: callers[i].Key(), HeadsPerHour: 3600}
			}
			binary := cmp.Or(os.Getenv("TREEPOLLEN_BINARY"), must.Get(os.Executable()))
			network := must.Get(localnet.Start(b.Context(), localnet.Config{Binary: binary, Dir: b.TempDir(), Relays: 3, Auditors: 1, Logs: configs}))
			defer network.Stop()
			client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}, Timeout: 10 * time.Second}
			random := rand.New(rand.NewPCG(1, 2))
			phase := func(name string, calls int, pick func(int) *caller) {
				took, due := make([]time.Duration, calls), time.Now()
				var calling sync.WaitGroup
				for i := range calls {
					due = due.Add(time.Duration(random.ExpFloat64() * float64(10*time.Millisecond)))
					time.Sleep(time.Until(due))
					c, growth, began := pick(i), 1+random.Int64N(1000), due
					calling.Go(func() {
						c.mu.Lock()
						defer c.mu.Unlock()
						if took[i] = client.Timeout; time.Since(began) < client.Timeout && c.call(client, network, growth) {
							took[i] = time.Since(began)
						}
					})
				}
				calling.Wait()
				slices.Sort(took)
				inTime, _ := slices.BinarySearch(took, time.Second)
				b.ReportMetric(100*float64(inTime)/float64(calls), name+"-%-in-1s")
				b.ReportMetric(took[calls/2].Seconds()*1000, name+"-median-ms")
				b.ReportMetric(took[calls*99/100].Seconds()*1000, name+"-p99-ms")
			}
			phase("first", logs, func(i int) *caller { return callers[i] })
			phase("later", 2000, func(i int) *caller { return callers[random.IntN([]int{logs, logs / 10}[i%2])] })
		})
	}
}
