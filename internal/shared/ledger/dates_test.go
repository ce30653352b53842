package ledger

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/feed"
)

func TestEvidenceOfAnyDateCanBeShown(t *testing.T) {
	for _, date := range []int64{math.MinInt64, time.Date(-1, 1, 1, 0, 0, 0, 0, time.UTC).Unix()} {
		for _, isStored := range []bool{false, true} {
			bubble.Test(t, func(t *testing.T) {
				r, piece := newRelay(t), fork(7, 1, 2)
				piece.Time = date
				if isStored {
					r.Feed.Append([]feed.Addition{{Entry: piece}})
					r.restart()
				} else {
					must.Do(r.deliver("", feed.Main, piece))
				}
				count, first := r.ForkCount(signed(1, 1).LogID())
				if _, err := json.Marshal(first); err != nil || count != 1 {
					t.Errorf("dated %d, already stored: %v: %d pieces, and %v", date, isStored, count, err)
				}
			})
		}
	}
}

func TestOneRelayCannotBackdateEvidenceAtANodeThatCatchesUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, piece := newRelay(t), fork(7, 1, 2)
		piece.Time = time.Now().AddDate(-10, 0, 0).Unix()
		must.Do(r.deliver("", feed.Main, piece))
		var symptom error
		if count, first := r.ForkCount(signed(1, 1).LogID()); count != 1 {
			t.Fatalf("%d pieces are kept", count)
		} else if first.Unix() == piece.Time {
			symptom = fmt.Errorf("on one relay's word, the fork was first seen at %v", first)
		}
		knownbug.Expect(t, "K243", symptom)
	})
}

func TestAnAnswerThatCannotBeEncodedIsAnError(t *testing.T) {
	answer := httptest.NewRecorder()
	WriteJSON(answer, http.StatusOK, math.NaN())
	if answer.Code != http.StatusInternalServerError || !json.Valid(answer.Body.Bytes()) {
		t.Errorf("got %d: %q", answer.Code, answer.Body)
	}
}
