package checkup

import (
	"errors"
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
			p, err := measure(func() error {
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
