package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/knownbug"
)

func TestAOneWayPathThroughFortyRelaysCarriesEvidenceInTenMinutes(t *testing.T) {
	if !long {
		t.Skip("set TREEPOLLEN_LONG=1 to run this")
	}
	const relays, auditors, onPath = 80, 4, 40
	simulate(t, relays, auditors, func(n *testNet) {
		n.start(n.all()...)
		n.awaitReady(30*time.Second, n.all()...)
		left, right := n.auditors[:auditors/2], n.auditors[auditors/2:]
		path := slices.Concat(left[:1], n.relays[:onPath], right[:1])
		var links [][2]string
		for i := range path[1:] {
			links = append(links, [2]string{path[i], path[i+1]})
		}
		n.connect([][]string{slices.Concat(left, n.relays[onPath:][:20]), slices.Concat(right, n.relays[onPath+20:])}, links...)
		key := n.publish(left[1], kindEvidence, "left")
		time.Sleep(10 * time.Minute)
		n.awaitKey(key, 0, path[:2]...)
		var symptom error
		if reached := slices.IndexFunc(path, func(name string) bool { return !n.feed(name).lists(key) }); reached >= 0 {
			symptom = fmt.Errorf("it has come %d of %d steps", reached-1, len(links))
		}
		knownbug.Allow(t, "K184", symptom)
	})
}
