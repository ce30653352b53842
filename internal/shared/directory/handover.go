package directory

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A hand-over is a comment line in which one keeper names the next. Every later
// edition keeps it, so that a reader who pinned any earlier key can follow,
// however many editions it has missed. It is read before the file is trusted, and so is no field.
const (
	handoverPrefix  = "# treepollen keeper hand-over: "
	handoverContext = "treepollen keeper hand-over\n"
	// maxHandovers bounds the signature checks that a stranger's file can cause.
	maxHandovers = 16
)

// HandOver returns the source of the edition after d, for the keeper with the key next to sign.
func (d *Directory) HandOver(keeper ed25519.PrivateKey, next ed25519.PublicKey) (Spec, error) {
	switch {
	case !d.Keepers().IsZero():
		return Spec{}, ErrSeveralKeepers
	case !d.keeper.Equal(keeper.Public()):
		return Spec{}, errors.New("only the keeper who signed the directory can hand it over")
	case d.keeper.Equal(next) || d.wasKeptBy(next):
		return Spec{}, errors.New("that key has kept the directory already; the next keeper needs a new one")
	}
	signature := ed25519.Sign(keeper, handoverMessage(next))
	spec := d.Spec()
	if d.quorumIsDefault {
		spec.Quorum = 0
	}
	spec.Serial++
	spec.Former, spec.Placement = d.KnownKeys(), d.bequest()
	spec.Handovers = append(spec.Handovers, handoverLine(d.keeper, next, signature))
	return spec, nil
}

// wasKeptBy reports whether key has handed over. If it came back, its old hand-over would count again.
func (d *Directory) wasKeptBy(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(d.spec.Handovers, func(line string) bool { return strings.HasPrefix(line, FormatKey(key)) })
}

// IsKeptAfter reports whether d has old's keeper, or a hand-over from that one.
func (d *Directory) IsKeptAfter(old *Directory) bool {
	return successor(old.keeper, d.spec.Handovers).Equal(d.keeper)
}

func handoverMessage(to ed25519.PublicKey) []byte { return []byte(handoverContext + FormatKey(to)) }

func handoverLine(from, to ed25519.PublicKey, signature []byte) string {
	return FormatKey(from) + " " + FormatKey(to) + " " + base64.StdEncoding.EncodeToString(signature)
}

func handoverComments(handovers ...string) (comments []byte) {
	for _, line := range handovers {
		comments = append(comments, handoverPrefix+line+"\n"...)
	}
	return comments
}

func handoversIn(file []byte) (handovers []string) {
	for line := range bytes.Lines(file) {
		if rest, ok := bytes.CutPrefix(line, []byte(handoverPrefix)); ok && len(handovers) <= maxHandovers {
			handovers = append(handovers, string(bytes.TrimSpace(rest)))
		}
	}
	return handovers
}

// successor follows the hand-overs from a trusted key, and returns the last key that they reach.
func successor(keeper ed25519.PublicKey, handovers []string) ed25519.PublicKey {
	for _, line := range handovers {
		rest, ok := strings.CutPrefix(line, FormatKey(keeper)+" ")
		to, encoded, _ := strings.Cut(rest, " ")
		next, keyErr := ParseKey(to)
		signature, err := base64.StdEncoding.DecodeString(encoded)
		if ok && keyErr == nil && err == nil && checkSignature(keeper, handoverMessage(next), signature) == nil {
			keeper = next
		}
	}
	return keeper
}

// checkHandovers refuses an edition that some holder of an earlier key could not follow.
func checkHandovers(handovers []string, signer ed25519.PublicKey) error {
	if len(handovers) > maxHandovers {
		return fmt.Errorf("a directory may have at most %d hand-overs: delete the oldest", maxHandovers)
	}
	for i, line := range handovers {
		from, _, _ := strings.Cut(line, " ")
		if key, err := ParseKey(from); err != nil || !successor(key, handovers[i:]).Equal(signer) {
			return fmt.Errorf("hand-over %d is damaged, or does not lead to the key that signs, %s. "+
				"If the last keeper's key is lost, delete the hand-over lines", i+1, FormatKey(signer))
		}
	}
	return nil
}
