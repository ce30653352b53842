package observe

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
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
	// Heads count as found where their root and their signature stand
	// together, in binary or in base64.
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

// headSearch finds many heads in one pass, by the first 8 bytes of their signatures.
type headSearch struct {
	maybe   [1 << 16]bool
	byStart map[uint64][]needle
}

type needle struct {
	head, signature []byte
	roots           [2][]byte
}

func newHeadSearch(heads [][]byte) *headSearch {
	s := &headSearch{byStart: map[uint64][]needle{}}
	for _, head := range heads {
		text, signatures, _ := strings.Cut(string(head), "\n\n")
		lines, fields := strings.Split(text, "\n"), strings.Fields(signatures)
		if len(lines) < 3 || len(fields) < 3 {
			continue
		}
		root, rootErr := base64.StdEncoding.DecodeString(lines[2])
		signature, signatureErr := base64.StdEncoding.DecodeString(fields[2])
		if rootErr != nil || signatureErr != nil || len(signature) < 64 {
			continue
		}
		// Key IDs and timestamps come first, and may be stored apart.
		for _, tail := range [][]byte{signature[len(signature)-56:], []byte(fields[2][len(fields[2])-76:])} {
			start := binary.LittleEndian.Uint64(tail)
			s.maybe[uint16(start)] = true
			s.byStart[start] = append(s.byStart[start], needle{head, tail, [2][]byte{root, []byte(lines[2])}})
		}
	}
	return s
}

func (s *headSearch) in(data []byte) (heads [][]byte) {
	for i := 0; i+8 <= len(data); i++ {
		start := binary.LittleEndian.Uint64(data[i:])
		if !s.maybe[uint16(start)] {
			continue
		}
		for _, n := range s.byStart[start] {
			near := data[max(0, i-512):min(len(data), i+512)]
			if bytes.HasPrefix(data[i:], n.signature) && (bytes.Contains(near, n.roots[0]) || bytes.Contains(near, n.roots[1])) {
				heads = append(heads, n.head)
			}
		}
	}
	return heads
}

func findClient(data []byte, clients []netip.Prefix) (netip.Addr, bool) {
	isClient := func(addr netip.Addr) bool {
		return slices.ContainsFunc(clients, func(p netip.Prefix) bool { return p.Contains(addr.Unmap()) })
	}
	notInAddress := func(r rune) bool { return r != '.' && r != ':' && (r < '0' || r > '9') && (r < 'a' || r > 'f') }
	for word := range bytes.FieldsFuncSeq(data, notInAddress) {
		if len(word) < len("1.2.3.4") || !bytes.ContainsAny(word, ".:") {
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
