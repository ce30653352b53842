package statuspage

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/auditor/lookout"
	"keelstone.example/treepollen/internal/shared/api"
)

// The overview has room for so many groups of nodes, and so many nodes of each.
const groupsShown, nodesShown = 6, 12

// A nodeGroup is the nodes that are amiss in one way.
type nodeGroup struct {
	fault
	Nodes []api.NodeStatus
}

type fault struct {
	rank                int
	Badge, Tone, Detail string
}

// faultOf is zero for a node that is well.
func faultOf(node api.NodeStatus, now time.Time) fault {
	// What follows a colon differs from node to node.
	detail, _, _ := strings.Cut(node.Exposure.Detail, ":")
	problem, _, _ := strings.Cut(node.Problem, ": ")
	switch state := node.Exposure.State; {
	case state == api.Dropping:
		return fault{1, "drops heads", "bad", detail}
	case node.Silent(now):
		return fault{4, "silent", "warn", ""}
	case node.Exposure.IsRefusal():
		return fault{2, "takes no hand-ins", "warn", detail}
	case state == api.Late:
		return fault{3, "late", "warn", detail}
	case problem != "":
		return fault{5, "problem", "warn", problem}
	case state == api.Unknown:
		return fault{6, "not timed", "", detail}
	default:
		return fault{}
	}
}

// amiss groups the nodes that are not well, the worst first.
func amiss(nodes []api.NodeStatus, now time.Time) (groups []nodeGroup) {
	places := map[fault]int{}
	for _, node := range nodes {
		f := faultOf(node, now)
		if f.rank == 0 {
			continue
		}
		if _, known := places[f]; !known {
			places[f], groups = len(groups), append(groups, nodeGroup{fault: f})
		}
		groups[places[f]].Nodes = append(groups[places[f]].Nodes, node)
	}
	slices.SortStableFunc(groups, func(a, b nodeGroup) int { return cmp.Or(a.rank-b.rank, len(b.Nodes)-len(a.Nodes)) })
	if len(groups) > groupsShown {
		rest := nodeGroup{fault: fault{Badge: "others"}}
		for _, group := range groups[groupsShown-1:] {
			rest.Nodes = append(rest.Nodes, group.Nodes...)
		}
		groups = append(groups[:groupsShown-1], rest)
	}
	return groups
}

// Fault is for a node's badge.
func (v view) Fault(node api.NodeStatus) fault { return faultOf(node, v.Now) }

// someNodes is the start of a list, and how many More it has.
type someNodes struct {
	Shown []api.NodeStatus
	More  int
}

// Few cuts a list to the overview's room.
func (view) Few(nodes []api.NodeStatus) someNodes {
	return someNodes{nodes[:min(len(nodes), nodesShown)], max(len(nodes)-nodesShown, 0)}
}

// Asked is Few, unless the reader has asked for all nodes.
func (v view) Asked(nodes []api.NodeStatus) someNodes {
	if v.AllNodes {
		return someNodes{Shown: nodes}
	}
	return v.Few(nodes)
}

// The chart's scale is logarithmic, so that two seconds and ten minutes both show.
const (
	chartHeight               = 96 // pixels
	leastSeconds, mostSeconds = 0.3, 1800
)

// chart has its x in percent of the width, and its y in pixels.
type chart struct {
	Rules []rule
	Bars  []bar
}

type rule struct {
	Y           int
	Label, Tone string
}

type bar struct {
	X         float64
	Y, Height int
	Class     string
	Title     string
}

func heightOf(seconds float64) int {
	part := math.Log(seconds/leastSeconds) / math.Log(mostSeconds/leastSeconds)
	return int(min(max(part*chartHeight, 2), chartHeight))
}

func chartOf(minutes []lookout.Minute, now time.Time) chart {
	c := chart{Rules: []rule{
		{chartHeight - heightOf(1), "1 s", ""}, {chartHeight - heightOf(10), "10 s", ""}, {chartHeight - heightOf(60), "1 min", ""},
		{chartHeight - heightOf(api.ExposureGoal.Seconds()), "10 min", "goal"},
	}}
	for _, m := range minutes {
		age := now.Truncate(time.Minute).Sub(m.Began) + time.Minute
		add := func(seconds float64, class, title string) {
			if height := heightOf(seconds); seconds > 0 && age > 0 && age <= lookout.Span {
				x := math.Round(1e4*(1-float64(age)/float64(lookout.Span))) / 100
				c.Bars = append(c.Bars, bar{x, chartHeight - height, height, class, m.Began.UTC().Format("15:04 UTC: ") + title})
			}
		}
		if m.Dropping {
			add(mostSeconds, "dropped", "a relay dropped heads")
		}
		class := "slowest"
		if m.Late {
			class = "overdue"
		}
		add(m.Slowest, class, "the slowest relay took "+api.Exposure{Seconds: m.Slowest}.Time())
		if !m.MiddleLate && m.Middle < api.ExposureGoal.Seconds() {
			class = "middle"
		}
		add(m.Middle, class, "the median relay took "+api.Exposure{Seconds: m.Middle}.Time())
	}
	return c
}
