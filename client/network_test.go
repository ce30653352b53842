package client_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func keyOf(name string) (ed25519.PrivateKey, ed25519.PublicKey) {
	seed := sha256.Sum256([]byte(name))
	key := ed25519.NewKeyFromSeed(seed[:])
	return key, ed25519.PublicKey(key[ed25519.SeedSize:])
}

var keeper, keeperPublic = keyOf("keeper")

// edition lists one auditor, with the key of that name, and three relays at one host.
func edition(serial uint64, auditorKey, host string, logs ...head.LogConfig) directory.Spec {
	_, public := keyOf(auditorKey)
	spec := directory.Spec{Serial: serial, Logs: logs, Nodes: []directory.Node{{Name: "auditor", Role: directory.Auditor, Key: public, Addr: "auditor:1"}}}
	for _, name := range []string{"a", "b", "c"} {
		_, public := keyOf(name)
		spec.Nodes = append(spec.Nodes, directory.Node{Name: name, Role: directory.Relay, Key: public, Addr: name + ":1", URL: "http://" + host})
	}
	return spec
}

func nodeOf(d *directory.Directory, auditorKey string) *relay {
	key, _ := keyOf(auditorKey)
	r := honestRelay()
	r.pollen = []string{cosigned(public, head.NewCosigner("auditor", key))}
	r.routes = map[string]http.HandlerFunc{"/v1/directory": func(w http.ResponseWriter, _ *http.Request) { w.Write(d.Bytes()) }}
	return r
}

func pinning(t *testing.T, net network) client.Config {
	return client.Config{Keeper: directory.FormatKey(keeperPublic), Directory: "http://seed", Relays: net.relays(), StateFile: filepath.Join(t.TempDir(), "state")}
}

// run is one run of a program, which returns what became of an honest head.
func run(t *testing.T, cfg client.Config) (client.Outcome, uint64, error) {
	t.Helper()
	c := open(t, cfg)
	defer c.Close()
	if c.Serial() == 0 {
		must.Do(c.Refresh(t.Context()))
	}
	must.Do(c.Add(signer.Head(history.Tree(7))))
	outcomes, err := c.Pollinate(t.Context())
	return outcomes[0], c.Serial(), err
}

func TestClientFollowsTheDirectory(t *testing.T) {
	next, nextPublic := keyOf("next keeper")
	first := must.Get(directory.Sign(edition(1, "old", "one", signer.Config()), keeper))
	second := must.Get(directory.Sign(edition(2, "new", "one", signer.Config(), other.Config()), keeper))
	third := must.Get(directory.Sign(must.Get(second.HandOver(keeper, nextPublic)), next))
	stolen := must.Get(directory.Sign(edition(9, "thief", "one", signer.Config()), keeper))
	net := network{"seed": nodeOf(first, "old")}
	cfg := pinning(t, net)
	for _, step := range []struct {
		name   string
		relay  *relay
		serial uint64
		cause  client.Cause
		err    error
	}{
		{"the first", nodeOf(first, "old"), 1, "", nil},
		{"a relay with a stale copy", nodeOf(first, "new"), 1, client.NoQuorum, nil},
		{"another auditor", nodeOf(second, "new"), 2, "", nil},
		{"a rollback", nodeOf(first, "old"), 2, client.NoQuorum, nil},
		{"another keeper", nodeOf(third, "new"), 3, "", nil},
		{"an edition of the last keeper", nodeOf(second, "new"), 3, "", nil},
		{"the last keeper's key, stolen", nodeOf(stolen, "thief"), 3, client.NoQuorum, directory.ErrBadSignature},
	} {
		net["one"] = step.relay
		if o, serial, err := run(t, cfg); serial != step.serial || o.Cause != step.cause || !errors.Is(err, step.err) {
			t.Errorf("%s: directory %d, %q, %v", step.name, serial, o.Cause, err)
		}
		if len(net["seed"].asked) > 1 {
			t.Errorf("%s: the first address was asked again", step.name)
		}
		if step.serial == 3 {
			net["seed"] = nodeOf(stolen, "thief")
			net["seed"].asked = nil
		}
	}

	cfg.Keeper = directory.FormatKey(nextPublic)
	c := open(t, cfg)
	if _, ok := c.Logs().ByOrigin(other.Config().Origin); !ok || c.Serial() != 3 {
		t.Errorf("with the new key pinned, the client has directory %d", c.Serial())
	}
}

func TestClientFindsItsWayBackWhenEveryRelayHasLeft(t *testing.T) {
	first := must.Get(directory.Sign(edition(1, "key", "one", signer.Config()), keeper))
	second := must.Get(directory.Sign(edition(2, "key", "two", signer.Config()), keeper))
	zombie := nodeOf(first, "key")
	zombie.say = saying(api.Retry).say
	for name, left := range map[string]*relay{"dead": nil, "still running": zombie} {
		net := network{"seed": nodeOf(first, "key"), "one": nodeOf(first, "key"), "two": nodeOf(second, "key")}
		cfg := pinning(t, net)
		_, _, err := run(t, cfg)
		must.Do(err)
		if net["seed"], net["one"] = net["two"], left; left == nil {
			delete(net, "one")
		}
		_, _, _ = run(t, cfg)
		if o, _, err := run(t, cfg); err != nil || o.Relay != "http://two" || !slices.Contains(net["two"].asked, "/v1/directory?after=2") {
			t.Errorf("%s: %+v, %v", name, o, err)
		}
	}
}

func TestClientWithoutADirectorySaysWhy(t *testing.T) {
	stranger, _ := keyOf("stranger")
	net := network{"seed": nodeOf(must.Get(directory.Sign(edition(1, "key", "one", signer.Config()), stranger)), "key")}
	if _, err := open(t, pinning(t, net)).Pollinate(t.Context()); !errors.Is(err, directory.ErrBadSignature) {
		t.Errorf("got %v", err)
	}
}

func TestOpenHeldAsksOnUntilTheHeadOpens(t *testing.T) {
	first := must.Get(directory.Sign(edition(1, "key", "one", other.Config()), keeper))
	second := must.Get(directory.Sign(edition(2, "key", "one", other.Config(), signer.Config()), keeper))
	hosts := []string{"a", "b", "c", "seed"}
	for stale := range hosts {
		net := network{}
		for i, host := range hosts {
			if net[host] = nodeOf(second, "key"); i < stale {
				net[host] = nodeOf(first, "key")
			}
		}
		cfg := pinning(t, net)
		cfg.Relays = net.relays("a", "b", "c")
		c := open(t, cfg)
		must.Do(c.UseDirectory(first.Bytes()))
		for range 2 {
			if _, err := c.OpenHeld(t.Context(), public.Bytes()); (err == nil) != (stale < 3) {
				t.Errorf("behind %d old directories: %v", stale, err)
			} else if err != nil {
				break
			}
		}
		for i, host := range hosts {
			if asked := net[host].asked; len(asked) > 1 || (len(asked) == 1) != (i <= stale && host != "seed") {
				t.Errorf("behind %d old directories, %s was asked %q", stale, host, asked)
			}
		}
	}
}
