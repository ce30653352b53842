package clients

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelstone.example/treepollen/client"
	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/head/headtest"
	"keelstone.example/treepollen/internal/command/cli"
	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

func asJSON(value any) string { return string(must.Get(json.Marshal(value))) }

// A site plays relays by the first part of the path. They prove heads up to size 20, and their tickets say "held" of the rest.
// Those named "stale…" are cut off, and "report…" or "name…" say that the log withholds, the second of the size 25.
// "once" gives evidence until it is asked for the directory.
type site struct {
	*httptest.Server
	keeper ed25519.PrivateKey

	mu          sync.Mutex
	edition     *directory.Directory
	auditor     ed25519.PrivateKey
	asked       []string
	connections int
}

func newSite(t *testing.T) *site {
	s := &site{keeper: nodedir.NewKey()}
	s.publish(1, scriptedAuditor)
	s.Server = httptest.NewUnstartedServer(s)
	s.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if state == http.StateNew {
			s.connections++
		}
	}
	s.Start()
	t.Cleanup(s.Close)
	return s
}

func (s *site) publish(serial uint64, auditor ed25519.PrivateKey) {
	spec := directory.Spec{Serial: serial, Logs: []head.LogConfig{signer.Config()}}
	spec.Nodes = []directory.Node{{Name: "auditor", Role: directory.Auditor, Key: nodedir.Public(auditor), Addr: "auditor:1"}}
	for _, name := range []string{"a", "b", "c"} {
		spec.Nodes = append(spec.Nodes, directory.Node{Name: name, Role: directory.Relay, Key: nodedir.Public(nodedir.NewKey()), Addr: name + ":1"})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.edition, s.auditor = must.Get(directory.SignAt(spec, s.keeper, time.Now())), auditor
}

func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	relay, body := strings.Split(r.URL.Path, "/")[1], must.Get(io.ReadAll(r.Body))
	if relay == "silent" {
		<-r.Context().Done()
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked = append(s.asked, relay+" "+path.Base(r.URL.Path))
	news := api.News{Edition: s.edition.Edition(), Partial: strings.HasPrefix(relay, "stale")}
	if strings.HasPrefix(relay, "report") {
		news.Withheld = []api.Withheld{{Origin: signer.Config().Origin}}
	} else if strings.HasPrefix(relay, "name") {
		news.Withheld = []api.Withheld{{Origin: signer.Config().Origin, Sizes: []int64{25}}}
	}
	switch path.Base(r.URL.Path) {
	case "pollinate":
		public := signer.Head(history.Tree(20))
		answer := api.Answer{News: news, Pollen: []string{string(public.Bytes()) + string(head.NewCosigner("auditor", s.auditor).Cosign(public, time.Now()))}}
		for raw := range head.Split(body) {
			said := api.Result{Status: api.Durable}
			if h := must.Get(s.edition.Logs().Open(raw)); h.Size() < 20 {
				said.Proof = history.Proof(h.Size(), 20)
			} else if relay == "once" && !slices.Contains(s.asked, "once directory") {
				_, fork := evidence.Judge(h, signer.Head(history.Tree(h.Size())), evidence.Link{})
				said.Evidence = must.Get(fork.MarshalJSON())
			} else if !strings.HasSuffix(relay, "ticketless") {
				answer.Ticket = "ticket"
			}
			answer.Heads = append(answer.Heads, said)
		}
		fmt.Fprint(w, asJSON(answer))
	case "collect":
		fmt.Fprint(w, asJSON(api.Collection{Heads: []api.Collected{{State: api.Held}}}))
	case "forks":
		fmt.Fprint(w, asJSON(api.Forks{News: news}))
	default:
		w.Write(s.edition.Short())
	}
}

// requests returns those since the last call, and the number of new connections.
func (s *site) requests() (asked string, connections int) {
	s.CloseClientConnections()
	http.DefaultClient.CloseIdleConnections()
	s.mu.Lock()
	defer s.mu.Unlock()
	asked, connections = strings.Join(s.asked, ", "), s.connections
	s.asked, s.connections = nil, 0
	return asked, connections
}

func (s *site) job(t *testing.T, size int64, relays ...string) job {
	j := job{
		Keeper: directory.FormatKey(nodedir.Public(s.keeper)), Directory: s.URL + "/first", State: filepath.Join(t.TempDir(), "state"),
		Note: string(signer.Sign(history.Fork(20, 30, "fork").Tree(size))), Wait: 50 * time.Millisecond,
	}
	for _, relay := range relays {
		j.Relays = append(j.Relays, s.URL+"/"+relay)
	}
	return j
}

func TestWhatTheNewsMakesOfARound(t *testing.T) {
	s := newSite(t)
	for name, c := range map[string]struct {
		size         int64
		relays, want string
	}{
		"old news":                        {7, "stale", "no news"},
		"the next relay's is fresh":       {7, "stale fresh", "proven"},
		"the third relay's is fresh":      {7, "stale1 stale2 fresh", "proven"},
		"an outage costs two requests":    {7, "stale1 stale2 stale3 fresh", "no news"},
		"held":                            {25, "fresh", "unproven, unproven"},
		"held, and the log is reported":   {25, "report1 report2", "unproven, withheld"},
		"named in the report":             {25, "name-ticketless name2", "withheld"},
		"named by the only relay":         {25, "name-ticketless", "withheld"},
		"young, and the log is reported":  {26, "name-ticketless name2", "unproven"},
		"proven, and the log is reported": {7, "name1 name2", "proven"},
		"a liar's report":                 {25, "name fresh", "unproven"},
	} {
		t.Run(name, func(t *testing.T) {
			j := s.job(t, c.size, strings.Fields(c.relays)...)
			for want := range strings.SplitSeq(c.want, ", ") {
				inEachProgram(t, j, want)
			}
		})
	}
}

func TestAClientThatDoesNotWaitHearsThatItsHeadIsWithheld(t *testing.T) {
	j := newSite(t).job(t, 26, "name1", "name2") // The report names another size.
	j.Wait = 0
	inEachProgram(t, j, "unproven")
	inEachProgram(t, j, "withheld")
}

func TestEvidenceOutlivesARoundThatBeginsAgainUnderANewEdition(t *testing.T) {
	for name, run := range programs() {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			j := s.job(t, 7, "once")
			run(t, j)
			s.requests()
			s.publish(2, nodedir.NewKey())
			j.Note = s.job(t, 25).Note
			end := run(t, j)
			if asked, _ := s.requests(); end != "conflict" || !strings.Contains(asked, "once directory, once pollinate") {
				t.Errorf("the round ends with %q, after %q", end, asked)
			}
		})
	}
}

func TestAnOrdinaryRoundIsOneRequest(t *testing.T) {
	for name, run := range programs() {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			j := s.job(t, 7, "r")
			run(t, j)
			s.requests()
			idle := j
			idle.Note = ""
			for _, step := range []struct {
				name    string
				publish func()
				job     job
				want    string
			}{
				{"ordinary", func() {}, j, "r pollinate"},
				{"with no head", func() {}, idle, "r forks"},
				{"other relays", func() { s.publish(2, scriptedAuditor) }, j, "r pollinate, r directory"},
				{"the same serial, signed later", func() { s.publish(2, scriptedAuditor) }, idle, "r forks, r directory"},
				{"another auditor", func() { s.publish(3, nodedir.NewKey()) }, j, "r pollinate, r directory, r pollinate"},
				{"ordinary again", func() {}, j, "r pollinate"},
			} {
				step.publish()
				end := run(t, step.job)
				if asked, connections := s.requests(); end != "proven" || asked != step.want || !strings.Contains(asked, ",") && connections != 1 {
					t.Errorf("%s: the round ends with %q, after %q on %d connections", step.name, end, asked, connections)
				}
			}
		})
	}
}

// The relay's timeout, or the wait for a ticket, would outlast the test.
func TestARoundThatIsCutShortEndsAtOnceAndKeepsItsHead(t *testing.T) {
	s := newSite(t)
	for _, relay := range []string{"silent", "holding"} {
		j := s.job(t, 25, relay)
		t.Run(relay+" in go", func(t *testing.T) {
			c := must.Get(client.Open(client.Config{Keeper: j.Keeper, Relays: client.Relays{URLs: j.Relays, Timeout: time.Hour}, Wait: time.Hour, RequireProof: true}))
			must.Do(c.UseDirectory(s.edition.Short()))
			must.Do(c.Add(must.Get(c.OpenHeld(t.Context(), []byte(j.Note)))))
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			if _, err := c.Pollinate(ctx); !errors.Is(err, client.ErrUnproven) || len(c.Held()) != 1 {
				t.Errorf("the round gives %v, and keeps %v", err, c.Held())
			}
		})
		t.Run(relay+" in node", func(t *testing.T) {
			if got := runInNode(t, fmt.Sprintf(`import { Client } from "./treepollen.js";
				let kept = null;
				const [job, bundled] = %s, storage = { getItem: () => kept, setItem: (_, value) => (kept = value) };
				const client = new Client({ keeper: job.Keeper, relays: job.Relays, timeout: 3_600_000, wait: 3_600_000, requireProof: true, storage });
				await client.useDirectory(bundled);
				await client.add(job.Note);
				const error = await client.pollinate({ signal: AbortSignal.timeout(300) }).catch((error) => error);
				console.log(error.name, error.outcomes.length, JSON.parse(kept).heads.length);`, asJSON([]any{j, string(s.edition.Short())}))); got != "RoundError 1 1" {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestJavaScriptTakesABundledDirectoryAndPinnedKeys(t *testing.T) {
	s, impostor := newSite(t), headtest.NewSigner("impostor")
	bundled := string(s.edition.Short())
	s.publish(2, scriptedAuditor)
	j := s.job(t, 7, "r")
	given := []any{j, bundled, signer.Config().Origin, signer.Config().Key, impostor.Config().Key}
	got := runInNode(t, fmt.Sprintf(`import { Client } from "./treepollen.js";
		const [job, bundled, origin, ...keys] = %s;
		for (const key of keys) {
			const client = new Client({ keeper: job.Keeper, relays: job.Relays, logs: [{ origin, key }] });
			await client.useDirectory(bundled);
			const added = await client.add(job.Note).then(() => "held", () => "refused");
			console.log(added, (await client.pollinate()).filter(({ coveredBy }) => coveredBy).length);
			await client.useDirectory(bundled); // It is old by now.
			await client.useDirectory(bundled.replace("serial = 1", "serial = 9")).catch(() => console.log("forged"));
		}`, asJSON(given)))
	if asked, _ := s.requests(); got != "held 1\nforged\nrefused 0\nforged" || asked != "r pollinate, r directory, r forks, r directory" {
		t.Errorf("got %q after %q", got, asked)
	}
}

func TestPollinateRefusesAPolicyThatNoPollenCanMeet(t *testing.T) {
	s := newSite(t)
	ours := head.CosignerKey("auditor", nodedir.Public(scriptedAuditor))
	_, stranger := headtest.NewCosigner("stranger")
	j, dir := s.job(t, 7, "r"), t.TempDir()
	logs, policy := filepath.Join(dir, "logs"), filepath.Join(dir, "policy")
	must.Do(os.WriteFile(logs, must.Get(head.FormatLogs(s.edition.Logs().Configs())), 0o600))
	for need, want := range map[string]int{"any": 0, "all": 1} {
		must.Do(os.WriteFile(policy, fmt.Appendf(nil, "witness a %s\nwitness b %s\ngroup g %s a b\nquorum g\n", ours, stranger, need), 0o600))
		for _, network := range []string{"--keeper=" + j.Keeper, "--logs=" + logs} {
			var out strings.Builder
			args := []string{"pollinate", "--no-fetch", "--state", filepath.Join(t.TempDir(), "state"), network, "--relay", j.Relays[0], "--policy", policy, "-"}
			status := cli.Main(args, strings.NewReader(j.Note), &out, &out)
			if asked, _ := s.requests(); status != want || strings.Contains(out.String(), "policy is refused: relays carry only") != (want == 1) || !strings.Contains(asked, "pollinate") {
				t.Errorf("with %s of them and %s, it exits %d after %q:\n%s", need, network, status, asked, &out)
			}
		}
	}
}
