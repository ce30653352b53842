package fair

const (
	// One part in urgentShare of a Bound is only for urgent heads, and one in lightShare for
	// places that hold little.
	urgentShare, lightShare = 8, 4
	// A place may hold one part in placeShare of the free room, or one in lightPlaces of the
	// light reserve. An urgent one may hold more.
	placeShare, urgentPlaceShare, lightPlaces = 4, 2, 1024
)

// Bound limits the bytes that a hop holds. A place may grow only while it is small beside the
// room that is free, so flooders share theirs evenly and nobody is pushed out. They stop short of
// a reserve, in which a crowd of newcomers finds room however long the flooders' heads stay.
type Bound[S comparable] struct {
	size, used int
	places     map[Place[S]]int
}

// NewBound returns a Bound of that many bytes.
func NewBound[S comparable](bytes int) *Bound[S] {
	return &Bound[S]{size: bytes, places: map[Place[S]]int{}}
}

// Take charges bytes to a place, and reports whether they fit.
func (b *Bound[S]) Take(at Place[S], bytes int) bool {
	free := b.size - b.used
	heavy := free - b.size/urgentShare - b.size/lightShare // For urgent heads too, since anyone can replay a fork.
	share := urgentPlaceShare
	if !at.Urgent {
		free, share = free-b.size/urgentShare, placeShare
	}
	if held := b.places[at]; share*held+bytes > heavy && lightPlaces*held+bytes > free {
		return false
	}
	b.places[at] += bytes
	b.used += bytes
	return true
}

// Give undoes a Take.
func (b *Bound[S]) Give(at Place[S], bytes int) {
	b.used -= bytes
	if b.places[at] -= bytes; b.places[at] == 0 {
		delete(b.places, at)
	}
}

// Used is the number of bytes taken.
func (b *Bound[S]) Used() int { return b.used }
