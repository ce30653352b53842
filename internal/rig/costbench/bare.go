package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
)

// bareCommand makes a copy of costbench the yardstick for settled heads.
const bareCommand, bareAnswer = "bare", "ok\n"

// serveBare has net/http read the body and answer a constant.
func serveBare(ctx context.Context, addr string) error {
	answer := []byte(bareAnswer)
	server := &http.Server{Addr: addr, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = w.Write(answer)
	})}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.ListenAndServe(); ctx.Err() == nil {
		return err
	}
	return nil
}

// startBare runs the yardstick on the measured relay's core.
func (b *bench) startBare(ctx context.Context) (*node, error) {
	self, selfErr := os.Executable()
	port, err := b.ports(1)
	bare := &node{addr: loopback(port)}
	if err = errors.Join(selfErr, err); err == nil {
		bare.process, err = b.start(ctx, b.cores.pinned[0], bare.addr, "env", "GOMAXPROCS=1", self, bareCommand, bare.addr)
	}
	return bare, err
}

func checkBare(status int, answer []byte) (int, error) {
	if status != http.StatusOK || string(answer) != bareAnswer {
		return 0, errors.New("not the bare handler's answer")
	}
	return headsPerHandIn, nil
}
