package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/timing"
	"keelstone.example/treepollen/internal/rig/fleet"
	"keelstone.example/treepollen/internal/rig/load"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/rig/record"
	"keelstone.example/treepollen/internal/rig/timeline"
)

// rigLate is a delay of the rig's own from which its figures are in doubt.
const rigLate = 250 * time.Millisecond

// during adds up one interval of some nodes, and gives each one's use of a core in percent.
func (r *Report) during(i int, nodes []fleet.Usage) (sum timeline.Interval, busy []float64) {
	for _, u := range nodes {
		if i < len(u.Intervals) {
			sum.Add(u.Intervals[i])
			busy = append(busy, share(u.Intervals[i].CPU().Seconds(), r.schedule.Length.Seconds()))
		}
	}
	return sum, busy
}

// handInsDuring sums up the hand-ins that were due in an interval.
func (r *Report) handInsDuring(i int) load.Second {
	return load.SumSeconds(r.secondsOf(i, 0, r.BySecond))
}

func (r *Report) endOf(i int) time.Duration {
	return (time.Duration(i+1) * r.schedule.Length).Round(time.Second)
}

// worstForkOf is about the forks that were handed in during an interval.
func (r *Report) worstForkOf(i int) string {
	var worst time.Duration
	for _, f := range r.Check.Forks {
		if r.schedule.At(f.Start) != i {
			continue
		}
		if f.Holding < f.Auditors {
			return "not out"
		}
		worst = max(worst, ExposureOf(f))
	}
	if worst == 0 {
		return "-"
	}
	return short(worst).String()
}

func (r *Report) writeIntervals(w io.Writer) {
	seconds, allRelays, allAuditors := r.schedule.Length.Seconds(), r.honest(record.Relay), r.honest(record.Auditor)
	writeTable(w, "until\toffered/s\tin 1 s %\tin 2 s %\tworst fork\trequests/s\tat the door\toffers/s\treceipts/s\tbacklog\tspare\tround\ttrip\tframes/s", func(row rowWriter) {
		for i := range r.schedule.Count {
			relays, _ := r.during(i, allRelays)
			auditors, _ := r.during(i, allAuditors)
			handIns, v := r.handInsDuring(i), relays.Values
			row("%v\t%.0f\t%.2f\t%.2f\t%s\t%.0f\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%v\t%v\t%.0f", r.endOf(i), float64(handIns.Offered)/seconds,
				percent(handIns.Within[0], handIns.Offered), percent(handIns.Within[1], handIns.Offered), r.worstForkOf(i),
				v["intake_hand_ins_total"]/seconds, doorShare(relays), v["road_offers_total"]/seconds, v["mix_receipts_total"]/seconds,
				v["mix_backlog_heads"], v["mix_spare_heads"], short(relays.Phases[timing.Round.Name].Mean()), short(relays.Phases[timing.Trip.Name].Mean()),
				(v["peer_sent_frames_total"]+auditors.Values["peer_sent_frames_total"])/seconds)
		}
	})
	const heading = "until\tms a hand-in\trelays: cores\thalf %\tlast %\tauditors: cores\thalf %\tlast %\tmachines not idle: half %\t90%\tstolen %\trig: cores\tlate by"
	writeTable(w, heading, func(row rowWriter) {
		for i := range r.schedule.Count {
			relays, relaysBusy := r.during(i, allRelays)
			auditors, auditorsBusy := r.during(i, allAuditors)
			machines := column(r.Machines, func(m timeline.Machine) procstat.Cores { return m.Intervals[i] })
			handIns, rig := r.handInsDuring(i), rigDuring(i, r.Rig)
			row("%v\t%.2f\t%.1f\t%.0f\t%.0f\t%.1f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%v", r.endOf(i),
				1000*(relays.CPU()+auditors.CPU()).Seconds()/float64(max(handIns.Offered, 1)),
				relays.CPU().Seconds()/seconds, rank(relaysBusy, 0.5), rank(relaysBusy, 1),
				auditors.CPU().Seconds()/seconds, rank(auditorsBusy, 0.5), rank(auditorsBusy, 1),
				rank(column(machines, busyShare), 0.5), rank(column(machines, busyShare), 0.9), stolenShare(coresOf(machines)),
				rig.CPU().Seconds()/seconds, max(rig.Late, handIns.Lag).Round(time.Millisecond))
		}
	})
}

func rigDuring(i int, processes []timeline.Process) (sum timeline.ProcessInterval) {
	for _, p := range processes {
		sum = timeline.ProcessInterval{Times: sum.Plus(p.Intervals[i].Times), Late: max(sum.Late, p.Intervals[i].Late)}
	}
	return sum
}

// writeRigDelay says whether the rig kept its own schedule. Its delays are part of every time that it measures.
func (r *Report) writeRigDelay(w io.Writer) {
	byTask := map[string][]timeline.Process{}
	for _, p := range r.Rig {
		byTask[p.Task] = append(byTask[p.Task], p)
	}
	worst := r.HandIns.Lag
	writeTable(w, "the rig's\tprocesses\tcores\tlate by up to", func(row rowWriter) {
		for _, task := range slices.Sorted(maps.Keys(byTask)) {
			var cpu, late time.Duration
			for i := range r.schedule.Count {
				interval := rigDuring(i, byTask[task])
				cpu, late = cpu+interval.CPU(), max(late, interval.Late)
			}
			worst = max(worst, late)
			row("%s\t%d\t%.2f\t%v", task, len(byTask[task]), cpu.Seconds()/cmp.Or(r.Duration.Seconds(), 1), late.Round(time.Millisecond))
		}
	})
	if worst < rigLate && r.HandIns.Shed == 0 {
		fmt.Fprintf(w, "The rig kept up: it was never more than %v late.\n", worst.Round(time.Millisecond))
		return
	}
	fmt.Fprintf(w, "THE RIG WAS LATE, by up to %v, and shed %d hand-ins. The times of those intervals are partly its own.\n", worst.Round(time.Millisecond), r.HandIns.Shed)
}
