package intake

import (
	"fmt"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/knownbug"
	"keelstone.example/treepollen/internal/machine/must"
)

func TestAnsweredConnectionsMakeRoomForNewClients(t *testing.T) {
	const perSecond, length = 1650, 3 * time.Second
	bubble.Test(t, func(t *testing.T) {
		ln, began := newListener(&pipes{from: client}, usual.connections, nil, func() {}), time.Now()
		var behind time.Duration
		for due := began; due.Sub(began) < length; due = due.Add(time.Second / perSecond) {
			time.Sleep(time.Until(due))
			c := must.Get(ln.Accept())
			behind = time.Since(due)
			noteState(c, fasthttp.StateIdle)
			go func() { // The client has its answer, and leaves the connection open.
				_, _ = c.Read(make([]byte, 1))
				noteState(c, fasthttp.StateClosed)
			}()
		}
		ln.closeAll()
		ln.serving.Wait()
		var symptom error
		if behind > staleAfter/2 {
			symptom = fmt.Errorf("after %v, a new client waits %v behind connections that are idle", length, behind)
		}
		knownbug.Expect(t, "K258", symptom)
	})
}
