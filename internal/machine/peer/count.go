package peer

import "github.com/prometheus/client_golang/prometheus"

// MethodFrames counts the frames that this process has sent, but for replies to calls.
var MethodFrames = prometheus.NewCounterVec(prometheus.CounterOpts{
	Name: "treepollen_peer_method_frames_total",
	Help: "Requests by their method, messages by their stream, and the streams' other frames.",
}, []string{"method"})

// count takes names only from this node's own code: a stream has one that it opens or handles.
func (f frame) count() {
	SentFrames.Add(1)
	SentBytes.Add(int64(frameHeaderSize + len(f.method) + len(f.body)))
	switch {
	case f.kind == kindRequest:
		MethodFrames.WithLabelValues(f.method).Inc()
	case f.of != nil:
		MethodFrames.WithLabelValues(f.of.name).Inc()
	case f.kind.ofStream():
		MethodFrames.WithLabelValues("stream-control").Inc()
	}
}
