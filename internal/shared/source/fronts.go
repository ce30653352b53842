package source

import (
	"context"
	"errors"
	"sync"
	"time"
)

// FrontEnds is how many requests in a row it may take to reach a log's freshest front end.
const FrontEnds = 3

const maxDeniedPaths = 1024

// denials is what a log has lately answered with an error status.
type denials struct {
	mu sync.Mutex
	// inARow counts them for each path.
	inARow map[string]int64
}

// add reports whether to repeat the request: at its second, fourth, eighth denial.
func (d *denials) add(path string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.inARow == nil || len(d.inARow) > maxDeniedPaths {
		d.inARow = map[string]int64{}
	}
	d.inARow[path]++
	return d.inARow[path] > 1 && isPowerOfTwo(d.inARow[path])
}

func (d *denials) end(path string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.inARow, path)
}

func isDenied(err error) bool {
	_, denied := errors.AsType[statusError](err)
	return denied
}

// sendToAnyFront may repeat a denied request for hashes at once. Front ends that answer
// in turn could else give each poll to the fresh one, and its proof to the stale one.
func (s *server) sendToAnyFront(ctx context.Context, r request) (answer, error) {
	began := time.Now()
	a, err := s.sendInTurn(ctx, r)
	repeats := !r.isPoll && isDenied(err) && r.at.denials.add(r.path)
	for asked := 1; repeats && asked < FrontEnds && isDenied(err) && time.Since(began) < requestTimeout; asked++ {
		a, err = s.sendInTurn(ctx, r)
	}
	if err == nil {
		r.at.denials.end(r.path)
	}
	return a, err
}
