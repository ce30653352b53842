package fleet

import (
	"encoding/base64"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/kv"
	"keelstone.example/treepollen/internal/rig/past"
	"keelstone.example/treepollen/internal/rig/procstat"
	"keelstone.example/treepollen/internal/shared/almanac"
	"keelstone.example/treepollen/internal/shared/directory"
)

func (n *node) pagesDir() string { return filepath.Join(n.dir, nodedir.AlmanacDir) }

func (n *node) withStore(use func(kv.Store)) error {
	store, err := kv.OpenDisk(filepath.Join(n.dir, nodedir.StoreDir), slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	use(store)
	return store.Close()
}

// inherit gives a relay the pages, as links if the file system allows, and an auditor their contents.
func (n *node) inherit(a *past.Almanac) error {
	keyIsNew := (&nodedir.Folder{Dir: n.dir}).HasNewKeyMark()
	err := errors.Join(os.RemoveAll(n.dataDir()), os.MkdirAll(n.pagesDir(), 0o700))
	if err == nil && keyIsNew { // Or the auditor would take its first start for a lost disk.
		err = nodedir.MarkNewKey(n.dir)
	}
	if err != nil {
		return err
	}
	if n.Role == directory.Auditor {
		return n.withStore(func(store kv.Store) {
			for _, v := range a.Volumes {
				almanac.Found(store, v.Log, v.End, v.Labels)
			}
		})
	}
	for _, given := range a.Pages() {
		from, to := filepath.Join(a.Folder, given.Digest.String()), filepath.Join(n.pagesDir(), given.Digest.String())
		if os.Link(from, to) == nil {
			continue
		}
		page, err := os.ReadFile(from)
		if err := errors.Join(err, os.WriteFile(to, page, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

func pageSizes(a *past.Almanac) map[string]int64 {
	if a == nil {
		return nil
	}
	sizes := map[string]int64{}
	for _, page := range a.Pages() {
		sizes[page.Digest.String()] = int64(page.Bytes)
	}
	return sizes
}

// listData lists what is in a node's data folder. Of the pages that the rig has put there, it gives only the size.
func (n *node) listData() (own []string, givenBytes int64) {
	if n.given == nil {
		return []string{n.dataDir()}, 0
	}
	for _, dir := range []string{n.dataDir(), n.pagesDir()} {
		for _, name := range namesIn(dir) {
			if size, isGiven := n.given[name]; isGiven {
				givenBytes += size
			} else if path := filepath.Join(dir, name); path != n.pagesDir() {
				own = append(own, path)
			}
		}
	}
	return own, givenBytes
}

// namesIn returns none for a folder that a fault has wiped.
func namesIn(dir string) []string {
	folder, err := os.Open(dir)
	if err != nil {
		return nil
	}
	defer folder.Close()
	names, _ := folder.Readdirnames(0)
	return names
}

// diskSize does not ask for the size of each page, which would cost the rig more than a quiet relay costs.
func (n *node) diskSize() int64 {
	own, size := n.listData()
	for _, path := range own {
		size += procstat.FolderSize(path)
	}
	return size
}

// A trace is a part of a signature that every spelling of it has. In ECDSA's, that is r.
type trace [8]byte

const traceOffset = 24

var signatureLine = regexp.MustCompile(`\n— \S+ ([A-Za-z0-9+/]{64})`)

func eachTrace(text []byte, visit func(trace)) {
	for _, match := range signatureLine.FindAllSubmatch(text, -1) {
		if start, err := base64.StdEncoding.AppendDecode(nil, match[1]); err == nil {
			visit(trace(start[traceOffset:]))
		}
	}
}

// Signatures says where the signatures of some acknowledged heads are.
type Signatures struct {
	Heads int `json:"heads"`
	// OnlyInPages counts those that no relay has in its store.
	OnlyInPages int `json:"only_in_pages"`
	// Relays is the fewest that were honest, ran at the end, and had one of them.
	Relays int `json:"relays"`
}

// FindSignatures searches the disks of stopped relays. It takes a page for plain bytes, and so needs none of the product's word for what is in it.
func (f *Fleet) FindSignatures(heads [][]byte) (*Signatures, error) {
	holders, inStore := map[trace]map[*node]bool{}, map[trace]bool{}
	for _, h := range heads {
		eachTrace(h, func(t trace) { holders[t] = map[*node]bool{} })
	}
	for _, n := range f.nodes {
		if n.Role != directory.Relay || !n.ranToTheEnd || n.Malicious != nil {
			continue
		}
		if err := n.eachTrace(func(t trace, stored bool) {
			if has := holders[t]; has != nil {
				has[n], inStore[t] = true, inStore[t] || stored
			}
		}); err != nil {
			return nil, err
		}
	}
	found := &Signatures{Heads: len(holders), Relays: len(f.nodes)}
	for t, has := range holders {
		if found.Relays = min(found.Relays, len(has)); len(has) > 0 && !inStore[t] {
			found.OnlyInPages++
		}
	}
	return found, nil
}

func (n *node) eachTrace(visit func(t trace, stored bool)) error {
	pages, _ := os.ReadDir(n.pagesDir()) // A wiped disk has none.
	for _, page := range pages {
		data, err := os.ReadFile(filepath.Join(n.pagesDir(), page.Name()))
		if err != nil {
			return err
		}
		for ; len(data) >= len(trace{}); data = data[1:] {
			visit(trace(data), false)
		}
	}
	return n.withStore(func(store kv.Store) {
		store.Scan([]byte{0}, []byte{0xff}, func(_, value []byte) bool {
			eachTrace(value, func(t trace) { visit(t, true) })
			return true
		})
	})
}
