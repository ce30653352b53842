package entry_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/entry"
	"keelstone.example/treepollen/internal/feed"
)

var (
	private = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public  = private[ed25519.SeedSize:]
	signer  = headtest.NewSigner("example.com/log")
)

func TestAStampIsBoundToItsEntryAndHour(t *testing.T) {
	key := entry.HeadKey(signer.Head(head.Tree{N: 5}))
	stamp := entry.NewStamp("relay-1", private, key, 7)
	if !stamp.Verify(public, key) {
		t.Fatal("the stamp does not verify")
	}
	later := stamp
	later.Hour = 8
	if stamp.Verify(public, entry.HeadKey(signer.Head(head.Tree{N: 6}))) || later.Verify(public, key) {
		t.Error("a changed stamp verifies")
	}
}

func FuzzDecode(f *testing.F) {
	logs, h := headtest.Logs(signer), signer.Head(headtest.NewHistory(5).Tree(5), "an extension")
	key := entry.HeadKey(h)
	f.Add(entry.Stamped{Checkpoint: h.Bytes(), Stamp: entry.NewStamp("relay-1", private, key, 7)}.Encode())
	f.Add(entry.Stamped{Checkpoint: h.Bytes(), Link: &entry.Link{Size: 3, Proof: head.Proof{{1}, {2}}}}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		record := feed.Record{Entry: feed.Entry{Key: key, Body: body}}
		tree, read := entry.TreeOf(record)
		stamped, err := entry.Decode(body)
		if err != nil {
			return
		}
		if stamped.Stamp.Verify(public, key) && stamped.Stamp.Hour != 7 {
			t.Error("a made-up stamp verifies")
		}
		if again, err := entry.Decode(stamped.Encode()); err != nil || !bytes.Equal(again.Encode(), stamped.Encode()) {
			t.Errorf("the entry changes when it is encoded again: %v", err)
		}
		opened, ok := entry.OpenHead(logs, record)
		if ok && bytes.Equal(opened.Bytes(), stamped.Checkpoint) && (!read || tree != h.Tree()) {
			t.Errorf("the head's tree is read as %v", tree)
		}
	})
}
