package intake

import (
	"cmp"
	"sync/atomic"
	"time"

	"keelstone.example/treepollen/head"
)

const (
	// ctFreshness is how long CT gossip lets a head be handed out. An older one
	// is rare enough to identify whoever holds it.
	ctFreshness = 14 * 24 * time.Hour
	// snapshotLife lets heads stop being fresh while the pollen stays the same.
	snapshotLife = time.Minute
)

// A snapshot is one Pollen, encoded once for all who ask.
type snapshot struct {
	pollen *Pollen
	built  time.Time
	ctLogs map[string]head.LogID // by log_id

	checkpoints       []byte // the body of GET /v1/pollen
	checkpointMembers []byte // ,"pollen":[...],"forked":[...]
	sthsMember        []byte // ,"sths":[...]
	v1Member          []byte // ,"v1":[...]
}

var (
	noPollen    snapshot // for a client that asks for none
	emptyPollen Pollen
)

func (d *desk) snapshot() *snapshot {
	return cached(&d.pollen, cmp.Or(d.backend.Pollen(), &emptyPollen))
}

func (d *desk) fullSnapshot() *snapshot {
	return cached(&d.fullPollen, cmp.Or(d.backend.Pollen(), &emptyPollen).Full())
}

func cached(last *atomic.Pointer[snapshot], pollen *Pollen) *snapshot {
	s := last.Load()
	if s == nil || s.pollen != pollen || time.Since(s.built) > snapshotLife {
		s = newSnapshot(pollen, time.Now())
		last.Store(s)
	}
	return s
}

func newSnapshot(pollen *Pollen, now time.Time) *snapshot {
	s := &snapshot{pollen: pollen, built: now, ctLogs: map[string]head.LogID{}}
	notes, sths := []string{}, []head.STH{}
	for _, grain := range pollen.Grains {
		s.checkpoints = append(s.checkpoints, head.InSeries(grain.Note)...)
		notes = append(notes, string(grain.Note))
		if sth, ok := grain.Head.STH(); ok {
			s.ctLogs[string(sth.LogID)] = grain.Head.LogID()
			if signed, _ := grain.Head.Timestamp(); now.Sub(signed) < ctFreshness {
				sths = append(sths, sth)
			}
		}
	}
	if s.checkpointMembers = appendJSON([]byte(`,"pollen":`), notes); len(pollen.Forked) > 0 {
		s.checkpointMembers = appendJSON(append(s.checkpointMembers, `,"forked":`...), pollen.Forked)
	}
	s.sthsMember = appendJSON([]byte(`,"sths":`), sths)
	s.v1Member = appendJSON([]byte(`,"v1":`), sths)
	return s
}
