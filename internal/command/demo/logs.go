package demo

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"keelstone.example/treepollen/internal/rig/simlog"
)

// The demo's logs. The first is the one that forks.
var logConfigs = []simlog.Config{
	{Origin: "keelstone.example/updates", Size: 812_000_000, Rate: 75, Interval: 2 * time.Second},
	{Origin: "keelstone.example/messaging-keys", Size: 40_000_000, Rate: 3, Interval: 5 * time.Second},
	{Origin: "keelstone.example/firmware", Size: 120_000, Rate: 0.01, Interval: 30 * time.Second},
}

const (
	victimsAge = 30 * 24 * time.Hour
	// headsPerHour declares the demo's logs' quick pace.
	headsPerHour = 3600
)

func newLog(index int, epoch time.Time) *simlog.Log {
	config := logConfigs[index]
	config.Epoch = epoch
	return simlog.New(config)
}

// ServeLog is the process of one log.
func ServeLog(ctx context.Context, index int, epoch time.Time, address string) error {
	if index < 0 || index >= len(logConfigs) {
		return fmt.Errorf("the demo has no log %d", index)
	}
	log := newLog(index, epoch)
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: log, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// forkedHead is what the first log showed one client a month ago: a history in which one entry differs.
func forkedHead(log *simlog.Log) []byte {
	then := time.Now().Add(-victimsAge)
	return log.Rewrite("victim", log.SizeAt(then)-1000).HeadAt(then).Note
}
