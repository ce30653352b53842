package source

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/squeeze"
)

const goodAnswer = "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\ngood"

// scripted has no sockets. Its first connection gives these answers in turn and then ends, and the later ones answer well.
func scripted(answers ...string) (p *plainPool, dials *int) {
	dials = new(int)
	return &plainPool{dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		script := []string{goodAnswer}
		if *dials++; *dials == 1 {
			script = answers
		}
		go func() {
			defer far.Close()
			requests := bufio.NewReader(far)
			for _, answer := range script {
				if _, err := http.ReadRequest(requests); err != nil {
					return
				}
				_, _ = io.WriteString(far, answer)
			}
		}()
		return near, nil
	}}, dials
}

func readOver(ctx context.Context, p *plainPool, limit int64) (string, error) {
	response, err := p.RoundTrip(must.Get(http.NewRequestWithContext(ctx, http.MethodGet, "http://log.test/tile", nil)))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, limit))
	return string(text), err
}

func TestAConnectionIsUsedAgainOnlyAfterAWholeAnswer(t *testing.T) {
	const failure = "an error"
	for name, c := range map[string]struct {
		answers []string
		first   string
		dials   int
	}{
		"a length":         {[]string{goodAnswer, goodAnswer}, "good", 1},
		"chunks":           {[]string{"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n1\r\nb\r\n0\r\n\r\n", goodAnswer}, "ab", 1},
		"early hints":      {[]string{"HTTP/1.1 103 Early Hints\r\n\r\n" + goodAnswer, goodAnswer}, "good", 1},
		"no body":          {[]string{"HTTP/1.1 304 Not Modified\r\n\r\n", goodAnswer}, "", 1},
		"no length":        {[]string{"HTTP/1.0 200 OK\r\n\r\nold"}, "old", 2},
		"closed when idle": {[]string{goodAnswer}, "good", 2},
		"408 when idle":    {[]string{goodAnswer, "HTTP/1.1 408 Request Timeout\r\nConnection: close\r\n\r\n"}, "good", 2},
		"an answer more":   {[]string{goodAnswer + "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nbad", goodAnswer}, "good", 2},
		"a long body":      {[]string{"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n12345678", "9"}, "12345678", 2},
		"a short body":     {[]string{"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\ngood"}, failure, 2},
		"a long header":    {[]string{"HTTP/1.1 200 OK\r\nX: " + strings.Repeat("x", maxHeaderBytes) + "\r\n\r\n"}, failure, 2},
		"endless hints":    {[]string{strings.Repeat("HTTP/1.1 103 Early Hints\r\n\r\n", maxHeaderBytes) + goodAnswer}, failure, 2},
		"no answer":        {nil, failure, 2},
	} {
		bubble.Test(t, func(t *testing.T) {
			p, dials := scripted(c.answers...)
			defer p.CloseIdleConnections()
			first, err := readOver(t.Context(), p, 8)
			if err != nil {
				first = failure
			}
			if second, err := readOver(t.Context(), p, 8); first != c.first || second != "good" || *dials != c.dials {
				t.Errorf("%s: got %q, then %q and %v, over %d connections", name, first, second, err, *dials)
			}
		})
	}
}

func TestAPlainRequestEndsWithItsContext(t *testing.T) {
	for _, partial := range []string{"HTTP/1.1 200", "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\ngo"} {
		bubble.Test(t, func(t *testing.T) {
			p, dials := scripted(partial, goodAnswer)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := readOver(ctx, p, 8); !errors.Is(err, context.DeadlineExceeded) || *dials != 1 || len(p.idle) > 0 {
				t.Errorf("after %q: %v, with %d connections", partial, err, *dials)
			}
		})
	}
}

func TestAnAnswerIsUnpackedIfItsServerInsistsOnGzip(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, _ := scripted("HTTP/1.0 200 OK\r\nContent-Encoding: gzip\r\n\r\n" + string(squeeze.Gzip([]byte("packed"))))
		if got, err := readOver(t.Context(), p, 8); got != "packed" {
			t.Errorf("got %q and %v", got, err)
		}
	})
}
