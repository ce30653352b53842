package statuspage_test

import (
	"encoding/hex"
	"html"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/auditor/statuspage"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/entry"
)

const auditor = "auditor-0"

func get(t *testing.T, n *sim.Network, target string) string {
	t.Helper()
	answer := n.Request(auditor, http.MethodGet, target, nil)
	if answer.Code != http.StatusOK {
		t.Fatalf("%s: %d %s", target, answer.Code, answer.Body)
	}
	return answer.Body.String()
}

func find(page, pattern string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(page, -1) {
		found = append(found, html.UnescapeString(match[1]))
	}
	return found
}

func TestThePageGivesNoAllClearThatItCannotKnow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		n := sim.New(t, 3, 1, sim.Log{Log: log})
		expect := func(want string, unwanted ...string) {
			t.Helper()
			time.Sleep(2 * time.Minute)
			page := get(t, n, "/")
			if !strings.Contains(page, want) {
				t.Errorf("no %q on the page:\n%s", want, page)
			}
			for _, text := range unwanted {
				if strings.Contains(page, text) {
					t.Errorf("%q beside %q", text, want)
				}
			}
		}
		n.Boot(auditor)
		expect("is catching up", "No fork is proven", "no conflict seen", "has a verdict")
		n.BootAll()
		expect("No head from a client has arrived yet", "is catching up", "banner good")
		n.HandIn("relay-0", n.NewClient(), n.Open(log.Sign(50).Note))
		n.Crowd("relay-0", 60)
		expect("No fork is proven", "banner warn")
		n.Crash("relay-2")
		expect("2 of 3", "banner good")
		log.Set(simlog.Dark)
		expect("Some logs cannot be polled", "banner good", "no conflict seen")
		time.Sleep(10 * time.Minute)
		expect("No gossip is arriving", "banner good")
	})
}

func TestAStormIsPagedAndBuriesNoOtherLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		stormy := simlog.New(simlog.Config{Origin: "example.com/stormy", Size: 1000})
		quiet := simlog.New(simlog.Config{Origin: "example.com/quiet", Size: 1000})
		n := sim.New(t, 3, 1, sim.Log{Log: stormy}, sim.Log{Log: quiet})
		n.BootAll()
		const storm = 40
		publish := n.Node(auditor).Auditor.Judge.Publish
		publish(n.Open(quiet.SignRoot(1000, head.Hash{1}, time.Now()).Note))
		for i := range byte(storm) {
			publish(n.Open(stormy.SignRoot(1000, head.Hash{i}, time.Now()).Note))
			publish(n.Open(stormy.SignRoot(2000+int64(i), head.Hash{i}, time.Now()).Note))
		}
		time.Sleep(time.Second)

		overview := get(t, n, "/")
		if got := strings.Join(find(overview, `<h3><bdi>example.com/(\w+)`), " "); got != "stormy stormy quiet" {
			t.Errorf("the overview draws forks of: %s", got)
		}
		walk := func(section, item string) map[string]bool {
			items, more := map[string]bool{}, `"more"><a href="([^"]*)#`+section
			for links := find(overview, more); len(links) > 0; {
				page := get(t, n, "/"+links[0])
				found := find(page, item)
				if len(found) == 0 || len(found) > 20 {
					t.Fatalf("%s has %d items", links[0], len(found))
				}
				for _, each := range found {
					items[each] = true
				}
				links = find(page, more)
			}
			if len(items) != storm {
				t.Errorf("the pages show %d of %d %s", len(items), storm, section)
			}
			return items
		}
		walk("unresolved", `size ([\d,]+), first held`)
		logs, err := head.ParseLogs("logs.toml", []byte(get(t, n, "/v1/logs")))
		if err != nil {
			t.Fatal(err)
		}
		for link := range walk("forks", `href="(v1/evidence/\w+)"`) {
			if _, err := evidence.Parse(logs, []byte(get(t, n, "/"+link))); err != nil {
				t.Errorf("%s: %v", link, err)
			}
		}
	})
}

func TestBadRequestsAreRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		n := sim.New(t, 3, 1, sim.Log{Log: log})
		n.BootAll()
		headKey := entry.HeadKey(n.Open(log.Head().Note))
		for target, want := range map[string]int{
			"/?log=%3Cscript%3E": http.StatusNotFound,
			"/?forks=zz":         http.StatusBadRequest,
			"/?unresolved=00":    http.StatusBadRequest,
			"/elsewhere":         http.StatusNotFound,
			"/v1/evidence/zz":    http.StatusNotFound,
			"/v1/evidence/" + hex.EncodeToString(headKey[:]): http.StatusNotFound,
		} {
			if answer := n.Request(auditor, http.MethodGet, target, nil); answer.Code != want || strings.Contains(answer.Body.String(), "<script") {
				t.Errorf("%s: %d %s", target, answer.Code, answer.Body)
			}
		}
	})
}

func TestEachBannerLeadsToItsOwnEvidenceAndNoReloadClosesIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		logs := []sim.Log{
			{Log: simlog.New(simlog.Config{Origin: "example.com/a", Size: 100})},
			{Log: simlog.New(simlog.Config{Origin: "example.com/b#?&log=%41", Size: 100})},
		}
		n := sim.New(t, 3, 1, logs...)
		n.BootAll()
		for _, log := range logs {
			for _, size := range []int64{100, 200} {
				n.Node(auditor).Auditor.Judge.Publish(n.Open(log.SignRoot(size, head.Hash{1}, time.Now()).Note))
			}
		}
		overview := get(t, n, "/")
		origins, links := find(overview, `<bdi>([^<]*)</bdi> has signed two`), find(overview, `href="([^"]*)#forks">evidence`)
		if len(links) != len(logs) {
			t.Fatalf("the banners have the links %q", links)
		}
		for i, link := range links {
			if got := find(get(t, n, "/"+link), `<h3><bdi>([^<]*)`); got[0] != origins[i] {
				t.Errorf("the banner of %s leads to %q", origins[i], got)
			}
		}
		for _, link := range append(find(overview, `href="(\?[^"#]*)`), "") {
			if page := get(t, n, "/"+link); strings.Contains(page, "<details") && strings.Contains(page, `"refresh"`) {
				t.Errorf("/%s reloads, which closes its sections", link)
			}
		}
	})
}

func TestThePageShowsOneStateWhileHeadsAreJudged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})
		n := sim.New(t, 3, 1, sim.Log{Log: log})
		n.BootAll()
		node := n.Node(auditor)
		for step, meanwhile := range []func(){
			func() { node.Auditor.Judge.Publish(n.Open(log.Sign(200).Note)) },
			func() { log.Grow(100); time.Sleep(time.Minute) },
		} {
			mux, answer := http.NewServeMux(), httptest.NewRecorder()
			statuspage.Register(mux, node.Env, node.Auditor.Judge, func() api.Status {
				defer meanwhile()
				return node.Auditor.Status()
			}, node.Auditor.Lookout.History)
			mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/", nil))
			page, want := answer.Body.String(), step == 0
			if strings.Contains(page, "first held") != want || strings.Contains(page, "1 unresolved") != want || strings.Contains(page, "has a verdict") == want {
				t.Errorf("after change %d, the page is at odds with itself", step)
			}
		}
	})
}

func TestNodesAreListedAsPeopleCount(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := sim.New(t, 12, 1, sim.Log{Log: simlog.New(simlog.Config{Origin: "example.com/log", Size: 100})})
		n.Boot(auditor)
		if got := strings.Join(find(get(t, n, "/"), `<b>relay-(\d+)`), " "); got != "0 1 2 3 4 5 6 7 8 9 10 11" {
			t.Error(got)
		}
	})
}
