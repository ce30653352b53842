package pledge_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/pledge"
)

func startHolder(cluster *hosttest.Cluster, name string, d *directory.Directory) {
	cluster.Start(name, func(env host.Env) func(context.Context) {
		env.Directory = directory.NewLive(d, nil)
		pledge.Hold(env)
		return nil
	})
}

// displace adds five relays that become all of the auditor's holders.
func displace(t *testing.T, cluster *hosttest.Cluster) *directory.Directory {
	spec := cluster.Directory().Spec()
	for i := range 300 {
		spec.Nodes = append(spec.Nodes, hosttest.Node(fmt.Sprint("newcomer-", i), directory.Relay))
	}
	first := must.Get(directory.Sign(spec, hosttest.Key("anyone"))).After("auditor-0", directory.Relay)[:5]
	for _, node := range first {
		if _, old := cluster.Directory().Node(node.Name); old {
			t.Fatal("an old holder stays")
		}
	}
	d := cluster.Amend(func(spec *directory.Spec) { spec.Nodes = append(spec.Nodes, first...) })
	for _, node := range first {
		startHolder(cluster, node.Name, d)
	}
	return d
}

func TestNewHoldersDoNotHideAnotherProcessesPledge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, _, auditor := start(t)
		frozen, _ := newLife(t, auditor)
		if err := pledgeSize(t, frozen, 10); err != nil {
			t.Fatal(err)
		}
		standby, _ := newLife(t, auditor)
		if err := pledgeSize(t, standby, 20); err != nil {
			t.Fatal(err)
		}
		if err := auditor.Directory.Offer(displace(t, cluster).Bytes()); err != nil {
			t.Fatal(err)
		}
		if pledgeSize(t, frozen, 30) == nil {
			t.Fatal("pledged to the new holders without knowing the standby's pledge")
		}
		if sizes := recall(t, frozen); !slices.Equal(sizes, []int64{20}) {
			t.Fatalf("recalled %v", sizes)
		}
		if err := pledgeSize(t, frozen, 30); err != nil {
			t.Error(err)
		}
	})
}

func TestAProcessThatMissedAnEditionSearchesEveryNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, _, auditor := start(t)
		book, _ := newLife(t, auditor)
		if err := pledgeSize(t, book, 10); err != nil {
			t.Fatal(err)
		}
		cluster.Amend(func(*directory.Spec) {})
		if err := auditor.Directory.Offer(displace(t, cluster).Bytes()); err != nil {
			t.Fatal(err)
		}
		if pledgeSize(t, book, 20) == nil {
			t.Fatal("pledged without a search")
		}
		recall(t, book)
		if err := pledgeSize(t, book, 20); err != nil {
			t.Error(err)
		}
	})
}

func TestPledgingGoesOnWhenANewDirectoryKeyStartsAtSerialOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, relays, auditor := start(t)
		spec := cluster.Directory().Spec()
		auditor.Directory = directory.NewLive(cluster.Amend(func(*directory.Spec) {}), nil)
		book, _ := newLife(t, auditor)
		if err := pledgeSize(t, book, 10); err != nil {
			t.Fatal(err)
		}
		d := must.Get(directory.Sign(spec, hosttest.Key("another keeper")))
		for _, relay := range relays {
			startHolder(cluster, relay.Self, d)
		}
		auditor.Directory = directory.NewLive(d, nil)
		book, sizes := newLife(t, auditor)
		if err := pledgeSize(t, book, 20); err != nil || !slices.Equal(sizes, []int64{10}) {
			t.Errorf("recalled %v, and then: %v", sizes, err)
		}
	})
}

func TestStoredPledgesOfEarlierFormatsStillBind(t *testing.T) {
	const checkpoint = "a checkpoint\n"
	for name, c := range map[string]struct{ lineage, line, directoryKey string }{
		"format 2": {}, "format 3": {"abc", "— treepollen/lineage YWJj\n", "a key"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				_, relays, auditor := start(t)
				claim := []any{head.LogID{}, head.Tree{N: 7}, []byte(checkpoint + c.line)}
				fields := []any{[]int{1, 1}, nil, 1, []string{"relay-0", "relay-1", "relay-2"}, []any{claim}, nil}
				fields[5] = ed25519.Sign(auditor.Key, slices.Concat([]byte("treepollen pledge 1\n"), peer.Encode(fields), []byte(c.directoryKey)))
				if c.directoryKey != "" {
					fields = append(fields, []byte(c.directoryKey))
				}
				for _, relay := range relays {
					var b kv.Batch
					b.Set(kv.Key(kv.SpaceWitness, auditor.Key[ed25519.SeedSize:]), peer.Encode(fields))
					relay.Store.Write(&b)
				}
				claims := must.Get(pledge.NewBook(auditor).Recall(t.Context()))
				if len(claims) != 1 || claims[0].Tree.N != 7 || string(claims[0].Checkpoint) != checkpoint || string(claims[0].Lineage) != c.lineage {
					t.Errorf("recalled %+v", claims)
				}
			})
		})
	}
}
