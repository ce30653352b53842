package peer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
)

// A frame is: body length (4 bytes), call number (4), kind (1), method length
// (1), method, body. Numbers are big-endian. An error has its Code, if any, in the method's place.
const frameHeaderSize = 10

type frameKind byte

const (
	kindRequest frameKind = iota + 1
	kindReply
	kindError
	// These have a stream's number in the call's place. An open has its name as the method, and a close is like an error.
	kindOpen
	kindMessage
	kindPing
	kindPong
	kindClose
)

func (k frameKind) ofStream() bool { return k >= kindOpen }

type frame struct {
	call   uint32
	kind   frameKind
	method string
	body   []byte
	// taken, if set, is called once the body is no longer needed.
	taken func()
	// of is the stream that sends a message.
	of *Stream
	// loan has the body of a message that was read.
	loan *loan
}

var errTooLarge = fmt.Errorf("a message is over %d bytes", MaxMessage)

// readFrame calls admit with the body's size before it allocates the body.
func readFrame(r io.Reader, admit func(kind frameKind, size int) error, moved func()) (frame, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return frame{}, err
	}
	size, kind, methodSize := binary.BigEndian.Uint32(header[:]), frameKind(header[8]), int(header[9])
	if size > MaxMessage {
		return frame{}, errTooLarge
	}
	if kind < kindRequest || kind > kindClose {
		return frame{}, errors.New("unknown kind of frame")
	}
	if err := admit(kind, int(size)); err != nil {
		return frame{}, err
	}
	f := frame{call: binary.BigEndian.Uint32(header[4:]), kind: kind}
	var rest []byte
	if kind == kindMessage {
		rest, f.loan = borrow(methodSize + int(size))
	} else {
		rest = make([]byte, methodSize+int(size))
	}
	if err := readInSteps(r, rest, moved); err != nil {
		return frame{}, err
	}
	f.method, f.body = string(rest[:methodSize]), rest[methodSize:]
	return f, nil
}

func (f frame) writeTo(w *bufio.Writer) error {
	header := binary.BigEndian.AppendUint32(w.AvailableBuffer(), uint32(len(f.body)))
	header = binary.BigEndian.AppendUint32(header, f.call)
	header = append(append(header, byte(f.kind), byte(len(f.method))), f.method...)
	if _, err := w.Write(header); err != nil {
		return err
	}
	_, err := w.Write(f.body)
	return err
}

// These count what this process has sent to peers, before TLS.
var (
	SentFrames atomic.Int64
	SentBytes  atomic.Int64
)
