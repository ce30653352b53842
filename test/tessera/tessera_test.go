package tessera

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	formats "github.com/transparency-dev/formats/note"
	"github.com/transparency-dev/tessera"
	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestCopiesOfALogAreProvenForks(t *testing.T) {
	t.Parallel()
	log := newLog(t)
	log.serve()
	log.grow(quickly(), 200)
	// The first copy leaves before the network begins, so auditors must read old tiles.
	forks := [][]byte{log.fork().grow(quickly(), 56)}
	log.grow(quickly(), 500)
	n := startNetwork(t, log.config)
	n.awaitSize(700)

	for _, count := range []int{50, 100, 400} {
		forks = append(forks, log.fork().grow(quickly(), count))
	}
	common := log.grow(quickly(), 100)
	n.awaitSize(800)
	for _, auditor := range n.Auditors {
		if status := n.status(auditor); status.Forks != 0 || status.PollError != "" {
			t.Fatalf("%s finds fault with the honest log: %+v", auditor.Name, status)
		}
	}

	for _, fork := range forks {
		n.handIn(fork)
	}
	for range 50 {
		n.handIn(common)
	}
	for _, fork := range forks[:3] {
		n.awaitProof(fork)
	}
	// The largest can be proven only once the public tree has passed it.
	for _, auditor := range n.Auditors {
		await(t, auditor.Name+" holds the largest fork", func() bool { return n.status(auditor).Unresolved == 1 })
	}
	log.grow(quickly(), 500)
	n.awaitProof(forks[3])
}

// expectCosignature checks a cosignature with code that shares nothing with the product.
func expectCosignature(n *network, checkpoint []byte, auditor *localnet.Node) {
	n.t.Helper()
	opened, err := note.Open(checkpoint, note.VerifierList(must.Get(formats.NewVerifierForCosignatureV1(n.vkey(auditor)))))
	if err != nil {
		n.t.Fatalf("no cosignature of %s: %v\n%s", auditor.Name, err, checkpoint)
	}
	if signed := must.Get(formats.CoSigV1Timestamp(opened.Sigs[0])); time.Since(signed).Abs() > time.Hour {
		n.t.Errorf("the cosignature is dated %v", signed)
	}
}

func TestAuditorsWitnessALogWithDefaultSettings(t *testing.T) {
	t.Parallel()
	log := newLog(t)
	log.serve()
	n := startNetwork(t, log.config)
	// The log starts empty, and cannot even publish that without its witnesses.
	checkpoint := log.grow(n.witnessed(tessera.NewAppendOptions(), n.Auditors...), 300)
	for _, auditor := range n.Auditors {
		expectCosignature(n, checkpoint, auditor)
	}
	n.awaitSize(300)
}

func TestWitnessRefusesACopyAlsoOnAnEmptyDisk(t *testing.T) {
	for name, polled := range map[string]bool{"a polled log": true, "a log that only calls": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := newLog(t)
			if polled {
				log.serve()
			}
			n := startNetwork(t, log.config)
			witness := n.Auditors[0]
			options := func() *tessera.AppendOptions { return n.witnessed(quickly(), witness) }
			refuse := func(copied *folder, count int) {
				t.Helper()
				checkpoint, status := copied.growRefused(options(), count)
				if status != http.StatusUnprocessableEntity {
					t.Fatalf("the witness answered the copy with %d", status)
				}
				n.awaitProof(checkpoint)
			}

			expectCosignature(n, log.grow(options(), 200), witness)
			first, second := log.fork(), log.fork()
			expectCosignature(n, log.grow(options(), 100), witness)
			refuse(first, 100)

			witness.Kill()
			must.Do(os.RemoveAll(filepath.Join(witness.Dir, "data")))
			must.Do(witness.Start())
			refuse(second, 200)
			expectCosignature(n, log.grow(options(), 300), witness)
			n.awaitSize(600)
		})
	}
}
