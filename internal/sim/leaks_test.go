package sim_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/api"
	"keelstone.example/treepollen/internal/directory"
	"keelstone.example/treepollen/internal/sim"
	"keelstone.example/treepollen/internal/simlog"
)

func TestTagsInSignaturesNeverLeaveTheRelay(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.StaticCT} {
		// Without auditors, the relay's only other copy is the one that it polled.
		for _, auditors := range []int{3, 0} {
			t.Run(fmt.Sprint(kind, " with ", auditors, " auditors up"), func(t *testing.T) {
				simulate(t, func(t *testing.T) { tagInSignatures(t, kind, auditors) })
			})
		}
	}
}

func tagInSignatures(t *testing.T, kind simlog.API, auditorsUp int) {
	log := simlog.New(simlog.Config{Origin: "example.com/log", API: kind, Size: 1e6})
	w := newWorld(t, 4, 3, directory.Timing{}, sim.Log{Log: log})
	var tagged atomic.Pointer[[][]byte]
	w.Net.Tap = func(from, to, method string, request []byte) {
		if marks := tagged.Load(); marks != nil && containsAny(request, *marks) {
			t.Errorf("%s sent a tag to %s in %s", from, to, method)
		}
	}
	w.startBusy()
	for _, name := range w.auditors[auditorsUp:] {
		w.Crash(name)
	}
	base := log.Grow(5)
	time.Sleep(3 * time.Second)
	inBytes, inLine := log.Tag(simlog.TagSignature, base, 1), log.Tag(simlog.TagSignatureLine, base, 1)
	lastSignature := func(note []byte) []byte { return note[bytes.LastIndexByte(note, ' '):] }
	marks := [][]byte{lastSignature(w.Open(inBytes.Note).Bytes()), lastSignature(inLine.Note)}
	tagged.Store(&marks)
	for _, tag := range []simlog.Head{inBytes, inLine} {
		if got := w.give(w.relays[0], tag); got != api.Durable {
			t.Errorf("a copy of the current head was answered %q", got)
		}
	}
	time.Sleep(20 * time.Second)
	for _, name := range w.all {
		if w.diskHas(name, marks...) {
			t.Errorf("%s stores a tag", name)
		}
	}
}

func TestARelayAsksTheLogTheSameWithAndWithoutTags(t *testing.T) {
	for _, kind := range []simlog.API{simlog.Tiles, simlog.RFC6962} {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				requests := func(tags int) (asked []string) {
					time.Sleep(time.Until(time.Now().Truncate(time.Hour).Add(time.Hour)))
					start, log := time.Now(), taggingLog(kind)
					w := watching(t, 4, log)
					for _, by := range []simlog.TagKind{simlog.TagSize, simlog.TagBackdated, simlog.TagTimestamp} {
						g := newTagger(w, log, by)
						if by != simlog.TagTimestamp {
							g.base = log.HeadAt(time.Now().Add(map[simlog.TagKind]time.Duration{simlog.TagBackdated: -time.Hour}[by]))
						}
						w.giveAll("relay-0", g.many(tags))
					}
					time.Sleep(time.Until(start.Add(81 * time.Second)))
					w.Close()
					for _, r := range log.Requests() {
						if r.Requester == "relay-0" {
							asked = append(asked, fmt.Sprint(r.Time.Sub(start), r.URI))
						}
					}
					slices.Sort(asked)
					return asked
				}
				without, with := requests(0), requests(50)
				if !slices.Equal(without, with) || (len(with) == 0) != (kind == simlog.RFC6962) {
					t.Errorf("without tags the relay asked\n%q\nand with them\n%q", without, with)
				}
			})
		})
	}
}
