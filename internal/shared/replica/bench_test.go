package replica

import (
	"crypto/ed25519"
	"flag"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/machine/quickverify"
	"keelstone.example/treepollen/internal/shared/placement"
)

var (
	benchRecords = flag.Int("records", 200_000, "how many records BenchmarkRefill copies")
	benchSigned  = flag.Bool("signed", false, "check an Ed25519 signature for each record")
)

// benchShards is what one of twelve auditors holds.
const benchShards = 64

type realDisk struct {
	*kv.Disk
	mark Mark
}

func (d *realDisk) Scan(lo []byte, visit func(key, value []byte) bool) {
	d.Disk.Scan(kv.Key('x', lo), []byte{'y'}, func(key, value []byte) bool { return visit(key[1:], value) })
}

func (d *realDisk) ScanListings(lo []byte, visit func(key, value []byte) bool) {
	d.Disk.Scan(kv.Key('y', lo), []byte{'z'}, func(key, value []byte) bool { return visit(key[1:], value) })
}

func (d *realDisk) Get(key []byte) ([]byte, bool) { return d.Disk.Get(kv.Key('x', key)) }
func (d *realDisk) Delete([][]byte)               { panic("a holder deletes nothing") }
func (d *realDisk) Mark() Mark                    { return d.mark }
func (d *realDisk) SetMark(m Mark)                { d.mark = m }

func (d *realDisk) Write(records, listings []Record) {
	var b kv.Batch
	for _, r := range records {
		b.Set(kv.Key('x', r.Key), r.Value)
	}
	for _, l := range listings {
		b.Set(kv.Key('y', l.Key), l.Value)
	}
	d.WriteSync(&b)
}

type signedRules struct {
	factRules
	check func() bool
}

func (s *signedRules) Verify(Record) error {
	if *benchSigned && !s.check() {
		return errForged
	}
	return nil
}

// writeRecords writes the same records each time, in order, but for every skip-th.
func writeRecords(d *realDisk, skip int) {
	random := rand.NewChaCha8([32]byte{})
	var page []Record
	for i := range *benchRecords {
		r := Record{make([]byte, 56), make([]byte, 300)}
		must.Get(random.Read(r.Key))
		must.Get(random.Read(r.Value))
		r.Value[1] = ^r.Value[0]
		if copy(r.Key, kv.Uint(i*(benchShards<<56 / *benchRecords))); skip == 0 || i%skip != 0 {
			page = append(page, r)
		}
		if len(page) == 3000 {
			d.Write(page, nil)
			page = nil
		}
	}
	d.Write(page, nil)
}

// refill pulls from all sources at once, as a node would, and counts the bytes on the wire.
func refill(r *Replica, sources []*Replica) int64 {
	var mu sync.Mutex
	var wire atomic.Int64
	pull := func(source *Replica) {
		mu.Lock()
		defer mu.Unlock()
		p := r.Pull(source.config.Self)
		for request, more := p.Next(); more; request, more = p.Next() {
			mu.Unlock()
			asked := peer.Encode(request)
			answered := peer.Encode(must.Get(source.Answer(r.config.Self, must.Get(peer.Decode[Request](asked)))))
			wire.Add(int64(len(asked) + len(answered)))
			reply := must.Get(peer.Decode[Reply](answered))
			records := verify(r, reply.Records)
			mu.Lock()
			must.Do(p.Take(reply, records))
		}
	}
	for done := false; !done; done = !slices.Contains(r.mark.Complete[:benchShards], false) {
		var pulls sync.WaitGroup
		for _, source := range sources {
			pulls.Go(func() { pull(source) })
		}
		pulls.Wait()
	}
	return wire.Load()
}

// BenchmarkRefill sets a refill beside the plain writing of its records. Give it -benchtime 1x -v.
func BenchmarkRefill(b *testing.B) {
	edition := Edition{Serial: 1, Holders: &placement.Table{}, Auditors: map[string]bool{"a1": true, "a2": true, "a3": true}}
	for shard := range benchShards {
		edition.Holders[shard].Present = []string{"a1", "a2", "a3"}
	}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	verify, signature := quickverify.Ed25519(ed25519.PublicKey(key[ed25519.SeedSize:])), ed25519.Sign(key, key)
	start := func(name string, fill func(*realDisk)) *Replica {
		disk := &realDisk{Disk: must.Get(kv.OpenDisk(b.TempDir(), slog.New(slog.DiscardHandler), kv.WithLargeCache(true)))}
		b.Cleanup(func() { disk.Close() })
		fill(disk)
		return New(Config{Self: name, Rules: &signedRules{check: func() bool { return verify(key, signature) }}, Disk: disk, Life: 1}, edition)
	}
	timed := func(what string, work func() int64) {
		began := time.Now()
		wire := work()
		b.Logf("%-20s %12v %12d bytes", what, time.Since(began).Round(time.Microsecond), wire)
	}
	whole := func(d *realDisk) { timed("plain writing", func() int64 { writeRecords(d, 0); return 0 }) }
	for b.Loop() {
		sources := []*Replica{start("a2", whole), start("a3", whole)}
		for _, source := range sources {
			request, _ := source.Pull("a1").Next()
			timed("digests at a start", func() int64 { return int64(len(peer.Encode(must.Get(source.Answer("a1", request))))) })
		}
		empty := start("a1", func(*realDisk) {})
		timed("new disk", func() int64 { return refill(empty, sources) })
		timed("steady state", func() int64 { return refill(empty, sources) })
		backup := start("a1", func(d *realDisk) { writeRecords(d, 100) })
		timed("backup that lacks 1%", func() int64 { return refill(backup, sources) })
	}
}
