package main

// Nodes as processes, with a proxy before each peer port.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type cluster struct {
	bin, dir         string
	nextPort         int
	logs             []*simLog
	keys             keyring
	relays, auditors []*node
	proxied          bool
	onRequest        func(l *simLog, from string, r *http.Request)
	stopLiar         func()
	onExit           func(n *node, output string)

	mu     sync.Mutex
	closed bool
	names  map[string]string // by source address
	cuts   map[[2]string]int
	known  []*node
}

type node struct {
	Name, Role, URL, Dir, Metrics string

	c      *cluster
	argv   []string // in place of "treepollen serve"
	cmd    *exec.Cmd
	exited chan struct{}
	wanted atomic.Bool
}

func (n *node) String() string { return n.Name }
func (n *node) data() string   { return filepath.Join(n.Dir, "data") }

func newCluster(bin, dir string, port int) *cluster {
	c := &cluster{bin: bin, dir: dir, nextPort: port, keys: keyring{}, names: map[string]string{}, cuts: map[[2]string]int{}}
	c.stopLiar = func() {}
	c.onRequest = func(*simLog, string, *http.Request) {}
	c.onExit = func(n *node, output string) { abort("%s ended by itself: %s", n, output) }
	return c
}

func (c *cluster) close() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	each(c.known, (*node).kill)
	if logs, ok := strings.CutSuffix(*recordTo, ".jsonl"); ok {
		for _, n := range c.known {
			text, _ := os.ReadFile(n.Dir + ".log")
			os.WriteFile(logs+"-"+n.Name+".out", text, 0o644)
		}
	}
	if *keep {
		say("kept %s", c.dir)
	} else {
		os.RemoveAll(c.dir)
	}
}

func (c *cluster) ports(n int) int {
	c.nextPort += n
	return c.nextPort - n
}

func (c *cluster) nodes() []*node { return slices.Concat(c.relays, c.auditors) }
func (c *cluster) net() string    { return filepath.Join(c.dir, "net") }

func (c *cluster) cli(args ...string) []byte {
	var stderr bytes.Buffer
	cmd := exec.Command(c.bin, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		abort("treepollen %v: %v: %s%s", args, err, out, &stderr)
	}
	return out
}

func readFile(path string) string {
	data, err := os.ReadFile(path)
	must(err)
	return string(data)
}

// set changes a setting in node.toml, and returns the old value.
func (n *node) set(name, value string) (old string) {
	path := filepath.Join(n.Dir, "node.toml")
	text, line := readFile(path), regexp.MustCompile(`(?m)^`+name+` = (.*)$`)
	if m := line.FindStringSubmatch(text); m != nil {
		old = strings.Trim(m[1], `"'`)
	}
	must(os.WriteFile(path, []byte(fmt.Sprintf("%s = %q\n", name, value)+line.ReplaceAllString(text, "")), 0o644))
	return old
}

// init writes the network. Clients are named by X-Forwarded-For.
func (c *cluster) init(relays, auditors int, extra ...string) {
	var logs string
	for _, l := range c.logs {
		logs += l.toml()
	}
	must(os.WriteFile(filepath.Join(c.dir, "logs.toml"), []byte(logs), 0o644))
	must(json.Unmarshal(c.cli(append([]string{"init", "--dir", c.net(), "--relays", strconv.Itoa(relays), "--auditors", strconv.Itoa(auditors),
		"--logs", filepath.Join(c.dir, "logs.toml"), "--base-port", strconv.Itoa(c.ports(4 * (relays + auditors))),
		"--trusted-proxy", "127.0.0.1/32", "--json"}, extra...)...), &c.known))
	for i, n := range c.known {
		if n.c = c; !strings.HasPrefix(n.Dir, c.dir+"/") {
			abort("%s is outside the temporary folder", n.Dir)
		}
		if n.Role == "relay" {
			c.relays = append(c.relays, n)
		} else {
			c.auditors = append(c.auditors, n)
		}
		source := fmt.Sprint("127.0.1.", i+1)
		c.names[source] = n.Name
		n.set("dial_from", source)
		if c.proxied {
			inner := fmt.Sprint("127.0.0.1:", c.ports(1))
			c.proxy(n.Name, n.set("peer_listen", inner), inner)
		}
	}
}

func (c *cluster) nameOf(ip string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.names[ip]
}

// cut stops connections that from makes to to, until heal. "*" is any node, and "logs" all logs.
func (c *cluster) cut(from, to string) (heal func()) {
	change := func(by int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.cuts[[2]string{from, to}] += by
	}
	change(1)
	return sync.OnceFunc(func() { change(-1) })
}

func (c *cluster) isCut(from, to string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cuts[[2]string{from, to}] > 0 || to != "logs" && c.cuts[[2]string{"*", to}]+c.cuts[[2]string{from, "*"}] > 0
}

// proxy passes a peer port through. On a cut link the bytes wait, as in TCP, and are lost after 15 s.
func (c *cluster) proxy(to, outer, inner string) {
	listener, err := net.Listen("tcp4", outer)
	must(err)
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer in.Close()
				ip := in.RemoteAddr().(*net.TCPAddr).IP
				from := c.nameOf(ip.String())
				open := func() bool { return within(15, func() bool { return !c.isCut(from, to) }) }
				if !open() {
					return
				}
				out, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: ip}, Timeout: 5 * time.Second}).Dial("tcp4", inner)
				if err != nil {
					return
				}
				pipe := func(dst, src net.Conn) {
					defer dst.Close()
					for buf := make([]byte, 16<<10); ; {
						n, err := src.Read(buf)
						if !open() {
							return
						}
						if _, werr := dst.Write(buf[:n]); err != nil || werr != nil {
							return
						}
					}
				}
				go pipe(out, in)
				pipe(in, out)
			}()
		}
	}()
}

func (n *node) start() {
	n.c.mu.Lock()
	if n.c.closed {
		n.c.mu.Unlock()
		select {}
	}
	out, err := os.OpenFile(n.Dir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	cmd, exited := exec.Command(n.c.bin, "serve", n.Dir), make(chan struct{})
	if n.argv != nil {
		cmd = exec.Command(n.argv[0], append(n.argv[1:], n.Dir)...)
	}
	if *nodeCores != "" {
		cmd = exec.Command("taskset", append([]string{"-c", *nodeCores}, cmd.Args...)...)
	}
	if err == nil {
		cmd.Stdout, cmd.Stderr, cmd.Env = out, out, append(os.Environ(), "GOMAXPROCS=2", "NO_PROXY=*")
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err = cmd.Start(); err == nil {
			n.cmd, n.exited = cmd, exited
			n.wanted.Store(true)
		}
		out.Close()
	}
	n.c.mu.Unlock()
	must(err)
	go func() {
		cmd.Wait()
		unexpected := n.wanted.Swap(false)
		close(exited)
		if unexpected {
			text := readFile(n.Dir + ".log")
			at := max(strings.LastIndex(text, "panic: "), strings.LastIndex(text, "fatal error: "))
			if at < 0 {
				at = max(0, len(text)-600)
			}
			n.c.onExit(n, fmt.Sprintf("%v: %.1500s", cmd.ProcessState, text[at:]))
		}
	}()
}

func (n *node) signal(s syscall.Signal) { n.cmd.Process.Signal(s) }

func (n *node) stop(s syscall.Signal) (code int) {
	if n.cmd == nil {
		return 0
	}
	n.wanted.Store(false)
	n.signal(s)
	<-n.exited
	return n.cmd.ProcessState.ExitCode()
}

func (n *node) kill() { n.stop(syscall.SIGKILL) }
func (n *node) wipe() { n.kill(); must(os.RemoveAll(n.data())) }

func copyDir(from, to string) {
	must(os.RemoveAll(to))
	if _, err := os.Stat(from); err == nil {
		must(os.CopyFS(to, os.DirFS(from)))
		must(os.Chmod(to, 0o700))
	}
}

func (n *node) ready() bool { code, _ := n.get("/readyz"); return code == 200 }

func (c *cluster) up(nodes ...*node) {
	each(nodes, (*node).start)
	if !within(60, func() bool { return all(nodes, (*node).ready) }) {
		say("BROKEN O14 not ready 60 s after the start: %s", problems(nodes))
	}
}

// edit signs a changed directory.toml, and gives it to every node as its file.
func (c *cluster) edit(change func(string) string) {
	source := filepath.Join(c.net(), "directory.toml")
	must(os.WriteFile(source, []byte(change(readFile(source))), 0o644))
	c.cli("directory", "sign", "--dir", c.net())
	for _, n := range c.nodes() {
		must(os.WriteFile(filepath.Join(n.Dir, "directory.new"), []byte(readFile(filepath.Join(c.net(), "directory"))), 0o644))
		must(os.Rename(filepath.Join(n.Dir, "directory.new"), filepath.Join(n.Dir, "directory")))
	}
}

// without is an edit that removes nodes.
func without(nodes ...*node) func(string) string {
	return func(text string) string {
		return strings.Join(slices.DeleteFunc(strings.Split(text, "[[node]]"), func(table string) bool {
			return slices.ContainsFunc(nodes, func(n *node) bool {
				return regexp.MustCompile(`(?m)^name = ['"]` + n.Name + `['"]`).MatchString(table)
			})
		}), "[[node]]")
	}
}

var web = &http.Client{Timeout: 6 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: 20 * time.Second}}

func do(method, url, client, body string) (int, http.Header, []byte) {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	must(err)
	if client != "" {
		request.Header.Set("X-Forwarded-For", client)
	}
	response, err := web.Do(request)
	if err != nil {
		return 0, nil, nil
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil, nil
	}
	return response.StatusCode, response.Header, data
}

func (n *node) get(path string) (int, []byte) {
	code, _, body := do("GET", n.URL+path, "", "")
	return code, body
}

func (n *node) getJSON(path string, into any) bool {
	code, body := n.get(path)
	return code == 200 && json.Unmarshal(body, into) == nil
}

func (n *node) metric(name string) float64 {
	_, _, body := do("GET", n.Metrics, "", "")
	m := regexp.MustCompile(`(?m)^treepollen_` + name + ` (\S+)$`).FindSubmatch(body)
	if m == nil {
		return -1
	}
	value, _ := strconv.ParseFloat(string(m[1]), 64)
	return value
}

type result struct {
	Status, State, Reason, Common string
	Evidence                      *evidence
	Proof                         *[]hash
}

type answer struct {
	Heads          []result
	Pollen, Forked []string
	Ticket         string
}

// newClient is an address from the range for benchmarks. It is only ever named in a header.
func newClient() string {
	if rand.IntN(20) == 0 {
		return fmt.Sprintf("2001:db8:7a%02x::%x", rand.IntN(256), 1+rand.IntN(9999))
	}
	return fmt.Sprintf("198.%d.%d.%d", 18+rand.IntN(2), rand.IntN(256), 1+rand.IntN(254))
}

// handIn gives one head, and returns its result.
func (n *node) handIn(client string, h signed) (result, answer) {
	var a answer
	_, _, body := do("POST", n.URL+"/v1/pollinate?pollen=1", client, h.note)
	if json.Unmarshal(body, &a); len(a.Heads) != 1 {
		return result{Status: "no answer"}, a
	}
	return a.Heads[0], a
}

func (n *node) mustTake(h signed) {
	need(30, fmt.Sprint(n, " acknowledges ", h), func() bool { r, _ := n.handIn(newClient(), h); return r.Status == "durable" })
}

// crowd has new clients hand a log's current head to each of the relays, 40 a second.
func (c *cluster) crowd(l *simLog, relays ...*node) (stop func()) {
	var stops []func()
	for _, n := range relays {
		stops = append(stops, every(0.025, func() { do("POST", n.URL+"/v1/pollinate", newClient(), l.current().note) }))
	}
	return func() { each(stops, func(stop func()) { stop() }) }
}

type listed struct{ Checkpoint, Verdict string }

type page struct {
	Heads   []listed
	Forks   []evidence
	Next    string
	Partial bool `json:",omitempty"`
}

// list reads all pages of a route. path ends in "?" or "&".
func (n *node) list(path string) (whole page, ok bool) {
	for range 10000 {
		var p page
		if !n.getJSON(path+"after="+url.QueryEscape(whole.Next), &p) {
			return whole, false
		}
		whole.Heads, whole.Forks = append(whole.Heads, p.Heads...), append(whole.Forks, p.Forks...)
		if whole.Partial = whole.Partial || p.Partial; p.Next == "" || p.Next == whole.Next {
			return whole, true
		}
		whole.Next = p.Next
	}
	return whole, false
}

func (n *node) headsOf(origin string, size uint64) (page, bool) {
	return n.list(fmt.Sprintf("/v1/heads?origin=%s&size=%d&", url.QueryEscape(origin), size))
}

// verdict is "" if the auditor does not hold h.
func (n *node) verdict(h signed) string {
	p, _ := n.headsOf(h.origin, h.size)
	for _, item := range p.Heads {
		if idOf(item.Checkpoint) == idOf(h.note) {
			return item.Verdict
		}
	}
	return ""
}

// proves reports whether the auditor serves valid evidence with h.
func (n *node) proves(h signed) bool {
	p, _ := n.list("/v1/forks?")
	return slices.ContainsFunc(p.Forks, func(e evidence) bool {
		heads, _ := n.c.keys.proves(e)
		return slices.ContainsFunc(heads, h.sameTree)
	})
}

type logStatus struct {
	Origin            string
	Size              uint64
	Forks, Unresolved int
	Over              bool `json:"over_budget"`
	Withholding       bool
	LastHour          int    `json:"heads_last_hour"`
	PollError         string `json:"poll_error"`
}

type status struct {
	Ready     bool
	Directory int
	Logs      []logStatus
	Forgers   []string
	Nodes     []struct {
		Name     string
		Exposure struct{ State string }
	}
}

func (n *node) statusOf(l *simLog) (s logStatus) {
	var whole status
	n.getJSON("/v1/status", &whole)
	for _, s := range whole.Logs {
		if s.Origin == l.origin {
			return s
		}
	}
	return s
}

// webhook collects the alerts of the given auditors. Call it before they start.
func (c *cluster) webhook(got func(body []byte), auditors ...*node) {
	listener, err := net.Listen("tcp4", fmt.Sprint("127.0.0.1:", c.ports(1)))
	must(err)
	go http.Serve(listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		got(body)
	}))
	for _, n := range auditors {
		n.set("alert_webhook", "http://"+listener.Addr().String()+"/")
	}
}
