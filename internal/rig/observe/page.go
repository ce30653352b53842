package observe

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
)

// inPage finds heads in a page of the almanac, which does not spell them out.
func inPage(data []byte, heads [][]byte) (found [][]byte) {
	bound := readPage(data)
	for _, head := range heads {
		if _, withoutOrigin, _ := bytes.Cut(head, []byte("\n")); bound[string(withoutOrigin)] {
			found = append(found, head)
		}
	}
	return found
}

// A span is the entries from lo up to hi.
type span struct{ lo, hi uint64 }

// A pageReader is the checker's own. It ignores checksums, and reads zeros past the end.
type pageReader struct {
	*bytes.Buffer
	hashes map[span][]byte
}

func (p pageReader) number(width int) (n uint64) {
	for _, b := range p.Next(width) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (p pageReader) sized() []byte { return p.Next(int(p.number(2))) }

// readPage returns a page's checkpoints without their first line.
func readPage(data []byte) map[string]bool {
	rest, isPage := bytes.CutPrefix(data, []byte("almanac1"))
	p := pageReader{bytes.NewBuffer(rest), map[span][]byte{}}
	header, level, index := p.number(4), p.number(1), p.number(8)
	if !isPage || header > uint64(len(data)) {
		return nil
	}
	whole := span{index << level, (index + 1) << level}
	p.hashes[whole] = p.Next(sha256.Size)
	for end := whole.lo; end > 0; end &= end - 1 {
		p.hashes[span{end & (end - 1), end}] = p.Next(sha256.Size)
	}
	usual, bound := p.sized(), map[string]bool{}
	for p.Buffer = bytes.NewBuffer(data[header:]); p.Len() > 0; p.Next(4) {
		var sizes []uint64
		var endings []string
		for size, count := whole.lo, p.number(1); count > 0; count-- {
			step, _ := binary.ReadUvarint(p)
			signer := p.sized()
			if size += step; len(signer) == 0 {
				signer = usual
			}
			sizes, endings = append(sizes, size), append(endings, string(signer)+base64.StdEncoding.EncodeToString(p.sized()))
		}
		p.readRow(whole, sizes)
		for i, size := range sizes {
			bound[fmt.Sprintf("%d\n%s\n%s\n", size, base64.StdEncoding.EncodeToString(p.root(size)), endings[i])] = true
		}
	}
	return bound
}

// readRow reads the hashes that the proofs of some sizes need below s, but for subtrees that just one size cuts.
func (p pageReader) readRow(s span, sizes []uint64) {
	cut := func(sizes []uint64, end uint64) bool { return len(sizes) > 0 && sizes[0] < end }
	if !cut(sizes, s.hi) || s.hi-s.lo < 2 {
		return
	}
	middle := s.lo + (s.hi-s.lo)/2
	split, _ := slices.BinarySearch(sizes, middle+1)
	lower, upper := sizes[:split], sizes[split:]
	if slices.Contains(lower, middle) || cut(upper, s.hi) && len(lower) != 1 {
		p.hashes[span{s.lo, middle}] = p.Next(sha256.Size)
	}
	if len(lower) > 0 && (len(upper) != 1 || !cut(upper, s.hi)) {
		p.hashes[span{middle, s.hi}] = p.Next(sha256.Size)
	}
	p.readRow(span{s.lo, middle}, lower)
	p.readRow(span{middle, s.hi}, upper)
}

// hash is nil for a subtree that the page lacks.
func (p pageReader) hash(s span) []byte {
	if hash, known := p.hashes[s]; known || s.hi-s.lo < 2 {
		return hash
	}
	middle := s.lo + (s.hi-s.lo)/2
	if left := p.hash(span{s.lo, middle}); left != nil {
		return nodeHash(left, p.hash(span{middle, s.hi}))
	}
	return nil
}

func (p pageReader) root(size uint64) []byte {
	root := p.hash(span{size & (size - 1), size})
	for end := size & (size - 1); end > 0; end &= end - 1 {
		root = nodeHash(p.hash(span{end & (end - 1), end}), root)
	}
	return root
}

func nodeHash(left, right []byte) []byte {
	sum := sha256.Sum256(slices.Concat([]byte{1}, left, right))
	return sum[:]
}
