package daemon

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

// testNode is one of three relays and an auditor, run in this process.
type testNode struct {
	nodedir.Member
	t *testing.T
}

func newNetwork(t *testing.T) (relay, auditor testNode) {
	members := must.Get(nodedir.InitNetwork(nodedir.Network{
		Dir:   t.TempDir(),
		Logs:  []head.LogConfig{headtest.NewSigner("log.example/a").Config()},
		Nodes: must.Get(nodedir.Loopback(3, 1, must.Get(procs.FreePorts(4*nodedir.PortsPerNode)))),
	}))
	return testNode{members[0], t}, testNode{members[3], t}
}

func (n testNode) path(name string) string { return filepath.Join(n.Dir, name) }

func (n testNode) start() (stop func()) {
	log := must.Get(os.Create(n.path("log")))
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- Run(ctx, n.Dir, Options{Log: log}) }()
	stop = sync.OnceFunc(func() {
		defer log.Close()
		cancel()
		if err := <-done; err != nil {
			n.t.Errorf("Run: %v", err)
		}
	})
	n.t.Cleanup(stop)
	n.awaitLog("msg=started")
	return stop
}

func (n testNode) log() string { return string(must.Get(os.ReadFile(n.path("log")))) }

func (n testNode) awaitLog(text string) {
	n.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !strings.Contains(n.log(), text); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("no %q in the log:\n%s", text, n.log())
		}
	}
}

func (n testNode) edit(old, replacement string) {
	text := string(must.Get(os.ReadFile(n.path(nodedir.ConfigFile))))
	must.Do(os.WriteFile(n.path(nodedir.ConfigFile), []byte(strings.Replace(text, old, replacement, 1)), 0o644))
}

func get(url string, config *tls.Config) (int, string) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := client.Get(url)
	must.Do(err)
	defer response.Body.Close()
	return response.StatusCode, string(must.Get(io.ReadAll(response.Body)))
}

func (n testNode) expectSerial(want uint64) {
	n.t.Helper()
	var status api.Status
	_, body := get(n.URL+"/v1/status", nil)
	if err := json.Unmarshal([]byte(body), &status); err != nil || status.Directory != want {
		n.t.Errorf("want directory %d, got %s", want, body)
	}
}

func TestDirectoryFileOnlyMovesANodeForward(t *testing.T) {
	t.Parallel()
	relay, _ := newNetwork(t)
	keeper, file := nodedir.Keeper{Dir: filepath.Dir(relay.Dir)}, relay.path(nodedir.DirectoryFile)
	first := must.Get(os.ReadFile(file))
	second, _, err := keeper.Sign(false)
	must.Do(err)
	stop := relay.start()

	must.Do(os.WriteFile(file, second.Bytes(), 0o644))
	relay.awaitLog("took a newer directory")
	must.Do(os.WriteFile(file, []byte(strings.Replace(string(first), "serial = 1", "serial = 9", 1)), 0o644))
	relay.awaitLog("bad signature")
	must.Do(os.WriteFile(file, first, 0o644))
	relay.awaitLog("not newer")
	relay.expectSerial(2)

	stop()
	stop = relay.start()
	relay.expectSerial(2)

	stop()
	must.Do(os.RemoveAll(relay.path(nodedir.DataDir)))
	relay.start()
	relay.expectSerial(1)
}

func TestMetricsAndProfilesArePrivate(t *testing.T) {
	t.Parallel()
	relay, auditor := newNetwork(t)
	for _, n := range []testNode{relay, auditor} {
		n.start()
		for path, want := range map[string]string{"/metrics": "treepollen_directory_serial 1", "/debug/pprof/": "goroutine"} {
			if _, body := get(strings.TrimSuffix(n.Metrics, "/metrics")+path, nil); !strings.Contains(body, want) {
				t.Errorf("%s: no %q in the private %s", n.Name, want, path)
			}
			if code, _ := get(n.URL+path, nil); code != http.StatusNotFound {
				t.Errorf("%s: the public %s gave %d", n.Name, path, code)
			}
		}
	}
}

// newCertificate replaces the node's certificate, and returns a client's
// configuration that trusts only the new one.
func (n testNode) newCertificate() *tls.Config {
	key := nodedir.NewKey()
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	der := must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	must.Do(os.RemoveAll(n.path("tls.key")))
	must.Do(nodedir.WriteKey(n.path("tls.key"), key))
	must.Do(os.WriteFile(n.path("tls.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644))
	roots := x509.NewCertPool()
	roots.AddCert(must.Get(x509.ParseCertificate(der)))
	return &tls.Config{RootCAs: roots}
}

func TestHTTPSWithARenewal(t *testing.T) {
	t.Parallel()
	relay, auditor := newNetwork(t)
	for _, n := range []testNode{relay, auditor} {
		n.edit(`tls_cert = ""`, `tls_cert = "tls.crt"`)
		n.edit(`tls_key = ""`, `tls_key = "tls.key"`)
		expectHTTPS := func(config *tls.Config) {
			if code, body := get(strings.Replace(n.URL, "http", "https", 1)+"/v1/status", config); code != http.StatusOK {
				t.Errorf("%s: %d %s", n.Name, code, body)
			}
		}
		config := n.newCertificate()
		n.start()
		expectHTTPS(config)

		must.Do(os.WriteFile(n.path("tls.crt"), []byte("half written"), 0o644))
		n.awaitLog("keeping the old certificate")
		expectHTTPS(config)

		config = n.newCertificate()
		n.awaitLog("took a renewed certificate")
		expectHTTPS(config)
	}
}

func TestStartErrorsNameTheCause(t *testing.T) {
	t.Parallel()
	for want, spoil := range map[string]func(testNode){
		"another process is already running": func(n testNode) { n.start() },
		"directory is missing":               func(n testNode) { must.Do(os.Remove(n.path(nodedir.DirectoryFile))) },
		"stranger is not in directory 1":     func(n testNode) { n.edit("relay-1", "stranger") },
		"lists another key for relay-2":      func(n testNode) { n.edit("relay-1", "relay-2") },
		"node.toml:10: listen: ": func(n testNode) {
			taken := must.Get(net.Listen("tcp", strings.TrimPrefix(n.URL, "http://")))
			t.Cleanup(func() { taken.Close() })
		},
	} {
		relay, _ := newNetwork(t)
		spoil(relay)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		if err := Run(ctx, relay.Dir, Options{Log: io.Discard}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		cancel()
	}
}

func TestANewKeeperMustNumberOn(t *testing.T) {
	t.Parallel()
	_, auditor := newNetwork(t)
	old, next := nodedir.Keeper{Dir: filepath.Dir(auditor.Dir)}, nodedir.Keeper{Dir: t.TempDir()}
	sign := func(keeper nodedir.Keeper) *directory.Directory {
		d, _, err := keeper.Sign(false)
		must.Do(err)
		must.Do(os.WriteFile(auditor.path(nodedir.DirectoryFile), d.Bytes(), 0o644))
		return d
	}
	second := sign(old)
	auditor.start()()

	key, spec := nodedir.NewKey(), second.Spec()
	spec.Serial = 0
	must.Do(next.Create(key, spec))
	auditor.edit(directory.FormatKey(second.Keeper()), directory.FormatKey(nodedir.Public(key)))
	for range 2 {
		serial := sign(next).Serial()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		if err := Run(ctx, auditor.Dir, Options{Log: io.Discard}); err == nil || !strings.Contains(err.Error(), "serial = 3") {
			t.Errorf("with number %d: %v", serial, err)
		}
		cancel()
	}
	sign(next)
	auditor.start()
	auditor.expectSerial(3)
}

func TestARelayUsesTheSinksThatAlertTestTries(t *testing.T) {
	t.Parallel()
	relay, _ := newNetwork(t)
	webhook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(webhook.Close)
	relay.edit(`alert_webhook = ""`, `alert_webhook = "`+webhook.URL+`"`)
	relay.start()
	keeper := nodedir.Keeper{Dir: filepath.Dir(relay.Dir)}
	source := filepath.Join(keeper.Dir, nodedir.SourceFile)
	must.Do(os.WriteFile(source, []byte(strings.Replace(string(must.Get(os.ReadFile(source))), relay.Name, "other", 1)), 0o644))
	without, _, err := keeper.Sign(false)
	must.Do(err)
	must.Do(os.WriteFile(relay.path(nodedir.DirectoryFile), without.Bytes(), 0o644))
	relay.awaitLog("delivered an alert")
}
