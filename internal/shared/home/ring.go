// Package home keeps old heads at three auditors, and replaces the copies that are lost.
//
// Each range of a log's sizes has a place on a circle, which the auditors divide evenly. A head's
// homes are the auditor of its arc and the next two. One that is down is passed by. Where
// fewer than three auditors are within reach, the first relays make up the copies.
package home

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/source"
)

// Copies is how many disks have a head before it gets a receipt.
const Copies = 3

// Spot is a place on the circle.
type Spot uint64

// SpotOf is the place of a size. A range is one tile, so that only its homes ask the log for it.
func SpotOf(log head.LogID, size int64) Spot {
	return SpotNamed(log, kv.Uint((size-1)/source.TileWidth))
}

// SpotNamed is the place of anything else that one auditor should look after.
func SpotNamed(log head.LogID, name []byte) Spot {
	sum := sha256.Sum256(append(log[:], name...))
	return Spot(binary.BigEndian.Uint64(sum[:]))
}

// arcOf is the rank of a spot's first home.
func arcOf(spot Spot, auditors int) int {
	arc, _ := bits.Mul64(uint64(spot), uint64(auditors))
	return int(arc)
}

// arcStart is the first spot of an arc.
func arcStart(arc, auditors int) Spot {
	spot, rest := bits.Div64(uint64(arc), 0, uint64(auditors))
	return Spot(spot + min(rest, 1))
}

// auditorsFrom names the first n auditors that up accepts, from an arc's own.
func auditorsFrom(d *directory.Directory, arc, n int, up func(name string) bool) (names []string) {
	auditors := d.Auditors()
	for i := 0; i < len(auditors) && len(names) < n; i++ {
		if name := auditors[(arc+i)%len(auditors)].Name; up(name) {
			names = append(names, name)
		}
	}
	return names
}

// spareRelays names the first n relays that up accepts, of the few that may make up copies.
func spareRelays(d *directory.Directory, n int, up func(name string) bool) (names []string) {
	for _, relay := range d.Relays()[:min(len(d.Relays()), maxSpare)] {
		if len(names) < n && up(relay.Name) {
			names = append(names, relay.Name)
		}
	}
	return names
}

const maxSpare = 8

// relaysFor is how many relays make up for some missing copies. Some relays may lie.
func relaysFor(d *directory.Directory, missing int) int {
	if missing == 0 {
		return 0
	}
	return missing + d.Sizing().F
}

// holders names the nodes that should have the heads of an arc.
func holders(d *directory.Directory, arc int, up func(name string) bool) []string {
	auditors := auditorsFrom(d, arc, Copies, up)
	return append(auditors, spareRelays(d, relaysFor(d, Copies-len(auditors)), up)...)
}

// isSpare reports whether name is a relay that makes up copies even while every auditor is up.
func isSpare(d *directory.Directory, name string) bool {
	return slices.Contains(spareRelays(d, relaysFor(d, max(Copies-len(d.Auditors()), 0)), anyone), name)
}

// isHolder reports whether name keeps copies while every auditor is up.
func isHolder(d *directory.Directory, name string) bool {
	return isAuditor(d, name) || isSpare(d, name)
}

func anyone(string) bool { return true }

// Of names the first n auditors of a spot that up accepts.
func Of(d *directory.Directory, spot Spot, n int, up func(name string) bool) []string {
	return auditorsFrom(d, arcOf(spot, len(d.Auditors())), n, up)
}

// Among reports whether name is one of the first n auditors of a spot, whoever is down.
func Among(d *directory.Directory, spot Spot, n int, name string) bool {
	return slices.Contains(Of(d, spot, n, anyone), name)
}

// ArcsOf lists the arcs of which name is a home, among the auditors that up accepts.
func ArcsOf(d *directory.Directory, name string, up func(name string) bool) (arcs []int) {
	for arc := range d.Auditors() {
		if slices.Contains(auditorsFrom(d, arc, Copies, up), name) {
			arcs = append(arcs, arc)
		}
	}
	return arcs
}

func isAuditor(d *directory.Directory, name string) bool {
	node, _ := d.Node(name)
	return node.Role == directory.Auditor
}
