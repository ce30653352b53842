package checkup

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowOrBusyRelayDoesNotPass(t *testing.T) {
	for _, c := range []struct {
		delay     time.Duration
		failEvery int
		want      Grade
	}{
		{20 * time.Millisecond, 1000, OK}, {200 * time.Millisecond, 1000, Note}, {20 * time.Millisecond, 30, Note},
		{800 * time.Millisecond, 1000, Fail}, {20 * time.Millisecond, 5, Fail}, {800 * time.Millisecond, 5, Fail},
	} {
		synctest.Test(t, func(t *testing.T) {
			count, began := 0, time.Now()
			p, err := measure(t.Context(), func(context.Context) error {
				time.Sleep(c.delay)
				count++
				if count%c.failEvery == 0 {
					return errors.New("answered 503")
				}
				return nil
			})
			if got, text := p.judge(); got != c.want || err != nil || time.Since(began) > timeForHandIns+c.delay {
				t.Errorf("%+v: after %v, %s: %s; %v", c, time.Since(began), got, text, err)
			}
		})
	}
}

func TestClientsAreJudgedByWhatTheyGetNow(t *testing.T) {
	page := func(quick, slow, retried int) []byte {
		return fmt.Appendf(nil, `
treepollen_intake_hand_ins_total{code="200"} %d
treepollen_intake_hand_ins_total{code="503"} %d
treepollen_phase_seconds_bucket{phase="hand_in",le="0.5"} %d
treepollen_phase_seconds_bucket{phase="hand_in",le="+Inf"} %d
`, quick+slow-retried, retried, quick, quick+slow)
	}
	for name, c := range map[string]struct {
		before, after []byte
		want          Grade
	}{
		"well, after a bad hour": {page(0, 9000, 9000), page(90, 9010, 9001), OK},
		"slow":                   {page(9000, 0, 0), page(9040, 60, 0), Fail},
		"turning clients away":   {page(9000, 0, 0), page(9100, 0, 21), Fail},
		"idle":                   {page(5, 5, 5), page(5, 5, 5), Note},
		"no relay":               {nil, []byte("the site"), Fail},
	} {
		synctest.Test(t, func(t *testing.T) {
			pages := [][]byte{c.before, c.after}
			got := Clients(t.Context(), func(context.Context, string, string, string, []byte, ...string) (page []byte, _ error) {
				page, pages = pages[0], pages[1:]
				return page, nil
			}, "http://relay.test")
			if got.Grade != c.want {
				t.Errorf("%s: %v", name, got)
			}
		})
	}
}
