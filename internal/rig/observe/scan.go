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
	var buffer bytes.Buffer
	visit := func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && entry.Type().IsRegular() {
			data, err = readInto(&buffer, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // a running store deletes files
		}
		scan.Bytes += int64(len(data))
		for _, head := range append(search.in(data), inPage(data, needles.Heads)...) {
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

// readInto is os.ReadFile without new memory, which would cost more than the search.
func readInto(buffer *bytes.Buffer, path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	buffer.Reset()
	_, err = buffer.ReadFrom(file)
	return buffer.Bytes(), err
}

// headSearch finds many heads in one pass, a word at a time. It knows each
// by a word of its signature, for each way in which a head can lie across words.
// Thousands of forgeries may share that word, so it only says where to look.
type headSearch struct {
	maybe    [1 << filterBits]bool
	byAnchor map[uint64][]extent
	heads    map[string][]byte
}

// An extent is where a head would lie around a word.
type extent struct {
	length int
	toEnd  int // from the start of the word
}

// anchor is the greatest distance of such a word from the end of a head.
const anchor, wordSize, filterBits = 32, 8, 18

func filterIndex(word uint64) uint64 { return word * 0x9e3779b97f4a7c15 >> (64 - filterBits) }

func newHeadSearch(heads [][]byte) *headSearch {
	s := &headSearch{byAnchor: map[uint64][]extent{}, heads: map[string][]byte{}}
	for _, head := range heads {
		s.heads[string(head)] = head
		for toEnd := anchor; toEnd > anchor-wordSize && len(head) >= anchor; toEnd-- {
			word := binary.LittleEndian.Uint64(head[len(head)-toEnd:])
			s.maybe[filterIndex(word)] = true
			if e := (extent{len(head), toEnd}); !slices.Contains(s.byAnchor[word], e) {
				s.byAnchor[word] = append(s.byAnchor[word], e)
			}
		}
	}
	return s
}

func (s *headSearch) in(data []byte) (heads [][]byte) {
	for at := 0; at+wordSize <= len(data); at += wordSize {
		word := binary.LittleEndian.Uint64(data[at:])
		if !s.maybe[filterIndex(word)] {
			continue
		}
		for _, e := range s.byAnchor[word] {
			if end := at + e.toEnd; e.length <= end && end <= len(data) {
				if head, found := s.heads[string(data[end-e.length:end])]; found {
					heads = append(heads, head)
				}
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
