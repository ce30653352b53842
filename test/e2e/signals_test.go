package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/command/localnet"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestASlowRequestOutlastsSIGHUPAndSIGTERM(t *testing.T) {
	w := newWorld(t, 3, 1)
	body := w.log.Head().Note
	var requests sync.WaitGroup
	defer requests.Wait()
	for path, node := range map[string]*localnet.Node{api.PollinatePath: w.Relays[0], "/v1/evidence": w.Auditors[0]} {
		requests.Go(func() {
			conn := must.Get(net.Dial("tcp", strings.TrimPrefix(node.URL, "http://")))
			defer conn.Close()
			answers := bufio.NewReader(conn)
			must.Get(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", path, len(body)))
			goOn, err := http.ReadResponse(answers, nil) // The request is under way.
			must.Do(err)
			must.Do(goOn.Body.Close())
			must.Do(syscall.Kill(node.Pid(), syscall.SIGHUP))
			must.Do(syscall.Kill(node.Pid(), syscall.SIGTERM))
			time.Sleep(5 * time.Second)
			_, _ = conn.Write(body) // A failure shows in the answer.
			if answer, err := http.ReadResponse(answers, nil); err != nil {
				t.Errorf("%s cut the request off: %v", node.Name, err)
			} else {
				must.Do(answer.Body.Close())
			}
		})
	}
}
