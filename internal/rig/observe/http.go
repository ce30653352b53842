package observe

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const (
	requestTimeout = 5 * time.Second
	maxAnswer      = 64 << 20
)

var errRefused = errors.New("the node refused the request")

type listed struct{ Checkpoint, Verdict string }

// page is any of the lists that a node serves.
type page struct {
	Heads   []listed
	Forks   []json.RawMessage
	Next    string
	Partial bool // some home did not answer
	Root    []byte
}

func (w *watcher) get(ctx context.Context, path string, query url.Values) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(w.node.URL, "/")+path, nil)
	if err != nil {
		return nil, err
	}
	if query.Has("size") {
		w.lookUps.Add(1)
	} else {
		w.polls.Add(1)
	}
	request.URL.RawQuery = query.Encode()
	response, err := w.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	switch response.StatusCode {
	case http.StatusOK:
		return body, err
	case http.StatusBadRequest:
		return nil, errRefused
	}
	return nil, fmt.Errorf("%s: %s", path, response.Status)
}

// pages visits a list from cursor until it ends or visit returns false, and returns the last cursor
// that the node gave. A refused cursor is forgotten: the node may have lost its disk.
func (w *watcher) pages(ctx context.Context, path string, query url.Values, cursor string, visit func(page) bool) (string, error) {
	for {
		if cursor != "" {
			query.Set("after", cursor)
		}
		body, err := w.get(ctx, path, query)
		if errors.Is(err, errRefused) {
			return "", err
		}
		var p page
		if err = errors.Join(err, json.Unmarshal(body, &p)); err != nil {
			return cursor, err
		}
		if goOn := visit(p); !goOn || p.Next == "" || p.Next == cursor {
			return cmp.Or(p.Next, cursor), nil
		}
		cursor = p.Next
	}
}
