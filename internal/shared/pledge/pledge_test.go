package pledge_test

import (
	"context"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/pledge"
)

func start(t *testing.T) (cluster *hosttest.Cluster, relays []host.Env, auditor host.Env) {
	cluster = hosttest.New(t, 3, 1)
	keep := func(env host.Env) func(context.Context) {
		pledge.Hold(env)
		return nil
	}
	for _, relay := range cluster.Directory().Relays() {
		relays = append(relays, cluster.Start(relay.Name, keep))
	}
	return cluster, relays, cluster.Start("auditor-0", keep)
}

// newLife starts the auditor on an empty disk, and returns the sizes that it recalls.
func newLife(t *testing.T, auditor host.Env) (*pledge.Book, []int64) {
	t.Helper()
	auditor.Store = kv.NewMemory()
	book := pledge.NewBook(auditor)
	return book, recall(t, book)
}

func recall(t *testing.T, book *pledge.Book) (sizes []int64) {
	t.Helper()
	claims, err := book.Recall(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, claim := range claims {
		sizes = append(sizes, claim.Tree.N)
	}
	return sizes
}

func pledgeSize(t *testing.T, book *pledge.Book, size int64) error {
	defer time.Sleep(time.Second) // The slowest holder gets it too.
	return book.Make(t.Context(), []pledge.Claim{{Tree: head.Tree{N: size}}})
}

func TestTwoProcessesWithOneKeyCannotPassEachOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, _, auditor := start(t)
		first, _ := newLife(t, auditor)
		second, _ := newLife(t, auditor)
		if err := pledgeSize(t, first, 10); err != nil {
			t.Fatal(err)
		}
		for range 3 {
			if pledgeSize(t, second, 20) == nil {
				t.Fatal("the second process pledged without knowing the first one's pledge")
			}
		}
		if sizes := recall(t, second); len(sizes) != 1 || sizes[0] != 10 {
			t.Fatalf("recalled %v", sizes)
		}
		if err := pledgeSize(t, second, 20); err != nil {
			t.Fatal(err)
		}
		if pledgeSize(t, first, 30) == nil {
			t.Error("the first process pledged without knowing the second one's pledge")
		}
	})
}

func TestHoldersCanNeitherInventNorReviveAPledge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, relays, auditor := start(t)
		var oldest pledge.Pledge
		for size := int64(1); size <= 3; size++ {
			book, _ := newLife(t, auditor)
			if err := pledgeSize(t, book, size); err != nil {
				t.Fatal(err)
			}
			if size == 1 {
				oldest, _ = pledge.Get.Call(t.Context(), auditor.Net, relays[0].Self, struct{}{})
			}
		}
		invented := oldest
		invented.Mark.Number, invented.Claims = 99, []pledge.Claim{{Tree: head.Tree{N: 99}}}
		for i, lie := range []pledge.Pledge{oldest, invented} {
			pledge.Get.Handle(relays[i].Mux, func(context.Context, string, struct{}) (pledge.Pledge, error) { return lie, nil })
		}
		if _, sizes := newLife(t, auditor); len(sizes) != 1 || sizes[0] != 3 {
			t.Errorf("recalled %v, want the last pledge alone", sizes)
		}
	})
}

func TestNoPledgeUnderAnOldDirectory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, relays, auditor := start(t)
		book, _ := newLife(t, auditor)
		next := cluster.Amend(func(*directory.Spec) {})
		for _, nodes := range [][]host.Env{relays, {auditor}} {
			for _, node := range nodes {
				if err := node.Directory.Offer(next.Bytes()); err != nil {
					t.Fatal(err)
				}
			}
			if pledgeSize(t, book, 10) == nil {
				t.Fatal("pledged on what was recalled under the old directory")
			}
		}
		recall(t, book)
		if err := pledgeSize(t, book, 10); err != nil {
			t.Error(err)
		}
	})
}
