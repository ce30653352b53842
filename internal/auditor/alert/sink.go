package alert

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"syscall"
	"time"
)

const (
	// TimeLimit bounds one delivery.
	TimeLimit = 30 * time.Second
	// maxComplaint bounds what is kept of a command's standard error.
	maxComplaint = 500
)

// Sink is a way to reach the operator.
type Sink interface {
	// Name is the same from run to run, and holds no secret.
	Name() string
	// Deliver returns nil once the receiver has the alert, which is one line of JSON.
	Deliver(ctx context.Context, id string, body []byte) error
}

// Sinks returns those of a command and a webhook that are not empty. The
// command runs in dir.
func Sinks(command []string, dir, webhook string) (sinks []Sink) {
	if len(command) > 0 {
		sinks = append(sinks, commandSink{args: command, dir: dir})
	}
	if webhook != "" {
		sinks = append(sinks, webhookSink(webhook))
	}
	return sinks
}

// Send makes one attempt to deliver an alert.
func Send(ctx context.Context, sink Sink, a Alert) error {
	ctx, cancel := context.WithTimeoutCause(ctx, TimeLimit, fmt.Errorf("it took longer than %v", TimeLimit))
	defer cancel()
	a.Text = a.text()
	err := sink.Deliver(ctx, a.ID, append(encode(a), '\n'))
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// commandSink runs a program with no shell. Text from a log reaches it only on
// standard input, never in an argument or the environment.
type commandSink struct {
	args []string
	dir  string
}

func (commandSink) Name() string { return "command" }

func (c commandSink) Deliver(ctx context.Context, _ string, body []byte) error {
	var complaint firstBytes
	command := exec.CommandContext(ctx, c.args[0], c.args[1:]...)
	command.Dir, command.Stdin, command.Stderr = c.dir, bytes.NewReader(body), &complaint
	// A script that hangs usually does so in a child, so the whole group must end.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = time.Second
	switch err := command.Run(); {
	case err == nil, errors.Is(err, exec.ErrWaitDelay): // It succeeded, and left a child behind.
		return nil
	case len(complaint) > 0:
		return fmt.Errorf("%w: %q", err, bytes.TrimSpace(complaint))
	default:
		return err
	}
}

// firstBytes keeps the start of what is written to it.
type firstBytes []byte

func (f *firstBytes) Write(p []byte) (int, error) {
	*f = append(*f, p[:min(len(p), maxComplaint-len(*f))]...)
	return len(p), nil
}

// webhookSink is a URL to post to.
type webhookSink string

func (webhookSink) Name() string { return "webhook" }

func (w webhookSink) Deliver(ctx context.Context, id string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, string(w), bytes.NewReader(body))
	if err != nil {
		return withoutURL(err)
	}
	request.Close = true
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", id)
	// A redirect would turn the POST into a GET, and a login page's 200 into a delivery.
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if err != nil {
		return withoutURL(err)
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it answered %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return nil
}

// withoutURL keeps a webhook's URL, which is often its password, out of the logs.
func withoutURL(err error) error {
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err
	}
	return err
}
