// Package strictjson reads JSON from strangers. Package encoding/json alone matches names
// in any case, lets a later member replace an earlier one, and can turn three bytes into hundreds.
package strictjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// maxValues is twice what a relay's answer has with the longest proofs and evidence for every head.
const maxValues = 1 << 17

// ErrRepeated marks a member that an object has twice. Readers differ on which counts.
var ErrRepeated = errors.New("is given twice")

var errNotOneObject = errors.New("want one JSON object")

// Unmarshal is json.Unmarshal with a bound on the number of values, and so on its memory.
func Unmarshal(data []byte, into any) error {
	values, quoted := 0, false
	for i := 0; i < len(data); i++ {
		switch c := data[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case !quoted && c == ',':
			values++
		}
	}
	if values > maxValues {
		return fmt.Errorf("more than %d values", maxValues)
	}
	return json.Unmarshal(data, into)
}

// Members decodes the members of an object that have exactly these names, and passes over the
// rest. One member's error does not keep the others from being read.
func Members(object []byte, into map[string]any) (failure error) {
	decoder, seen := json.NewDecoder(bytes.NewReader(object)), map[string]bool{}
	if open, _ := decoder.Token(); open != json.Delim('{') {
		return errNotOneObject
	}
	for decoder.More() {
		token, err := decoder.Token()
		var value json.RawMessage
		if err == nil {
			err = decoder.Decode(&value)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errNotOneObject, err)
		}
		name, _ := token.(string)
		if into[name] == nil {
			continue
		}
		if err = ErrRepeated; !seen[name] {
			seen[name], err = true, Unmarshal(value, into[name])
		}
		if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
			err = fmt.Errorf("unexpected JSON %.40s", wrong.Value)
		}
		if err != nil && failure == nil {
			failure = fmt.Errorf("%s: %w", name, err)
		}
	}
	_, unclosed := decoder.Token()
	if _, after := decoder.Token(); unclosed != nil || !errors.Is(after, io.EOF) {
		return errNotOneObject
	}
	return failure
}
