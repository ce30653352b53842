package intake

import (
	"fmt"
	"os"
	"runtime"
	"time"
)

// maxPause leaves a worker a ninth of the core. Up to that point the network comes
// first, so that a "retry" or a settled head does not wait in its socket.
const maxPause = 8 * workSlice

// A yielder lets a busy goroutine step aside for those that wait on sockets.
// runtime.Gosched cannot: while anything is runnable, Go polls the network only
// every 10 ms. So the yielder itself waits on a pipe, which the same poll serves.
type yielder struct {
	reader, writer *os.File
	token          [1]byte
	sent           bool // the token is on its way
}

func newYielder() (*yielder, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("start an intake worker: %w", err)
	}
	return &yielder{reader: reader, writer: writer}, nil
}

// yield returns once the goroutines that can run have done so, or have had
// maxPause. Without that limit, a core that is busy saying "retry" would do
// nothing else. The pipe is private and holds one byte, so writing cannot fail.
func (y *yielder) yield() {
	if !y.sent {
		go func() { _, _ = y.writer.WriteString("!") }()
	}
	_ = y.reader.SetReadDeadline(time.Now().Add(maxPause))
	_, err := y.reader.Read(y.token[:])
	if y.sent = err != nil; !y.sent {
		runtime.Gosched() // the poll woke others together with this goroutine
	}
}

func (y *yielder) close() {
	_ = y.reader.Close()
	_ = y.writer.Close()
}
