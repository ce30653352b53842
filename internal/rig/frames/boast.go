package frames

import (
	"context"
	"errors"
	"sync"

	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/shared/heartbeat"
)

// Boast answers a heartbeat with the asker's own list, and so claims every head and page that the asker could count on it for.
func Boast(net peer.Caller) func(context.Context, string, heartbeat.Question) (heartbeat.Answer, error) {
	var asking sync.Map
	return func(ctx context.Context, from string, q heartbeat.Question) (heartbeat.Answer, error) {
		if _, isOpen := asking.LoadOrStore(from, true); isOpen {
			return heartbeat.Answer{}, errors.New("the asker boasts too")
		}
		defer asking.Delete(from)
		return heartbeat.Beat.Call(ctx, net, from, heartbeat.Question{Known: q.Known})
	}
}
