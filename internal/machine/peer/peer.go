// Package peer carries requests and replies between the nodes of a directory.
//
// A Method names one kind of call and its two message types. Callers use it
// with a Network, servers with a Mux. A Stream carries messages both ways, on the same connection.
// Messages are CBOR with named fields. A field that the reader does not know is
// passed over and one that is missing is zero, so fields can be added freely.
package peer

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// MaxMessage bounds an encoded request or reply.
const MaxMessage = 4 << 20

// Caller sends a request to a node and waits for the reply. After an error the
// request may or may not have been handled. A node that for 10 s answers no open call, and moves
// no step of a large frame, counts as gone. After a reply, nothing may use the request's bytes any more.
type Caller interface {
	Call(ctx context.Context, to, method string, request []byte) ([]byte, error)
}

// Network makes calls and opens streams.
type Network interface {
	Caller
	// Open connects within ctx, and calls accept. It does not wait for the peer, whose refusal ends the stream.
	// A node has one stream of each name to a peer, and a new one ends the old.
	Open(ctx context.Context, to, name string, accept Accept) (*Stream, error)
}

// Handler answers the requests and takes the streams of authenticated nodes.
type Handler interface {
	ServePeer(ctx context.Context, from, method string, request []byte) ([]byte, error)
	AcceptStream(s *Stream) (Receive, error)
}

// HandlerFunc answers a request.
type HandlerFunc func(ctx context.Context, from, method string, request []byte) ([]byte, error)

// Funcs makes two functions a Handler.
type Funcs struct {
	Serve  HandlerFunc
	Accept Accept
}

// ServePeer implements Handler.
func (f Funcs) ServePeer(ctx context.Context, from, method string, request []byte) ([]byte, error) {
	return f.Serve(ctx, from, method, request)
}

// AcceptStream implements Handler.
func (f Funcs) AcceptStream(s *Stream) (Receive, error) { return f.Accept(s) }

// Mux is a Handler that picks another by method. The zero value is ready.
type Mux struct {
	handlers sync.Map
	// Only a view has these.
	whole  *Mux
	admits func(caller string) bool
}

// Signature describes a method, or with no types a stream.
type Signature struct {
	Name           string
	Request, Reply reflect.Type
}

type served struct {
	Signature
	serve HandlerFunc
}

// For gives a view of m for Method.Handle. Its methods refuse other callers before the request is decoded.
func (m *Mux) For(admits func(caller string) bool) *Mux { return &Mux{whole: m, admits: admits} }

// Signatures lists all that m answers, so that a test can leave nothing out.
func (m *Mux) Signatures() (all []Signature) {
	for name, handler := range m.handlers.Range {
		if r, isMethod := handler.(served); isMethod {
			all = append(all, r.Signature)
		} else {
			all = append(all, Signature{Name: fmt.Sprint(name)})
		}
	}
	return all
}

// ServePeer implements Handler.
func (m *Mux) ServePeer(ctx context.Context, from, method string, request []byte) ([]byte, error) {
	found, _ := m.handlers.Load(method)
	r, ok := found.(served)
	if !ok {
		return nil, fmt.Errorf("%w %q", ErrUnknownMethod, method)
	}
	return r.serve(ctx, from, method, request)
}

// Method is the name of a call that takes a Request and gives a Reply.
type Method[Request, Reply any] string

// Call calls the method on the node called to.
func (m Method[Request, Reply]) Call(ctx context.Context, net Caller, to string, request Request) (reply Reply, err error) {
	body, lent := encodeOnLoan(request)
	encoded, err := net.Call(ctx, to, string(m), body)
	if err != nil {
		return reply, err // The request may still be on its way out.
	}
	lent.end()
	return Parse[Reply](encoded)
}

// Handle makes serve answer the method on mux, in place of any earlier handler.
func (m Method[Request, Reply]) Handle(mux *Mux, serve func(ctx context.Context, from string, request Request) (Reply, error)) {
	signature := Signature{string(m), reflect.TypeFor[Request](), reflect.TypeFor[Reply]()}
	cmp.Or(mux.whole, mux).handlers.Store(string(m), served{signature, func(ctx context.Context, from, _ string, encoded []byte) ([]byte, error) {
		if mux.admits != nil && !mux.admits(from) {
			return nil, ErrNotForCaller
		}
		request, err := Parse[Request](encoded)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		reply, err := serve(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return Encode(reply), nil
	}})
}

// Encode gives the CBOR form of a message. It panics on a type that has none.
func Encode(message any) []byte {
	encoded, err := cbor.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

// Decode is the inverse of Encode. What a peer has sent needs Parse, if it can have lists in lists.
func Decode[Message any](encoded []byte) (message Message, err error) {
	err = cbor.Unmarshal(encoded, &message)
	return message, err
}

type briefKey struct{}

// Brief marks calls to a node that will not be called again soon, so that a
// connection made only for them is closed early.
func Brief(ctx context.Context) context.Context { return context.WithValue(ctx, briefKey{}, true) }
