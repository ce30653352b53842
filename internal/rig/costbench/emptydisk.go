package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/ledger"
)

// forkCount pieces of evidence come before the window's heads, and as many after them.
const forkCount = 50

// measureEmptyDisk wipes one auditor, on one core, beside two that hold a full window.
func measureEmptyDisk(ctx context.Context, b *bench) error {
	if _, err := b.startAtRelay(ctx); err != nil {
		return err
	}
	wiped, full := b.auditors[0], b.auditors[1:]
	if err := b.reportForks(ctx, 0); err != nil {
		return err
	}
	for _, n := range full {
		if err := n.process.Stop(); err != nil {
			return err
		}
	}
	if err := errors.Join(b.fillWindow(full), b.startNodes(ctx, full)); err != nil {
		return err
	}
	if err := b.reportForks(ctx, forkCount); err != nil {
		return err
	}
	wiped.process.Kill()
	if err := os.RemoveAll(filepath.Join(wiped.Dir, nodedir.DataDir)); err != nil {
		return err
	}
	start := time.Now()
	wiped.cores = b.cores.pinned[1]
	if err := errors.Join(b.serve(ctx, wiped), eventually(ctx, func() error { return b.servesForks(wiped, 2*forkCount) })); err != nil {
		return err
	}
	b.note("%d pieces of evidence served after %.1f s, beside %d heads", 2*forkCount, time.Since(start).Seconds(), b.window)
	time.Sleep(b.duration - time.Since(start))
	b.note("%.0f heads copied by %.0f s, ready %t", sum(b.auditors[:1], "public_heads_total"), time.Since(start).Seconds(), wiped.follows() == nil)
	return nil
}

// reportForks gives an auditor evidence, and waits until all serve it.
func (b *bench) reportForks(ctx context.Context, first int) error {
	c := newClient(b.auditors[0].addr)
	defer c.close()
	for i := first; i < first+forkCount; i++ {
		log, size := b.world.all()[i%len(b.world.all())], int64(logSize-i)
		honest, honestErr := b.world.logs.Open(log.Sign(size).Note)
		fork, forkErr := b.world.logs.Open(log.Fork(fmt.Sprint(i), size-1).Sign(size).Note)
		_, e := evidence.Judge(fork, honest, evidence.Link{})
		body, err := e.MarshalJSON()
		if err = errors.Join(honestErr, forkErr, err); err != nil {
			return err
		}
		if _, _, err := c.post("/v1/evidence", body); err != nil {
			return err
		}
	}
	for _, n := range b.auditors {
		if err := eventually(ctx, func() error { return b.servesForks(n, first+forkCount) }); err != nil {
			return err
		}
	}
	return nil
}

// servesForks wants verified evidence at so many sizes.
func (b *bench) servesForks(n *node, want int) error {
	sizes := map[int64]bool{}
	for page := (api.Forks{}); ; {
		after := page.Next
		page = api.Forks{}
		if err := n.getJSON("/v1/forks?after="+after, &page); err != nil {
			return err
		}
		for _, piece := range page.Forks {
			e, err := evidence.Parse(b.world.logs, piece)
			if err != nil {
				return err
			}
			sizes[e.Size()] = true
		}
		if page.Next == "" && len(sizes) != want {
			return fmt.Errorf("%s serves %d forks of %d", n.Name, len(sizes), want)
		} else if page.Next == "" {
			return nil
		}
	}
}

// fillWindow writes public heads straight into the stores of stopped auditors, without their hashes.
func (b *bench) fillWindow(auditors []*node) (err error) {
	const atOnce, signers = 1 << 16, 32
	var feeds []*feed.Feed
	for _, n := range auditors {
		store, openErr := kv.OpenDisk(filepath.Join(n.Dir, nodedir.StoreDir), slog.New(slog.DiscardHandler))
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, store.Close()) }()
		feeds = append(feeds, feed.New(host.Env{Store: store, Mux: new(peer.Mux)}, feed.Options{Auditor: true}))
	}
	var writing errgroup.Group
	for first := 0; first < b.window && err == nil; first += atOnce {
		additions := make([]feed.Addition, min(atOnce, b.window-first))
		var signing errgroup.Group
		for signer := range signers {
			signing.Go(func() (err error) {
				for i := signer; i < len(additions) && err == nil; i += signers {
					additions[i], err = b.world.published(first+i, b.window)
				}
				return err
			})
		}
		err = errors.Join(signing.Wait(), writing.Wait())
		slices.SortFunc(additions, func(x, y feed.Addition) int { return ledger.CompareKeys(x.Key, y.Key) })
		for _, f := range feeds {
			writing.Go(func() error { f.Append(additions); return nil })
		}
	}
	return errors.Join(err, writing.Wait())
}

// published returns the i-th of a window's heads, as an auditor stores it.
func (w *world) published(i, window int) (feed.Addition, error) {
	perLog := window/len(w.notes) + 1
	h, err := w.logs.Open(w.old(w.notes[i/perLog], int64(perLog-i%perLog)).Note)
	if err != nil {
		return feed.Addition{}, err
	}
	return feed.Addition{Entry: ledger.Public{Head: h, Time: w.epoch.Unix() - 7200}.Entry(), Marks: feed.Marks(ledger.Consistent)}, nil
}
