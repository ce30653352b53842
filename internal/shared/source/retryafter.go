package source

import (
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	minRetryAfter = time.Second
	// maxRetryAfter stops one odd header from silencing a log for good.
	maxRetryAfter = time.Hour
)

// dateLayouts are HTTP's three and those that servers send by mistake. RFC1123
// also reads a date that ends in UTC.
var dateLayouts = []string{time.RFC1123, time.RFC1123Z, time.RFC850, time.ANSIC, time.RFC3339}

// A refusal is an answer that may come from a rate limit.
type refusal struct {
	pause time.Duration // as stated, or 0
	// isVague is set if a log that is broken would say the same.
	isVague bool
}

func refusalOf(status int, header http.Header) (refusal, bool) {
	if pause, asks := asksForPause(status, header); asks {
		return refusal{pause: pause}, true
	}
	return refusal{isVague: true}, isBusy(status)
}

// isBusy reports whether servers and their gateways give a status under overload.
func isBusy(status int) bool {
	return status == http.StatusRequestTimeout || status >= http.StatusBadGateway && status <= http.StatusGatewayTimeout
}

// asksForPause reports whether an answer says to slow down, and the pause that it states, or 0.
func asksForPause(status int, header http.Header) (time.Duration, bool) {
	if status != http.StatusTooManyRequests && status != http.StatusForbidden && status != http.StatusInternalServerError && !isBusy(status) {
		return 0, false
	}
	pause, stated := retryAfter(header.Get("Retry-After"), dateOf(header))
	return pause, stated || status == http.StatusTooManyRequests
}

// retryAfter parses a Retry-After header: seconds, a date, or a Unix time. Zero, or a date that has passed, states nothing.
func retryAfter(header string, now time.Time) (time.Duration, bool) {
	header = strings.TrimSpace(header)
	first, _, _ := strings.Cut(header, ",") // a proxy may have joined two headers
	seconds, err := strconv.ParseFloat(first, 64)
	if date, ok := parseDate(header); ok {
		if !date.After(now) {
			return 0, false
		}
		seconds = date.Sub(now).Seconds()
	} else if err != nil || !(seconds > 0) {
		return 0, false
	} else if dayAgo := float64(now.Add(-24 * time.Hour).Unix()); seconds > dayAgo {
		seconds -= float64(now.Unix())
	}
	seconds = min(max(seconds, minRetryAfter.Seconds()), maxRetryAfter.Seconds())
	return time.Duration(seconds * float64(time.Second)), true
}

func parseDate(text string) (time.Time, bool) {
	if text == "" {
		return time.Time{}, false
	}
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date, true
		}
	}
	return time.Time{}, false
}

// dateOf is the time of an answer by the server's clock, which its other dates refer to.
func dateOf(answer http.Header) time.Time {
	if date, ok := parseDate(answer.Get("Date")); ok {
		return date
	}
	return time.Now()
}
