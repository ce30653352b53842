package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/strictjson"
	"keelstone.example/treepollen/internal/shared/api"
)

const (
	// maxAnswer bounds what a relay can make a client read.
	maxAnswer = 8 << 20
	// The verdicts on a backlog outlast one timeout on a slow link, so it starts anew with each progressBytes
	// of an answer. A relay that drags its answer out can still take no more than maxTimeouts.
	progressBytes = 8 << 10
	maxTimeouts   = 12
	// Buffers hide how far a request has come, so a long one gets its timeouts in advance, for as long as a relay reads.
	maxSendTimeouts = 3
)

// request makes one request to a node: a POST if there is a body. After an error the status is 0.
func (r Relays) request(ctx context.Context, node, path string, body []byte) (status int, data []byte, err error) {
	timeout := min(cmp.Or(r.Timeout, DefaultTimeout), math.MaxInt64/maxTimeouts)
	ctx, cancel := context.WithTimeout(ctx, maxTimeouts*timeout)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	sending := timeout * time.Duration(min(len(body)/progressBytes, maxSendTimeouts))
	stall := time.AfterFunc(sending+timeout, func() { giveUp(context.DeadlineExceeded) })
	defer stall.Stop()

	req, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimRight(node, "/")+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	if body == nil {
		req.Method = http.MethodGet
	} else {
		req.Header.Set("Content-Type", "text/plain; charset=utf-8")
	}
	req.Header.Set("User-Agent", "treepollen")
	maps.Copy(req.Header, r.Header)

	// A redirect could send our heads and our address straight to a log, and a cookie is a tag.
	direct := *cmp.Or(r.HTTP, http.DefaultClient)
	direct.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	direct.Jar = nil

	resp, err := direct.Do(req)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		err = failed.Err // the caller names the node
	}
	if err != nil {
		return 0, nil, fmt.Errorf("no answer: %w", err)
	}
	defer resp.Body.Close()
	if strings.HasPrefix(path, api.PollinatePath) {
		r.rests.note(node, resp)
	}
	stall.Reset(timeout) // The request may have used most of the first.
	var answer bytes.Buffer
	for rest := io.LimitReader(resp.Body, maxAnswer); ; stall.Reset(timeout) {
		if n, err := answer.ReadFrom(io.LimitReader(rest, progressBytes)); err != nil {
			return 0, nil, fmt.Errorf("the answer broke off: %w", err)
		} else if n < progressBytes {
			return resp.StatusCode, answer.Bytes(), nil
		}
	}
}

// post makes one hand-in.
func (r Relays) post(ctx context.Context, relay string, body []byte, query string) (*api.Answer, error) {
	if err := r.rests.await(ctx, relay, cmp.Or(r.Timeout, DefaultTimeout)); err != nil {
		return nil, err
	}
	status, data, err := r.request(ctx, relay, api.PollinatePath+query, body)
	if err != nil {
		return nil, err
	}
	var answer api.Answer
	hasResults := status == http.StatusOK || status == http.StatusUnprocessableEntity || status == http.StatusServiceUnavailable
	if hasResults && strictjson.Unmarshal(data, &answer) == nil && len(answer.Heads) > 0 {
		return &answer, nil
	}
	return nil, rejection(status, data)
}

func rejection(status int, data []byte) error {
	var said api.Error
	if strictjson.Unmarshal(data, &said) == nil && said.Error != "" {
		return fmt.Errorf("HTTP %d: %.200q", status, said.Error)
	}
	return fmt.Errorf("HTTP %d, and not the answer of a node", status)
}

func checkAnswer(answer *api.Answer, heads int) error {
	if len(answer.Heads) != heads {
		return fmt.Errorf("the relay gave %d results for %d heads", len(answer.Heads), heads)
	}
	for _, said := range answer.Heads {
		if said.Status != Durable && said.Status != Refused && said.Status != Retry {
			return fmt.Errorf("the relay gave the unknown status %.40q", said.Status)
		}
	}
	return nil
}
