package intake

import (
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
	trees  map[head.LogID]head.Tree

	checkpoints       []byte // the body of GET /v1/pollen
	checkpointsMember []byte // "pollen":[...]
	sthsMember        []byte // "sths":[...]
	v1Member          []byte // "v1":[...]
}

func (d *desk) snapshot() *snapshot {
	s := d.pollen.Load()
	if pollen := d.backend.Pollen(); s == nil || s.pollen != pollen || time.Since(s.built) > snapshotLife {
		s = newSnapshot(pollen, time.Now())
		d.pollen.Store(s)
	}
	return s
}

func newSnapshot(pollen *Pollen, now time.Time) *snapshot {
	s := &snapshot{pollen: pollen, built: now, trees: make(map[head.LogID]head.Tree)}
	var grains []Grain
	if pollen != nil {
		grains = pollen.Grains
	}
	notes, sths := []string{}, []head.STH{}
	for _, grain := range grains {
		s.trees[grain.Head.LogID()] = grain.Head.Tree()
		s.checkpoints = append(s.checkpoints, grain.Note...)
		notes = append(notes, string(grain.Note))
		if sth, ok := grain.Head.STH(); ok {
			if signed, _ := grain.Head.Timestamp(); now.Sub(signed) < ctFreshness {
				sths = append(sths, sth)
			}
		}
	}
	s.checkpointsMember = appendJSON([]byte(`"pollen":`), notes)
	s.sthsMember = appendJSON([]byte(`"sths":`), sths)
	s.v1Member = appendJSON([]byte(`"v1":`), sths)
	return s
}
