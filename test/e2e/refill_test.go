package e2e

import (
	"flag"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/quickverify"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/feed"
	"keelstone.example/treepollen/internal/shared/home"
	"keelstone.example/treepollen/internal/shared/mirror"
	"keelstone.example/treepollen/test/harness"
)

var refillHeads = flag.Int64("heads", 5_000_000, "old heads at each auditor in BenchmarkRefill, of about 1.3 kB each")

// BenchmarkRefill gives one of three auditors, each of which is home to every head, a new disk while forks come in.
func BenchmarkRefill(b *testing.B) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 1_000_000_100})
	server := httptest.NewServer(log)
	defer server.Close()
	r := &refill{b: b, world: &world{log: log, Network: must.Get(localnet.Start(b.Context(), localnet.Config{
		Binary: must.Get(os.Executable()), Dir: b.TempDir(), Relays: 3, Auditors: 3,
		Logs: []head.LogConfig{{Origin: log.Origin(), Key: log.Key(), URL: server.URL + "/"}},
	}))}}
	defer r.Stop()
	earlier, _ := r.exposeAFork()
	checks := r.checksASecond()
	r.fillAuditors()
	r.awaitCalm()

	auditor := r.Auditors[0]
	wipe(auditor)
	before := r.othersCPU()
	b.ResetTimer()
	must.Do(auditor.Start())
	r.await(func() bool { return r.proves(auditor, earlier) })
	forks, worst := b.Elapsed(), r.exposeForksUntilReady(auditor)
	b.StopTimer()
	used := must.Get(procstat.Read(auditor.Pid()))
	for unit, value := range map[string]float64{
		"s-to-forks": forks.Seconds(), "s-worst-exposure": worst.Seconds(), "MiB": float64(used.Memory >> 20), "checks/s": checks,
		"heads/s": float64(*refillHeads) / b.Elapsed().Seconds(), "heads/core-s": float64(*refillHeads) / used.CPU.Seconds(),
		"cores-of-others": (r.othersCPU() - before).Seconds() / b.Elapsed().Seconds(),
	} {
		b.ReportMetric(value, unit)
	}
	if must.Do(auditor.Stop()); copiesAt(auditor) < *refillHeads {
		b.Errorf("the auditor was ready with %d heads", copiesAt(auditor))
	}
}

type refill struct {
	*world
	b *testing.B
}

func (r *refill) await(holds func() bool) {
	for began := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > harness.Patience {
			r.b.Fatal("an auditor has not proven a fork")
		}
	}
}

func (r *refill) proves(auditor *localnet.Node, h simlog.Head) bool {
	_, err := auditor.EvidenceAgainst(r.b.Context(), r.Directory.Logs(), r.open(h))
	return err == nil
}

func (r *refill) exposeAFork() (simlog.Head, time.Duration) {
	size := r.log.Size() - 1000*int64(r.newClient())
	fork, began := r.log.Fork(fmt.Sprint(size), size-5).Sign(size), time.Now()
	r.await(func() bool {
		for range 10 { // They make its crowd too.
			_, _ = r.As(r.newClient(), r.Relays[0]).Submit(r.b.Context(), [][]byte{fork.Note})
		}
		return !slices.ContainsFunc(r.Auditors, func(a *localnet.Node) bool { return !r.proves(a, fork) })
	})
	return fork, time.Since(began)
}

func (r *refill) exposeForksUntilReady(auditor *localnet.Node) (worst time.Duration) {
	for status := (api.Status{}); !status.Ready; {
		_, took := r.exposeAFork()
		status, worst = api.Status{}, max(worst, took)
		must.Do(auditor.Get(r.b.Context(), "/v1/status", &status))
		r.b.Logf("at %v: a fork took %v, and the status has %+v", r.b.Elapsed().Round(time.Second), took.Round(time.Millisecond), status.Refill)
	}
	return worst
}

func (r *refill) othersCPU() (sum time.Duration) {
	for _, node := range slices.Concat(r.Auditors[1:], r.Relays) {
		sum += must.Get(procstat.Read(node.Pid())).CPU
	}
	return sum
}

// awaitCalm lets the relays take their part of the heads first.
func (r *refill) awaitCalm() {
	const span = 3 * time.Second
	began := time.Now()
	for last := -span; r.othersCPU()-last > span/4; time.Sleep(span) {
		last = r.othersCPU()
	}
	r.b.Logf("the other nodes were busy for %v", time.Since(began).Round(time.Second))
}

func storeOf(node *localnet.Node) *kv.Disk {
	return must.Get(kv.OpenDisk(filepath.Join(node.Dir, nodedir.StoreDir), slog.New(slog.DiscardHandler)))
}

func copiesAt(node *localnet.Node) (count int64) {
	store := storeOf(node)
	defer store.Close()
	store.Scan(kv.Key(kv.SpaceHome), kv.End(kv.Key(kv.SpaceHome)), func(key, _ []byte) bool {
		if len(key) > feed.KeySize {
			count++
		}
		return true
	})
	return count
}

func (r *refill) provenHead(size int64) (head.Head, *mirror.Bridge) {
	h, tip := r.open(r.log.Sign(size)), r.log.Size()
	return h, &mirror.Bridge{From: h.Tree(), To: head.Tree{N: tip, Hash: r.log.Root(tip)}, Proof: r.log.Proof(size, tip)}
}

// checksASecond is how many signatures and proofs all cores verify in a second, which no refill can beat.
func (r *refill) checksASecond() float64 {
	const rounds = 30_000
	h, bridge := r.provenHead(123_456_789)
	logs, began := r.Directory.Logs().WithVerifier(quickverify.Ed25519), time.Now()
	var checking sync.WaitGroup
	for range runtime.NumCPU() {
		checking.Go(func() {
			for range rounds {
				must.Get(logs.Open(h.Bytes()))
				must.Do(bridge.Check())
			}
		})
	}
	checking.Wait()
	return float64(rounds*runtime.NumCPU()) / time.Since(began).Seconds()
}

// fillAuditors writes the heads into the stores of all auditors but the first, which stays down.
func (r *refill) fillAuditors() {
	for _, auditor := range r.Auditors {
		must.Do(auditor.Stop())
	}
	stores, log := []*kv.Disk{storeOf(r.Auditors[1]), storeOf(r.Auditors[2])}, r.open(r.log.Head()).LogID()
	var shards [256][]int64 // Filling one at a time spares compactions.
	for i := range *refillHeads {
		size := 1 + i*(r.log.Size()/2 / *refillHeads)
		shard := home.SpotOf(log, size) >> 56
		shards[shard] = append(shards[shard], size)
	}
	for _, sizes := range shards {
		var filling sync.WaitGroup
		for part := range slices.Chunk(sizes, 1+len(sizes)/runtime.NumCPU()) {
			filling.Go(func() { r.fill(stores, part) })
		}
		filling.Wait()
	}
	for i, store := range stores {
		must.Do(store.Close())
		must.Do(r.Auditors[1+i].Start())
	}
	for _, node := range slices.Concat(r.Auditors[1:], r.Relays) {
		must.Do(node.Ready(r.b.Context()))
	}
}

func (r *refill) fill(stores []*kv.Disk, sizes []int64) {
	batches := make([]kv.Batch, len(stores))
	for _, size := range sizes {
		h, bridge := r.provenHead(size)
		came := time.Now().Add(-time.Duration(size%(7*24*3600)) * time.Second)
		for i := range batches {
			home.Put(&batches[i], home.Judged{Head: h, Bridge: bridge}, came)
		}
	}
	for i, store := range stores {
		store.Write(&batches[i])
	}
}
