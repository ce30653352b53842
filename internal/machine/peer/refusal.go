package peer

import (
	"context"
	"errors"
	"fmt"
	"math"
)

// ErrRefused marks a call that the peer read, and answered with an error.
var ErrRefused = errors.New("the peer refuses")

// Code is an error that keeps its identity on the way to a caller. A handler returns it, wrapped
// or not, and the caller finds it with errors.Is. Its text is its name on the wire, in at most 255 bytes.
// It is only the peer's word.
type Code string

func (c Code) Error() string { return string(c) }

// The codes that any call can get.
const (
	ErrUnknownMethod Code = "unknown method"
	ErrNotForCaller  Code = "not for a node of that role"
	ErrMalformed     Code = "malformed request"
	ErrReplyTooLarge Code = "reply too large"
)

// refusal is all that a caller learns of a handler's error. It does not unwrap to its code,
// so a handler that fails because of a third node's refusal does not give that code as its own.
type refusal struct {
	code Code
	text string
}

func (r refusal) Error() string { return fmt.Sprintf("%v: %q", ErrRefused, r.text) }

func (r refusal) Is(target error) bool {
	return target == ErrRefused || r.code != "" && target == error(r.code)
}

// Exchange has handler answer a request, and returns what would reach the caller. It serves Networks other than TLS.
func Exchange(ctx context.Context, handler Handler, from, method string, request []byte) ([]byte, error) {
	return answer(ctx, handler, from, frame{method: method, body: request}).result()
}

func answer(ctx context.Context, handler Handler, from string, request frame) frame {
	reply, err := handler.ServePeer(ctx, from, request.method, request.body)
	if err == nil && len(reply) > MaxMessage {
		err = ErrReplyTooLarge
	}
	if err == nil {
		return frame{call: request.call, kind: kindReply, body: reply}
	}
	return refusalOf(request.call, kindError, err)
}

func refusalOf(call uint32, kind frameKind, err error) frame {
	var code Code
	if !errors.As(err, &code) || len(code) > math.MaxUint8 {
		code = ""
	}
	return frame{call: call, kind: kind, method: string(code), body: fmt.Appendf(nil, "%.200s", err.Error())}
}

// result reads the answer to a call.
func (f frame) result() ([]byte, error) {
	if f.kind != kindReply {
		return nil, refusal{Code(f.method), fmt.Sprintf("%.200s", f.body)}
	}
	return f.body, nil
}
