package main

// What the load does besides hand-ins and random faults.

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	address         = regexp.MustCompile(`198\.1[89]\.\d+\.\d+|2001:db8:7a|marker\.example`)
	binaryAddresses = []string{"\x20\x01\x0d\xb8\x7a", "\x00\x00\x00\x00\xff\xff\xc6\x12", "\x00\x00\x00\x00\xff\xff\xc6\x13"}
)

func expect(rec func(event), label string, n *node, ok bool, got string) {
	if rec(event{Type: "saw", What: label}); !ok {
		rec(event{Type: "odd", Node: n.Name, What: label, Text: got})
	}
}

func problems(nodes []*node) (text string) {
	for _, n := range nodes {
		if code, why := n.get("/readyz"); code != 200 {
			var s struct {
				Problem string
				Refill  json.RawMessage
			}
			if logs, ok := strings.CutSuffix(*recordTo, ".jsonl"); ok {
				_, _, stacks := do("GET", strings.Replace(n.Metrics, "/metrics", "/debug/pprof/goroutine?debug=1", 1), "", "")
				os.WriteFile(logs+"-"+n.Name+".stacks", stacks, 0o644)
			}
			n.getJSON("/v1/status", &s)
			text += fmt.Sprintf("[%s: %d %s %s %s] ", n, code, bytes.TrimSpace(why), s.Problem, s.Refill)
		}
	}
	return text
}

func (n *node) peakMiB() (kib int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.cmd.Process.Pid))
	_, after, _ := strings.Cut(string(status), "VmHWM:")
	fmt.Sscan(after, &kib)
	return kib >> 10
}

// follow collects a hand-in's ticket while a head waits.
func follow(rec func(event), n *node, handIn event) {
	var a answer
	if json.Unmarshal(handIn.Body, &a); a.Ticket == "" {
		return
	}
	for _, wait := range []float64{3, 6, 12} {
		sleep(wait)
		e := event{T0: now(), Type: "collect", Node: n.Name, Heads: handIn.Heads}
		code, _, got := do("POST", n.URL+"/v1/collect", handIn.Client, a.Ticket)
		if e.Code = code; json.Valid(got) {
			e.Body = got
		}
		if rec(e); !bytes.Contains(got, []byte(`"waiting"`)) {
			return
		}
	}
}

// twins records what a second client is told of a pending head, and of one that nobody has brought.
func twins(rec func(event), n *node, clients []string, pending, unseen signed) {
	var told []string
	for i, h := range []signed{pending, pending, unseen} {
		client := clients[min(i, 1)]
		var a struct {
			Heads  json.RawMessage
			Ticket string
		}
		e := event{T0: now(), Type: "handin", Node: n.Name, What: "/v1/pollinate?pollen=1", Client: client, Heads: []string{idOf(h.note)}}
		code, header, got := do("POST", n.URL+e.What, client, h.note)
		if e.Code, e.Text = code, header.Get("Retry-After"); json.Unmarshal(got, &a) == nil {
			e.Body = got
		}
		rec(e)
		again, _, state := do("POST", n.URL+"/v1/collect", client, a.Ticket)
		if code != 200 || again != 200 {
			return
		}
		told = append(told, fmt.Sprintf("%s, %d headers, a ticket of %d: %s", a.Heads, len(header), len(a.Ticket), state))
	}
	rec(event{Type: "twins", Node: n.Name, Heads: told[1:]})
}

// askOddly sends requests that carry no head.
func (c *cluster) askOddly(rec func(event), l *simLog) {
	for _, n := range c.relays {
		for _, q := range []struct {
			label, path, body string
			want              int
		}{
			{"C1 257 heads", "/v1/pollinate", strings.Repeat(l.current().note, 257), 413},
			{"C5 an empty body", "/v1/pollinate", "", 400},
			{"D19 an unknown ticket", "/v1/collect", "nothing", 404},
		} {
			code, header, got := do("POST", n.URL+q.path, "198.18.0.7", q.body)
			expect(rec, q.label, n, code == q.want && bytes.Contains(got, []byte(`"error"`)), fmt.Sprint(code, string(got)))
			expect(rec, "D21 headers", n, header.Get("Access-Control-Allow-Origin") == "*" && header.Get("Set-Cookie") == "", fmt.Sprint(header))
		}
	}
}

func (c *cluster) verifyOffline(rec func(event)) {
	n := c.auditors[0]
	p, _ := n.list("/v1/forks?brief=1&")
	for _, piece := range p.Forks {
		for _, genuine := range []bool{true, false} {
			if !genuine {
				piece.Roots[1] = randomHash()
			}
			text, _ := json.Marshal(piece)
			cmd := exec.Command(c.bin, "verify", "--logs", filepath.Join(c.dir, "logs.toml"), "-")
			cmd.Stdin = bytes.NewReader(text)
			out, err := cmd.CombinedOutput()
			expect(rec, "A10 verify", n, (err == nil) == genuine, string(out))
			code, _, got := do("POST", n.URL+"/v1/evidence", "", string(text))
			expect(rec, "D20 reported evidence", n, (code == 200) == genuine, fmt.Sprint(code, string(got)))
		}
	}
}

// loseAtTheAck destroys two relays as the first acknowledges a fork. They stay away until it is out.
func (c *cluster) loseAtTheAck(rec func(event), fork signed, lost ...*node) {
	within(30, func() bool { return all(c.nodes(), (*node).ready) })
	e := event{T0: now(), Type: "handin", Node: lost[0].Name, What: "/v1/pollinate", Client: newClient(), Heads: []string{idOf(fork.note)}}
	if !within(20, func() bool {
		e.Code, _, e.Body = do("POST", lost[0].URL+e.What, e.Client, fork.note)
		return e.Code == 200
	}) {
		rec(event{Type: "odd", Node: e.Node, What: "O14 no acknowledgement for 20 s without a fault", Text: string(e.Body)})
		return
	}
	each(lost, (*node).wipe)
	rec(e)
	each(lost, func(n *node) { rec(event{Type: "fault", Node: n.Name, What: "wipe"}) })
	out := within(60, func() bool { sleep(1); return all(c.auditors, func(a *node) bool { return a.proves(fork) }) })
	expect(rec, "B1/O10 a dead relay's fork is not out in 60 s", lost[0], out, fork.String())
	each(lost, func(n *node) { rec(event{Type: "healed", Node: n.Name, What: "wipe"}); n.start() })
	within(30, func() bool { return all(lost, (*node).ready) })
}

// upgrade stops the auditors first, so that the old relays have heads in custody. Each node is killed twice in its first start.
func (c *cluster) upgrade(rec func(event), to string, rng *rand.Rand) {
	rec(event{Type: "fault", What: "upgrade"})
	each(c.auditors, func(n *node) { n.stop(syscall.SIGTERM) })
	sleep(8)
	c.bin = to
	for _, i := range rng.Perm(len(c.nodes())) {
		n := c.nodes()[i]
		n.stop([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[rng.IntN(2)])
		copyDir(n.data(), n.Dir+".old0")
		for range 2 {
			n.start()
			sleep(0.3 * rng.Float64())
			n.kill()
		}
		n.start()
		sleep(1)
	}
	expect(rec, "O12/O14 not ready 60 s after the upgrade", &node{}, within(60, func() bool { return all(c.nodes(), (*node).ready) }), problems(c.nodes()))
	rec(event{Type: "healed", What: "upgrade"})
}

const replayedOrigin = "log.example/replayed"

// newReplayedLog lists a log with the key that the rig's liar derives, so that it has true heads to replay and spoil.
func (c *cluster) newReplayedLog() {
	l, seed := c.newLog("replayed", "nourl", 100000), sha256.Sum256(fmt.Appendf(nil, "simlog key %q 0", replayedOrigin))
	l.signer = seededSigner(l.origin, seed[:])
	l.key, l.served = l.signer.verifierKey, []signed{l.at(l.first)}
	c.keys[l.origin], _ = parseVerifier(l.origin, l.key)
}

// startLiar makes the last relay malicious. No client or reader uses it. It forges last, since that gets it cut off.
func (c *cluster) startLiar(rec func(event)) {
	n := c.relays[len(c.relays)-1]
	c.relays = c.relays[:len(c.relays)-1]
	acts := []string{"drop keep-nothing lie-crowds spoil-receipts lie-feed lie-mirror", "replay hoard-credits keep-nothing",
		"ack-and-drop keep-nothing", "stall", "flood-forged false-evidence keep-nothing"}
	if *embargo {
		acts = []string{"lie-crowds keep-nothing"}
	}
	next := func() {
		if len(acts) == 0 {
			return
		}
		behave, origins, logs := strings.Fields(acts[0]), []string{replayedOrigin}, []any{}
		if slices.Contains(behave, "drop") { // It knows other trees of these, and so drops all their heads.
			origins = []string{"log.example/forking", "log.example/forking-ct", "log.example/forking-static"}
		}
		for _, origin := range origins {
			logs = append(logs, map[string]any{"Origin": origin, "Size": 100_000_000, "Rate": 1, "Epoch": began})
		}
		text, _ := json.Marshal(map[string]any{"Behave": behave, "Targets": []string{c.relays[0].Name, c.relays[1].Name}, "Allies": []string{n.Name},
			"From": time.Now(), "ForgedRate": 200, "ReplayRate": 10, "Logs": logs})
		n.kill()
		must(os.WriteFile(n.Dir+".malice", text, 0o644))
		rec(event{Type: "liar", Node: n.Name, What: behave[0]})
		n.argv, acts = []string{*liarRig, "node", "--behave", n.Dir + ".malice"}, acts[1:]
		n.start()
	}
	next()
	stop := every(35, next)
	c.stopLiar = func() { stop(); n.kill() }
}

// searchRoots looks in each running node's files and output for roots: raw, in base64 and in hex.
func (c *cluster) searchRoots(rec func(event), roots map[hash]string) {
	const width = 12
	ids := map[string]string{}
	var starts [1 << 16]bool
	for root, id := range roots {
		for _, form := range []string{string(root[:]), root.String(), hex.EncodeToString(root[:])} {
			ids[form[:width]], starts[int(form[0])<<8|int(form[1])] = id, true
		}
	}
	filepath.WalkDir(c.net(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		data, _ := os.ReadFile(path) // It may have been freed.
		e := event{Type: "on-disk", Node: regexp.MustCompile(`(relay|auditor)-\d+`).FindString(path), Text: strings.TrimPrefix(path, c.dir)}
		for i := 0; i+width <= len(data); i++ {
			if starts[int(data[i])<<8|int(data[i+1])] {
				if id := ids[string(data[i:i+width])]; id != "" && !slices.Contains(e.Heads, id) {
					e.Heads = append(e.Heads, id)
				}
			}
		}
		if e.Heads != nil {
			rec(e)
		}
		return nil
	})
}

// pollinate gives one head to the product's own client.
func (c *cluster) pollinate(rec func(event), h signed, want int) {
	n, file := pick(c.relays), filepath.Join(c.dir, idOf(h.note))
	must(os.WriteFile(file, []byte(h.note), 0o600))
	keeper := regexp.MustCompile(`(?m)^keeper = .(.*).$`).FindStringSubmatch(readFile(filepath.Join(n.Dir, "node.toml")))[1]
	cmd := exec.Command(c.bin, "pollinate", "--state", file+".json", "--keeper", keeper, "--directory", n.URL, "--no-fetch", file)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, _ := cmd.CombinedOutput()
	expect(rec, "C18 pollinate", n, cmd.ProcessState.ExitCode() == want, fmt.Sprintf("%s: %v: %s", h, cmd.ProcessState, out))
}
