package load

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
)

func TestARequestKeepsItsConnectionAfterItsClientLeaves(t *testing.T) {
	answer := make(chan struct{})
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		<-answer
		if r.URL.Path == "/first" {
			w.WriteHeader(http.StatusTeapot)
		}
	}))
	defer relay.Close()
	release := sync.OnceFunc(func() { close(answer) })
	defer release()
	p := newPool(relay.URL, 1)
	defer p.close()
	var r response
	get := func(path string, wait time.Duration) error {
		return p.do([]byte("GET "+path+" HTTP/1.1\r\nHost: relay\r\n\r\n"), false, wait, &r)
	}

	if err := get("/first", 300*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the first request ended with %v", err)
	}
	if err := get("/second", time.Minute); !neverSent(err) {
		t.Fatalf("while the relay owed an answer, the second request ended with %v", err)
	}
	release()
	if err := p.turns.Acquire(t.Context(), 1); err != nil || len(p.idle) != 1 {
		t.Fatalf("after the late answer, %d connections are idle (%v)", len(p.idle), err)
	}
	p.turns.Release(1)
	if err := get("/third", time.Minute); err != nil || r.status != http.StatusOK {
		t.Errorf("the third request got %d, %v", r.status, err)
	}
}

func TestAClosedPortIsKnownNotToHaveBeenSentTheRequest(t *testing.T) {
	// A connection's own end holds a port at which nothing listens.
	relay := httptest.NewServer(nil)
	defer relay.Close()
	holder := must.Get(dialAny(relay.Listener.Addr().String(), time.Time{}))
	defer holder.Close()
	err := newPool("http://"+holder.LocalAddr().String(), 1).do([]byte("x"), true, time.Minute, new(response))
	if !neverSent(err) || !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("the request ended with %v", err)
	}
}
