package main

// The load: uneven traffic, fresh heads and random faults. It only records; checker.go judges.

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	nRelays   = flag.Int("relays", 7, "load: relays")
	nAuditors = flag.Int("auditors", 3, "load: auditors")
	seconds   = flag.Float64("for", 90, "load: seconds of faults")
	drain     = flag.Float64("drain", 240, "load: most seconds to wait afterwards")
	rate      = flag.Float64("rate", 150, "load: hand-ins a second")
	fresh     = flag.Float64("fresh", 1, "load: factor on the rates of new heads")
	seed      = flag.Uint64("seed", 1, "load: seed of the faults")
	faultList = flag.String("faults", "kill,term,pause,wipe,restore,cut,cut-in,cut-out,cut-logs,split,blackout,log-down,edition,auditors", "load: kinds of fault; there is also `leave`")
	embargo   = flag.Bool("embargo", false, "load: only 49 clients during the faults, so that all heads stay pending")
	lose      = flag.Int("lose", 0, "load: relays that are lost for good at the end of the faults")
	lastWipe  = flag.String("last-wipe", "auditor,auditor", "load: the roles of the nodes that are wiped together after the load")
	timing    = flag.String("init", "", "load: more flags for treepollen init")
	inTurn    = flag.Bool("in-turn", false, "load: each kind of fault once, in a seeded order, in place of random ones")
	liarRig   = flag.String("liar", "", "load: the pollenrig that plays one malicious relay")
	released  = flag.String("upgrade-from", "", "load: the treepollen that the network starts with")
	bulk      = flag.Int("overload", 0, "load: new old heads in each hand-in, during the faults")
	nodeCores = flag.String("node-cores", "", "load: the cores of all nodes")
	recordTo  = flag.String("record", os.DevNull, "load: file for the record, as JSON lines")
)

func init() { checks["load"] = load }

// An event is one line of the record.
type event struct {
	T0, T  float64
	Type   string          // see checker.take
	Node   string          `json:",omitempty"`
	What   string          `json:",omitempty"`
	Text   string          `json:",omitempty"`
	Client string          `json:",omitempty"`
	Heads  []string        `json:",omitempty"`
	Code   int             `json:",omitempty"`
	Body   json.RawMessage `json:",omitempty"`
}

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }

func load(c *cluster) string {
	file, err := os.Create(*recordTo)
	must(err)
	out, judge := bufio.NewWriterSize(file, 1<<20), newChecker()
	var mu sync.Mutex
	rec := func(e event) {
		e.T = now()
		mu.Lock()
		defer mu.Unlock()
		json.NewEncoder(out).Encode(e)
		judge.take(e)
	}
	every(2, func() { mu.Lock(); out.Flush(); mu.Unlock() })
	declare := func(kind string, h signed) signed { rec(event{Type: "head", What: kind, Text: h.note}); return h }

	honest := []*simLog{c.newLog("honest", "tiles", 7200), c.newLog("honest-ct", "rfc6962", 7200), c.newLog("honest-static", "static", 7200)}
	forking := []*simLog{c.newLog("forking", "tiles", 7200), c.newLog("forking-ct", "rfc6962", 7200), c.newLog("forking-static", "static", 7200)}
	idle, tagging := c.newLog("idle", "tiles", 120), c.newLog("tagging-forking", "tiles", 120)
	withholding, canary := c.newLog("withholding-forking", "tiles", 7200), c.newLog("canary-forking", "nourl", 100000)
	witnessed := c.newLog("witnessed-forking", "nourl", 7200)
	if *liarRig != "" {
		c.newReplayedLog()
	}
	stranger := newSigner("log.example/stranger")
	for _, l := range c.logs {
		rec(event{Type: "log", Node: l.origin, What: l.kind, Text: l.key, Code: l.budget})
		declare("served", l.current())
	}
	c.proxied = true
	c.onRequest = func(l *simLog, from string, r *http.Request) {
		t, isTile := parseTile(r.URL.Path)
		e := event{Type: "request", Node: from, Text: l.origin + r.URL.String()}
		var first uint64
		if fmt.Sscan(r.FormValue("first"), &first); isTile && t.level == 0 && t.index+256 < l.first/256 || first > 0 && first < l.first {
			e.What = "old"
		}
		go rec(e) // A log must not wait for the checker.
	}
	c.onExit = func(n *node, output string) {
		rec(event{Type: "odd", Node: n.Name, What: "O14 ended by itself", Text: output})
	}
	current := c.bin
	if *released != "" {
		c.bin = *released
	}
	c.init(*nRelays, *nAuditors, strings.Fields(*timing)...)
	if *liarRig != "" {
		c.startLiar(rec)
	}
	c.webhook(func(body []byte) { rec(event{Type: "alert", Body: body}) }, c.auditors...)
	for _, n := range c.auditors {
		rec(event{Type: "node", Node: n.Name, Text: strings.TrimSpace(string(c.cli("vkey", n.Dir)))})
	}
	rec(event{Type: "phase", What: "start", Text: *timing})
	if *embargo {
		rec(event{Type: "phase", What: "embargo"})
	}
	withheld := func(_ string, w http.ResponseWriter, r *http.Request) bool { // nothing from before the start
		t, ok := parseTile(r.URL.Path)
		return ok && t.level == 0 && t.index < withholding.first/256-1 && down("", w, r)
	}
	withholding.setHook(withheld)
	c.up(c.nodes()...)
	each(c.nodes(), func(n *node) {
		n.kill()
		copyDir(n.data(), n.Dir+".old0")
		copyDir(n.data(), n.Dir+".old1")
	})
	c.up(c.nodes()...)
	var growing []func()
	for _, l := range slices.Concat(honest, forking, []*simLog{tagging, withholding}) {
		gap := 1.5 + 3*rand.Float64()
		if l == tagging {
			gap = 15
		}
		growing = append(growing, every(gap, func() { l.serve(declare("served", l.at(l.current().size+2+rand.Uint64N(300)))) }))
	}

	// A log that uses the auditors as witnesses, and now and then tries another branch on one.
	cosignedAt := map[*node]*uint64{}
	for _, n := range c.auditors {
		cosignedAt[n] = new(uint64)
	}
	call := func(n *node, h signed, t tree) {
		for range 2 {
			old := cosignedAt[n]
			body := fmt.Sprintf("old %d\n", *old)
			if *old > 0 && *old <= h.size {
				for _, hash := range t.proof(*old, h.size) {
					body += hash.String() + "\n"
				}
			}
			e := event{T0: now(), Type: "witness", Node: n.Name, Heads: []string{idOf(h.note)}}
			code, _, got := do("POST", n.URL+"/add-checkpoint", "", body+"\n"+h.note)
			e.Code, e.Text = code, string(got)
			if rec(e); code == 200 {
				*old = h.size
			}
			if code != 409 {
				return
			}
			fmt.Sscan(e.Text, old)
		}
	}
	each(c.auditors, func(n *node) { call(n, witnessed.current(), witnessed.tree) })
	growing = append(growing, every(3, func() {
		h := witnessed.serve(declare("served", witnessed.at(witnessed.current().size+2+rand.Uint64N(300))))
		each(c.auditors, func(n *node) {
			if call(n, h, witnessed.tree); rand.IntN(20) == 0 && *cosignedAt[n] == h.size && !*embargo {
				t := witnessed.tree.forkedAt(h.size - 1)
				call(n, declare("fork-witness", witnessed.sign(h.size+1, t.root(h.size+1), 0, "")), t)
			}
		})
	}))

	// Clients.
	var few []string
	for i := range 48 {
		few = append(few, fmt.Sprintf("198.%d.%d.7", 18+i%2, i))
	}
	few = append(few, "2001:db8:7a00:1::1", "2001:db8:7a00:2::2") // one /48, and so the 49th client
	var open, novel, flooding atomic.Bool
	var serial atomic.Uint64
	open.Store(!*embargo)
	novel.Store(true)
	popular := slices.Clone(c.relays)
	rand.Shuffle(len(popular), func(i, j int) { popular[i], popular[j] = popular[j], popular[i] })
	zipf := func() *node {
		for {
			if i := rand.IntN(len(popular)); rand.IntN(i+1) == 0 {
				return popular[i]
			}
		}
	}
	var replayable []signed
	var replayMu sync.Mutex
	between := func(l *simLog) uint64 { return l.current().size - rand.Uint64N(min(l.current().size-l.first, 3000)+1) }
	old := func(l *simLog) uint64 { return 1001 + 2*rand.Uint64N((l.first-2000)/2) }
	age := func() time.Duration { return time.Duration(2+rand.IntN(2000)) * time.Hour }
	sources := []struct {
		kind string
		rate float64
		make func() signed
	}{
		{"recent", 1.5, func() signed { l := pick(honest); return l.at(between(l)) }},
		{"old", 0.4, func() signed { l := pick(honest); s := old(l); return l.sign(s, l.tree.root(s), age(), "") }},
		{"canary", 2, func() signed { return canary.at(canary.first - serial.Add(1)) }},
		{"tag", 4, func() signed {
			s := tagging.current().size
			return tagging.sign(s, tagging.tree.root(s), 0, fmt.Sprintf("tag %d\n", serial.Add(1)))
		}},
		{"fork", 0.8, func() signed { l := pick(append(forking[:3:3], tagging, withholding)); return l.forkAt(between(l), 0) }},
		{"fork-ahead", 0.1, func() signed {
			l := pick(append(forking[:3:3], tagging))
			return l.forkAt(l.current().size+1+rand.Uint64N(2), 0)
		}},
		{"fork-old", 0.2, func() signed { l := pick(append(forking[:3:3], tagging)); return l.forkAt(old(l), age()) }},
		{"fork-withheld", 0.05, func() signed { return withholding.forkAt(old(withholding), 0) }},
		{"fork-canary", 0.1, func() signed { return canary.forkAt(canary.first-rand.Uint64N(serial.Load()+1), 0) }},
		{"fork-witnessed", 0.1, func() signed { return witnessed.forkAt(pick(witnessed.history()).size, 0) }},
		{"forged", 2, func() signed {
			h := honest[0].forkAt(honest[0].current().size, 0)
			h.note = breakSignature(h.note)
			return h
		}},
		{"unknown", 1, func() signed { return signed{head: stranger.sign(stranger.name, 1+serial.Add(1), randomHash())} }},
	}
	handIn := func() {
		client, to := newClient(), zipf()
		if !open.Load() {
			client = pick(few)
		}
		var heads []signed
		for range 1 + rand.IntN(3) {
			history := pick(append(slices.Concat(honest, forking), idle, witnessed)).history()
			heads = append(heads, history[max(0, len(history)-1-int(rand.ExpFloat64()*3))])
		}
		for _, s := range sources {
			if novel.Load() && rand.Float64()**rate < s.rate**fresh {
				h := declare(s.kind, s.make())
				heads, to = append(heads, h), pick([]*node{to, pick(c.relays)})
				replayMu.Lock()
				replayable = append(replayable, h)
				replayMu.Unlock()
			}
		}
		replayMu.Lock()
		if novel.Load() && len(replayable) > 0 && rand.Float64()**rate < 1 {
			heads = append(heads, pick(replayable))
		}
		replayMu.Unlock()
		path, body := pick([]string{"/v1/pollinate?pollen=1", "/v1/pollinate?brief=1&pollen=1", "/v1/pollinate", "/v1/pollinate", "/v1/pollinate"}), ""
		for i := 0; i < *bulk && flooding.Load(); i++ {
			kind := "bulk" // judged in every answer, but not looked up
			if rand.IntN(100) == 0 {
				kind = "old"
			}
			heads, path = append(heads, declare(kind, honest[0].at(old(honest[0])))), "/v1/pollinate"
		}
		var ids []string
		var sths []*sth
		for _, h := range heads {
			if body += h.note; rand.IntN(10) == 0 {
				body += signatureLine("marker.example", randomBytes(4), randomBytes(64))
			}
			ids, sths = append(ids, idOf(h.note)), append(sths, h.sth)
		}
		if !slices.Contains(sths, nil) && rand.IntN(2) == 0 {
			data, _ := json.Marshal(map[string]any{"sths": sths})
			path, body = "/.well-known/ct/v1/sth-pollination", string(data)
		}
		if strings.HasPrefix(path, "/v1/") && rand.IntN(20) == 0 {
			body = "\ufeff" + strings.ReplaceAll(strings.TrimSuffix(body, "\n"), "\n", "\r\n")
			rec(event{Type: "saw", What: "C2"})
		}
		e := event{T0: now(), Type: "handin", Node: to.Name, What: path, Client: client, Heads: ids}
		code, header, got := do("POST", to.URL+path, client, body)
		if e.Code, e.Text = code, header.Get("Retry-After"); json.Valid(got) {
			e.Body = got
		}
		rec(e)
		go follow(rec, to, e)
	}
	var inFlight atomic.Int64
	sent, loadBegan := 0.0, now()
	stopLoad := every(0.01, func() {
		for ; sent < (now()-loadBegan)**rate; sent++ {
			if inFlight.Load() < 1500 {
				inFlight.Add(1)
				go func() { defer inFlight.Add(-1); handIn() }()
			}
		}
	})

	// Monitors.
	get := func(n *node, what, path string) (p page) {
		e := event{T0: now(), Type: "get", Node: n.Name, What: what}
		code, body := n.get(path)
		if e.Code = code; json.Valid(body) {
			e.Body = body
		} else {
			e.Text = string(body)
		}
		json.Unmarshal(body, &p)
		if code != 0 {
			rec(e)
		}
		return p
	}
	var pieces sync.Map
	forks := func(n *node) {
		e := event{T0: now(), Type: "forks", Node: n.Name}
		if n.Role == "relay" {
			e.Type = "relay-forks"
		}
		p, ok := n.list("/v1/forks?")
		for _, piece := range p.Forks {
			raw, _ := json.Marshal(piece)
			id := fmt.Sprintf("%.5x", sha256.Sum256(raw))
			if _, seen := pieces.Load(id); !seen {
				rec(event{Type: "piece", Node: n.Name, What: id, Body: raw})
				pieces.Store(id, true)
			}
			e.Heads = append(e.Heads, id)
		}
		if ok {
			rec(e)
		}
	}
	// lookUp asks /v1/heads about the heads that the auditor has yet to show in a stage, and says whether there were none.
	lookUp := func(n *node, stage string) bool {
		mu.Lock()
		wanted := judge.wanted(place{stage, n.Name})
		mu.Unlock()
		each(slices.Collect(slices.Chunk(wanted, len(wanted)/16+1)), func(some []head) {
			for _, h := range some {
				e := event{T0: now(), Type: "lookup", Node: n.Name, What: stage, Text: fmt.Sprint(h.origin, " ", h.size)}
				if p, ok := n.headsOf(h.origin, h.size); ok {
					e.Code = 200
					e.Body, _ = json.Marshal(p)
				}
				rec(e)
			}
		})
		return len(wanted) == 0
	}
	var monitors []func()
	for _, n := range c.nodes() {
		cursor, gap := "", 4.0
		if n.Role == "auditor" {
			gap = 1
			monitors = append(monitors, every(5, func() {
				forks(n)
				l := pick(c.logs)
				get(n, "checkpoint "+l.origin, fmt.Sprintf("/%x/checkpoint", sha256.Sum256([]byte(l.origin))))
			}), every(3, func() {
				if n.ready() {
					lookUp(n, "")
				}
			}))
		}
		monitors = append(monitors, every(gap, func() {
			if p := get(n, "feed", "/v1/feed?after="+url.QueryEscape(cursor)); p.Next != "" {
				cursor = p.Next
			}
		}), every(3, func() { get(n, "status", "/v1/status") }))
	}

	// Faults: at most two relays and one auditor at a time, but for a split or a blackout.
	start := func(n *node) {
		n.start()
		for end := now() + 20; now() < end && !n.ready(); sleep(0.005) {
		}
		if n.Role == "auditor" {
			forks(n) // the very first answer
		}
	}
	fault := func(kind string, n *node, lasts float64, then ...func()) {
		rec(event{Type: "fault", Node: n.Name, What: kind})
		heal := func() { start(n) }
		switch kind {
		case "kill":
			n.kill()
			copyDir(n.data(), n.Dir+".old1")
		case "term":
			t := now()
			rec(event{Type: "saw", What: "O5"})
			if code := n.stop(syscall.SIGTERM); code != 0 || now()-t > map[string]float64{"relay": 21, "auditor": 36}[n.Role] {
				rec(event{Type: "odd", Node: n.Name, What: "O5 SIGTERM", Text: fmt.Sprintf("exit %d after %.1f s", code, now()-t)})
			}
		case "wipe":
			n.wipe()
		case "restore":
			n.kill()
			copyDir(n.Dir+pick([]string{".old0", ".old1"}), n.data())
		case "pause":
			n.signal(syscall.SIGSTOP)
			heal = func() { n.signal(syscall.SIGCONT) }
		case "cut":
			in, out := c.cut("*", n.Name), c.cut(n.Name, "*")
			heal = func() { in(); out() }
		case "cut-in":
			heal = c.cut("*", n.Name)
		case "cut-out":
			heal = c.cut(n.Name, "*")
		case "cut-logs":
			heal = c.cut(n.Name, "logs")
		}
		sleep(lasts)
		each(then, func(f func()) { f() })
		rec(event{Type: "healed", Node: n.Name, What: kind})
		heal()
	}
	rng, kinds := rand.New(rand.NewPCG(*seed, 0)), strings.Split(*faultList, ",")
	single := slices.DeleteFunc(slices.Clone(kinds), func(k string) bool {
		return slices.Contains(strings.Fields("split blackout log-down edition auditors leave at-ack"), k)
	})
	sleep(8)
	c.askOddly(rec, honest[0])
	stopTwins := func() {}
	if *embargo {
		stopTwins = every(1, func() {
			twins(rec, pick(c.relays), few, declare("old", honest[0].at(old(honest[0]))), declare("old", honest[0].at(old(honest[0]))))
		})
	}
	if *released != "" {
		sleep(25)
		c.upgrade(rec, current, rng)
	}
	flooding.Store(*bulk > 0)
	turns := rng.Perm(len(kinds))
	for end := now() + *seconds; (now() < end || *inTurn && len(turns) > 0) && !control; sleep(1 + 4*rng.Float64()) {
		lasts := 8 * rng.Float64()
		if p := rng.IntN(16); p == 0 {
			lasts = 75
		} else if p < 3 {
			lasts = 25
		}
		kind := kinds[rng.IntN(len(kinds))]
		if *inTurn {
			if len(turns) == 0 {
				continue
			}
			kind, turns, lasts = kinds[turns[0]], turns[1:], 3+5*rng.Float64()
			if kind == "pause" || kind == "cut" {
				lasts = 16 // past the lease
			}
		}
		switch kind {
		case "at-ack":
			order := rng.Perm(len(c.relays))
			c.loseAtTheAck(rec, declare("fork-old", forking[0].forkAt(old(forking[0]), 0)), c.relays[order[0]], c.relays[order[1]])
		case "blackout":
			each(c.nodes(), func(n *node) { fault("kill", n, rand.Float64()*3) })
		case "edition":
			rec(event{Type: "fault", What: kind})
			c.edit(func(text string) string {
				return regexp.MustCompile(`grace = .*`).ReplaceAllString(text, fmt.Sprintf("grace = '%dms'", 60000+serial.Add(1)))
			})
		case "auditors": // all of them at once
			each(c.auditors, func(n *node) { fault(pick([]string{"kill", "pause", "cut", "restore"}), n, lasts*2) })
		case "leave": // a relay or an auditor leaves the directory, and returns with its disk or without
			n, whole := pick(c.nodes()), readFile(filepath.Join(c.net(), "directory.toml"))
			if len(c.relays) > 3 && len(c.auditors) > 3 {
				c.edit(without(n))
				fault(pick([]string{"kill", "wipe"}), n, lasts, func() { c.edit(func(string) string { return whole }) })
			}
		case "log-down":
			l := pick(slices.Concat(honest, forking))
			rec(event{Type: "fault", Node: l.origin, What: kind})
			l.setHook(down)
			time.AfterFunc(time.Duration(lasts*2)*time.Second, func() { l.setHook(nil); rec(event{Type: "healed", Node: l.origin, What: kind}) })
		case "split":
			side, heals, oneWay := map[*node]int{}, []func(){}, rng.IntN(2) == 0
			for _, n := range c.nodes() {
				side[n] = rng.IntN(2)
			}
			rec(event{Type: "fault", What: kind})
			for _, a := range c.nodes() {
				for _, b := range c.nodes() {
					if side[a] < side[b] || side[a] > side[b] && !oneWay {
						heals = append(heals, c.cut(a.Name, b.Name))
					}
				}
			}
			sleep(lasts * 1.5)
			each(heals, func(heal func()) { heal() })
			rec(event{Type: "healed", What: kind})
		default:
			order := rng.Perm(len(c.relays))
			plan := map[*node]string{}
			targets := []*node{c.relays[order[0]], c.relays[order[1]], c.auditors[rng.IntN(len(c.auditors))]}
			for _, n := range targets {
				if plan[n] = single[rng.IntN(len(single))]; *inTurn {
					plan[n] = kind
				}
			}
			each(targets, func(n *node) { fault(plan[n], n, lasts*(0.8+0.2*rand.Float64())) })
		}
	}
	alive := c.nodes()
	flooding.Store(false)
	searchRoots := func() {
		mu.Lock()
		roots := judge.privateRoots()
		mu.Unlock()
		c.searchRoots(rec, roots)
	}
	if stopTwins(); *embargo {
		searchRoots()
	}
	sleep(3)
	for _, n := range popular[:*lose] {
		rec(event{Type: "fault", Node: n.Name, What: "lost"})
		n.wipe()
		alive = slices.DeleteFunc(alive, func(m *node) bool { return m == n })
	}
	if *lose > 0 && len(alive) < 6 {
		rec(event{Type: "phase", What: "short"})
	}
	rec(event{Type: "phase", What: "calm"})
	rec(event{Type: "saw", What: "O14"})
	open.Store(true)
	if !within(60, func() bool { return all(alive, (*node).ready) }) {
		rec(event{Type: "odd", What: "O14 not ready after 60 s", Text: problems(alive)})
	}
	if sleep(5); *liarRig == "" && *bulk == 0 && *lose == 0 { // Those may cost a client its round.
		go c.pollinate(rec, declare("old", honest[0].at(old(honest[0]))), 0)
		go c.pollinate(rec, declare("fork-old", forking[0].forkAt(old(forking[0]), 0)), 3)
	}
	novel.Store(false)
	sleep(20)
	each(growing, func(stop func()) { stop() })
	within(*drain, func() bool {
		mu.Lock()
		defer mu.Unlock()
		return judge.outstanding() == 0
	})
	sleep(25)

	// The last word of every node.
	stopLoad()
	each(monitors, func(stop func()) { stop() })
	rec(event{Type: "phase", What: "final"})
	if *embargo {
		searchRoots() // now it must find them
	}
	c.verifyOffline(rec)
	for _, n := range alive {
		p, ok := n.list("/v1/feed?")
		raw, _ := json.Marshal(p)
		if rec(event{Type: "final", Node: n.Name, What: n.Role, Body: raw}); !ok {
			rec(event{Type: "odd", Node: n.Name, What: "O14 no feed at the end"})
		}
		get(n, "status", "/v1/status")
		_, _, metrics := do("GET", n.Metrics, "", "")
		expect(rec, "V1 in the metrics", n, len(metrics) > 0 && !address.Match(metrics), string(address.Find(metrics)))
		if forks(n); n.Role == "auditor" {
			for _, l := range c.logs {
				get(n, "rate "+l.origin, "/v1/rate?origin="+url.QueryEscape(l.origin))
				get(n, "checkpoint "+l.origin, fmt.Sprintf("/%x/checkpoint", sha256.Sum256([]byte(l.origin))))
			}
			continue
		}
		rec(event{Type: "gauge", Node: n.Name, What: "peak_mib", Code: n.peakMiB()})
		expect(rec, "O18 over 256 MiB", n, n.peakMiB() <= 256, fmt.Sprint(n.peakMiB()))
		rec(event{Type: "gauge", Node: n.Name, What: "own_bytes", Code: int(n.metric("custody_own_bytes"))})
		rec(event{Type: "gauge", Node: n.Name, What: "held_bytes", Code: int(n.metric("custody_held_bytes"))})
		for _, l := range append(honest[:3:3], idle, witnessed) {
			for _, h := range []signed{l.history()[len(l.history())/2], l.current()} {
				code, _, body := do("POST", n.URL+"/v1/pollinate?pollen=1", newClient(), h.note)
				rec(event{Type: "handin", Node: n.Name, What: "/v1/pollinate?pollen=1", Heads: []string{idOf(h.note)}, Code: code, Body: body, Text: "1"})
			}
		}
	}
	search := func(dir string) {
		filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && !strings.Contains(path, ".old") {
				text := readFile(path)
				found := address.FindString(text)
				for _, binary := range binaryAddresses {
					if strings.Contains(text, binary) {
						found = fmt.Sprintf("%x", binary)
					}
				}
				expect(rec, "V1/V6 on disk", &node{}, found == "", found+" in "+strings.TrimPrefix(path, c.dir))
			}
			return nil
		})
	}

	// Where the heads are: see copies.go. No client and no log can bring one back.
	stage := func(name string, patience float64, auditors []*node) {
		e := event{Type: "stage", What: name}
		for _, n := range auditors {
			e.Heads = append(e.Heads, n.Name)
		}
		rec(e)
		each(auditors, func(n *node) {
			for end := now() + patience; !lookUp(n, name) && now() < end; {
				sleep(2)
			}
		})
	}
	wipe := func(nodes []*node) {
		each(nodes, (*node).kill)
		each(nodes, func(n *node) { search(n.Dir); n.wipe(); rec(event{Type: "wiped", Node: n.Name}) })
	}
	refill := func(nodes []*node) {
		if each(nodes, (*node).start); !within(90, func() bool { return all(nodes, (*node).ready) }) {
			rec(event{Type: "odd", What: "O14 not ready 90 s after the last wipes", Text: problems(nodes)})
		}
	}
	draw := func(roles ...string) (drawn []*node) {
		for _, i := range rng.Perm(len(alive)) {
			if at := slices.Index(roles, alive[i].Role); at >= 0 {
				drawn, roles = append(drawn, alive[i]), slices.Delete(roles, at, at+1)
			}
		}
		return drawn
	}
	end := func() string {
		c.stopLiar()
		each(alive, (*node).kill)
		search(c.net())
		mu.Lock()
		out.Flush()
		return judge.end()
	}
	stage("whole", 0, c.auditors)
	each(c.logs, func(l *simLog) { l.setHook(down) })
	var heals []func()
	for _, n := range c.auditors {
		heals = append(heals, c.cut("*", n.Name), c.cut(n.Name, "*"))
	}
	stage("alone", 0, c.auditors)
	if *lastWipe == "" {
		return end()
	}
	gone := draw(strings.Split(*lastWipe, ",")...)
	wipe(gone)
	each(heals, func(heal func()) { heal() })
	if len(c.auditors) >= 3 {
		stage("survivors", 20, slices.DeleteFunc(slices.Clone(c.auditors), func(n *node) bool { return slices.Contains(gone, n) }))
	}
	refill(gone)
	stage("refilled", 0, c.auditors)
	if *lose == 0 && *liarRig == "" { // With no restored auditor, the empty ones wait for every relay.
		gone = append(draw("relay", "relay"), c.auditors...)
		wipe(gone)
		refill(gone)
		stage("safes", 90, c.auditors)
	}
	return end()
}
