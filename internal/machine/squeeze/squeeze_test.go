package squeeze

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestOnlyAClientThatNamesGzipGetsIt(t *testing.T) {
	for field, want := range map[string]bool{
		"gzip": true, "br, GZIP , zstd": true, "gzip; q=0.5": true,
		"": false, "identity": false, "br": false, "gzip;q=0": false, "br, gzip; Q=0.000": false, "gzipped": false,
	} {
		if Wanted(make([]byte, shortest), field) != want || Wanted(make([]byte, shortest-1), field) {
			t.Errorf("%q: want %v, and never for a short answer", field, want)
		}
	}
}

func FuzzAnAnswerComesBackWhole(f *testing.F) {
	f.Add("gzip;q=", uint16(0))
	f.Add("first edition", uint16(9000))
	f.Add("other edition", uint16(9000))
	var memo Memo
	f.Fuzz(func(t *testing.T, text string, times uint16) {
		answer := []byte(strings.Repeat(text[:min(len(text), 64)], int(times)))
		Wanted(answer, text)
		if got := must.Get(io.ReadAll(must.Get(gzip.NewReader(bytes.NewReader(memo.Gzip(answer)))))); !bytes.Equal(got, answer) {
			t.Errorf("got %.40q", got)
		}
	})
}

// A client's timeout starts anew only with bytes that it has unpacked.
func TestAnAnswerCanBeUnpackedAsItArrives(t *testing.T) {
	noise := make([]byte, 64<<10)
	must.Get(rand.NewChaCha8([32]byte{}).Read(noise))
	link := bytes.NewReader(Gzip(base64.StdEncoding.AppendEncode(nil, noise)))
	unpacked, part := must.Get(gzip.NewReader(link)), make([]byte, 8<<10)
	for range 8 {
		before := link.Len()
		if must.Get(io.ReadFull(unpacked, part)); before-link.Len() > len(part) {
			t.Fatalf("%d bytes had to arrive for %d", before-link.Len(), len(part))
		}
	}
}
