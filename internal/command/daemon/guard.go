package daemon

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"

	"keelstone.example/treepollen/evidence"
	"keelstone.example/treepollen/internal/machine/fair"
	"keelstone.example/treepollen/internal/machine/openfiles"
	"keelstone.example/treepollen/internal/machine/plaintext"
	"keelstone.example/treepollen/internal/machine/squeeze"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/directory"
	"keelstone.example/treepollen/internal/shared/ledger"
)

const (
	// guardBytes bounds what all visitors together can make the node hold.
	guardBytes = 64 << 20
	// connectionBytes stands for a connection's buffers, headers and stack. The worst header takes over twice that.
	connectionBytes = 128 << 10
	// maxBody is more than any route takes, so each route gives its own refusal.
	maxBody = max(directory.MaxSize, evidence.MaxSize) + 1
	// handlersAtOnce bounds the answers that are being made. Some wait for peers, so it is more than the cores.
	handlersAtOnce = 32
)

// A guard gives every route of a server one bound on memory, shared by address.
//
// Connections, request bodies and unread answers are charged to their visitors. When the
// sum passes the bound, the visitor that holds the most loses its stalest connection, so a
// newcomer always gets in. A handler never waits for a client: it runs once the body is
// complete, in its visitor's turn, and writes to memory.
type guard struct {
	proxies   visitor.Proxies
	maxVisits int

	neverCompresses bool
	directory       squeeze.Memo

	mu       sync.Mutex
	used     int
	opened   uint64
	visits   map[net.Conn]*visit
	accounts map[visitor.ID]*account
	running  int
	waiting  fair.Queue[visitor.ID, *turn]
}

type account struct {
	bytes  int
	visits []*visit // The one that has been still for longest comes first.
}

// visit is one connection.
type visit struct {
	conn   net.Conn
	peer   netip.Addr
	number uint64
	from   visitor.ID
	bytes  int
	ended  bool
}

type visitKey struct{}

func newGuard(proxies visitor.Proxies) *guard {
	return &guard{proxies: proxies, maxVisits: openfiles.ForClients(), visits: map[net.Conn]*visit{}, accounts: map[visitor.ID]*account{}}
}

// open is the server's ConnContext.
func (g *guard) open(ctx context.Context, conn net.Conn) context.Context {
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	v := &visit{conn: conn, peer: visitor.Plain(remote.Addr())}
	g.mu.Lock()
	g.opened++
	g.visits[conn], v.number = v, g.opened
	g.mu.Unlock()
	g.charge(v, v.peer, 0)
	return context.WithValue(ctx, visitKey{}, v)
}

func (g *guard) close(conn net.Conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if v := g.visits[conn]; v != nil {
		g.end(v)
	}
}

// charge says that a connection now serves client, and holds so many bytes beside its own.
func (g *guard) charge(v *visit, client netip.Addr, bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if v.ended {
		return
	}
	g.release(v)
	v.from, v.bytes = visitor.Of(client), connectionBytes+bytes
	if g.accounts[v.from] == nil {
		g.accounts[v.from] = new(account)
	}
	a := g.accounts[v.from]
	a.bytes, a.visits = a.bytes+v.bytes, append(a.visits, v)
	for g.used += v.bytes; g.used > guardBytes || len(g.visits) > g.maxVisits; {
		g.evict()
	}
}

// evict needs g.mu.
func (g *guard) evict() {
	var most *account
	for _, a := range g.accounts {
		if most == nil || a.bytes > most.bytes || a.bytes == most.bytes && a.visits[0].number < most.visits[0].number {
			most = a
		}
	}
	conn := most.visits[0].conn
	g.end(most.visits[0])
	if secure, ok := conn.(*tls.Conn); ok { // Its own Close would wait to send a farewell.
		conn = secure.NetConn()
	}
	conn.Close()
}

// end needs g.mu.
func (g *guard) end(v *visit) {
	g.release(v)
	v.ended = true
	delete(g.visits, v.conn)
}

// release needs g.mu.
func (g *guard) release(v *visit) {
	if v.bytes == 0 {
		return
	}
	a := g.accounts[v.from]
	a.visits = slices.DeleteFunc(a.visits, func(other *visit) bool { return other == v })
	g.used, a.bytes, v.bytes = g.used-v.bytes, a.bytes-v.bytes, 0
	if len(a.visits) == 0 {
		delete(g.accounts, v.from)
	}
}

func (g *guard) wrap(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v, _ := r.Context().Value(visitKey{}).(*visit)
		var forwardedFor [][]byte
		for _, line := range r.Header.Values("X-Forwarded-For") {
			forwardedFor = append(forwardedFor, []byte(line))
		}
		client := g.proxies.Client(v.peer, forwardedFor)
		hold := func(bytes int) { g.charge(v, client, bytes) }
		hold(0)
		defer g.charge(v, v.peer, 0)

		r = r.WithContext(g.proxies.Note(r.Context(), v.peer, forwardedFor))
		answer := &heldAnswer{header: w.Header()}
		if err := holdBody(r, hold); err != nil {
			ledger.WriteError(w, http.StatusBadRequest, "the body "+err.Error())
			return
		}
		served := g.inTurn(r.Context(), visitor.Of(client), func() {
			handler.ServeHTTP(answer, r)
			r.Body = http.NoBody
			g.compress(answer, r)
			hold(answer.body.Cap())
		})
		if !served {
			answer.WriteHeader(http.StatusServiceUnavailable)
		}
		answer.WriteHeader(http.StatusOK)
		w.WriteHeader(answer.status)
		_, _ = w.Write(answer.body.Bytes())
	})
}

func (g *guard) compress(answer *heldAnswer, r *http.Request) {
	if g.neverCompresses || !squeeze.Wanted(answer.body.Bytes(), r.Header.Get("Accept-Encoding")) {
		return
	}
	if answer.header.Get("Content-Type") == "" {
		answer.header.Set("Content-Type", http.DetectContentType(answer.body.Bytes()))
	}
	gzip := squeeze.Gzip
	if r.URL.Path == "/v1/directory" {
		gzip = g.directory.Gzip
	}
	answer.body = *bytes.NewBuffer(gzip(answer.body.Bytes()))
	answer.header.Del("Content-Length")
	answer.header.Set("Content-Encoding", "gzip")
	answer.header.Set("Vary", "Accept-Encoding")
}

// holdBody reads a request's body into memory. It is charged as it comes, never by its claimed length.
func holdBody(r *http.Request, hold func(bytes int)) error {
	if r.Body == http.NoBody {
		return nil
	}
	var body []byte
	for limited := io.LimitReader(r.Body, maxBody); ; {
		if len(body) == cap(body) {
			body = slices.Grow(body, max(len(body)/2, 1<<10))
			hold(cap(body))
		}
		n, err := limited.Read(body[len(body):cap(body)])
		if body = body[:len(body)+n]; err == io.EOF {
			r.Body = io.NopCloser(bytes.NewReader(body))
			return plaintext.CheckUnpacked(body)
		} else if err != nil {
			return errors.New("is incomplete")
		}
	}
}

// turn is a request's place in the line.
type turn struct {
	granted   chan struct{}
	abandoned bool
}

// inTurn runs serve when it is a visitor's turn, and reports false if ctx ends first.
func (g *guard) inTurn(ctx context.Context, from visitor.ID, serve func()) bool {
	t := &turn{granted: make(chan struct{})}
	g.mu.Lock()
	g.waiting.Push(from, t, 0)
	g.grant()
	g.mu.Unlock()
	defer func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		select {
		case <-t.granted:
			g.running--
			g.grant()
		default:
			t.abandoned = true
		}
	}()
	select {
	case <-t.granted:
		serve()
		return true
	case <-ctx.Done():
		return false
	}
}

// grant needs g.mu.
func (g *guard) grant() {
	for g.running < handlersAtOnce {
		t, ok := g.waiting.Pop()
		if !ok {
			return
		}
		if !t.abandoned {
			g.running++
			close(t.granted)
		}
	}
}

// heldAnswer is a ResponseWriter that never waits.
type heldAnswer struct {
	header http.Header
	status int
	body   bytes.Buffer
}

func (a *heldAnswer) Header() http.Header { return a.header }

func (a *heldAnswer) WriteHeader(status int) {
	if a.status == 0 {
		a.status = status
	}
}

func (a *heldAnswer) Write(p []byte) (int, error) {
	a.WriteHeader(http.StatusOK)
	return a.body.Write(p)
}
