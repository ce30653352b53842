package judge

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/shared/source"
)

func TestOnlyLastingFailureIsWithholding(t *testing.T) {
	const limit = 10 * time.Minute
	failure := errors.New("404")
	for what, c := range map[string]struct {
		err      error
		silence  time.Duration
		withheld bool
	}{
		"failures":                            {failure, 0, true},
		"timeouts":                            {context.DeadlineExceeded, 0, true},
		"answers":                             {nil, 0, false},
		"questions that were left to others":  {errNotAsked, time.Hour, false},
		"this auditor's own stops":            {context.Canceled, time.Hour, false},
		"a queue at a log that answers":       {source.ErrThrottled, limit / 2, false},
		"a queue at a log that answers never": {source.ErrThrottled, limit, true},
	} {
		var q question
		var withheld bool
		var took time.Duration
		for !withheld && took < 24*time.Hour {
			took += q.Pause
			q, withheld = q.after(c.err, q.Pause, c.silence, limit)
		}
		if withheld != c.withheld || withheld && (took < limit || took > limit*6/5) {
			t.Errorf("%s: withheld %v after %v", what, withheld, took)
		}
	}
}

func TestNoGapBetweenTwoFailuresIsWithholding(t *testing.T) {
	for _, gap := range []time.Duration{-3 * time.Hour, 3 * time.Hour} {
		var q question
		for range 4 {
			var withheld bool
			if q, withheld = q.after(errors.New("404"), gap, time.Hour, 10*time.Minute); withheld || q.Failed < 0 {
				t.Fatalf("with gaps of %v: %+v", gap, q)
			}
		}
	}
}

func TestAQuestionInAnotherFormStartsAnew(t *testing.T) {
	for _, value := range [][]byte{nil, make([]byte, 24), {0xff}} {
		if q := decodeQuestion(value); q != (question{}) || !q.isDue() {
			t.Errorf("%x gives %+v", value, q)
		}
	}
}

func TestTimeWithoutFailuresIsNoWithholding(t *testing.T) {
	const limit = 10 * time.Minute
	for _, before := range []error{nil, errNotAsked} {
		for _, failure := range []error{source.ErrThrottled, errors.New("500")} {
			var q question
			for range 100 {
				q, _ = q.after(before, q.Pause, time.Hour, limit)
			}
			q, withheld := q.after(failure, q.Pause, time.Hour, limit)
			var took time.Duration
			for !withheld {
				took += q.Pause
				q, withheld = q.after(failure, q.Pause, time.Hour, limit)
			}
			if took < limit-2*minRetry || took > limit*6/5 {
				t.Errorf("after %v, %v is withholding in %v", before, failure, took)
			}
		}
	}
}

func TestWaitingInLineLengthensNoPause(t *testing.T) {
	var q question
	for range 100 {
		if q, _ = q.after(source.ErrThrottled, q.Pause, 0, 10*time.Minute); q.Pause != minRetry {
			t.Fatalf("a question that never reached the log pauses for %v", q.Pause)
		}
	}
}
