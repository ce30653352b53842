package intake

import (
	"bytes"
	"cmp"
	"sync"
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

	checkpoints  func() []byte // the body of GET /v1/pollen, which few ask for
	notes        [][]byte      // of each grain, as JSON strings
	forkedMember []byte        // ,"forked":[...] and the members of api.News
	sthsMember   []byte        // ,"sths":[...]
	v1Member     []byte        // ,"v1":[...]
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
		s = newSnapshot(pollen, cmp.Or(s, &noPollen), time.Now())
		last.Store(s)
	}
	return s
}

// newSnapshot takes from the last what has not changed, which is all grains but a few.
func newSnapshot(pollen *Pollen, last *snapshot, now time.Time) *snapshot {
	s := &snapshot{pollen: pollen, built: now, notes: make([][]byte, len(pollen.Grains))}
	s.checkpoints = sync.OnceValue(func() (body []byte) {
		for _, grain := range pollen.Grains {
			body = append(body, head.InSeries(grain.Note)...)
		}
		return body
	})
	sths := []head.STH{}
	for i, grain := range pollen.Grains {
		if i < len(last.notes) && bytes.Equal(last.pollen.Grains[i].Note, grain.Note) {
			s.notes[i] = last.notes[i]
		} else {
			s.notes[i] = appendJSON(nil, string(grain.Note))
		}
		if sth, ok := grain.Head.STH(); ok {
			if signed, _ := grain.Head.Timestamp(); now.Sub(signed) < ctFreshness {
				sths = append(sths, sth)
			}
		}
	}
	if len(pollen.Forked) > 0 {
		s.forkedMember = appendJSON([]byte(`,"forked":`), pollen.Forked)
	}
	if news := appendJSON(nil, pollen.News.News); len(news) > len("{}") {
		s.forkedMember = append(append(s.forkedMember, ','), news[1:len(news)-1]...)
	}
	s.sthsMember = appendJSON([]byte(`,"sths":`), sths)
	s.v1Member = appendJSON([]byte(`,"v1":`), sths)
	return s
}

// appendMembers adds the members "pollen" and "forked", and the news, to an answer.
func (s *snapshot) appendMembers(b []byte, wanted func(common head.Head) bool) []byte {
	if s.pollen == nil {
		return b
	}
	b, count := append(b, `,"pollen":[`...), 0
	for i, note := range s.notes {
		if wanted(s.pollen.Grains[i].Head) {
			b, count = append(appendComma(b, count), note...), count+1
		}
	}
	b = append(append(b, ']'), s.forkedMember...)
	if isStale := s.pollen.News.IsStale; isStale != nil && isStale() {
		b = append(b, `,"partial":true`...)
	}
	return b
}
