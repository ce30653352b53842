package entry

import (
	"bytes"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
)

func FuzzFromLastBlankLine(f *testing.F) {
	for _, text := range []string{"", "\n", "a\nb\n", "a\n\nb\n", "a\n\n\n\nb\n\nc\n", "\n\n", "a\n\n\n"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if got, want := fromLastBlankLine(text), text[bytes.LastIndex(text, []byte("\n\n"))+1:]; !bytes.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}

func BenchmarkSignersOf(b *testing.B) {
	checkpoint := headtest.NewSigner("example.com/log").Sign(head.Tree{N: 1e9})
	for b.Loop() {
		SignersOf(checkpoint)
	}
}
