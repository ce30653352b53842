package peer

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// A frame is: body length (4 bytes), call number (4), kind (1), method length
// (1), method, body. Numbers are big-endian. An error has its Code, if any, in the method's place.
const frameHeaderSize = 10

type frameKind byte

const (
	kindRequest frameKind = iota + 1
	kindReply
	kindError
)

type frame struct {
	call   uint32
	kind   frameKind
	method string
	body   []byte
}

var errTooLarge = fmt.Errorf("a message is over %d bytes", MaxMessage)

// readFrame calls admit with the body's size before it allocates the body.
func readFrame(r io.Reader, admit func(size int) error) (frame, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return frame{}, err
	}
	size, kind, methodSize := binary.BigEndian.Uint32(header[:]), frameKind(header[8]), int(header[9])
	if size > MaxMessage {
		return frame{}, errTooLarge
	}
	if kind < kindRequest || kind > kindError {
		return frame{}, errors.New("unknown kind of frame")
	}
	if err := admit(int(size)); err != nil {
		return frame{}, err
	}
	rest := make([]byte, methodSize+int(size))
	if _, err := io.ReadFull(r, rest); err != nil {
		return frame{}, err
	}
	return frame{binary.BigEndian.Uint32(header[4:]), kind, string(rest[:methodSize]), rest[methodSize:]}, nil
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

// writers each hold one TLS record. They are shared, since most connections are quiet or brief.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 16<<10) }}

// writeFrames sends what arrives on queue.
func writeFrames(ctx context.Context, conn net.Conn, queue <-chan frame) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case f := <-queue:
			if err := writeUntilDry(conn, f, queue); err != nil {
				return err
			}
		}
	}
}

func writeUntilDry(conn net.Conn, f frame, queue <-chan frame) error {
	w, _ := writers.Get().(*bufio.Writer)
	defer writers.Put(w)
	defer w.Reset(nil)
	for w.Reset(conn); ; {
		if err := errors.Join(conn.SetWriteDeadline(time.Now().Add(silenceLimit)), f.writeTo(w)); err != nil {
			return err
		}
		select {
		case f = <-queue:
		default:
			return w.Flush()
		}
	}
}
