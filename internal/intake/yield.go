package intake

import (
	"fmt"
	"os"
	"runtime"
)

// A yielder lets a busy goroutine step aside for those that wait on sockets.
// runtime.Gosched cannot: while anything is runnable, Go polls the network only
// every 10 ms. So the yielder itself waits on a pipe, which the same poll serves.
type yielder struct {
	reader, writer *os.File
	token          [1]byte
}

func newYielder() (*yielder, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("start an intake worker: %w", err)
	}
	return &yielder{reader: reader, writer: writer}, nil
}

// yield returns once the goroutines that can run have done so. The pipe is
// private and holds one byte at most, so neither call can fail.
func (y *yielder) yield() {
	go func() { _, _ = y.writer.WriteString("!") }()
	_, _ = y.reader.Read(y.token[:])
	runtime.Gosched() // the poll woke others together with this goroutine
}

func (y *yielder) close() {
	_ = y.reader.Close()
	_ = y.writer.Close()
}
