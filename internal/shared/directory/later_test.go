package directory

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"

	"keelstone.example/treepollen/internal/machine/must"
)

// fromALaterRelease signs an edited source as it is.
func fromALaterRelease(old, edit string) []byte {
	spec := specOf(3, 1)
	spec.Serial = 7
	body := tidy(bytes.Replace(must.Get(spec.withDefaults(keeperPublic).Source()), []byte(old), []byte(edit), 1))
	return append(signatureLine(ed25519.Sign(keeperKey, signedMessage(body))), body...)
}

func TestASignedDirectoryMayHaveFieldsOfALaterRelease(t *testing.T) {
	for _, before := range []string{"version = 1\n", "[timing]\n", "[[node]]\n"} {
		signed := fromALaterRelease(before, before+"novel = 'one'\n")
		if d, err := Open(signed, keeperPublic); err != nil || !bytes.Contains(d.Bytes(), []byte("novel")) || len(d.Relays()) != 3 {
			t.Errorf("a new field after %q: %v", before, err)
		}
	}
}

func TestAnUnreadableEditionHasASerialOnlyIfTheKeeperSignedIt(t *testing.T) {
	signed := fromALaterRelease("version = 1", "version = 2")
	_, err := Open(signed, keeperPublic)
	if unreadable, ok := errors.AsType[*UnreadableError](err); !ok || unreadable.Serial != 7 {
		t.Errorf("got %v", err)
	}
	_, err = Open(bytes.Replace(signed, []byte("serial = 7"), []byte("serial = 8"), 1), keeperPublic)
	if _, ok := errors.AsType[*UnreadableError](err); ok || err == nil {
		t.Errorf("a forgery gives %v", err)
	}
}
