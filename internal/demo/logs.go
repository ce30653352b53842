package demo

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/simlog"
	"keelstone.example/treepollen/internal/source"
)

// The demo's logs. The first is the one that forks.
var logConfigs = []simlog.Config{
	{Origin: "keelstone.example/updates", Size: 812_000_000, Rate: 115, Interval: 2 * time.Second},
	{Origin: "keelstone.example/messaging-keys", Size: 40_000_000, Rate: 12, Interval: 5 * time.Second},
	{Origin: "keelstone.example/firmware", Size: 9_000, Rate: 0.1, Interval: 30 * time.Second},
}

const (
	victimView = "victim"
	// headsPerHour declares the demo's logs' quick pace.
	headsPerHour = 3600
)

func newLog(index int, epoch time.Time) *simlog.Log {
	config := logConfigs[index]
	config.Epoch = epoch
	return simlog.New(config)
}

// ServeLog is the process of one log. Beside its history it serves the victim's,
// in which one entry differs.
func ServeLog(ctx context.Context, index int, epoch time.Time, address string) error {
	if index < 0 || index >= len(logConfigs) {
		return fmt.Errorf("the demo has no log %d", index)
	}
	log := newLog(index, epoch)
	log.Rewrite(victimView, log.SizeAt(epoch))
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

// fetchHead gets the head that a log serves, under a view's path or none.
func fetchHead(ctx context.Context, logs *head.Logs, log *head.Log, view string) (head.Head, error) {
	viewed := *log
	viewed.URL += view
	return source.New(&viewed, nil).Latest(ctx, logs)
}
