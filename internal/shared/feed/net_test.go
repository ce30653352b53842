package feed

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
)

// testNet is a cluster of feeds. An entry is genuine if its key has its body's hash.
type testNet struct {
	*hosttest.Cluster
	t                *testing.T
	relays, auditors []string
	// adapt, if set, changes a node's Env before its feed starts.
	adapt func(*host.Env)
	// onDelivery, if set, runs first in every Sink.
	onDelivery func(name string, d Delivery)

	mu    sync.Mutex
	feeds map[string]*Feed
	calls map[string]int // by method
}

const kindUnresolved = 'u'

func relay(i int) string   { return fmt.Sprint("relay-", i) }
func auditor(i int) string { return fmt.Sprint("auditor-", i) }

// simulate runs a test on a network whose nodes are not started yet.
func simulate(t *testing.T, relays, auditors int, test func(*testNet)) {
	t.Helper()
	bubble.Test(t, func(t *testing.T) {
		n := &testNet{Cluster: hosttest.New(t, relays, auditors), t: t, feeds: map[string]*Feed{}, calls: map[string]int{}}
		for i := range relays {
			n.relays = append(n.relays, relay(i))
		}
		for i := range auditors {
			n.auditors = append(n.auditors, auditor(i))
		}
		n.Net.Tap = func(_, _, method string, _ []byte) {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.calls[method]++
		}
		test(n)
	})
}

func (n *testNet) all() []string { return slices.Concat(n.auditors, n.relays) }

func without(list []string, left ...string) []string {
	return slices.DeleteFunc(slices.Clone(list), func(name string) bool { return slices.Contains(left, name) })
}

func makeEntry(kind byte, body string) Entry {
	e := Entry{Key: Key{kind}, Time: time.Now().Unix(), Body: []byte(body)}
	hash := sha256.Sum256(e.Body)
	copy(e.Key[logPrefix:], hash[:])
	return e
}

func (n *testNet) start(names ...string) {
	for _, name := range names {
		n.Start(name, func(env host.Env) func(context.Context) {
			if n.adapt != nil {
				n.adapt(&env)
			}
			var f *Feed
			options := Options{Auditor: strings.HasPrefix(name, "auditor"), Version: "v-" + name}
			options.LastHeads = func() []Key { return lastHeadKeys(f) }
			if !options.Auditor {
				options.Settles = func(key Key) bool { return key[0] == kindHead }
			}
			options.Sink = func(d Delivery) error {
				if n.onDelivery != nil {
					n.onDelivery(name, d)
				}
				var additions []Addition
				for _, e := range d.Entries {
					if key := makeEntry(e.Key[0], string(e.Body)).Key; !slices.Equal(key[logPrefix:], e.Key[logPrefix:]) {
						return errors.New("forged")
					}
					recovered := options.Auditor && d.Lane == Unresolved && e.Key[0] == kindHead && (!f.ready.isDone() || f.Lags())
					if d.Author == "" && e.Key[0] != kindEvidence && !recovered {
						n.t.Errorf("%s took a relay's word for %q", name, e.Body)
					}
					additions = append(additions, Addition{Entry: e})
				}
				f.Append(additions)
				return nil
			}
			f = New(env, options)
			n.mu.Lock()
			defer n.mu.Unlock()
			n.feeds[name] = f
			return f.Run
		})
	}
}

// boot starts the whole network, and waits until it is ready.
func (n *testNet) boot() {
	n.t.Helper()
	n.start(n.all()...)
	n.awaitReady(5*time.Second, n.all()...)
	time.Sleep(time.Second)
}

func (n *testNet) wipe(name string) {
	n.SetDisk(name, kv.NewMemory())
	n.start(name)
}

func (n *testNet) feed(name string) *Feed {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.feeds[name]
}

func (n *testNet) count(method string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.calls[method]
}

func (n *testNet) publish(author string, kind byte, body string) Key {
	e, lane := makeEntry(kind, body), Main
	if kind == kindUnresolved {
		lane = Unresolved
	}
	n.feed(author).Append([]Addition{{Entry: e}})
	<-n.feed(author).Publish(lane, []Entry{e})
	return e.Key
}

// await fails the test unless holds becomes true of all the nodes in time.
func (n *testNet) await(what string, limit time.Duration, names []string, holds func(*Feed) bool) time.Duration {
	n.t.Helper()
	for began := time.Now(); ; time.Sleep(limit / 200) {
		names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return holds(n.feed(name)) })
		if len(names) == 0 {
			return time.Since(began)
		}
		if time.Since(began) >= limit {
			n.t.Fatalf("after %v, not %s: %v", limit, what, names)
		}
	}
}

func (n *testNet) awaitKey(key Key, limit time.Duration, names ...string) time.Duration {
	n.t.Helper()
	return n.await(fmt.Sprintf("holding %c %x", key[0], key[logPrefix:12]), limit, names, func(f *Feed) bool { return f.lists(key) })
}

func (n *testNet) awaitReady(limit time.Duration, names ...string) {
	n.t.Helper()
	n.await("ready", limit, names, func(f *Feed) bool { return f.ready.isDone() })
}

// connect leaves only the calls within each group, and along the one-way links.
func (n *testNet) connect(groups [][]string, links ...[2]string) {
	n.Net.Partition(func(from, to string) bool {
		return !slices.Contains(links, [2]string{from, to}) &&
			!slices.ContainsFunc(groups, func(g []string) bool { return slices.Contains(g, from) && slices.Contains(g, to) })
	})
}

const lastHeads = 16

func lastHeadKeys(f *Feed) (keys []Key) {
	found := map[string]int{}
	f.ScanBack([]byte{kindHead}, []byte{kindHead + 1}, func(record Record) bool {
		if log := string(record.Key[:logPrefix]); record.Position != 0 && found[log] < lastHeads {
			keys, found[log] = append(keys, record.Key), found[log]+1
		}
		return true
	})
	return keys
}
