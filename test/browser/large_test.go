package browser

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/auditor/lookout"
	"keelstone.example/treepollen/internal/auditor/statuspage"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/rig/simlog"
	"keelstone.example/treepollen/internal/shared/api"
)

// badDay is the roll of 900 relays and 100 auditors, of which many are amiss.
func badDay() (roll []api.NodeStatus) {
	for i := range 1000 {
		node := api.NodeStatus{Name: fmt.Sprint("relay-", i), Role: "relay", URL: fmt.Sprint("http://127.0.0.1:1/", i), LastHeard: time.Now()}
		switch node.Exposure = api.Timed(3*time.Second, 0, time.Minute); {
		case i >= 900:
			node.Name, node.Role, node.Exposure = fmt.Sprint("auditor-", i-900), "auditor", api.Exposure{}
		case i%300 == 7:
			node.Exposure, node.Problem = api.Exposure{State: api.Dropping, Detail: api.Drops}, api.Drops
		case i%20 == 1:
			node.Problem = fmt.Sprint(i, hostileOrigin)
		case i%8 == 2:
			node.LastHeard = time.Time{}
		case i%3 == 0:
			node.Exposure = api.Exposure{State: api.Late, Seconds: 700, AtLeast: true, Detail: "heads wait for a crowd"}
		}
		roll = append(roll, node)
	}
	return roll
}

func badHour() (minutes []lookout.Minute) {
	for i := range 60 {
		m := lookout.Minute{Began: time.Now().Truncate(time.Minute).Add(time.Duration(i-59) * time.Minute), Middle: float64(3 + i%3), Dropping: i > 56}
		m.Slowest = float64(9 + i%7 + 60*max(i-48, 0))
		m.Late = m.Slowest > 240
		minutes = append(minutes, m)
	}
	return minutes
}

func TestThePageOfALargeNetworkIsShort(t *testing.T) {
	b := openTab(t)
	var logs []sim.Log
	for i := range 140 {
		logs = append(logs, sim.Log{Log: simlog.New(simlog.Config{Origin: fmt.Sprint("example.com/", i)}), NoURL: true})
	}
	n := sim.New(t, 3, 1, logs...)
	n.BootAll()
	node, mux := n.Node("auditor-0"), http.NewServeMux()
	statuspage.Register(mux, node.Env, node.Auditor.Judge, func() api.Status {
		status := node.Auditor.Status()
		status.Nodes, status.Exposure = badDay(), api.Exposure{State: api.Dropping}
		status.Logs[139].Throttled = true
		return status
	}, badHour)
	server := httptest.NewServer(mux)
	defer server.Close()

	for scheme, background := range map[string]string{"light": "rgb(246, 245, 241)", "dark": "rgb(20, 23, 20)"} {
		for _, width := range []int64{320, 1280} {
			b.open(server.URL + "/?still=1")
			b.checkLayout(t, "large", scheme, background, width)
		}
	}
	b.expect(t, "main > :first-child h2", "A fork handed in at relay-7, relay-307, relay-607 would not come out.")
	b.expect(t, `#answer a[href="http://127.0.0.1:1/307"]`, "relay-307")
	b.expect(t, "#answer", "heads wait for a crowd", "silent", "10 min")
	b.expect(t, "#logs", "example.com/139", "119 more")
	if elements := eval[int](b, `document.querySelectorAll("*").length`); elements > 1500 || len(b.texts("script, img")) > 0 {
		t.Errorf("the page has %d elements, or a node's own", elements)
	}
	tops := eval[[]float64](b, `[".goal line", "rect.slowest"].map(s => document.querySelector(s)).concat([...document.querySelectorAll("rect.overdue")].pop()).map(e => e.getBoundingClientRect().top)`)
	if !slices.IsSorted([]float64{tops[2], tops[0], tops[1]}) {
		t.Errorf("ten minutes, nine seconds and eleven minutes are drawn at %v", tops)
	}
	b.open(server.URL + "/?nodes=all&logs=all&still=1")
	if count := eval[int](b, `document.querySelectorAll("#nodes li, #logs tbody tr").length`); count != 1140 {
		t.Errorf("the whole lists have %d nodes and logs", count)
	}
}
