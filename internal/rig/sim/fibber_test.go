package sim_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/treepollen/internal/machine/clock"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/must"
	"keelstone.example/treepollen/internal/machine/peer"
	"keelstone.example/treepollen/internal/rig/distort"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/flow/runner"
)

// streamTypes has each stream's message. Methods name their own.
var streamTypes = map[string]reflect.Type{runner.StreamName: reflect.TypeFor[runner.Frame]()}

// A fibber is a real relay with a false tongue. It distorts some of its replies, frames and answers to canaries,
// repeats its requests with distortions, and invents calls of every method. It borrows only what it was sent.
type fibber struct {
	name  string
	net   peer.Network
	life  context.Context
	calls sync.WaitGroup

	mu     sync.Mutex
	source *distort.Source
	// One message in rarity is distorted. Zero is for none.
	rarity  int
	twisted map[reflect.Type]int
	// While it insists, it tells no other lies than the same false numbers in all its messages.
	insists    bool
	signatures map[string]peer.Signature
	served     map[string][]peer.Signature
	// told and answered count the lies of each method.
	told, answered map[string]int
}

func (f *fibber) with(use func(*distort.Source)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	use(f.source)
}

// meet notes what a node answers.
func (f *fibber) meet(env host.Env) {
	f.with(func(*distort.Source) {
		f.served[env.Self] = slices.SortedFunc(slices.Values(env.Mux.Signatures()), func(a, b peer.Signature) int { return strings.Compare(a.Name, b.Name) })
		for _, signature := range f.served[env.Self] {
			f.signatures[signature.Name] = signature
		}
	})
}

func (f *fibber) signature(method string) (signature peer.Signature) {
	f.with(func(*distort.Source) { signature = f.signatures[method] })
	return signature
}

// twist learns from a true message, and now and then returns a lie that is made of it.
func (f *fibber) twist(kind reflect.Type, encoded []byte) (lie []byte) {
	if message := f.learn(kind, encoded); message != nil {
		f.with(func(s *distort.Source) {
			if f.insists {
				s.Insist(message)
				lie = encodeLie(message)
			} else if f.rarity > 0 && s.OneIn(min(f.rarity, 1+f.twisted[kind]/3)) { // Or else rare kinds would stay true.
				f.twisted[kind]++
				if s.OneIn(4) {
					s.Invent(message)
				}
				s.Distort(message)
				lie = encodeLie(message)
			}
		})
	}
	return lie
}

// encodeLie gives nil for a lie that no network would carry.
func encodeLie(message any) []byte {
	if encoded, err := cbor.Marshal(message); err == nil && len(encoded) <= peer.MaxMessage {
		return encoded
	}
	return nil
}

func (f *fibber) learn(kind reflect.Type, encoded []byte) (message any) {
	if kind == nil {
		return nil
	}
	if message = reflect.New(kind).Interface(); cbor.Unmarshal(encoded, message) != nil {
		return nil
	}
	f.with(func(s *distort.Source) { s.Learn(message) })
	return message
}

func (f *fibber) Call(ctx context.Context, to, method string, request []byte) ([]byte, error) {
	signature := f.signature(method)
	if lie := f.twist(signature.Request, request); lie != nil && f.isInsisting() {
		request = lie
	} else if lie != nil {
		go f.tell(to, signature, lie)
	}
	reply, err := f.net.Call(ctx, to, method, request)
	f.learn(signature.Reply, reply)
	return reply, err
}

func (f *fibber) isInsisting() (insists bool) {
	f.with(func(*distort.Source) { insists = f.insists })
	return insists
}

func (f *fibber) changeMood() {
	f.with(func(s *distort.Source) {
		f.insists = s.OneIn(2)
		s.ChangeHabits()
	})
}

func (f *fibber) tell(to string, signature peer.Signature, lie []byte) {
	f.with(func(*distort.Source) { f.told[signature.Name]++ })
	reply, _ := f.net.Call(f.life, to, signature.Name, lie) // Most are refused.
	f.learn(signature.Reply, reply)
}

func (f *fibber) Open(ctx context.Context, to, name string, accept peer.Accept) (*peer.Stream, error) {
	return f.net.Open(ctx, to, name, f.twisting(accept))
}

func (f *fibber) twisting(accept peer.Accept) peer.Accept {
	return func(s *peer.Stream) (peer.Receive, error) {
		kind := streamTypes[s.Name()]
		s.Filter(func(message []byte) []byte {
			if lie := f.twist(kind, message); lie != nil {
				return lie
			}
			return message
		})
		receive, err := accept(s)
		return func(message []byte) error {
			f.learn(kind, message)
			return receive(message)
		}, err
	}
}

func (f *fibber) handler(honest peer.Handler) peer.Handler {
	return peer.Funcs{Accept: f.twisting(honest.AcceptStream), Serve: func(ctx context.Context, from, method string, request []byte) ([]byte, error) {
		signature := f.signature(method)
		f.learn(signature.Request, request)
		reply, err := honest.ServePeer(ctx, from, method, request)
		if err != nil && signature.Reply != nil {
			reply = peer.Encode(reflect.Zero(signature.Reply).Interface())
		}
		if lie := f.twist(signature.Reply, reply); lie != nil {
			f.with(func(*distort.Source) { f.answered[method]++ })
			return lie, nil
		}
		return reply, err
	}}
}

// inventFor sends a node one lie of each method and stream that it answers.
func (f *fibber) inventFor(to string) {
	f.with(func(s *distort.Source) {
		for _, signature := range f.served[to] {
			kind, send := signature.Request, f.tell
			if kind == nil {
				kind, send = streamTypes[signature.Name], f.stream
			}
			if kind == nil {
				continue // The test finds it uncovered.
			}
			message := reflect.New(kind).Interface()
			if s.Invent(message); f.insists {
				s.Insist(message)
			} else if !s.OneIn(4) {
				s.Distort(message)
			}
			if lie := encodeLie(message); lie != nil {
				f.calls.Go(func() { send(to, signature, lie) })
			}
		}
	})
}

func (f *fibber) stream(to string, signature peer.Signature, lie []byte) {
	s, err := f.net.Open(f.life, to, signature.Name, func(*peer.Stream) (peer.Receive, error) { return func([]byte) error { return nil }, nil })
	if err != nil {
		return
	}
	f.with(func(*distort.Source) { f.told[signature.Name]++ })
	s.Send(lie)
	clock.Sleep(f.life, time.Second)
	s.Close(nil)
}

// lyingDoors is doors with the fibber's among them.
type lyingDoors struct {
	*doors
	fibber *fibber
}

func (d lyingDoors) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := d.doors.RoundTrip(r)
	if err != nil || r.Host != d.fibber.name+".test" {
		return response, err
	}
	answer := map[bool]any{false: new(api.Answer), true: new(api.Collection)}[r.URL.Path == api.CollectPath]
	body := must.Get(io.ReadAll(response.Body))
	must.Do(json.Unmarshal(body, answer))
	d.fibber.with(func(s *distort.Source) {
		s.Learn(answer)
		s.Distort(answer)
		d.fibber.answered["canary"]++
	})
	if lie, err := json.Marshal(answer); err == nil {
		body = lie
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
