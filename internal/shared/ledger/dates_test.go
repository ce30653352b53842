package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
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
		if count, first := r.ForkCount(signed(1, 1).LogID()); count != 1 {
			t.Fatalf("%d pieces are kept", count)
		} else if time.Since(first) > 2*time.Second {
			t.Errorf("on one relay's word, the fork was first seen at %v", first)
		}
	})
}

func TestOneRelayCannotBackdateTheEvidenceOfARemovedLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, piece := newRelay(t), fork(7, 1, 2)
		must.Do(r.env.Directory.Offer(r.cluster.Amend(func(spec *directory.Spec) { spec.Logs = nil }).Bytes()))
		piece.Time = 1
		must.Do(r.deliver("", feed.Main, piece))
		var symptom error
		if record, held := r.Feed.Get(piece.Key); !held {
			t.Fatal("the piece is not kept")
		} else if record.Time == piece.Time {
			symptom = errors.New("the piece has one relay's date")
		}
		knownbug.Expect(t, "K243", symptom)
	})
}

func TestAPieceTakesTheDateThatEnoughRelaysBearOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, now := hosttest.New(t, 7, 1, signer.Config()), time.Now().Unix()
		truth := now - 1000
		var asker *Ledger
		for i, date := range []int64{now, 1, 1, truth, truth, now, now} {
			r := &relay{cluster: cluster}
			cluster.Start(fmt.Sprint("relay-", i), func(env host.Env) func(context.Context) {
				r.Ledger = New(env, Options{})
				return r.saveAges
			})
			piece := fork(7, 1, 2)
			if i == 0 {
				asker, piece = r.Ledger, fork(7, 2, 1) // The others have it the other way round.
			}
			piece.Time = date
			must.Do(r.deliver("auditor-0", feed.Main, piece))
		}
		asker.askForDates(t.Context(), 0)
		if _, first := asker.ForkCount(signed(1, 1).LogID()); first.Unix() != truth {
			t.Errorf("first seen at %v", first)
		}
	})
}

func TestAnAnswerThatCannotBeEncodedIsAnError(t *testing.T) {
	answer := httptest.NewRecorder()
	WriteJSON(answer, http.StatusOK, math.NaN())
	if answer.Code != http.StatusInternalServerError || !json.Valid(answer.Body.Bytes()) {
		t.Errorf("got %d: %q", answer.Code, answer.Body)
	}
}
