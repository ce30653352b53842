package main

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
)

func TestUpLetsItsNodesFinishTheirRequests(t *testing.T) {
	u, base := newUser(t), must.Get(procs.FreePorts(12))
	u.run(fmt.Sprint("init --dir net --relays 3 --auditors 1 --logs logs.toml --base-port ", base))
	up := u.start("up", "net")
	u.await("4 of 4 nodes are ready", func() string { return u.read("net.log") })
	conn := must.Get(net.Dial("tcp", fmt.Sprint("127.0.0.1:", base+9)))
	defer conn.Close()
	answers := bufio.NewReader(conn)
	must.Get(fmt.Fprint(conn, "POST /v1/evidence HTTP/1.1\r\nHost: node\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n"))
	goOn, err := http.ReadResponse(answers, nil) // The request is under way.
	must.Do(err)
	must.Do(goOn.Body.Close())
	up.Signal(os.Interrupt)
	time.Sleep(12 * time.Second)
	_, _ = fmt.Fprint(conn, "{}") // A failure shows in the answer.
	if answer, err := http.ReadResponse(answers, nil); err != nil {
		t.Errorf("the request was cut off: %v", err)
	} else {
		must.Do(answer.Body.Close())
	}
}

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	u, base := newUser(t), must.Get(procs.FreePorts(12))
	u.run(fmt.Sprint("init --dir net --relays 3 --auditors 1 --logs logs.toml --base-port ", base))
	reader, log, err := os.Pipe()
	must.Do(err)
	defer log.Close()
	command := procs.Serve(must.Get(os.Executable()), u.path("net/auditor-1"))
	command.Output = log
	node := must.Get(procs.Start(command))
	defer node.Kill()
	must.Get(bufio.NewReader(reader).ReadString('\n'))
	must.Do(reader.Close())
	if err := node.Stop(); err != nil { // It logs that it has stopped.
		t.Errorf("the node ended with %v", err)
	}
}
