//go:build !race

package intake

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"testing"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func heapAndStacks() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools let go at the second.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

// The count of connections follows from connectionBytes, so that must be about true (K982). The clients count here too.
func TestAKeptConnectionFitsItsShareOfMemory(t *testing.T) {
	const count = 200
	var arrived, released sync.WaitGroup
	r := startRelay(t)
	r.settle(note(1))
	r.setPollen(note(900))
	r.outcome = func(_ context.Context, h head.Head) api.Result {
		if h.Size() == 2 {
			arrived.Done()
			released.Wait()
		}
		return api.Result{Status: api.Durable}
	}
	r.handIn(note(1))
	before, answers := heapAndStacks(), bufio.NewReader(nil)
	var conns []net.Conn
	send := func(conn net.Conn, from int, body []byte) {
		request := must.Get(http.NewRequest(http.MethodPost, "http://relay"+api.PollinatePath+"?pollen=1", bytes.NewReader(body)))
		request.Header.Set("X-Forwarded-For", client(from).String())
		must.Do(request.Write(conn))
	}
	for n := range count {
		conn := must.Get(net.Dial("tcp", r.addr))
		defer conn.Close()
		send(conn, n, note(1))
		answers.Reset(conn)
		response, err := http.ReadResponse(answers, nil)
		readReply(t, response, err).want(t, 200, api.Durable)
		conns = append(conns, conn)
	}
	idle := (heapAndStacks() - before) / count
	released.Add(1)
	defer released.Done()
	for n, conn := range conns {
		arrived.Add(1)
		send(conn, n, slices.Concat(note(1), note(2), note(3), note(4)))
		arrived.Wait()
	}
	waiting := (heapAndStacks() - before) / count
	if t.Logf("%d bytes when idle, and %d while a hand-in waits", idle, waiting); idle > connectionBytes*2/3 || waiting > connectionBytes*11/10 {
		t.Errorf("the share of a connection is %d bytes", connectionBytes)
	}
}
