// Package distort makes well-formed lies of any type of message, by reflection. Their fields are
// extreme, or borrowed from true messages. It panics on a kind of field that it cannot lie about.
package distort

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/treepollen/internal/machine/peer"
)

const (
	// remembered is how many values of each field are kept, and largest their most bytes.
	remembered, largest = 24, 64 << 10
	// bulk is about the size of a swollen field.
	bulk     = 900 << 10
	maxDepth = 8
)

// ForgedRoot stands in the checkpoints that a Source has tampered with.
const ForgedRoot = "ForgedForgedForgedForgedForgedForgedForgedA="

// filler swells texts and bytes. Its characters have several bytes, so that a cut may spoil one.
var filler = strings.Repeat("€", 300)

var swollen = []byte(strings.Repeat(filler, 4))

// IsSwollen reports whether a message has some kilobytes of a lie's filler.
func IsSwollen(message []byte) bool { return bytes.Contains(message, swollen) }

var rootLine = regexp.MustCompile(`\n[0-9]+\n[A-Za-z0-9+/]{43}=\n`)

// A field is a type under a name. With no name, it stands for all of that type.
type field struct {
	reflect.Type
	name string
}

// A Source makes lies from what it has learned. It is not safe for concurrent use.
type Source struct {
	random *rand.Rand
	known  map[field][][]byte
	// habits has nil for a field that is left true.
	habits map[field]*int64
}

// New makes a Source that knows nothing yet.
func New(seed uint64) *Source {
	return &Source{random: rand.New(rand.NewPCG(seed, 41)), known: map[field][][]byte{}, habits: map[field]*int64{}}
}

// OneIn is true once in n times.
func (s *Source) OneIn(n int) bool { return s.random.IntN(n) == 0 }

// Pick makes a random choice.
func Pick[T any](s *Source, choices ...T) T { return choices[s.random.IntN(len(choices))] }

// Learn remembers all parts of a true message.
func (s *Source) Learn(message any) { s.learn(reflect.ValueOf(message), "") }

func (s *Source) learn(v reflect.Value, name string) {
	if v.IsZero() {
		return
	}
	if encoded := peer.Encode(v.Interface()); len(encoded) <= largest {
		s.remember(field{v.Type(), name}, encoded)
		s.remember(field{v.Type(), ""}, encoded)
	}
	s.eachPart(v, name, s.learn)
}

func (s *Source) remember(f field, encoded []byte) {
	switch known := s.known[f]; {
	case slices.ContainsFunc(known, func(other []byte) bool { return bytes.Equal(other, encoded) }):
	case len(known) < remembered:
		s.known[f] = append(known, encoded)
	default: // The first half stays, for replays.
		known[remembered/2+s.random.IntN(remembered/2)] = encoded
	}
}

func isBytes(v reflect.Value) bool {
	return (v.Kind() == reflect.Slice || v.Kind() == reflect.Array) && v.Type().Elem().Kind() == reflect.Uint8
}

// eachPart visits a struct's fields, and a few of a list's or map's elements.
func (s *Source) eachPart(v reflect.Value, name string, visit func(reflect.Value, string)) {
	const few = 4
	switch kind := v.Kind(); {
	case kind == reflect.Pointer && !v.IsNil():
		visit(v.Elem(), name)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if f := v.Type().Field(i); f.IsExported() {
				visit(v.Field(i), strings.TrimSuffix(f.Name, "s")) // Parcels may borrow from Parcel.
			} else if f.Anonymous {
				s.eachPart(v.Field(i), name, visit)
			}
		}
	case (kind == reflect.Slice || kind == reflect.Array) && !isBytes(v) && v.Len() > 0:
		for first, i := s.random.IntN(v.Len()), 0; i < min(v.Len(), few); i++ {
			visit(v.Index((first+i)%v.Len()), name)
		}
	case kind == reflect.Map:
		for _, key := range v.MapKeys()[:min(v.Len(), few)] {
			visit(settable(key), name)
			visit(settable(v.MapIndex(key)), name)
		}
	}
}

func settable(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	return copied
}

// Invent fills in the message that pointer leads to, with true values wherever it knows some.
func (s *Source) Invent(pointer any) { s.invent(reflect.ValueOf(pointer).Elem(), "", 0) }

func (s *Source) borrow(v reflect.Value, name string) bool {
	known := s.known[field{v.Type(), name}]
	if len(known) == 0 || s.OneIn(8) {
		known = s.known[field{v.Type(), ""}]
	}
	v.SetZero()
	return len(known) > 0 && cbor.Unmarshal(Pick(s, known...), v.Addr().Interface()) == nil
}

func (s *Source) invent(v reflect.Value, name string, depth int) {
	kind := v.Kind()
	hasParts := !isBytes(v) && slices.Contains([]reflect.Kind{reflect.Struct, reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map}, kind)
	switch {
	case depth > maxDepth, (!hasParts || s.OneIn(2)) && s.borrow(v, name):
		return
	case !hasParts:
		s.change(v, name, depth)
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case kind == reflect.Slice:
		count := Pick(s, 1, 1, 2, 4)
		v.Set(reflect.MakeSlice(v.Type(), count, count))
	case kind == reflect.Map:
		s.addEntries(v, name, Pick(s, 1, 3), depth)
		return
	}
	s.eachPart(v, name, func(part reflect.Value, name string) {
		if kind != reflect.Struct || !s.OneIn(3) {
			s.invent(part, name, depth+1)
		}
	})
}

func (s *Source) addEntries(v reflect.Value, name string, count, depth int) {
	if v.IsNil() {
		v.Set(reflect.MakeMap(v.Type()))
	}
	for i := range count {
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		if s.invent(key, name, depth+1); i > 0 {
			s.change(key, name, maxDepth)
		}
		if s.invent(value, name, depth+1); s.OneIn(2) {
			s.change(value, name, maxDepth)
		}
		v.SetMapIndex(key, value)
	}
}

// Distort changes the message that pointer leads to: a field or two, or else only its numbers, which spoils no signature elsewhere.
func (s *Source) Distort(pointer any) {
	v := reflect.ValueOf(pointer).Elem()
	if s.OneIn(3) {
		s.changeNumbers(v, "")
		return
	}
	for range Pick(s, 1, 1, 2) {
		s.change(v, "", 0)
	}
}

// Insist gives some of a message's numbers the same false values as in all before it. Many lies work only while no true message mends them.
func (s *Source) Insist(pointer any) { s.insist(reflect.ValueOf(pointer).Elem(), "") }

// ChangeHabits makes Insist choose anew.
func (s *Source) ChangeHabits() { clear(s.habits) }

func (s *Source) insist(v reflect.Value, name string) {
	if !v.CanInt() && !v.CanUint() {
		s.eachPart(v, name, s.insist)
		return
	}
	f := field{v.Type(), name}
	if _, chosen := s.habits[f]; !chosen {
		s.habits[f] = Pick(s, nil, nil, new(s.number(0)))
	}
	if habit := s.habits[f]; habit != nil && v.CanInt() {
		v.SetInt(*habit)
	} else if habit != nil {
		v.SetUint(uint64(*habit))
	}
}

func (s *Source) changeNumbers(v reflect.Value, name string) {
	if (v.CanInt() || v.CanUint()) && s.OneIn(2) {
		s.change(v, name, 0)
	}
	s.eachPart(v, name, s.changeNumbers)
}

// change makes nothing large at maxDepth.
func (s *Source) change(v reflect.Value, name string, depth int) {
	switch kind := v.Kind(); {
	case depth > 0 && s.OneIn(6) && s.borrow(v, name):
	case kind == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.CanInt():
		v.SetInt(s.number(v.Int()))
	case v.CanUint():
		v.SetUint(uint64(s.number(int64(v.Uint()))))
	case v.CanFloat():
		v.SetFloat(Pick(s, 0, -1, math.Inf(1), math.NaN(), math.MaxFloat32))
	case kind == reflect.String:
		text := Pick(s, "", "nobody", "\x00\n\x1b[2J<a>", "a"+filler, filler)
		v.SetString(strings.Repeat(text, s.swelling(len(text), depth)))
	case isBytes(v) && kind == reflect.Array:
		copy(v.Bytes(), Pick(s, make([]byte, v.Len()), bytes.Repeat([]byte{0xff}, v.Len()), s.withNumber(v.Bytes())))
	case isBytes(v):
		v.SetBytes(s.changeBytes(v.Bytes(), depth))
	case kind == reflect.Map:
		s.addEntries(v, name, min(s.swelling(bulk/2000, depth), 2000), maxDepth-2)
	case kind == reflect.Slice && (v.Len() == 0 || s.OneIn(3)):
		s.changeLength(v, name, depth)
	case kind == reflect.Pointer && (v.IsNil() || s.OneIn(8)):
		if v.IsNil() {
			s.invent(v, name, depth+1)
		} else {
			v.SetZero()
		}
	case kind == reflect.Struct, kind == reflect.Pointer, kind == reflect.Slice, kind == reflect.Array:
		var changes []func()
		s.eachPart(v, name, func(part reflect.Value, name string) {
			// A field that is in use is likelier to be read.
			weight := map[bool]int{true: 1, false: 3}[part.IsZero()]
			changes = append(changes, slices.Repeat([]func(){func() { s.change(part, name, min(depth+1, maxDepth)) }}, weight)...)
		})
		if changes != nil {
			Pick(s, changes...)()
		}
	default:
		panic("distort: no lie is known for " + v.Type().String())
	}
}

// swelling is how often to repeat something of a size.
func (s *Source) swelling(size, depth int) int {
	const longestList = 1 << 15
	if most := min(bulk/max(size, 1), longestList); depth < maxDepth && s.OneIn(3) {
		return max(1, Pick(s, most/256, most/16, most))
	}
	return 1
}

func (s *Source) changeLength(v reflect.Value, name string, depth int) {
	if v.Len() > 0 && s.OneIn(3) {
		v.SetLen(s.random.IntN(v.Len()))
		return
	}
	added := reflect.New(v.Type().Elem()).Elem()
	s.invent(added, name, depth+1)
	encoded, varied := peer.Encode(added.Interface()), s.OneIn(2)
	for range s.swelling(len(encoded), depth) {
		if next := reflect.New(added.Type()); varied && cbor.Unmarshal(encoded, next.Interface()) == nil {
			added = next.Elem()
			s.changeNumbers(added, name)
		}
		v.Set(reflect.Append(v, added))
	}
}

func (s *Source) number(old int64) int64 {
	const year = 365 * 24 * time.Hour
	if s.OneIn(2) {
		return Pick[int64](s, math.MinInt64, math.MinInt64+1, math.MaxInt64, math.MaxInt64-1, -1, 1<<40, -1<<40)
	}
	now := time.Now()
	return Pick(s, 0, 1, old+1, old-1, -old, 2*old, old+1000, 49, 50, 255, 256, 1<<20, math.MaxInt32, math.MaxUint32, 1<<62, -1<<62,
		int64(time.Hour), -int64(time.Hour),
		now.Unix(), now.Add(year).Unix(), now.UnixNano(), now.Add(year).UnixNano(), int64(s.random.Uint64()))
}

// withNumber overwrites eight bytes, since fixed layouts have their times and serials so.
func (s *Source) withNumber(data []byte) []byte {
	data = bytes.Clone(data)
	if room := len(data) - 8; room >= 0 {
		at := data[min(Pick(s, 0, 8*s.random.IntN(12), s.random.IntN(96), s.random.IntN(room+1)), room):]
		binary.BigEndian.PutUint64(at, uint64(s.number(int64(binary.BigEndian.Uint64(at)))))
	}
	return data
}

func (s *Source) changeBytes(data []byte, depth int) []byte {
	if root := rootLine.FindIndex(data); root != nil && s.OneIn(3) {
		return slices.Concat(data[:root[1]-1-len(ForgedRoot)], []byte(ForgedRoot), data[root[1]-1:])
	}
	var inner any
	if s.OneIn(2) && cbor.Unmarshal(data, &inner) == nil {
		return peer.Encode(s.changeInner(inner, depth))
	}
	cut := s.random.IntN(len(data) + 1)
	switch s.random.IntN(6) {
	case 0:
		return data[:Pick(s, 0, cut)]
	case 1:
		return slices.Concat(data, bytes.Repeat(data[cut:], s.swelling(len(data)-cut, depth)))
	case 2: // Some records end in any number of further items.
		data = bytes.Clone(data)
		for i := range s.swelling(16, depth) {
			data = append(data, peer.Encode(binary.BigEndian.AppendUint64(nil, uint64(i)))...)
		}
		return data
	case 3:
		return slices.Concat(data, []byte(strings.Repeat(filler, s.swelling(len(filler), depth))))
	default:
		return s.withNumber(data)
	}
}

// changeInner changes a message that travels as bytes, and whose type is therefore not known.
func (s *Source) changeInner(message any, depth int) any {
	switch m := message.(type) {
	case []any:
		if len(m) > 0 {
			i := s.random.IntN(len(m))
			m[i] = s.changeInner(m[i], depth)
		}
	case map[any]any:
		for key, value := range m {
			if s.OneIn(len(m)) {
				m[key] = s.changeInner(value, depth)
			}
		}
	case []byte:
		return s.changeBytes(m, depth)
	case bool, string, int64, uint64:
		v := settable(reflect.ValueOf(m))
		s.change(v, "", depth)
		return v.Interface()
	}
	return message
}
