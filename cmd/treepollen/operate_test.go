package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/shared/api"
)

func TestInitAndUp(t *testing.T) {
	u := newUser(t)
	var nodes []map[string]string
	line := fmt.Sprintf("init --dir net --relays 3 --auditors 1 --logs logs.toml --base-port %d --json", must.Get(procs.FreePorts(12)))
	must.Do(json.Unmarshal([]byte(u.run(line)), &nodes))
	if len(nodes) != 4 || nodes[0]["role"] != "relay" || nodes[3]["role"] != "auditor" || nodes[0]["name"] != "relay-1" {
		t.Fatalf("init printed %v", nodes)
	}
	u.fails(line, "will not be overwritten")

	up := u.start("up", "net")
	output := func() string { return u.read("net.log") }
	pidOf := func(name string) int {
		return must.Get(strconv.Atoi(regexp.MustCompile(`(?m)^` + name + ` +(\d+)`).FindStringSubmatch(output())[1]))
	}
	u.await("4 of 4 nodes are ready", output)
	u.fails("serve "+nodes[0]["dir"], "already running")
	u.run(strings.Replace(line, "--dir net", "--dir twin", 1))
	if stdout, _, err := u.try("up twin"); err == nil || strings.Contains(stdout, "ready") {
		t.Errorf("a second network on the same ports ended with %v, and printed:\n%s", err, stdout)
	}

	must.Do(syscall.Kill(pidOf("relay-2"), syscall.SIGKILL))
	u.await("signal: killed. 3 still running", output)
	u.awaitStatus(nodes[3]["url"], "auditor-1 (auditor): ready")

	up.Signal(os.Interrupt)
	if err := up.Wait(); err != nil || strings.Count(output(), "msg=stopped") != 3 {
		t.Errorf("no clean stop of three nodes: %v", err)
	}
	for _, node := range nodes {
		if syscall.Kill(pidOf(node["name"]), 0) == nil {
			t.Errorf("%s outlived up", node["name"])
		}
	}
}

func TestOperatorsJoinWithTheirOwnKeys(t *testing.T) {
	u := newUser(t)
	keeper, base := strings.TrimSpace(u.run("directory init --dir keeper --logs logs.toml")), must.Get(procs.FreePorts(8))
	names := []string{"ash", "birch", "cedar", "dogwood"}
	url := func(i int) string { return fmt.Sprintf("http://127.0.0.1:%d", base+2*i) }
	join := func(i int, role string) {
		entry := u.run(fmt.Sprintf("keygen %s --name %[1]s --role %s --keeper %s --listen 127.0.0.1:%d --addr 127.0.0.1:%d --metrics-listen=",
			names[i], role, keeper, base+2*i, base+2*i+1))
		u.write("keeper/directory.toml", u.read("keeper/directory.toml")+strings.ReplaceAll(entry, "\n", "\r\n"))
	}
	serve := func(i int) *procs.Process {
		u.write(names[i]+"/directory", u.read("keeper/directory"))
		return u.start("serve", names[i])
	}
	for i := range 3 {
		u.fails("directory sign --dir keeper", "at least 3 relays")
		join(i, "relay")
	}
	u.fails("serve ash", "copy the signed directory")
	u.run("directory sign --dir keeper")
	running := []*procs.Process{serve(0), serve(1), serve(2)}
	u.awaitStatus(url(0), ": ready, directory 1")

	join(3, "auditor")
	if got := u.run("directory sign --dir keeper"); !strings.Contains(got, "added auditor dogwood") {
		t.Errorf("sign printed %q", got)
	}
	u.run("directory push --dir keeper " + url(0) + " " + url(0))
	running = append(running, serve(3))
	for i := range names {
		u.awaitStatus(url(i), ": ready, directory 2")
	}
	for _, from := range []string{"--dir keeper", "--dir cedar", "--keeper " + keeper + " " + url(1)} {
		if got := u.run("directory show " + from); !strings.Contains(got, "dogwood") {
			t.Errorf("show %s printed %q", from, got)
		}
	}

	u.write("keeper/directory", strings.ReplaceAll(u.read("keeper/directory"), "\n", "\r\n"))
	u.run("directory push --dir keeper " + url(0))
	u.fails("directory push --dir ash "+url(1), "not newer than the one in use: it is number 1, and the node has 2")
	u.write("keeper/directory", u.read("keeper/directory.toml"))
	u.fails("directory push --dir keeper "+url(1), "not a signed directory")
	for i, p := range running {
		if err := p.Stop(); err != nil {
			t.Errorf("%s after SIGTERM: %v", names[i], err)
		}
	}
}

func TestMistakesGetTheirCause(t *testing.T) {
	u := newUser(t)
	u.write("typo.toml", u.read("logs.toml")+"colour = 1\n")
	for line, cause := range map[string]string{
		"init --dir n --logs typo.toml":                       "colour",
		"init --dir n --logs logs.toml --relays 2":            "at least 3 relays",
		"init --dir n --logs logs.toml --base-port 65530":     "do not fit",
		"init --dir n --logs logs.toml --trusted-proxy x":     "--trusted-proxy",
		"init --dir n --logs logs.toml --lease 1s":            "two ticks",
		"keygen n --name A --role relay --addr a:1 --keeper=": "--name",
		"init n": "takes no arguments",
		"init --dir n --logs logs.toml --window 9999d":                                           "not between",
		"keygen n --name a --role relay --addr a:7000 --keeper " + strings.Repeat("A", 43) + "=": "peer_listen: has the same port as listen",
		"serve":            "takes a node's folder",
		"serve .":          "not a node's folder",
		"up .":             "no node folders",
		"status localhost": "not a node's URL",
		"directory sign":   "not a keeper's folder",
		"directory sing":   "unknown command",
	} {
		u.fails(line, cause)
	}
	if _, err := os.Stat(u.path("n")); err == nil {
		t.Error("a failed command left its folder behind")
	}
}

func TestStatusKeepsOutsideTextAsText(t *testing.T) {
	u := newUser(t)
	const hostile = "a\x1b[2J\nb\u202e\tc"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		must.Do(json.NewEncoder(w).Encode(api.Status{
			Name: hostile, Role: hostile, Forgers: []string{hostile},
			Logs:  []api.LogStatus{{Origin: hostile, PollError: hostile, Forks: 1}},
			Peers: []api.PeerStatus{{Name: hostile}},
		}))
	}))
	defer server.Close()
	if got := u.run("status " + server.URL); strings.Count(got, `a\x1b[2J\nb\u202e\tc`) != 7 || !strings.Contains(got, "FORKED") {
		t.Errorf("status printed %q", got)
	}
	var status api.Status
	if err := json.Unmarshal([]byte(u.run("status --json "+server.URL)), &status); err != nil || status.Name != hostile {
		t.Errorf("--json gave %+v (%v)", status, err)
	}
}
