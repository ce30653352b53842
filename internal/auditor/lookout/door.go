package lookout

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/shared/api"
)

const (
	doorTimeout = 10 * time.Second
	// maxAnswer has room for the pollen that comes with a ticket.
	maxAnswer = 4 << 20
)

var (
	errBusy     = errors.New("it tells clients to retry")
	errNoRelay  = errors.New("the answer is not a relay's")
	errNotFound = errors.New("HTTP status 404")
)

// A door is a relay as its clients reach it.
type door struct {
	client *http.Client
	url    string
}

// post follows no redirect, so that a relay cannot send an auditor to an address that the keeper has not signed.
func (d door) post(ctx context.Context, path string, body []byte, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, doorTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(d.url, "/")+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header["Idempotency-Key"] = nil // Go may then repeat it, if the relay has just closed an idle connection.
	client := *d.client
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	response, err := client.Do(request)
	if err != nil {
		return causeOf(err)
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
	case http.StatusServiceUnavailable:
		return errBusy
	case http.StatusNotFound:
		return errNotFound
	default:
		return fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxAnswer)); err == nil && json.Unmarshal(body, answer) != nil {
		return errNoRelay
	}
	return causeOf(err)
}

// causeOf leaves out the addresses of the auditor's own network, since findings are public.
func causeOf(err error) error {
	if failed, ok := errors.AsType[*net.DNSError](err); ok {
		return fmt.Errorf("%s does not resolve", failed.Name)
	}
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

// handIn returns no error only if the relay acknowledges the canary. A ticket that the relay does not know
// a moment later is none, so one that it forgets afterwards may show a restart.
func (d door) handIn(ctx context.Context, canary []byte, wantsTicket bool) (ticket string, err error) {
	path := api.PollinatePath
	if wantsTicket {
		path += "?pollen=1"
	}
	var answer struct {
		Heads  [1]struct{ Status string }
		Ticket string
	}
	if err = d.post(ctx, path, canary, &answer); err == nil && answer.Heads[0].Status != api.Durable {
		err = errors.New("the answer is no acknowledgement")
	}
	if ticket = clip(answer.Ticket); err == nil && ticket != "" {
		if _, failure := d.collect(ctx, ticket); errors.Is(failure, errNotFound) {
			ticket = ""
		}
	}
	return ticket, err
}

// test hands in a canary that a relay refuses. Any answer of a relay shows that its URL works.
func (d door) test(ctx context.Context, canary []byte) error {
	var answer struct{ Heads [1]struct{ Status string } }
	err := d.post(ctx, api.PollinatePath, canary, &answer)
	if err == nil && answer.Heads[0].Status == "" {
		return errNoRelay
	}
	return err
}

func (d door) collect(ctx context.Context, ticket string) (state string, err error) {
	var answer struct{ Heads [1]struct{ State string } }
	err = d.post(ctx, api.CollectPath, []byte(ticket), &answer)
	return answer.Heads[0].State, err
}
