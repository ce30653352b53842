package head_test

import (
	"slices"
	"strings"
	"testing"

	"keelstone.example/treepollen/head"
)

func split(body string) []string {
	var pieces []string
	for piece := range head.Split([]byte(body)) {
		pieces = append(pieces, string(piece))
	}
	return pieces
}

func TestSplit(t *testing.T) {
	// A log must not be able to shape its heads so that they cannot be handed in.
	tricky := string(signer.Sign(history.Tree(1), "— like a signature", origin, "2", history.Tree(2).Hash.String()))
	unsigned := good[:strings.Index(good, "\n\n")+1]
	for name, c := range map[string]struct {
		body string
		want []string
	}{
		"nothing":          {"\ufeff\n \r\n", nil},
		"back to back":     {good + good, []string{good, good}},
		"blank lines":      {"\n" + good + "\n \t\n\n" + good + "\n", []string{good, good}},
		"Windows files":    {strings.Repeat("\ufeff"+strings.ReplaceAll(good, "\n", "\r\n"), 2), []string{good, good}},
		"no last newline":  {good + good[:len(good)-1], []string{good, good}},
		"junk between":     {good + "junk\nmore junk\n" + good, []string{good, "junk\nmore junk\n", good}},
		"junk apart":       {"junk\n\n" + good + "junk", []string{"junk\n", good, "junk\n"}},
		"unsigned first":   {unsigned + "\n" + good, []string{unsigned, good}},
		"tricky extension": {tricky + good, []string{tricky, good}},
	} {
		if got := split(c.body); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestSplitOfCleanInputDoesNotAllocate(t *testing.T) {
	body, total := []byte(strings.Repeat(good, 4)), 0
	allocations := testing.AllocsPerRun(10, func() {
		for piece := range head.Split(body) {
			total += len(piece)
		}
	})
	if allocations > 0 || total == 0 {
		t.Errorf("%v allocations for %d bytes", allocations, total)
	}
}

func FuzzSplit(f *testing.F) {
	f.Add(good + "\r\n\ufeffjunk\n" + good)
	blank := strings.NewReplacer("\ufeff", "", "\r", "", "\n", "", " ", "", "\t", "")
	f.Fuzz(func(t *testing.T, body string) {
		pieces := split(body)
		if blank.Replace(strings.Join(pieces, "")) != blank.Replace(body) {
			t.Fatalf("text was lost in %q", pieces)
		}
		if after := split(body + "\n\n" + good); after[len(after)-1] != good {
			t.Fatalf("the head that follows was spoiled: %q", after)
		}
	})
}

func BenchmarkSplitFourHeads(b *testing.B) {
	body := []byte(strings.Repeat(good, 4))
	for b.Loop() {
		for piece := range head.Split(body) {
			_ = piece
		}
	}
}
