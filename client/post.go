package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"

	"keelstone.example/treepollen/internal/api"
)

// maxAnswer bounds what a relay can make a client read.
const maxAnswer = 8 << 20

// post makes one hand-in.
func (r Relays) post(ctx context.Context, relay string, body []byte, wantPollen bool) (*api.Answer, error) {
	timeout := cmp.Or(r.Timeout, DefaultTimeout)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	address := strings.TrimRight(relay, "/") + api.PollinatePath
	if wantPollen {
		address += "?pollen=1"
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "text/plain; charset=utf-8")
	req.Header.Set("User-Agent", "treepollen")
	maps.Copy(req.Header, r.Header)

	// A redirect could send our heads and our address straight to a log, and a cookie is a tag.
	direct := *cmp.Or(r.HTTP, http.DefaultClient)
	direct.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	direct.Jar = nil

	resp, err := direct.Do(req)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		err = failed.Err // the caller names the relay
	}
	if err != nil {
		return nil, fmt.Errorf("no answer: %w", err)
	}
	defer resp.Body.Close()
	return readAnswer(resp.StatusCode, resp.Body)
}

func readAnswer(status int, body io.Reader) (*api.Answer, error) {
	data, err := io.ReadAll(io.LimitReader(body, maxAnswer))
	if err != nil {
		return nil, fmt.Errorf("the answer broke off: %w", err)
	}
	var answer api.Answer
	hasResults := status == http.StatusOK || status == http.StatusUnprocessableEntity || status == http.StatusServiceUnavailable
	if hasResults && json.Unmarshal(data, &answer) == nil && len(answer.Heads) > 0 {
		return &answer, nil
	}
	var rejection api.Error
	if json.Unmarshal(data, &rejection) == nil && rejection.Error != "" {
		return nil, fmt.Errorf("HTTP %d: %.200q", status, rejection.Error)
	}
	return nil, fmt.Errorf("HTTP %d, and not a relay's answer", status)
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
