package intake

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
)

func leanPair(t *testing.T, ln net.Listener) (client net.Conn, server *leanSocket) {
	ln = lean(ln)
	defer ln.Close()
	client = must.Get(net.Dial("tcp", ln.Addr().String()))
	server = must.Get(ln.Accept()).(*leanSocket)
	t.Cleanup(func() { _ = errors.Join(client.Close(), server.Close()) })
	return client, server
}

func TestALeanSocketKnowsItsClient(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			ln, err := net.Listen("tcp", address)
			if err != nil {
				t.Skip(err)
			}
			if client, server := leanPair(t, ln); server.RemoteAddr().String() != client.LocalAddr().String() {
				t.Errorf("%v is taken for %v", client.LocalAddr(), server.RemoteAddr())
			}
		})
	}
}

func TestALeanSocketSendsMoreThanTheKernelHolds(t *testing.T) {
	client, server := leanPair(t, must.Get(net.Listen("tcp", "127.0.0.1:0")))
	answer, sent := make([]byte, 16<<20), make(chan error)
	must.Get(rand.NewChaCha8([32]byte{}).Read(answer))
	go func() {
		server.holdTheEnd()
		_, err := server.Write(answer)
		sent <- errors.Join(err, server.Close())
	}()
	if got := must.Get(io.ReadAll(client)); !bytes.Equal(got, answer) {
		t.Errorf("got %d other bytes", len(got))
	}
	must.Do(<-sent)
}

func TestALeanSocketWaitsUntilItsDeadlineOrItsEnd(t *testing.T) {
	client, server := leanPair(t, must.Get(net.Listen("tcp", "127.0.0.1:0")))
	read := func(deadline time.Time) error {
		must.Do(server.SetReadDeadline(deadline))
		_, err := server.Read(make([]byte, 1))
		return err
	}
	const moment = 10 * time.Millisecond
	if err := read(time.Now().Add(moment)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("at its deadline: %v", err)
	}
	time.AfterFunc(moment, func() { _, _ = client.Write([]byte("x")) })
	if err := read(time.Time{}); err != nil {
		t.Errorf("without one: %v", err)
	}
	time.AfterFunc(moment, func() { _ = server.Close() })
	if read(time.Time{}) == nil || !errors.Is(read(time.Time{}), net.ErrClosed) || server.Close() == nil {
		t.Error("it was used after its end")
	}
}
