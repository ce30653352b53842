package nginx

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestSlowReadersKeepNoPlaceAtTheRelay(t *testing.T) {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			w.Write(make([]byte, 3<<20))
		}
	}))
	t.Cleanup(relay.Close)
	site, _ := startSite(t, findNginx(t), relay.URL, "max_conns=850", "max_conns=1")
	// Loopback's own buffers would take the whole answer.
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			must.Do(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1460))
			must.Do(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2048))
		})
	}}
	slow := must.Get(dialer.Dial("tcp", strings.TrimPrefix(site, "http://")))
	defer slow.Close()
	must.Get(fmt.Fprintf(slow, "GET %s HTTP/1.1\r\nHost: site\r\n\r\n", api.PollinatePath))
	must.Get(slow.Read(make([]byte, 1)))
	for end := time.Now().Add(12 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if status, _ := handIn(t, site, 1, 1, nil); status == http.StatusOK {
			return
		} else if time.Now().After(end) {
			t.Fatalf("beside one slow reader, a hand-in gets %d", status)
		}
	}
}
