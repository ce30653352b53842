package floods

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

// A target is a relay on one core, and the way to it.
type target struct {
	*localnet.Node
	t      *testing.T
	log    *simlog.Log
	addr   string
	client *http.Client
	secure *tls.Config // nil without HTTPS
}

// newTarget leaves the relay without an auditor, so that neither its pool nor its tickets drain.
func newTarget(t *testing.T, https bool) *target {
	if os.Getenv("TREEPOLLEN_LONG") != "1" {
		t.Skip("set TREEPOLLEN_LONG=1, without the race detector, to flood a real relay")
	}
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100_000_000})
	server := httptest.NewServer(log)
	t.Cleanup(server.Close)
	t.Setenv("GOMAXPROCS", "1")
	network := harness.Start(t, localnet.Config{Relays: 3, Auditors: 1, Logs: []head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: server.URL + "/"}}})
	r := &target{Node: network.Relays[0], t: t, log: log, addr: strings.TrimPrefix(network.Relays[0].URL, "http://"), client: http.DefaultClient}
	if https {
		r.turnOnHTTPS()
	}
	harness.Await(t, "the relay has pollen, and is ready", func() bool {
		_, pollen := harness.Do(r.client, r.request(http.MethodGet, api.PollenPath, ""))
		status, _ := harness.Do(r.client, r.request(http.MethodGet, "/readyz", ""))
		return status == http.StatusOK && strings.HasPrefix(string(pollen), string(log.Head().Note))
	})
	network.Auditors[0].Kill()
	return r
}

func (r *target) turnOnHTTPS() {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	pair, config := lender.TLS.Certificates[0], filepath.Join(r.Dir, "node.toml")
	must.Do(os.WriteFile(filepath.Join(r.Dir, "tls_cert"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}), 0o600))
	must.Do(os.WriteFile(filepath.Join(r.Dir, "tls_key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))}), 0o600))
	must.Do(os.WriteFile(config, regexp.MustCompile(`(?m)^[# ]*(tls_\w+) =.*$`).ReplaceAll(must.Get(os.ReadFile(config)), []byte(`$1 = "$1"`)), 0o600))
	must.Do(r.Stop())
	must.Do(r.Start())
	harness.Await(r.t, "the relay listens", func() bool {
		conn, err := new(net.Dialer).DialContext(r.t.Context(), "tcp", r.addr)
		return err == nil && conn.Close() == nil
	})
	r.secure = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "example.com", DynamicRecordSizingDisabled: true}
	r.secure.RootCAs.AddCert(lender.Certificate())
	r.client = &http.Client{Transport: &http.Transport{TLSClientConfig: r.secure, MaxIdleConnsPerHost: 16}}
}

func (r *target) request(method, path, body string) *http.Request {
	scheme := "http://"
	if r.secure != nil {
		scheme = "https://"
	}
	return must.Get(http.NewRequestWithContext(r.t.Context(), method, scheme+r.addr+path, strings.NewReader(body)))
}

func (r *target) wantFits(after string) {
	peak := must.Get(must.Get(procfs.NewProc(r.Pid())).NewStatus()).VmHWM
	if r.t.Logf("after %s: peak %d MiB", after, peak>>20); peak > memoryCap {
		r.t.Errorf("%s took the relay past its memory", after)
	}
}

// fill hands in from so many addresses that no share of the tickets or the pool stays free.
func (r *target) fill() {
	const addresses, heads = 4000, 32
	settled := strings.Repeat(string(r.log.Head().Note), api.MaxHeads-1)
	var next atomic.Int64
	var flooding sync.WaitGroup
	for range 16 {
		flooding.Go(func() {
			for n := next.Add(1); n <= addresses; n = next.Add(1) {
				body := string(r.log.Sign(n * heads).Note)
				if n < addresses/3 {
					body += settled // Each takes a slot of the ticket, and nothing of the pool.
				} else {
					body = strings.Repeat(body, heads)
				}
				request := r.request(http.MethodPost, api.PollinatePath+"?pollen=1", body)
				request.Header.Set("X-Forwarded-For", fmt.Sprintf("10.%d.%d.1", n&255, n>>8))
				harness.Do(r.client, request)
			}
		})
	}
	flooding.Wait()
}

func (r *target) flood(secure *tls.Config, floods ...flood) {
	ctx, stop := context.WithTimeout(r.t.Context(), 3*floodTime)
	defer stop()
	var flooding sync.WaitGroup
	for _, f := range floods {
		flooding.Go(func() { f.runOver(ctx, r.addr, secure) })
	}
	flooding.Wait()
}

func TestFloodsFromThousandsOfAddressesDoNotFillARelay(t *testing.T) {
	for name, https := range map[string]bool{"HTTP": false, "HTTPS": true} {
		t.Run(name, func(t *testing.T) {
			r := newTarget(t, https)
			r.fill()
			r.wantFits("the hand-ins")
			upload := strings.Repeat("x", 600<<10)
			longURL := fmt.Sprintf("%sPOST %s?%s HTTP/1.1\r\nHost: relay\r\nContent-Length: 9000\r\n\r\n%s",
				strings.Repeat("GET /readyz?"+upload[:7000]+" HTTP/1.1\r\nHost: relay\r\n\r\n", 3), api.PollinatePath, upload[:7000], upload[:3000])
			r.flood(r.secure,
				flood{"hand-ins held open", 250, 250, post(api.PollinatePath, api.MaxBody, upload), false},
				flood{"directories held open", 250, 250, post("/v1/directory", api.MaxBody, upload), false},
				flood{"long URLs held open", 250, 2000, longURL, false})
			r.wantFits("the connections")
		})
	}
}

// crypto/tls gathers a message of up to 256 KiB before it sees that it has asked for no certificate.
func TestUnfinishedHandshakesDoNotFillARelay(t *testing.T) {
	r := newTarget(t, true)
	ours, theirs := net.Pipe()
	go func() {
		_ = tls.Client(ours, &tls.Config{ServerName: "example.com", MaxVersion: tls.VersionTLS12}).Handshake()
	}()
	hello := make([]byte, 4<<10)
	hello = hello[:must.Get(theirs.Read(hello))]
	must.Do(theirs.Close())
	record := "\x16\x03\x03\x40\x00" + "\x0b\x04\x00\x00" + strings.Repeat("x", 16<<10-4) // handshake; a certificate of 256 KiB
	r.flood(nil, flood{"certificates held open", 250, 1500, string(hello) + strings.Repeat(record, 16), false})
	r.wantFits("the handshakes")
}
