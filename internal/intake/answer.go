package intake

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// send writes the answer of x, with its header, in one system call. One such
// call is half of what a hand-in costs.
func (r *request) send(x *exchange) error {
	now := time.Now()
	r.answerHeader = r.appendHeader(r.answerHeader[:0], x, now)
	if r.header.IsHead() || !hasBody(x.status) {
		x.answer = x.answer[:0]
	}
	x.answer = slices.Insert(x.answer, 0, r.answerHeader...)
	unsent := x.answer
	if r.direct {
		if unsent = unsent[transmit(r.fd, unsent):]; len(unsent) == 0 {
			return nil
		}
	}
	_ = r.conn.SetWriteDeadline(now.Add(writeTimeout))
	_, err := r.conn.stream.Write(unsent)
	_ = r.conn.SetDeadline(time.Time{})
	return err
}

func hasBody(status int) bool {
	return status != http.StatusNoContent && status != http.StatusNotModified
}

func (r *request) appendHeader(b []byte, x *exchange, now time.Time) []byte {
	b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(x.status), 10)
	b = append(append(append(b, ' '), http.StatusText(x.status)...), "\r\n"...)
	b = append(b, r.date.at(now)...)
	if x.contentType != "" {
		b = append(append(append(b, "Content-Type: "...), x.contentType...), "\r\n"...)
	}
	if hasBody(x.status) {
		b = append(strconv.AppendInt(append(b, "Content-Length: "...), int64(len(x.answer)), 10), "\r\n"...)
	}
	if x.status == http.StatusServiceUnavailable || x.status == http.StatusTooManyRequests {
		b = append(b, "Retry-After: 1\r\n"...)
	}
	if r.hangUp {
		b = append(b, "Connection: close\r\n"...)
	} else if !r.header.IsHTTP11() {
		b = append(b, "Connection: keep-alive\r\n"...)
	}
	if x.header != nil {
		more := bytes.NewBuffer(b)
		_ = x.header.WriteSubset(more, ownHeaders) // a Buffer takes everything
		b = more.Bytes()
	}
	return append(b, "\r\n"...)
}

// ownHeaders are those that a handler has no say in.
var ownHeaders = map[string]bool{
	"Date": true, "Content-Type": true, "Content-Length": true, "Transfer-Encoding": true, "Retry-After": true, "Connection": true,
}

// A dateLine is the Date header, written once a second.
type dateLine struct {
	second int64
	line   []byte
}

func (d *dateLine) at(now time.Time) []byte {
	if second := now.Unix(); second != d.second {
		d.second, d.line = second, now.UTC().AppendFormat(d.line[:0], "Date: "+http.TimeFormat+"\r\n")
	}
	return d.line
}
