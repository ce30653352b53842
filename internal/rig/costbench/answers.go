package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"

	"keelstone.example/treepollen/internal/shared/api"
)

// A check says how many heads an answer acknowledges, or what is wrong with it.
type check func(status int, answer []byte) (taken int, err error)

// checked makes a connection a sender.
func (c *client) checked(path string, check check) sender {
	return func(body []byte) (int, error) {
		status, answer, err := c.post(path, body)
		if err != nil {
			// A relay may close a connection to make room. That is a "retry" too.
			if c.close(); errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
				err = nil
			}
			return 0, err
		}
		taken, err := check(status, answer)
		if err != nil {
			err = fmt.Errorf("wrong answer %d %.300q: %w", status, answer, err)
		}
		return taken, err
	}
}

// checkResults wants a result for each head, none refused, under the right status.
func checkResults(heads int) check {
	return func(status int, body []byte) (taken int, err error) {
		var answer api.Answer
		if err := json.Unmarshal(body, &answer); err != nil {
			return 0, err
		}
		return countResults(heads, status, answer)
	}
}

func countResults(heads, status int, answer api.Answer) (taken int, err error) {
	if status == http.StatusServiceUnavailable && answer.Heads == nil {
		return 0, nil // Turned away unread, by the relay or its proxy.
	}
	want := http.StatusOK
	for _, result := range answer.Heads {
		switch result.Status {
		case api.Durable:
			taken++
		case api.Retry:
			want = http.StatusServiceUnavailable
		default:
			return 0, errors.New("a valid head was refused")
		}
	}
	if len(answer.Heads) != heads || status != want {
		return 0, fmt.Errorf("want %d results and status %d", heads, want)
	}
	return taken, nil
}
