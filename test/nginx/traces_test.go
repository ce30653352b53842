package nginx

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/test/harness"
)

func TestTheSitesOwnRequestsAreLogged(t *testing.T) {
	site, dir := startSite(t, findNginx(t), "http://127.0.0.1:1") // No request is for the relay.
	for _, line := range []string{
		"GET /api/v1/checkout HTTP/1.0",
		"GET /v1/collections/7 HTTP/1.0",
		"GET /admin?x=/v1/check HTTP/1.0",
		"GET /admin?x=http://site/v1/check HTTP/1.0",
		"GET /v1/check/../../admin HTTP/1.0",
		"GET /blog/sth-pollination HTTP/1.0",
		"GET /without-a-version",
	} {
		conn := must.Get(net.Dial("tcp", strings.TrimPrefix(site, "http://")))
		must.Get(io.WriteString(conn, line+"\r\n\r\n"))
		_, _ = io.ReadAll(conn) // nginx may reset the connection.
		must.Do(conn.Close())
		harness.Await(t, line+" is logged", func() bool {
			return strings.Contains(string(must.Get(os.ReadFile(filepath.Join(dir, "access.log")))), line)
		})
	}
}

func TestOddHandInsLeaveNoTraceOnTheSitesDisk(t *testing.T) {
	relay := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	t.Cleanup(relay.Close)
	site, dir := startSite(t, findNginx(t), relay.URL)
	must.Do(os.Remove(filepath.Join(dir, "temp"))) // A body that nginx spools now fails.
	send := func(visitor byte, request string, wantsAnswer bool) string {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, visitor)}}
		conn := must.Get(dialer.Dial("tcp", strings.TrimPrefix(site, "http://")))
		defer conn.Close()
		_, _ = io.WriteString(conn, request) // nginx may hang up first.
		if !wantsAnswer {
			_ = conn.(*net.TCPConn).CloseWrite()
		}
		answer, _ := io.ReadAll(conn)
		return string(answer)
	}
	const start = "POST " + api.PollinatePath + " HTTP/1.1\r\nHost: site\r\nConnection: close\r\n"
	send(1, start[:12], false)
	send(2, start+"Content-Le", false)
	send(3, start+"Cookie: "+strings.Repeat("x", 9000)+"\r\n\r\n", false)
	for _, target := range []string{"/v1/collect?x", "//v1/pollen", "http://site/v1/pollinate", "/.well-known/ct/v1/sth-pollination"} {
		send(5, "POST "+target+" HTTP/1.1\r\nContent-Le", false)
	}
	for _, size := range []int{256, 16 << 10} {
		chunks := strings.Repeat(fmt.Sprintf("%x\r\n%s\r\n", size, strings.Repeat("x", size)), api.MaxBody/size)
		if answer := send(4, start+"Transfer-Encoding: chunked\r\n\r\n"+chunks+"0\r\n\r\n", true); !strings.HasPrefix(answer, "HTTP/1.1 200") {
			t.Errorf("the largest body, in chunks of %d bytes, got %.40q", size, answer)
		}
	}
	send(99, "GET /page HTTP/1.0\r\n\r\n", true)
	var logged string
	harness.Await(t, "the site's own visitor is logged", func() bool {
		logged = string(must.Get(os.ReadFile(filepath.Join(dir, "access.log")))) + string(must.Get(os.ReadFile(filepath.Join(dir, "error.log"))))
		return strings.Contains(logged, "127.0.1.99")
	})
	if strings.Count(logged, "127.0.1.") > 1 {
		t.Errorf("the logs name clients:\n%s", logged)
	}
}
