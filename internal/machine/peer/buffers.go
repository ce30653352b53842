package peer

import (
	"bytes"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// Buffers are reused from leastLent bytes to a little over mostLent, which the largest parcel fits.
const leastLent, mostLent = 512, 260 << 10

// bufferSizes are an eighth apart, like the allocator's own, so that bounds on messages still bound memory.
var bufferSizes = func() []int {
	sizes := []int{leastLent}
	for size := leastLent; size < mostLent; sizes = append(sizes, size) {
		size += size / 8
	}
	return sizes
}()

var freeBuffers = make([]sync.Pool, len(bufferSizes))

// A loan is a buffer that has a message for a moment. Receipts and parcels would else be a fifth of a busy relay's garbage.
type loan struct {
	bytes []byte
	from  *sync.Pool
}

// borrow returns size bytes of any value. The loan may be nil, and need not be ended.
func borrow(size int) ([]byte, *loan) {
	if size < leastLent || size > mostLent {
		return make([]byte, size), nil
	}
	class, _ := slices.BinarySearch(bufferSizes, size)
	l, ok := freeBuffers[class].Get().(*loan)
	if !ok {
		l = &loan{make([]byte, bufferSizes[class]), &freeBuffers[class]}
	}
	return l.bytes[:size:size], l
}

// end lets another message overwrite the bytes.
func (l *loan) end() {
	if l != nil {
		l.from.Put(l)
	}
}

var drafts = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// encodeOnLoan is Encode into borrowed bytes.
func encodeOnLoan(message any) ([]byte, *loan) {
	draft, _ := drafts.Get().(*bytes.Buffer)
	if err := cbor.MarshalToBuffer(message, draft); err != nil {
		panic(err)
	}
	encoded, l := borrow(draft.Len())
	if copy(encoded, draft.Bytes()) <= mostLent {
		draft.Reset()
		drafts.Put(draft)
	}
	return encoded, l
}
