package feed

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sync/semaphore"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/directory"
)

// Signer names an auditor by its key, so that a block under a former key is not taken for a forgery.
type Signer uint64

// SignerOf is the Signer of a public key.
func SignerOf(key ed25519.PublicKey) Signer { return Signer(binary.BigEndian.Uint64(key)) }

func (f *Feed) signer() Signer { return SignerOf(ed25519.PublicKey(f.env.Key[ed25519.SeedSize:])) }

func signersOf(d *directory.Directory) map[Signer]bool {
	signers := map[Signer]bool{}
	for _, node := range d.Authors() {
		for _, key := range node.Keys() {
			signers[SignerOf(key)] = true
		}
	}
	return signers
}

func authorOf(d *directory.Directory, signer Signer) (directory.Node, bool) {
	for _, node := range d.Authors() {
		if SignerOf(node.Key) == signer || node.OldKey != nil && SignerOf(node.OldKey) == signer {
			return node, true
		}
	}
	return directory.Node{}, false
}

// Block is a part of a stream. It may have no entries. It is signed and stored as it travels, so its layout is fixed.
type Block struct {
	_      struct{} `cbor:",toarray"`
	Stream Stream
	Number uint64
	// Serial is that of the author's directory. A node with an older one may have to skip entries.
	Serial uint64
	// Missing, in the Main lane, has the auditors that the author cannot reach.
	Missing []Signer
	// Entries is an encoded []Entry, and is decoded only under a good signature.
	Entries   []byte
	Signature []byte
}

// Message is what the author signs.
func (b Block) Message() []byte {
	b.Signature = nil
	return append([]byte("treepollen block 1\n"), peer.Encode(b)...)
}

// arrayEntry is an Entry in a block from a store of format 3.
type arrayEntry struct {
	_    struct{} `cbor:",toarray"`
	Key  Key
	Time int64
	Body []byte
}

func (b Block) entries() ([]Entry, error) {
	entries, err := peer.Decode[[]Entry](b.Entries)
	if err == nil {
		return entries, nil
	}
	stored, err := peer.Decode[[]arrayEntry](b.Entries)
	entries = make([]Entry, len(stored))
	for i, e := range stored {
		entries[i] = Entry{Key: e.Key, Time: e.Time, Body: e.Body}
	}
	return entries, err
}

// takeBlocks takes in a peer's blocks, and counts those that were new. A run of one stream makes
// one delivery, so a backlog costs few syncs.
func (f *Feed) takeBlocks(ctx context.Context, from string, encoded [][]byte) (fresh int, err error) {
	var runs [][]Block
	for _, data := range encoded {
		b, err := peer.Decode[Block](data)
		if err != nil || b.Stream.Lane >= lanes {
			return 0, f.cutOff(from, errors.Join(errors.New("a block is malformed"), err))
		}
		if last := len(runs) - 1; last >= 0 && runs[last][0].Stream == b.Stream && runs[last][0].Serial == b.Serial && runs[last][len(runs[last])-1].Number < b.Number {
			runs[last] = append(runs[last], b)
		} else {
			runs = append(runs, []Block{b})
		}
	}
	for _, run := range runs {
		taken, err := f.takeRun(ctx, from, run)
		if fresh += taken; err != nil {
			return fresh, err
		}
	}
	return fresh, nil
}

func (f *Feed) takeRun(ctx context.Context, from string, run []Block) (taken int, err error) {
	d, stream, serial := f.env.Directory.Get(), run[0].Stream, run[0].Serial
	author, listed := authorOf(d, stream.Signer)
	if run = slices.DeleteFunc(run, f.shelf.has); !listed || len(run) == 0 || !f.carries(stream.Lane) {
		return 0, nil
	}
	done, err := f.awaitTurn(ctx, run)
	if err != nil {
		return 0, err
	}
	defer done()
	delivery := Delivery{From: from, Author: author.Name, Lane: stream.Lane}
	run = slices.DeleteFunc(run, f.shelf.has)
	urgent := make([]bool, len(run))
	for i, b := range run {
		if !author.Signed(b.Message(), b.Signature) {
			return 0, f.cutOff(from, errors.New("a block's signature is wrong"))
		}
		entries, malformed := b.entries()
		urgent[i] = isUrgent(entries)
		delivery.Entries, err = append(delivery.Entries, entries...), errors.Join(err, malformed)
	}
	if len(delivery.Entries) > 0 {
		err = errors.Join(err, f.options.Sink(delivery))
	}
	if f.noteNewLogs(d, serial, delivery.Entries); err != nil && serial != d.Serial() {
		for _, e := range delivery.Entries {
			f.Skipped(d, e.Key)
		}
	}
	// The carrier is not to blame, nor is an author who had other keys for the logs. The stream goes on.
	if err != nil && serial == f.env.Directory.Get().Serial() && author.Name != f.env.Self {
		_ = f.cutOff(author.Name, err)
	}
	for i, b := range run {
		f.shelf.put(b, false, f.noteReport(b) || urgent[i])
	}
	if !f.options.Auditor {
		f.noteWrite()
	}
	return len(run), nil
}

// awaitTurn lets one run of an author and lane in at a time, so that two peers' copies cost one check.
func (f *Feed) awaitTurn(ctx context.Context, run []Block) (done func(), err error) {
	stream := run[0].Stream
	if stream.Lane == Unresolved && !f.options.Auditor {
		for _, b := range run {
			if err := f.carried.Wait(ctx, "", len(b.Entries)); err != nil {
				return nil, err
			}
		}
	}
	stored, _ := f.streamTurns.LoadOrStore(Stream{Signer: stream.Signer, Lane: stream.Lane}, semaphore.NewWeighted(1))
	turn, _ := stored.(*semaphore.Weighted)
	if err := turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if stream.Lane == Main {
		return func() { turn.Release(1) }, nil
	}
	if err := f.unresolvedTurn.Acquire(ctx, 1); err != nil {
		turn.Release(1)
		return nil, err
	}
	return func() { f.unresolvedTurn.Release(1); turn.Release(1) }, nil
}
