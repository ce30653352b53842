package source

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"keelstone.example/treepollen/head"
)

// poll is the log's last good answer, which spares most polls a body or a signature check.
type poll struct {
	body       []byte
	conditions http.Header
	logs       *head.Logs
	head       head.Head
}

// Latest returns the head that the log serves now. The log must be one of logs.
func (s *Source) Latest(ctx context.Context, logs *head.Logs) (latest head.Head, err error) {
	log, listed := logs.ByID(s.log.ID()) // A Source outlives editions, and a head is known by the one that verified it.
	if !listed {
		log = s.log
	}
	path, open := latestRoute(log, logs)
	r := request{path: path, limit: head.MaxRawSize, isPoll: true}
	last := s.last.Load()
	known := last != nil && last.logs == logs
	if known && len(s.server.all) == 1 { // One server's validators mean nothing to another.
		r.conditions = last.conditions
	}
	err = s.server.get(Urgent(ctx), r, func(a answer) (err error) {
		s.stale.Store(int64(staleness(a.header, r.conditions, a.unchanged)))
		switch {
		case a.unchanged:
			latest = last.head
			return nil
		case known && bytes.Equal(a.body, last.body):
			latest = last.head
		default:
			if latest, err = open(a.body); err != nil {
				return err
			}
		}
		if latest.LogID() != s.log.ID() {
			return fmt.Errorf("the head is of another log, %q", latest.Origin())
		}
		s.last.Store(&poll{bytes.Clone(a.body), conditionsOf(a.header), logs, latest})
		return nil
	})
	if err != nil {
		return head.Head{}, err
	}
	s.signed.note(latest.Tree())
	return latest, nil
}

// ReadLatest gives read the answer that Latest would open, and like Latest asks again if that fails.
func (s *Source) ReadLatest(ctx context.Context, read func(body []byte) error) error {
	path, _ := latestRoute(s.log, nil)
	return s.server.get(Urgent(ctx), request{path: path, limit: head.MaxRawSize, isPoll: true}, func(a answer) error {
		return read(bytes.Clone(a.body))
	})
}

// Staleness is how old the last answer of Latest may have been, by its unsigned headers.
func (s *Source) Staleness() time.Duration { return time.Duration(s.stale.Load()) }

func staleness(answer, conditions http.Header, unchanged bool) time.Duration {
	seconds, _ := strconv.ParseUint(answer.Get("Age"), 10, 32) // Most answers have none.
	age := max(time.Duration(seconds)*time.Second, time.Since(dateOf(answer)))
	modified, known := parseDate(answer.Get("Last-Modified"))
	if !known && unchanged {
		modified, known = parseDate(conditions.Get("If-Modified-Since"))
	}
	if known {
		age = max(age, time.Since(modified))
	}
	return age
}

func latestRoute(log *head.Log, logs *head.Logs) (path string, open func([]byte) (head.Head, error)) {
	switch log.API {
	case head.APISumDB:
		return "latest", logs.Open
	case head.APIRFC6962:
		return "ct/v1/get-sth", log.OpenSTH
	case head.APISigsum:
		return "get-tree-head", log.OpenSigsum
	case head.APIRekor:
		return "api/v1/log", func(body []byte) (head.Head, error) { return openRekor(logs, log.Origin, body) }
	}
	return "checkpoint", logs.Open
}

// conditionsOf returns the headers that ask whether an answer has changed. File
// servers make both validators from whole seconds, so those of a file that has
// only just been written could hide its next version.
func conditionsOf(answer http.Header) http.Header {
	conditions := http.Header{}
	if modified, ok := parseDate(answer.Get("Last-Modified")); ok {
		if dateOf(answer).Sub(modified) < 2*time.Second {
			return nil
		}
		conditions.Set("If-Modified-Since", answer.Get("Last-Modified"))
	}
	if tag := answer.Get("ETag"); tag != "" {
		conditions.Set("If-None-Match", tag)
	}
	return conditions
}
