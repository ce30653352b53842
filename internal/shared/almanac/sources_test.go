package almanac

import (
	"context"
	"crypto/sha256"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/peer"
)

// dawdling answers for two relays. The liar does so just in time.
type dawdling struct {
	page, lie []byte
}

func (d dawdling) Call(_ context.Context, to, _ string, _ []byte) ([]byte, error) {
	if to != "liar" {
		return peer.Encode(d.page), nil
	}
	time.Sleep(TimeFor(len(d.page)) - time.Millisecond)
	return peer.Encode(d.lie), nil
}

func TestARelayThatDawdlesDelaysOnlyOnePage(t *testing.T) {
	data := make([]byte, 340_000)
	page := Page{Digest: sha256.Sum256(data), Bytes: int32(len(data))}
	for name, lie := range map[string][]byte{"it has none": nil, "it gives the page": data} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				f, began := &Fetcher{Net: dawdling{data, lie}, ShunTime: time.Minute}, time.Now()
				for range 100 {
					if _, err := f.Fetch(t.Context(), page, []string{"liar", "honest"}); err != nil {
						t.Fatal(err)
					}
				}
				if took := time.Since(began); took > TimeFor(len(data)) {
					t.Errorf("100 pages take %v", took)
				}
				if got, _ := f.Fetch(t.Context(), page, []string{"liar"}); len(got) != len(lie) {
					t.Error("a slow relay is not asked, though there is no other")
				}
			})
		})
	}
}
