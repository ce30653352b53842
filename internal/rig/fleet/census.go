package fleet

import (
	"hash/maphash"
	"log/slog"
	"path/filepath"
	"time"

	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/home"
)

// A Census is what the stores of one machine's honest nodes show of the copies of old heads.
type Census struct {
	// Heads counts those that some node had by a given time.
	Heads int `json:"heads"`
	// Auditors and Relays are the fewest that ran at the end, and had one of those heads.
	Auditors int `json:"auditors"`
	Relays   int `json:"relays"`
	// Moved counts the copies that auditors have got since the last edition, of heads from before it.
	// EvenShare is how many of those heads one auditor would have, if all had the same.
	Moved     int     `json:"moved"`
	EvenShare float64 `json:"even_share"`
}

// TakeCensus reads the stores, which needs the nodes to have stopped.
func (f *Fleet) TakeCensus(by time.Time) (*Census, error) {
	seed, copies, due := maphash.MakeSeed(), map[directory.Role]map[uint64]int{directory.Auditor: {}, directory.Relay: {}}, map[uint64]bool{}
	earlier, gained := map[uint64]bool{}, map[uint64]int{}
	for _, n := range f.nodes {
		if !n.ranToTheEnd || n.Malicious != nil {
			continue
		}
		had := map[uint64]bool{}
		if f.countsMoves(n) {
			if err := eachCopy(n.backupDir(), seed, func(id uint64, _ time.Time) { had[id], earlier[id] = true, true }); err != nil {
				return nil, err
			}
		}
		err := eachCopy(n.dataDir(), seed, func(id uint64, came time.Time) {
			if copies[n.Role][id]++; came.Before(by) {
				due[id] = true
			}
			if f.countsMoves(n) && !had[id] {
				gained[id]++
			}
		})
		if err != nil {
			return nil, err
		}
	}
	last := f.config.Plan.LastEdition().Directory
	c := &Census{Heads: len(due), Auditors: len(last.Auditors()), Relays: len(last.Relays())}
	for id := range due {
		c.Auditors, c.Relays = min(c.Auditors, copies[directory.Auditor][id]), min(c.Relays, copies[directory.Relay][id])
	}
	for id := range earlier {
		c.Moved += gained[id]
	}
	c.EvenShare = float64(home.Copies*len(earlier)) / float64(len(last.Auditors()))
	return c, nil
}

func (f *Fleet) countsMoves(n *node) bool {
	return f.config.Plan.Scenario.Expect.MovedShares > 0 && n.Role == directory.Auditor
}

// eachCopy visits each head in a data folder once.
func eachCopy(data string, seed maphash.Seed, visit func(id uint64, came time.Time)) error {
	if !exists(data) {
		return nil
	}
	store, err := kv.OpenDisk(filepath.Join(data, "store"), slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	seen := map[uint64]bool{} // A relay may have a head in several segments.
	for key, came := range home.Stored(store) {
		if id := maphash.Bytes(seed, key[:]); !seen[id] {
			seen[id] = true
			visit(id, time.Unix(came, 0))
		}
	}
	return store.Close()
}
