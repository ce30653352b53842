package feed

import (
	"errors"

	"keelstone.example/treepollen/internal/peer"
)

// The limits of one message.
const (
	MaxKeys    = 4096
	MaxEntries = 256
	// maxBytes ends a reply early: entries are at most some tens of kilobytes.
	maxBytes = 1 << 20
)

// The feed's methods.
const (
	// Stream waits a few seconds for live entries after a cursor.
	Stream peer.Method[Cursor, Page] = "feed.stream/2"
	// List gives the keys after a cursor.
	List peer.Method[ListRequest, Page] = "feed.list/2"
	// Vitals gives the vital keys after a key, in key order.
	Vitals peer.Method[Key, Page] = "feed.vitals/2"
	// Fetch gives the entries of keys. More means that it stopped after the last one given.
	Fetch peer.Method[[]Key, Page] = "feed.fetch/2"
	// Show gives the node the caller's keys. The caller need not wait for a reply.
	Show peer.Method[Showing, struct{}] = "feed.show/2"
	// Holds says for each key whether the node has synced it.
	Holds peer.Method[[]Key, []bool] = "feed.holds/1"
	// Directory gives the node's signed directory.
	Directory peer.Method[struct{}, []byte] = "feed.directory/1"
)

// Keys travel as one string of bytes, since a node reads hundreds of them at each visit.
type Keys []Key

// MarshalBinary joins the keys.
func (k Keys) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(k)*KeySize)
	for i := range k {
		data = append(data, k[i][:]...)
	}
	return data, nil
}

// UnmarshalBinary is the inverse of MarshalBinary.
func (k *Keys) UnmarshalBinary(data []byte) error {
	if len(data)%KeySize != 0 {
		return errors.New("a list of keys has the wrong length")
	}
	*k = make(Keys, len(data)/KeySize)
	for i := range *k {
		(*k)[i] = Key(data[i*KeySize:])
	}
	return nil
}

// ListRequest asks for the keys after a cursor.
type ListRequest struct {
	_     struct{} `cbor:",toarray"`
	After Cursor
	// Whole makes a cursor that the node does not know start at the beginning,
	// and not MaxKeys from the end.
	Whole  bool
	Sketch *SketchRequest
}

// Showing is the keys between two cursors of the caller's feed, but for some that the node has listed.
type Showing struct {
	_     struct{} `cbor:",toarray"`
	After Cursor
	Keys  Keys
	Next  Cursor
}

// Page is a part of a feed.
type Page struct {
	_ struct{} `cbor:",toarray"`
	// Serial is that of the node's directory. A reader with an older one
	// updates it first, so that it never skips the heads of a new log.
	Serial  uint64
	Keys    Keys
	Entries []Entry
	Next    Cursor
	More    bool
	// Blank says, on a page of vital keys, that the node's disk has never caught up.
	Blank bool
	// Wanted, on a visitor's page of keys, asks to be shown the visitor's own after that cursor.
	Wanted *Cursor
	// Sketch stands for more keys, if the reader asked for one.
	Sketch *Sketch
	// Gapless says, on a page of the stream, that the feed has nothing else after the reader's cursor.
	Gapless bool
}
