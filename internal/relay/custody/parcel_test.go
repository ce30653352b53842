package custody

import (
	"bytes"
	"math/bits"
	"slices"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
)

func sampleContents(heads int) []byte {
	var l load
	signer := headtest.NewSigner(origin)
	for size := range int64(heads) {
		l.add(signer.Head(head.Tree{N: size + 1}))
	}
	return l.encode(1)
}

func TestExactlyTheThresholdOpensAParcel(t *testing.T) {
	const slots = 8
	contents := sampleContents(2)
	for threshold := 1; threshold <= 3; threshold++ {
		p, shares := sealParcel(hosttest.Key(first), threshold, slots, contents)
		for subset := range uint(1 << slots) {
			var given []Share
			for slot, share := range shares {
				wrong := share
				wrong[5]++
				given = append(given, wrong)
				if subset>>slot&1 == 1 {
					given = append(given, share, share)
				}
			}
			got, err := p.openWithShares(given)
			if want := bits.OnesCount(subset) >= threshold; (err == nil) != want || want && !bytes.Equal(got, contents) {
				t.Fatalf("threshold %d, shares %08b: err = %v", threshold, subset, err)
			}
		}
	}
}

func TestOnlyTheOwnerOpensAParcelWithoutShares(t *testing.T) {
	contents := sampleContents(1)
	p, _ := sealParcel(hosttest.Key(first), 2, 6, contents)
	if got, err := p.openAsOwner(hosttest.Key(first)); err != nil || !bytes.Equal(got, contents) {
		t.Errorf("the owner cannot open its parcel: %v", err)
	}
	if _, err := p.openAsOwner(hosttest.Key("relay-1")); err == nil {
		t.Error("another relay opened the parcel")
	}
	if again, _ := sealParcel(hosttest.Key(first), 2, 6, contents); bytes.Contains(again.raw, p.raw[p.boxAt():][:16]) {
		t.Error("two parcels have the same key")
	}
	for i := range p.boxAt() + 1 {
		changed := slices.Clone(p.raw)
		changed[i]++
		if q, err := parseParcel(changed); err == nil {
			if _, err := q.openAsOwner(hosttest.Key(first)); err == nil || q.name == p.name {
				t.Errorf("a change in byte %d went unnoticed", i)
			}
		}
	}
}

func TestPaddingHidesSmallCounts(t *testing.T) {
	for heads := range 9 {
		contents := sampleContents(heads)
		if got := len(slices.Collect(entries(contents))); got != heads || len(contents) != minContents {
			t.Errorf("%d heads came back as %d, in %d bytes", heads, got, len(contents))
		}
	}
}

func FuzzParcel(f *testing.F) {
	key := hosttest.Key(first)
	contents := sampleContents(2)
	p, shares := sealParcel(key, 1, 2, contents)
	f.Add(p.raw, shares[1][:])
	escrowed, _ := sealParcel(key, 2, 2, contents, pairing("a"), pairing("b"))
	f.Add(escrowed.raw, shares[0][:])
	f.Add(p.raw[:hashesAt], []byte{255})
	f.Fuzz(func(t *testing.T, raw, shareBytes []byte) {
		p, err := parseParcel(raw)
		if err != nil {
			return
		}
		share, _ := p.escrowed(pairing("a"))
		copy(share[:], shareBytes)
		if got, err := p.openWithShares([]Share{share, share}); err == nil && !bytes.Equal(got, contents) {
			t.Fatal("a parcel that nobody sealed was opened with shares")
		}
		if got, err := p.openAsOwner(key); err == nil && !bytes.Equal(got, contents) {
			t.Fatal("a parcel that nobody sealed was opened by the owner")
		}
	})
}

// FuzzContents plays a lying owner, who can seal anything.
func FuzzContents(f *testing.F) {
	d := hosttest.New(f, 3, 1, headtest.NewSigner(origin).Config()).Directory()
	f.Add(sampleContents(2)[:400])
	f.Fuzz(func(t *testing.T, data []byte) {
		contents := make([]byte, padded(len(data)))
		copy(contents, data)
		opened, _ := verifyContents(d, contents)
		heads := opened.heads
		for _, h := range heads {
			if h.Size() < 1 || h.Size() > 2 {
				t.Fatalf("a head of size %d was never signed", h.Size())
			}
		}
	})
}

func TestPaddingHidesAFewHeadsAndWastesLittleOnMany(t *testing.T) {
	sizes := map[int]bool{}
	for size := range maxContents + 1 {
		got := padded(size)
		sizes[got] = true
		if got < size || padded(got) != got || size <= manyHeads && got&(got-1) != 0 || size > manyHeads && got > size*5/4 {
			t.Fatalf("%d bytes are padded to %d", size, got)
		}
	}
	if len(sizes) != 20 {
		t.Errorf("there are %d sizes", len(sizes))
	}
}
