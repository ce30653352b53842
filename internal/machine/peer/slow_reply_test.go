package peer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/directory"
)

const pieces, pieceSize = 200, 4096

// slowCall has a request and a reply that each move evenly, over some time.
type slowCall struct {
	up, down time.Duration
	role     directory.Role
	patience time.Duration
	// buffered hides the request's pace from its writer.
	buffered bool
}

func TestAReplyThatKeepsArrivingIsNotSilence(t *testing.T) {
	const slow, never = 6 * silenceLimit, 24 * time.Hour
	for name, c := range map[string]struct {
		slowCall
		arrives bool
	}{
		"quick":                    {slowCall{down: silenceLimit / 2, patience: never}, true},
		"slow reply":               {slowCall{down: slow, patience: never}, true},
		"slow request":             {slowCall{up: slow, patience: never}, true},
		"an auditor still reads":   {slowCall{up: slow, buffered: true, patience: slow / 20, role: directory.Auditor}, true},
		"a relay says so":          {slowCall{up: slow, buffered: true, patience: never, role: directory.Relay}, false},
		"trickled reply":           {slowCall{down: time.Hour / 4, patience: never}, false},
		"trickled request":         {slowCall{up: time.Hour / 4, patience: never}, false},
		"patient with an auditor":  {slowCall{down: slow, patience: slow / 20, role: directory.Auditor}, true},
		"patient with a relay":     {slowCall{down: slow, patience: slow / 3, role: directory.Relay}, true},
		"not for good":             {slowCall{down: slow, patience: slow / 20, role: directory.Relay}, false},
		"not while no step is due": {slowCall{down: slow, patience: slow / pieces, role: directory.Auditor}, false},
	} {
		if err := c.make(t); (err == nil) != c.arrives || errors.Is(err, context.Canceled) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// make also fails if a stream that waits behind the call ends.
func (c slowCall) make(t *testing.T) (err error) {
	synctest.Test(t, func(t *testing.T) {
		network, node := networkWith(cmp.Or(c.role, directory.Relay))
		near, far := net.Pipe()
		r := &route{node: node, conn: near, idle: idleLimit, dialed: make(chan struct{}), open: map[uint32]*openCall{}, window: semaphore.NewWeighted(lane{}.bytesInHand())}
		r.ctx, r.fail = context.WithCancelCause(t.Context())
		r.streams = &streams{ctx: r.ctx, out: newOutbox(near, r.moved, r.fail, startAnew)}
		write := r.streams.out.write
		r.streams.out.write = func(f frame) {
			if !f.kind.ofStream() {
				write(f)
			}
		}
		stream := must.Get(r.streams.start("test.waits", func(*Stream) (Receive, error) { return func([]byte) error { return nil }, nil }))
		close(r.dialed)
		var running sync.WaitGroup
		defer running.Wait()
		defer near.Close()
		running.Go(func() { r.fail(network.readReplies(r)) })
		running.Go(func() { c.answer(far) })
		ctx, cancel := Patient(t.Context(), c.patience)
		defer cancel()
		var reply []byte
		if reply, err = r.call(ctx, "", make([]byte, pieces*pieceSize-frameHeaderSize)); err == nil && len(reply) != pieces*pieceSize {
			t.Errorf("the reply has %d bytes", len(reply))
		}
		err = errors.Join(err, context.Cause(stream.Context()))
	})
	return err
}

// answer ignores errors, since the caller may have hung up.
func (c slowCall) answer(far net.Conn) {
	if c.buffered {
		_, _ = io.CopyN(io.Discard, far, pieces*pieceSize)
	}
	for range pieces {
		time.Sleep(c.up / pieces)
		if w := bufio.NewWriter(far); c.buffered {
			_ = errors.Join(stillReading.writeTo(w), w.Flush())
		} else {
			_, _ = io.CopyN(io.Discard, far, pieceSize)
		}
	}
	var reply bytes.Buffer
	w := bufio.NewWriter(&reply)
	must.Do(errors.Join(frame{call: 1, kind: kindReply, body: make([]byte, pieces*pieceSize)}.writeTo(w), w.Flush()))
	for piece := range slices.Chunk(reply.Bytes(), pieceSize) {
		time.Sleep(c.down / pieces)
		_, _ = far.Write(piece)
	}
}

func networkWith(role directory.Role) (*TLS, directory.Node) {
	spec := directory.Spec{Serial: 1, Salt: "test"}
	keyOf := func(n int) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(n)}, ed25519.SeedSize))
	}
	for i, role := range []directory.Role{role, directory.Relay, directory.Relay, directory.Relay} {
		name := fmt.Sprint("node-", i)
		spec.Nodes = append(spec.Nodes, directory.Node{Name: name, Role: role, Addr: name + ".example:1", URL: "https://" + name + ".example", Key: ed25519.PublicKey(keyOf(i + 1)[ed25519.SeedSize:])})
	}
	live := directory.NewLive(must.Get(directory.Sign(spec, keyOf(0))), nil)
	node, _ := live.Get().Node("node-0")
	return &TLS{config: TLSConfig{Directory: live, Bans: &Bans{}}, callers: map[lane]*caller{}}, node
}
