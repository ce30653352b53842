package intake

import (
	"bytes"
	"io"
	"net/http"

	"github.com/valyala/fasthttp"
)

// smallAnswer is what goes through a connection's own buffers. They stay
// allocated while it is open, so they are kept short. That also lets an answer
// with pollen pass them by, in one piece.
const smallAnswer = 256

// send gives the answer to the server, and releases x when it is done with it.
func send(request *fasthttp.RequestCtx, x *exchange) {
	request.SetStatusCode(x.status)
	if x.contentType != "" {
		request.SetContentType(x.contentType)
	}
	if x.status == http.StatusServiceUnavailable || x.status == http.StatusTooManyRequests {
		request.Response.Header.Set("Retry-After", "1")
	}
	if len(x.answer) <= smallAnswer {
		request.SetBody(x.answer)
		x.release()
		return
	}
	answer := &largeAnswer{x: x, conn: connOf(request.Conn())}
	answer.Reset(x.answer)
	request.SetBodyStream(answer, len(x.answer))
}

// A largeAnswer is sent from the exchange's own buffer, which counts against
// the client's quota until the server closes it.
type largeAnswer struct {
	bytes.Reader
	x    *exchange
	conn *conn
}

// WriteTo sends the header, which waits in w, and the body in one system call
// instead of two. One such call is half of what a hand-in costs.
func (a *largeAnswer) WriteTo(w io.Writer) (n int64, err error) {
	if a.Len() > maxPooled {
		return a.Reader.WriteTo(w)
	}
	err = a.conn.gather(func() error {
		n, err = a.Reader.WriteTo(w)
		return err
	})
	return n, err
}

func (a *largeAnswer) Close() error {
	if a.x != nil {
		a.x.release()
		a.x = nil
	}
	return nil
}
