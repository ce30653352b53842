package intake

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/vouched"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/api"
)

// A boundBackend has an almanac of some heads.
type boundBackend struct {
	*fakeBackend
	bound []head.Head
	slow  bool
	// verified has the sizes of the verified heads that it was asked for.
	verified []int64
}

func (b *boundBackend) RecallsAtOnce() bool { return !b.slow }

func (b *boundBackend) Recall(queries []almanac.Query) {
	for i := range queries {
		if h := queries[i].Head; !h.IsZero() {
			b.verified = append(b.verified, h.Size())
		}
		for _, bound := range b.bound {
			if h, same := b.Logs().Reopen(queries[i].Raw, vouched.For(bound.Bytes())); same {
				queries[i].Head, queries[i].Entry = h, new(almanac.Entry)
			}
		}
	}
}

func startWithAlmanac(t *testing.T, slow bool, notes ...[]byte) *testRelay {
	return startRelay(t, func(c *Config) {
		paged := &boundBackend{fakeBackend: c.Backend.(*fakeBackend), slow: slow}
		for _, note := range notes {
			paged.bound = append(paged.bound, must.Get(paged.Logs().Open(note)))
		}
		c.Backend = paged
	})
}

func TestManyPublicHeadsNeedNoCheckAndNoRoad(t *testing.T) {
	var notes [][]byte
	for size := range int64(3*recallHeads + 1) {
		notes = append(notes, note(size+1))
	}
	r := startWithAlmanac(t, false, notes[1:]...)
	r.settle(notes[0])
	r.full.Store(true)
	if r.post(api.PollinatePath+"?pollen=1", notes...).want(t, 200, repeat(api.Durable, len(notes))...); r.verified() > 0 {
		t.Errorf("%d had their signatures checked", r.verified())
	}
	r.full.Store(false)
	r.handIn(append(slices.Clone(notes), forged(50), note(999))...).want(t, 422, append(repeat(api.Durable, len(notes)), api.BadSignature, api.Durable)...)
	if r.verified() != 2 {
		t.Errorf("%d had their signatures checked, want the two that are not public", r.verified())
	}

	r = startWithAlmanac(t, true, notes...)
	if r.handIn(notes...).want(t, 200, repeat(api.Durable, len(notes))...); r.verified() != len(notes) {
		t.Error("the queue's worker has waited for a slow disk")
	}
}

func TestAQuickAlmanacIsAskedForSettledHeadsWithoutAProof(t *testing.T) {
	for _, c := range []struct {
		slow, pollen bool
		want         []int64
	}{{pollen: true, want: []int64{10}}, {slow: true, pollen: true}, {}} {
		b := &boundBackend{fakeBackend: newFakeBackend(), slow: c.slow}
		notes := [][]byte{note(10), note(20), note(30), note(40)}
		b.settle(notes...)
		b.setPollen(note(30))
		grain := &b.Pollen().Grains[0]
		grain.Proofs = Proofs{}
		grain.Proofs.Add(noteLog.Tree(20), noteLog.Proof(20, 30))
		x := exchangeOf(client(1), slices.Concat(notes...))
		if startDesk(t, b).pollinate(t.Context(), x, wishes{pollen: c.pollen}); x.status != 200 || !slices.Equal(b.verified, c.want) {
			t.Errorf("%+v: status %d, and the almanac was asked for %v", c, x.status, b.verified)
		}
	}
}

func TestACTHeadInJSONIsFoundInTheAlmanac(t *testing.T) {
	var notes [][]byte
	var sths []string
	for size := range int64(2 * turnHeads) { // About half have the signature that is not canonical.
		signed := ctLog.Sign(size + 1)
		notes, sths = append(notes, signed.Note), append(sths, string(must.Get(json.Marshal(ctLog.STH(signed)))))
	}
	r := startWithAlmanac(t, false, notes...)
	for _, some := range [][]string{sths, sths[:2]} {
		if r.post(honeybeePath, ctBody("sths", some...)).want(t, 200, repeat(api.Durable, len(some))...); r.verified() > 0 {
			t.Errorf("%d had their signatures checked", r.verified())
		}
	}
	otherLog := must.Get(json.Marshal(ctLog2.STH(ctLog2.Head())))
	_, otherID, _ := bytes.Cut(otherLog, []byte(`"log_id":`))
	_, ownID, _ := strings.Cut(sths[0], `"log_id":`)
	const idLength = 46
	for _, change := range [][2]string{{`"tree_size":1`, `"tree_size":2`}, {`"timestamp":`, `"timestamp":1`}, {ownID[:idLength], string(otherID[:idLength])}} {
		r.post(honeybeePath, ctBody("sths", strings.Replace(sths[0], change[0], change[1], 1))).want(t, 200, api.BadSignature)
	}
}

func FuzzAPlainListIsWhatPackageJSONReads(f *testing.F) {
	sth, logs := named(ctLog), logsOf(ctLog)
	for _, body := range []string{`{"sths":[%s]}`, " {\n\"v1\" : [ %[1]s , %[1]s ] } ", `{"sths":[%s,]}`, `{"sths":[%s]}}`, `{"sths":[%s],"v1":[]}`, `{"sths":[%[1]s%[1]s]}`} {
		f.Add(fmt.Appendf(nil, body, sth))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		plain, other := exchangeOf(client(1), body), exchangeOf(client(1), append([]byte("\uFEFF"), body...)) // That is never plain.
		got, ok := plain.decodePlainSTHs(logs)
		if want, err := other.decodeSTHs(logs); ok && (err != nil || got != want || !reflect.DeepEqual(plain.items, other.items)) {
			t.Errorf("got %+v, want %+v, %v", plain.items, other.items, err)
		}
	})
}
