package simlog

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

// answer is the reply to one request, while it is being made.
type answer struct {
	log       *Log
	branch    *Branch
	quirks    map[Quirk]bool
	tileLimit int64
	overQuota bool
	serial    uint64
	now       time.Time
	path      string
	w         http.ResponseWriter
	r         *http.Request
}

func (a *answer) route() {
	api := a.log.config.API
	tiled := api == Tiles || api == StaticCT || api == MLDSA
	switch tile, isTile := strings.CutPrefix(a.path, "tile/"); {
	case tiled && a.path == "checkpoint", api == SumDB && a.path == "latest":
		a.send("text/plain; charset=utf-8", a.head().Note)
	case tiled && isTile:
		a.sendTile("tile/8/" + tile)
	case api == SumDB && isTile:
		a.sendTile(a.path)
	case api == RFC6962:
		a.routeRFC6962()
	case api == Rekor:
		a.routeRekor()
	case api == Sigsum:
		a.routeSigsum()
	default:
		http.NotFound(a.w, a.r)
	}
}

// sometimes draws by hash, since a fixed rhythm could hit every third step of
// a client's fixed sequence of requests for ever.
func (a *answer) sometimes(q Quirk) bool {
	return a.quirks[q] && derive("quirk", string(q), a.serial)[0]%3 == 0
}

func (a *answer) staleTime() time.Time {
	return a.now.Add(-2 * max(a.log.config.Interval, time.Second))
}

func (a *answer) head() Head {
	h := a.branch.Head()
	if a.sometimes(StaleFrontEnd) {
		h = a.branch.HeadAt(a.staleTime())
	}
	if a.quirks[ResignTimestamp] && a.log.config.API != Sigsum { // which has no room for one
		h.Time = a.now.Add(time.Duration(a.serial % 1e6)) // distinct even while a fake clock stands still
		h = a.branch.Tag(TagTimestamp, h, 0)
	} else if a.quirks[ResignSignature] {
		h = a.branch.Tag(TagSignature, h, int64(a.serial))
	}
	if a.quirks[Grease] {
		h = a.branch.Tag(TagSignatureLine, h, int64(a.serial))
	}
	return h
}

// provable returns the size up to which this request can get hashes.
func (a *answer) provable() int64 {
	at := a.now
	if a.sometimes(StaleFrontEnd) {
		at = a.staleTime()
	} else if a.quirks[LateTiles] {
		at = at.Add(-TileLag)
	}
	size, _ := a.branch.signedBy(at)
	if a.quirks[Withhold] {
		return 0
	}
	if a.quirks[FrozenTiles] {
		return min(size, a.tileLimit)
	}
	return size
}

func (a *answer) sendTile(path string) {
	tile, err := tlog.ParseTilePath(path)
	if err != nil || !a.hasTile(tile) {
		http.NotFound(a.w, a.r)
		return
	}
	data := a.branch.tile(tile)
	if a.quirks[CorruptTiles] {
		data = bytes.Clone(data)
		data[len(data)-1] ^= 1
	}
	if a.sometimes(ShortTiles) {
		data = data[:len(data)/2]
	}
	a.send("application/octet-stream", data)
}

func (a *answer) hasTile(tile tlog.Tile) bool {
	if tile.H != tileHeight || tile.L < 0 || tile.L > maxLevel/tileHeight || tile.N < 0 || tile.N > MaxSize {
		return false
	}
	available := a.provable()>>(tile.L*tileHeight) - tile.N*tileWidth
	replaced := tile.W < tileWidth && available >= tileWidth && a.quirks[DropPartials]
	return int64(tile.W) <= available && !replaced
}

func (a *answer) send(contentType string, body []byte) {
	a.w.Header().Set("Content-Type", contentType)
	a.w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = a.w.Write(body) // a requester that hung up is its own problem
}
