package directory

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/tomlfile"
)

// MinRelays is the smallest network: a head must be durable on three relays.
const MinRelays = 3

// MaxNodes bounds the work that one directory can ask of a node.
const MaxNodes = 5000

var (
	namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)
	// labelPattern has one case, since two spellings would count as two zones.
	labelPattern = regexp.MustCompile(`^[a-z0-9._-]{0,63}$`)
	saltPattern  = regexp.MustCompile(`^[ -~]{0,128}$`)
)

func (s Spec) withDefaults(keeper ed25519.PublicKey) Spec {
	fingerprint := sha256.Sum256(keeper)
	s.Serial = cmp.Or(s.Serial, 1)
	s.Salt = cmp.Or(s.Salt, hex.EncodeToString(fingerprint[:16]))
	s.Quorum = cmp.Or(s.Quorum, min(3, s.count(Auditor), s.count(Auditor)/2+1))
	s.Timing = s.Timing.WithDefaults()
	return s
}

// count leaves out the nodes that are leaving, as withRole does.
func (s Spec) count(role Role) int {
	n := 0
	for _, node := range s.Nodes {
		if node.Role == role && !node.Leaving {
			n++
		}
	}
	return n
}

func (s Spec) withRole(role Role) []Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node Node) bool { return node.Role != role || node.Leaving })
}

func fieldError(table string, index int, key, format string, args ...any) error {
	return &tomlfile.FieldError{Table: table, Index: index, Key: key, Err: fmt.Errorf(format, args...)}
}

func (s Spec) validate() (*head.Logs, error) {
	if err := cmp.Or(s.Keepers.validate(), s.validateNodes(), s.validateSettings(), s.Timing.WithDefaults().validate()); err != nil {
		return nil, err
	}
	logs, err := head.NewLogs(s.Logs)
	if err != nil {
		return nil, fieldError("log", firstBadLog(s.Logs), "", "%w", err)
	}
	return logs, nil
}

// firstBadLog bisects, because an entry may be wrong only beside an earlier one.
func firstBadLog(logs []head.LogConfig) int {
	good, bad := 0, len(logs)
	for bad-good > 1 {
		middle := (good + bad) / 2
		if _, err := head.NewLogs(logs[:middle]); err != nil {
			bad = middle
		} else {
			good = middle
		}
	}
	return good
}

func (s Spec) validateSettings() error {
	switch {
	case s.Serial > math.MaxInt64:
		return fieldError("", 0, "serial", "%d is too large", s.Serial)
	case !saltPattern.MatchString(s.Salt):
		return fieldError("", 0, "salt", "want at most 128 printable ASCII characters")
	case s.Quorum < 0 || s.Quorum > s.count(Auditor):
		return fieldError("", 0, "quorum", "%d is not possible with %d auditors", s.Quorum, s.count(Auditor))
	case s.count(Relay) < MinRelays:
		return fmt.Errorf("a network needs at least %d relays, and this has %d", MinRelays, s.count(Relay))
	}
	return nil
}

func (s Spec) validateNodes() error {
	if len(s.Nodes) > MaxNodes {
		return fmt.Errorf("%d nodes are more than the limit of %d", len(s.Nodes), MaxNodes)
	}
	owners := make(map[[2]string]string, 3*len(s.Nodes))
	for i, node := range s.Nodes {
		if key, err := node.check(); err != nil {
			return fieldError("node", i, key, "%w", err)
		}
		uniques := [][2]string{{"name", node.Name}, {"key", string(node.Key)}, {"addr", node.Addr}}
		if node.OldKey != nil {
			uniques = append(uniques, [2]string{"key", string(node.OldKey)})
		}
		for _, unique := range uniques {
			if owner, taken := owners[unique]; taken {
				return fieldError("node", i, unique[0], "%s has the same %s as the earlier entry %s", node.Name, unique[0], owner)
			}
			owners[unique] = node.Name
		}
	}
	return nil
}

// Check reports what is wrong with an entry, taken by itself.
func (n Node) Check() error {
	if key, err := n.check(); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

func (n Node) check() (key string, err error) {
	if err := CheckName(n.Name); err != nil {
		return "name", err
	}
	if n.Role != Relay && n.Role != Auditor {
		return "role", fmt.Errorf("%q is neither %q nor %q", n.Role, Relay, Auditor)
	}
	if len(n.Key) != ed25519.PublicKeySize {
		return "key", errors.New("not an Ed25519 public key")
	}
	if n.OldKey != nil && (len(n.OldKey) != ed25519.PublicKeySize || n.OldKey.Equal(n.Key)) {
		return "old_key", errors.New("want the Ed25519 public key that the node had before")
	}
	if !validAddr(n.Addr) {
		return "addr", fmt.Errorf("%q is not a host:port that others can dial", n.Addr)
	}
	if n.URL != "" && !validURL(n.URL) {
		return "url", fmt.Errorf("%q is not a plain http or https URL", n.URL)
	}
	for _, label := range [][2]string{{"operator", n.Operator}, {"zone", n.Zone}} {
		if !labelPattern.MatchString(label[1]) {
			return label[0], fmt.Errorf("%q is not up to 63 lower-case letters, digits, dots, hyphens and underscores", label[1])
		}
	}
	return "", nil
}

// CheckName refuses a node name that is not a DNS label. Such names are safe
// in paths, log lines, metric labels and certificates.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%q is not 1 to 63 lower-case letters, digits and inner hyphens", name)
	}
	return nil
}

func validAddr(addr string) bool {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return false
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return false
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return !ip.IsUnspecified() && ip.Zone() == ""
	}
	return hostPattern.MatchString(host)
}

func validURL(text string) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Hostname() != "" &&
		u.User == nil && u.RawQuery == "" && u.Fragment == "" && u.String() == text
}
