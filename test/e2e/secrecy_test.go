package e2e

import (
	"encoding/base64"
	"encoding/hex"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

// talkative restarts every node with the most detailed log.
func (w *world) talkative() {
	for _, node := range w.Nodes() {
		node.Kill()
		configure(node, "log_level", `"debug"`)
	}
	w.restart(w.Nodes()...)
}

// said returns all that a node tells its readers and its operator, by source.
func (w *world) said(node *localnet.Node) map[string]string {
	texts := map[string]string{"its log": string(must.Get(os.ReadFile(filepath.Join(node.Dir, "output.log"))))}
	origin := "?origin=" + url.QueryEscape(w.log.Origin())
	for _, route := range []string{"/", "/readyz", "/v1/status", "/v1/pollen", "/v1/feed", "/v1/forks", "/v1/unresolved" + origin} {
		texts[route] = w.get(node.URL + route).body
	}
	metrics := w.get(node.Metrics)
	if texts["its metrics"] = metrics.body; metrics.status != http.StatusOK {
		w.t.Errorf("the metrics of %s: %+v", node.Name, metrics)
	}
	return texts
}

func TestNoNodeSpeaksOfAPendingHead(t *testing.T) {
	w := newWorld(t, 4, 1)
	w.talkative()
	// A larger head would count as unresolved, and a smaller one as a fork.
	size := w.log.Size()
	larger, smaller := w.log.Fork("larger", size-1).Sign(size+77_777), w.log.Fork("smaller", size-9).Sign(size-7)
	secrets := []string{strconv.FormatInt(larger.Size, 10), strconv.FormatInt(smaller.Size, 10)}
	for _, root := range [][32]byte{larger.Root, smaller.Root} {
		secrets = append(secrets, hex.EncodeToString(root[:6]), base64.StdEncoding.EncodeToString(root[:6]))
	}
	listen := func(nodes []*localnet.Node) {
		for _, node := range nodes {
			said := w.said(node)
			if status := said["/v1/status"]; !strings.Contains(status, `"forks":0,"unresolved":0`) {
				t.Errorf("%s counts a pending head: %s", node.Name, status)
			}
			for source, text := range said {
				for _, secret := range secrets {
					if strings.Contains(text, secret) {
						t.Errorf("%s has %s in %s", node.Name, secret, source)
					}
				}
			}
		}
	}
	w.acknowledged(1, w.Relays[0], larger)
	w.acknowledged(1, w.Relays[0], smaller)
	time.Sleep(4 * timing.Poll)
	listen(w.Nodes())

	// Heirs keep the secret too.
	w.Relays[0].Kill()
	w.await("an heir has opened the parcel", func() bool {
		return slices.ContainsFunc(w.Relays[1:], func(relay *localnet.Node) bool {
			return inherited.MatchString(w.get(relay.Metrics).body)
		})
	})
	time.Sleep(4 * timing.Poll)
	listen(w.Nodes()[1:])

	w.traffic(w.Relays[1:]...)
	w.awaitProof(smaller)
	if !strings.Contains(w.said(w.Auditors[0])["/v1/forks"], secrets[1]) {
		t.Error("the search misses even a public head")
	}
}

var inherited = regexp.MustCompile(`(?m)^treepollen_custody_inherited_total [1-9]`)

func TestARestartDoesNotCountAClientTwice(t *testing.T) {
	w := newWorld(t, 7, 1)
	relay := w.Relays[0]
	victim := w.log.Fork("victim", w.log.Size()-1).Sign(w.log.Size())
	w.acknowledged(1, relay, victim)
	for _, lose := range []func(*localnet.Node){func(*localnet.Node) {}, wipe} {
		relay.Kill()
		lose(relay)
		w.restart(relay)
		for number := range 49 {
			w.acknowledged(number+1, relay, w.log.Head())
		}
		time.Sleep(quiet / 2)
	}
	for _, node := range w.Nodes() {
		if w.lists(node, victim) {
			t.Fatalf("%s has the head, with 49 clients in the network", node.Name)
		}
	}
	w.acknowledged(50, relay, w.log.Head())
	w.awaitProof(victim)
}

// The rig's checker looks for addresses as text alone.
func TestNoAddressIsKeptInAnyForm(t *testing.T) {
	w := newWorld(t, 4, 1)
	w.talkative()
	v4, v6 := netip.MustParseAddr("203.0.113.197"), netip.MustParseAddr("2001:db8:c5e7::9")
	forms := []string{v4.String(), "2001:db8:c5e7"}
	for _, raw := range [][]byte{v4.AsSlice(), v6.AsSlice()[:6]} {
		forms = append(forms, string(raw), hex.EncodeToString(raw))
	}

	w.traffic(w.Relays[1:]...)
	junk := strings.Repeat("junk\n\n", api.MaxHeads)
	for _, address := range []netip.Addr{v4, v6} {
		way := client.Relays{URLs: []string{w.Relays[0].URL}, Header: http.Header{"X-Forwarded-For": {address.String()}}}
		victim := w.log.Fork(address.String(), w.log.Size()-1).Sign(w.log.Size())
		w.await("the relay takes the head", func() bool {
			results, _ := way.Submit(t.Context(), [][]byte{victim.Note})
			return results[0].Status == client.Durable
		})
		w.await("the relay turns a flood away", func() bool {
			request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, way.URLs[0]+"/v1/pollinate", strings.NewReader(junk)))
			request.Header = way.Header
			status, _ := harness.Do(http.DefaultClient, request)
			return status == http.StatusTooManyRequests
		})
		w.awaitProof(victim)
	}
	for _, node := range w.Nodes() {
		kept := w.said(node)
		node.Kill()
		must.Do(filepath.WalkDir(node.Dir, func(path string, _ fs.DirEntry, err error) error {
			content, _ := os.ReadFile(path) // Folders have none.
			kept[path] = string(content)
			return err
		}))
		for source, text := range kept {
			for _, form := range forms {
				if strings.Contains(text, form) {
					t.Errorf("%s has %q in %s", node.Name, form, source)
				}
			}
		}
	}
}
