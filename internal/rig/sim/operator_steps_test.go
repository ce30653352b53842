package sim_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/machine/host/hosttest"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/sim"
	"keelstone.example/treepollen/internal/shared/directory"
)

var operatorSteps = []func(*operator){
	(*operator).join, (*operator).addZones, (*operator).restartAll, (*operator).leave, (*operator).leave, (*operator).removeTwo, (*operator).rezone, (*operator).rekeyNodes,
	(*operator).swapLogKeys, (*operator).pin, (*operator).unlist, (*operator).restoreBackup, (*operator).replaceDisks,
}

var disasters = []func(*operator){(*operator).destroyTwo, (*operator).destroyZone}

func nodeKey(name string, rekeys int) ed25519.PrivateKey {
	return hosttest.Key(strings.Repeat("new ", rekeys) + name)
}

// sign pushes an edition, unless "directory sign" would refuse it.
func (o *operator) sign(change func(*directory.Spec)) (signed bool) {
	last := o.Directory()
	spec := last.Spec()
	spec.Serial++
	change(&spec)
	if next, err := directory.Sign(spec, hosttest.Key("keeper")); err != nil || directory.CheckStep(last, next) != nil {
		o.note("sign refuses")
		return false
	}
	stays := func(name string) bool {
		return slices.ContainsFunc(spec.Nodes, func(n directory.Node) bool { return n.Name == name })
	}
	o.step(o.all[slices.IndexFunc(o.all, stays)], change)
	return true
}

func changing(names []string, change func(*directory.Node)) func(*directory.Spec) {
	return func(spec *directory.Spec) {
		for i, node := range spec.Nodes {
			if slices.Contains(names, node.Name) {
				change(&spec.Nodes[i])
			}
		}
	}
}

// peersOf makes a new node with the role and zone of each of some.
func (o *operator) peersOf(names []string) (added []directory.Node) {
	for _, name := range names {
		listed, _ := o.Directory().Node(name)
		o.joined++
		node := hosttest.Node(fmt.Sprintf("new-%s-%d", listed.Role, o.joined), listed.Role)
		node.Zone = listed.Zone
		added = append(added, node)
	}
	return added
}

func removing(names []string) func(*directory.Spec) {
	return func(spec *directory.Spec) {
		spec.Nodes = slices.DeleteFunc(spec.Nodes, func(n directory.Node) bool { return slices.Contains(names, n.Name) })
	}
}

// replace signs one edition in which nodes join, begin to leave and are removed.
func (o *operator) replace(added []directory.Node, leavers, removed []string) (signed bool) {
	signed = o.sign(func(spec *directory.Spec) {
		changing(leavers, func(n *directory.Node) { n.Leaving = true })(spec)
		removing(removed)(spec)
		spec.Nodes = append(spec.Nodes, added...)
	})
	if signed {
		for _, name := range removed {
			o.Crash(name)
		}
		for _, node := range added {
			o.Boot(node.Name)
		}
		if len(added) > 0 {
			o.mishap(leavers)
		}
	}
	return signed
}

// mishap is an ordinary fault in the midst of a change.
func (o *operator) mishap(leavers []string) {
	switch o.random.IntN(3) {
	case 0:
		o.note("meanwhile %s gets a new disk", o.target())
		o.wipe(o.target())
	case 1:
		o.note("meanwhile the leavers are cut off for 45 s")
		o.Net.Partition(func(from, to string) bool { return slices.Contains(leavers, from) != slices.Contains(leavers, to) })
		time.Sleep(45 * time.Second)
		o.Net.Partition(nil)
	}
}

func (o *operator) anyNodes() []string {
	return anyOf(o, [][]string{o.all, o.relays, o.auditors, o.some(o.all, 1+o.random.IntN(len(o.all)))})
}

func (o *operator) join() {
	like := o.some(o.all, 1+o.random.IntN(6))
	o.note("nodes like %v join", like)
	o.replace(o.peersOf(like), nil, nil)
}

// addZones makes the whole network one zone of three.
func (o *operator) addZones() {
	if len(o.all) > 12 {
		return
	}
	o.note("two zones join")
	o.sign(changing(o.all, func(n *directory.Node) { n.Zone = "zone-0" }))
	o.awaitReady()
	added := o.peersOf(slices.Concat(o.all, o.all))
	for i := range added {
		added[i].Zone = fmt.Sprint("zone-", 1+i/len(o.all))
	}
	o.replace(added, nil, nil)
}

func (o *operator) leave() {
	removed := anyOf(o, [][]string{nil, {o.lastRelay}})
	leavers := without(o.anyNodes(), removed...)
	o.note("%v leave for successors, and %v are replaced outright", leavers, removed)
	if o.replace(o.peersOf(slices.Concat(leavers, removed)), leavers, removed) {
		o.awaitReady(leavers...)
		o.replace(nil, nil, leavers)
	}
}

func (o *operator) restartAll() {
	o.note("all lose power")
	for _, name := range o.all {
		o.Boot(name)
	}
}

// removeTwo leaves enough relays to acknowledge heads.
func (o *operator) removeTwo() {
	if len(o.relays) >= 6 {
		names := o.some(o.all, 2)
		o.note("%v are removed", names)
		o.replace(nil, nil, names)
	}
}

func (o *operator) rezone() {
	names, zone := o.some(o.all, 3), fmt.Sprint("zone-", o.random.IntN(4))
	o.note("%v move to %s", names, zone)
	o.sign(changing(names, func(n *directory.Node) { n.Zone = zone }))
}

func (o *operator) awaitSerial() {
	o.Within(time.Minute, "all have the edition", sim.Every(o.all, func(name string) bool { return o.Status(name).Directory == o.Directory().Serial() }))
}

func (o *operator) rekeyNodes() {
	names := o.anyNodes()
	o.note("%v get new keys", names)
	o.step(o.relays[0], changing(names, func(n *directory.Node) {
		n.Key, n.OldKey = nodeKey(n.Name, o.rekeys[n.Name]+1).Public().(ed25519.PublicKey), n.Key
	}))
	o.awaitSerial()
	for _, name := range names {
		o.rekeys[name]++
		o.Disk(name).WriteSync(&kv.Batch{})
		o.Boot(name)
		time.Sleep(400 * time.Millisecond)
	}
	o.awaitReady()
	o.step(o.relays[0], changing(names, func(n *directory.Node) { n.OldKey = nil }))
}

func (o *operator) swapLogKeys() {
	o.note("the log's keys swap")
	o.sign(func(spec *directory.Spec) {
		log := &spec.Logs[0]
		log.Key, log.Keys = append(log.Keys, o.underSecondKey.Key())[0], []string{log.Key}
	})
}

func (o *operator) pin() {
	size := o.polled.Grow(1000).Size - anyOf(o, []int64{0, 500_000})
	o.note("the log grows to %d, and is pinned at %d", o.polled.Size(), size)
	o.sign(pinning(o.polled.Tree(size)))
}

func (o *operator) unlist() {
	logs, restarted := o.Directory().Spec().Logs, o.some(o.all, 2)
	o.note("the logs are unlisted while %v restart", restarted)
	o.sign(removeLogs)
	o.awaitSerial()
	for _, name := range restarted {
		o.Boot(name)
	}
	time.Sleep(30 * time.Second)
	o.sign(func(spec *directory.Spec) { spec.Logs = logs })
}

func (o *operator) restoreBackup() {
	name := anyOf(o, o.all)
	if backup := o.backups[name]; backup != nil {
		o.note("%s gets its backup", name)
		o.SetDisk(name, backup.CrashImage())
		o.Boot(name)
	}
}

func (o *operator) replaceDisks() {
	for _, name := range o.some(anyOf(o, [][]string{o.relays, o.auditors}), 3) {
		o.note("%s gets a new disk", name)
		o.wipe(name)
		o.awaitReady()
	}
}

// destroy takes the nodes' disks at once. They return before or after their leases have lapsed.
func (o *operator) destroy(names []string) {
	absence := anyOf(o, []time.Duration{time.Second, 30 * time.Second})
	o.note("%v are destroyed, and return after %v", names, absence)
	for _, name := range names {
		o.SetDisk(name, kv.NewMemory())
	}
	time.Sleep(absence)
	for _, name := range names {
		o.Boot(name)
	}
}

// target is the relay with the newest heads, unless that has gone.
func (o *operator) target() string { return o.relays[max(0, slices.Index(o.relays, o.lastRelay))] }

func (o *operator) destroyTwo() {
	o.destroy([]string{o.target(), anyOf(o, without(o.all, o.target()))})
}

func (o *operator) destroyZone() {
	target, _ := o.Directory().Node(o.target())
	zone := target.Zone
	if !slices.ContainsFunc(o.Directory().Losses(), func(line string) bool { return strings.Contains(line, zone) }) {
		o.destroy(o.zone(zone, o.all))
	}
}
