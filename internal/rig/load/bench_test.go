package load

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/procstat"
)

const standInVariable, standIns = "STAND_IN_FOR_RELAYS", 20

// TestMain lets the test binary be BenchmarkOffer's relays.
func TestMain(m *testing.M) {
	age := os.Getenv(standInVariable)
	if age == "" {
		os.Exit(m.Run())
	}
	for i := range uintptr(standIns) {
		go func() {
			must.Do(fasthttp.Serve(must.Get(net.FileListener(os.NewFile(3+i, ""))), standIn(age == "cold")))
		}()
	}
	_, _ = io.Copy(io.Discard, os.Stdin) // Ends with the benchmark's process.
}

// standIn answers at once, and at a real relay's length. If cold, it gives a ticket that is ready after 3 s.
func standIn(cold bool) fasthttp.RequestHandler {
	noise := make([]byte, 7500)
	must.Get(rand.Read(noise))
	pollen := base64.StdEncoding.EncodeToString(noise)
	proof := `,"proof":["` + pollen[:1000] + `"]`
	return func(r *fasthttp.RequestCtx) {
		heads, ready := bytes.Count(r.PostBody(), []byte("\n\n")), time.Now().UnixMilli()+3000
		result, rest := `"status":"durable"`+proof, `,"pollen":["`+pollen+`"]`
		if string(r.Path()) == collectPath {
			must.Get(fmt.Sscan(string(r.PostBody()), &heads, &ready))
			if result, rest = `"state":"waiting"`, ""; time.Now().UnixMilli() > ready {
				result = `"state":"consistent"` + proof
			}
		} else if cold {
			result, rest = `"status":"durable"`, fmt.Sprintf(`%s,"ticket":"%d %d"`, rest, heads, ready)
		}
		r.SetBodyString(`{"heads":[{` + result + strings.Repeat("},{"+result, heads-1) + `}]` + rest + `}`)
	}
}

func startStandIns(b *testing.B, age string) (urls []string) {
	cmd := exec.CommandContext(b.Context(), must.Get(os.Executable()))
	cmd.Env = append(os.Environ(), standInVariable+"="+age, "GOGC=1000")
	for range standIns {
		ln := must.Get(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		defer ln.Close()
		file := must.Get(ln.File())
		defer file.Close()
		cmd.ExtraFiles, urls = append(cmd.ExtraFiles, file), append(urls, "http://"+ln.Addr().String())
	}
	must.Get(cmd.StdinPipe())
	must.Do(cmd.Start())
	b.Cleanup(func() { _ = cmd.Wait() })
	return urls
}

// BenchmarkOffer measures what the standard traffic costs one driver, without its logs and its observer.
func BenchmarkOffer(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // as pollenrig does
	text := fmt.Sprintf(`version = 1
warmup = "5s"
duration = "5s"
network = { relays = %d, auditors = 1 }
load = { rate = %d, bad_heads = 0 }`, standIns, min(20_000, 1250*runtime.NumCPU()))
	for _, age := range []string{"cold", "mature"} {
		b.Run(age, func(b *testing.B) {
			urls := startStandIns(b, age)
			c, _ := newClients(b, text, 1, func(rank int) string { return urls[rank] })
			before := make(chan time.Duration, 1)
			time.AfterFunc(time.Until(c.config.Zero), func() { before <- must.Get(procstat.Read(os.Getpid())).CPU })
			ctx, cancel := context.WithDeadline(b.Context(), c.end())
			defer cancel()
			c.Run(ctx)
			spent, sum := must.Get(procstat.Read(os.Getpid())).CPU-<-before, must.Get(Sum(must.Get(c.Tallies())))
			b.ReportMetric(float64(spent.Microseconds())/float64(sum.Acknowledged), "µs/hand-in")
			b.ReportMetric(float64(sum.Acknowledged-sum.Retried)/5, "first-tries/s")
			b.ReportMetric(float64(sum.P99.Microseconds())/1000, "p99-ms")
		})
	}
}
