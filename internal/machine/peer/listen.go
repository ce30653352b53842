package peer

import (
	"context"
	"net"
)

// Listen opens a port for Serve. A node accepts a connection for each visit, so that is
// kept cheap: no keep-alive, since frames have deadlines, and no attempt at multipath TCP.
func Listen(network, addr string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: deferAccept}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), network, addr)
}
