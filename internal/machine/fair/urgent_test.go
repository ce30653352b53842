package fair

import "testing"

// Anyone can replay a public fork, and every copy is urgent.
func TestAFloodOfUrgentHeadsKeepsNoCrowdOut(t *testing.T) {
	const each = 750
	for _, flooders := range []int{1, 45, 320} {
		b := NewBound[int](32 << 20)
		for took := true; took; {
			took = false
			for sender := range flooders {
				took = b.Take(Place[int]{Urgent: true, Sender: sender}, each) || took
			}
		}
		for heads := range 30 {
			if !b.Take(Place[int]{Sender: flooders}, each) {
				t.Fatalf("behind %d flooders, a client finds room for %d heads", flooders, heads)
			}
		}
		for client := range 1000 {
			if !b.Take(Place[int]{Sender: -1 - client}, each) || !b.Take(Place[int]{Urgent: true, Sender: -1 - client}, each) {
				t.Fatalf("behind %d flooders, client %d finds no room", flooders, client)
			}
		}
	}
}
