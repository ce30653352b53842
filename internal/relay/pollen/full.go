package pollen

import (
	"bytes"
	"cmp"
	"context"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/witness"
	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/relay/intake"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/entry"
	"keelstone.example/treepollen/internal/shared/feed"
)

// A client with its own choice of auditors needs the lines of all. Among many auditors those
// make a pollen of their own, which is renewed seldom. It is gathered whether or not anybody
// wants it, or auditors would learn at which relay such a client has just been.
const (
	// pausePerAuditor keeps a relay's rate of calls the same in a network of any size.
	pausePerAuditor = 5 * time.Second
	fullPatience    = 5 * time.Second
	// maxFullLines keeps an answer within a megabyte, and maxFullAuditors a note within what clients read.
	maxFullLines, maxFullAuditors = 4096, 256
)

type fullPollen struct {
	gathered atomic.Pointer[fullGrains]
	shown    atomic.Pointer[func() *intake.Pollen]
	// Most relays never meet such a client. Until one has, the lines wait unverified.
	everWanted atomic.Bool
	// shown is made of these two.
	grains *fullGrains
	usual  *intake.Pollen
}

type fullGrains struct {
	under  *directory.Directory
	grains func() map[head.LogID]intake.Grain
}

func (f *fullPollen) get() *intake.Pollen {
	f.everWanted.Store(true)
	if shown := f.shown.Load(); shown != nil {
		return (*shown)()
	}
	return nil
}

func (g *Gatherer) gatherFull(ctx context.Context) {
	phase := time.Duration(crc32.ChecksumIEEE([]byte(g.env.Self))) * time.Millisecond
	for {
		pause := pausePerAuditor * time.Duration(max(len(g.env.Directory.Get().Auditors()), fewAuditors))
		if !clock.Sleep(ctx, pause-(time.Duration(time.Now().UnixNano())+phase)%pause) {
			return
		}
		d := g.env.Directory.Get()
		if auditors := len(d.Auditors()); auditors <= fewAuditors || auditors > maxFullAuditors {
			continue
		}
		var chosen []candidate
		for _, lines := range g.askAll(ctx, d) {
			if c, ok := g.fullest(d, lines); ok {
				chosen = append(chosen, c)
			}
		}
		full := &fullGrains{d, sync.OnceValue(func() map[head.LogID]intake.Grain { return verified(d, chosen) })}
		if g.full.everWanted.Load() {
			full.grains()
		}
		g.full.gathered.Store(full)
	}
}

// logsThatFit draws as many logs as have room for all their lines, so that each gets its turn.
func logsThatFit(d *directory.Directory) (ids []head.LogID) {
	logs := d.Logs().All()
	for _, i := range rand.Perm(len(logs))[:min(len(logs), maxFullLines/len(d.Auditors()))] {
		ids = append(ids, logs[i].ID())
	}
	return ids
}

// askAll returns each auditor's latest lines, by log, head and auditor.
func (g *Gatherer) askAll(ctx context.Context, d *directory.Directory) map[head.LogID]map[feed.Key]map[string][]byte {
	ctx, cancel := context.WithTimeout(peer.Brief(ctx), fullPatience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	wanted := witness.Wanted{Logs: logsThatFit(d)}
	all := map[head.LogID]map[feed.Key]map[string][]byte{}
	for _, auditor := range d.Auditors() {
		asking.Go(func() {
			batch, _ := witness.Cosignatures.Call(ctx, g.env.Net, auditor.Name, wanted) // One that fails has no line.
			lines := g.forPollen(auditor.Name, batch)
			mu.Lock()
			defer mu.Unlock()
			taken := map[head.LogID]int{}
			for _, c := range slices.Backward(lines) {
				log := entry.LogOf(c.Key)
				if !slices.Contains(wanted.Logs, log) || len(c.Line) > maxLineSize || taken[log] == keptPerLog {
					continue
				}
				if taken[log]++; all[log] == nil {
					all[log] = map[feed.Key]map[string][]byte{}
				}
				if all[log][c.Key] == nil {
					all[log][c.Key] = map[string][]byte{}
				}
				all[log][c.Key][auditor.Name] = c.Line
				g.OnCosignature(auditor, c.Key, c.Line)
			}
		})
	}
	asking.Wait()
	return all
}

// candidate is a head with its unverified lines, by auditor.
type candidate struct {
	head  head.Head
	lines map[string][]byte
}

// fullest picks the largest of the settled heads that most auditors have cosigned.
func (g *Gatherer) fullest(d *directory.Directory, lines map[feed.Key]map[string][]byte) (candidate, bool) {
	best := slices.SortedFunc(maps.Keys(lines), func(a, b feed.Key) int {
		return cmp.Or(len(lines[b])-len(lines[a]), bytes.Compare(b[:], a[:]))
	})
	for _, key := range best {
		if h, ok := g.public.Common(key); ok {
			return candidate{h, lines[key]}, len(lines[key]) >= d.Quorum()
		}
	}
	return candidate{}, false
}

func verified(d *directory.Directory, chosen []candidate) map[head.LogID]intake.Grain {
	quorum, _ := d.Cosigners() // There are auditors.
	grains := map[head.LogID]intake.Grain{}
	for _, c := range chosen {
		note := slices.Clone(c.head.Bytes())
		for _, auditor := range slices.Sorted(maps.Keys(c.lines)) {
			if name, valid := quorum.Verify(c.head, c.lines[auditor]); valid && name == auditor {
				note = append(note, c.lines[auditor]...)
			}
		}
		grains[c.head.LogID()] = intake.Grain{Head: c.head, Note: note}
	}
	return grains
}

// showFull puts the full grains in the place of the usual ones.
func (g *Gatherer) showFull() {
	f, gathered, usual := &g.full, g.full.gathered.Load(), g.Pollen()
	if gathered == f.grains && usual == f.usual {
		return
	}
	if f.grains, f.usual = gathered, usual; gathered == nil || gathered.under != g.directory {
		f.shown.Store(nil)
		return
	}
	shown := sync.OnceValue(func() *intake.Pollen {
		full := &intake.Pollen{Forked: usual.Forked, News: usual.News, Grains: slices.Clone(usual.Grains), IsFull: true}
		for i, grain := range full.Grains {
			if fuller, ok := gathered.grains()[grain.Head.LogID()]; ok {
				full.Grains[i] = fuller
			}
		}
		return full
	})
	f.shown.Store(&shown)
}
