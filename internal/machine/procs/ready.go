package procs

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// WaitReady waits until the node at url answers /readyz with 200. It gives up
// as soon as the process ends.
func (p *Process) WaitReady(ctx context.Context, url string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-p.done:
			cancel(fmt.Errorf("its process ended (%v)", p.cmd.ProcessState))
		case <-ctx.Done():
		}
	}()
	return WaitReady(ctx, url)
}

// WaitReady waits until the node at url answers /readyz with 200.
func WaitReady(ctx context.Context, url string) error {
	client := &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+"/readyz", nil)
	if err != nil {
		return err
	}
	last := "no answer"
	for pause := 10 * time.Millisecond; ; pause = min(pause*5/4, 500*time.Millisecond) {
		response, err := client.Do(request)
		if err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
			last = "status " + strconv.Itoa(response.StatusCode)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%s): %w", url, last, context.Cause(ctx))
		case <-time.After(pause):
		}
	}
}
