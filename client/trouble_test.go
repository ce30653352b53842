package client_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

// The file cannot count rounds, so every run would start at the same relay.
func TestHeadsAreOfferedWhenNothingCanBeWritten(t *testing.T) {
	for _, lie := range []string{api.Durable, api.Refused} {
		dir, net := t.TempDir(), network{"liar": saying(lie), "honest": honestRelay(), "full": saying(api.Retry)}
		c := open(t, config(net.relays("liar", "honest", "full"), filepath.Join(dir, "state")), victim)
		must.Do(os.RemoveAll(dir))
		unsaved := signer.Head(fork.Tree(11))
		if c.Add(unsaved) == nil {
			t.Error("a head that is not on disk was said to be")
		}
		outcomes, err := c.Pollinate(t.Context())
		if !errors.Is(err, os.ErrNotExist) || len(outcomes) != 2 || len(net["honest"].got) != 2 || outcomes[0].Status != client.Durable {
			t.Errorf("behind a relay that says %s: %+v, %v; the next got %q", lie, outcomes, err, net["honest"].got)
		}
	}
}

func TestNoBitErrorErasesAHead(t *testing.T) {
	cfg := config(network{"relay": saying(api.Durable)}.relays("relay"), filepath.Join(t.TempDir(), "state"))
	open(t, cfg, victim, signer.Head(fork.Tree(11))).Close()
	good, root := must.Get(os.ReadFile(cfg.StateFile)), victim.Root().String()
	damaged := [][]byte{bytes.Replace(good, []byte("\n    },\n    {"), []byte(","), 1)}
	for i := range good {
		flipped := bytes.Clone(good)
		flipped[i] ^= 1 << (i % 2)
		damaged = append(damaged, flipped)
	}
	for _, content := range damaged {
		must.Do(os.WriteFile(cfg.StateFile, content, 0o600))
		c, err := client.Open(cfg)
		if err != nil {
			continue
		}
		if len(c.Held()) < 2 {
			_, _ = c.Pollinate(t.Context())
		}
		c.Close()
		if after := string(must.Get(os.ReadFile(cfg.StateFile))); !strings.Contains(after, root[:20]) && !strings.Contains(after, root[24:]) {
			t.Fatalf("the head is gone from\n%s", content)
		}
	}
}

func TestTheStateFileStaysWhereItWasOpened(t *testing.T) {
	home := t.TempDir()
	t.Chdir(home)
	c := open(t, config(network{}.relays("relay"), "state"))
	t.Chdir(t.TempDir())
	must.Do(errors.Join(c.Add(victim), c.Close()))
	if held := open(t, config(network{}.relays("relay"), filepath.Join(home, "state"))).Held(); len(held) != 1 {
		t.Errorf("the file holds %v", held)
	}
}

func TestDraftsOfKilledClientsAreRemoved(t *testing.T) {
	dir, kept := t.TempDir(), []string{".state.1", ".state.2.1234567", ".state.swp", "state.lock"}
	for _, name := range append([]string{".state.1234567"}, kept...) {
		must.Do(os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	open(t, config(network{}.relays("relay"), filepath.Join(dir, "state")))
	var left []string
	for _, entry := range must.Get(os.ReadDir(dir)) {
		left = append(left, entry.Name())
	}
	if !slices.Equal(left, kept) {
		t.Errorf("the folder has %q", left)
	}
}

func TestAnAnswerOfTinyValuesTakesLittleMemory(t *testing.T) {
	many := "[" + strings.Repeat("{},", 2<<20) + "{}]"
	huge := answering(200, `{"heads":`+many+`}`)
	ticketing := saying(api.Durable)
	ticketing.ticket, ticketing.routes = "T", map[string]http.HandlerFunc{api.CollectPath: huge.broken}
	for name, r := range map[string]*relay{"hand-in": huge, "ticket": ticketing} {
		cfg := config(network{"relay": r}.relays("relay"), "")
		cfg.Wait = 100 * time.Millisecond
		c := open(t, cfg, victim)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _ = c.Pollinate(t.Context())
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 128<<20 {
			t.Errorf("the answer to a %s took %d MiB", name, (after.TotalAlloc-before.TotalAlloc)>>20)
		}
	}
}

func TestHeadsOfAnUnlistedLogDoNotUseUpTheRelaysPatience(t *testing.T) {
	const patience = 2 * api.MaxHeads // bad heads
	refused, r := 0, new(relay)
	r.say = func(h head.Head) api.Result {
		if h.Origin() == other.Config().Origin {
			return api.Result{Status: api.Durable}
		}
		if refused++; refused == patience {
			r.broken = answering(http.StatusTooManyRequests, "").broken
		}
		return api.Result{Status: api.Refused, Reason: api.UnknownKey}
	}
	c := open(t, config(network{"relay": r}.relays("relay"), ""))
	for n := range int64(4 * api.MaxHeads) {
		if must.Do(c.Add(signer.Head(head.Tree{N: 1 + n}))); n < 200 {
			must.Do(c.Add(other.Head(head.Tree{N: 1 + n})))
		}
	}
	outcomes, _ := c.Pollinate(t.Context())
	for _, o := range outcomes {
		if o.Head.Origin() == other.Config().Origin && o.Status != client.Durable {
			t.Fatalf("%v was not handed in", o.Head)
		}
	}
}
