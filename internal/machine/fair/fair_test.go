package fair

import (
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
)

func TestFloodersLeaveRoomForANewcomerAndAFork(t *testing.T) {
	const size, each = 1 << 20, 200
	for _, flooders := range []int{1, 12, 1000} {
		b := NewBound[int](size)
		for took := true; took; {
			took = false
			for sender := range flooders {
				took = b.Take(Place[int]{Sender: sender}, each) || took
			}
		}
		if !b.Take(Place[int]{Sender: -1}, each) {
			t.Errorf("%d flooders keep a newcomer out", flooders)
		}
		if !b.Take(Place[int]{Urgent: true}, 8<<10) {
			t.Errorf("%d flooders keep their own fork out", flooders)
		}
	}
}

// Twenty addresses with heads of every log fill a pool that no round empties, and clients keep coming.
func TestFloodersThatNeverLeaveKeepNoCrowdOut(t *testing.T) {
	const each = 750
	for _, together := range []int{1, 320} {
		b := NewBound[int](32 << 20)
		for first := 0; first < 320; first += together {
			for took := true; took; {
				took = false
				for sender := first; sender < first+together; sender++ {
					took = b.Take(Place[int]{Sender: sender}, each) || took
				}
			}
		}
		for client := range 1000 {
			for range 3 {
				if !b.Take(Place[int]{Sender: -1 - client}, each) {
					t.Fatalf("with %d flooding at a time, client %d finds no room", together, client)
				}
			}
		}
	}
}

func TestNobodyPassesTheBoundAndAllComesBack(t *testing.T) {
	b := NewBound[int](10_000)
	var taken []Place[int]
	for sender := range 1000 {
		if at := (Place[int]{Sender: sender, Urgent: sender%2 == 0}); b.Take(at, 100) {
			taken = append(taken, at)
		}
	}
	if b.Used() != 10_000 {
		t.Errorf("%d bytes are used of 10,000", b.Used())
	}
	for _, at := range taken {
		b.Give(at, 100)
	}
	if b.Used() != 0 || len(b.places) != 0 {
		t.Errorf("%d bytes and %d places are left", b.Used(), len(b.places))
	}
}

func TestALineServesForksThenLogsThenSendersInTurn(t *testing.T) {
	var l Line[string, string]
	a, b := head.LogID{1}, head.LogID{2}
	for _, value := range []string{"flood 1", "flood 2", "flood 3"} {
		l.Push(Place[string]{Log: a, Sender: "flooder"}, value)
	}
	l.Push(Place[string]{Log: a, Sender: "victim"}, "same log")
	l.Push(Place[string]{Log: b, Sender: "flooder"}, "other log")
	l.Push(Place[string]{Log: a, Sender: "flooder", Urgent: true}, "fork")
	var got []string
	for l.Len() > 0 {
		value, _ := l.Pop()
		got = append(got, value)
	}
	if want := []string{"fork", "flood 1", "other log", "same log", "flood 2", "flood 3"}; !slices.Equal(got, want) {
		t.Errorf("served %q", got)
	}
}

func TestALogWithoutRoomHoldsUpOnlyItsOwnHeads(t *testing.T) {
	var l Line[int, string]
	full := head.LogID{1}
	l.Push(Place[int]{Log: full}, "waits")
	l.Push(Place[int]{Log: head.LogID{2}}, "passes")
	hasRoom := func(log head.LogID) bool { return log != full }
	if value, _ := l.PopWhere(hasRoom); value != "passes" {
		t.Errorf("served %q", value)
	}
	if value, ok := l.PopWhere(hasRoom); ok || l.Len() != 1 {
		t.Errorf("served %q, and %d are left", value, l.Len())
	}
}
