package observe

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/rig/record"
)

// Needles are what Scan looks for.
type Needles struct {
	// Heads are found byte for byte, since a forgery may differ from a genuine
	// head in a single bit.
	Heads [][]byte
	// Clients are the networks that clients use and nodes do not. Their
	// addresses are found as text only: any four bytes occur among hashes by chance.
	Clients []netip.Prefix
}

const maxFindings = 10

// Scan searches a node's files, in and below paths, and records what it finds.
// The node may be running. What is stored compressed can escape the search.
func Scan(w *record.Writer, node string, needles Needles, paths ...string) error {
	search := newHeadSearch(needles.Heads)
	scan := record.Scan{Node: node}
	sighting := record.Sighting{Node: node, Via: record.ViaDisk}
	visit := func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && entry.Type().IsRegular() {
			data, err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // a running store deletes files
		}
		scan.Bytes += int64(len(data))
		for _, head := range search.in(data) {
			sighting.Refs = append(sighting.Refs, w.Ref(head))
		}
		if addr, found := findClient(data, needles.Clients); found && len(scan.Found) < maxFindings {
			scan.Found = append(scan.Found, fmt.Sprintf("%s in %s", addr, path))
		}
		return err
	}
	for _, path := range paths {
		if err := filepath.WalkDir(path, visit); err != nil {
			return err
		}
	}
	scan.At, sighting.At = time.Now(), time.Now()
	w.Scan(scan)
	w.Sighting(sighting)
	return nil
}

// headSearch finds many heads in one pass, by 8 bytes of each one's signature.
type headSearch struct {
	maybe    [1 << 16]bool
	byAnchor map[uint64][][]byte
}

// anchor is the distance of those bytes from the end of a head.
const anchor = 32

func newHeadSearch(heads [][]byte) *headSearch {
	s := &headSearch{byAnchor: map[uint64][][]byte{}}
	for _, head := range heads {
		if len(head) >= anchor {
			key := binary.LittleEndian.Uint64(head[len(head)-anchor:])
			s.maybe[uint16(key)] = true
			s.byAnchor[key] = append(s.byAnchor[key], head)
		}
	}
	return s
}

func (s *headSearch) in(data []byte) (heads [][]byte) {
	for end := anchor; end <= len(data); end++ {
		key := binary.LittleEndian.Uint64(data[end-anchor:])
		if !s.maybe[uint16(key)] {
			continue
		}
		for _, head := range s.byAnchor[key] {
			if bytes.HasSuffix(data[:end], head) {
				heads = append(heads, head)
			}
		}
	}
	return heads
}

var inAddress = func() (table [256]bool) {
	for _, b := range []byte("0123456789abcdef.:") {
		table[b] = true
	}
	return table
}()

// addressLike yields the runs of bytes that are long enough for an address, and
// could be part of one. It strides, since most of a store is hashes.
func addressLike(data []byte) iter.Seq[[]byte] {
	const shortest = len("1.2.3.4")
	return func(yield func([]byte) bool) {
		for end := shortest - 1; end < len(data); end += shortest {
			if !inAddress[data[end]] {
				continue
			}
			start := end
			for start > 0 && inAddress[data[start-1]] {
				start--
			}
			for end < len(data) && inAddress[data[end]] {
				end++
			}
			if end-start >= shortest && !yield(data[start:end]) {
				return
			}
		}
	}
}

func findClient(data []byte, clients []netip.Prefix) (netip.Addr, bool) {
	isClient := func(addr netip.Addr) bool {
		return slices.ContainsFunc(clients, func(p netip.Prefix) bool { return p.Contains(addr.Unmap()) })
	}
	for word := range addressLike(data) {
		if !bytes.ContainsAny(word, ".:") {
			continue
		}
		if addr, err := netip.ParseAddr(string(word)); err == nil && isClient(addr) {
			return addr, true
		}
		for part := range strings.SplitSeq(string(word), ":") {
			if addr, err := netip.ParseAddr(strings.Trim(part, ".abcdef")); err == nil && isClient(addr) {
				return addr, true
			}
		}
	}
	return netip.Addr{}, false
}
