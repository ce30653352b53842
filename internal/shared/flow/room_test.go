package flow

import (
	"fmt"
	"math"
	"testing"

	"keelstone.example/treepollen/internal/machine/knownbug"
)

const roomForAll = 200 << 10

// withLiars returns a hop with twenty more senders.
func withLiars() (h *Hop[int], liars []string) {
	h = newCarrier(8)
	h.options.Unsent = roomForAll
	for i := range 20 {
		liars = append(liars, fmt.Sprint("liar-", i))
		h.OpenFrom(liars[i])
	}
	h.Beat()
	return h, liars
}

func (h *Hop[Head]) bytesHeld() (bytes int) {
	for _, held := range h.heldFor {
		bytes += held.bytes
	}
	return bytes
}

func TestSendersThatTakeNoReceiptsShareOneRoomAndPushOutNoOthers(t *testing.T) {
	h, liars := withLiars()
	answer := func(from string, size int) {
		if err := h.Offered(from, []int{1}); err != nil {
			t.Fatal(err)
		}
		h.Take().Answer(make([]byte, size))
	}
	reading := map[string]bool{"a": true}
	h.options.Fits = func(name string, _ Way, _ int) bool { return reading[name] }
	for _, name := range liars {
		answer(name, 40<<10)
	}
	answer("a", 50<<10)
	answer("b", 1000)
	if _, down, _ := h.Beat(); len(down) != 1 || len(down[0].Results[0].Receipt) != 50<<10 {
		t.Error("a sender that reads has not got the largest receipt")
	}
	if held := h.bytesHeld(); held > roomForAll {
		t.Errorf("the hop holds %d bytes", held)
	}
	reading["b"] = true
	if _, down, _ := h.Beat(); len(down) != 1 || len(down[0].Results[0].Receipt) != 1000 {
		t.Error("a slow sender has lost a usual receipt")
	}
	h.options.Fits = alwaysFits
	ended := 0
	_, down, _ := h.Beat()
	for _, replies := range down {
		ended += len(replies.Results)
	}
	if ended != len(liars) || h.bytesHeld() != 0 {
		t.Errorf("%d offers have ended, and %d bytes are left", ended, h.bytesHeld())
	}
}

func TestTheHeadsOfAllSendersShareOneRoomWhileTheRoadStalls(t *testing.T) {
	h, liars := withLiars()
	for _, name := range liars {
		carry(t, h, name, 40<<10)
	}
	h.Beat()
	var symptom error
	if held := h.bytesHeld(); held > 2*roomForAll {
		symptom = fmt.Errorf("the hop holds %d bytes of heads", held)
	}
	h.Replied("next", Replies{Limit: math.MaxUint64})
	if h.Beat(); h.bytesHeld() != 0 {
		t.Errorf("%d bytes stay once the road moves", h.bytesHeld())
	}
	knownbug.Expect(t, "K198", symptom)
}
