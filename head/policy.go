package head

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// maxPolicyNames bounds the witnesses and groups of a policy, and so the depth of its rule.
const maxPolicyNames = 4096

// distrustMark starts a comment with the key of a distrusted log. The format has no word for that, and other programs must not take the key.
const distrustMark = "#treepollen-distrusts"

// Policy is a file in the format of c2sp.org/tlog-policy, or in Sigsum's, which has keys in hex.
type Policy struct {
	// Logs have an origin, their keys and perhaps a URL, which [NewLogs] checks. Only Sigsum's have an API, since a policy states none.
	Logs []LogConfig
	// Distrusted has the logs that [FormatPolicy] wrote as distrusted, unless Logs has their origins.
	Distrusted []LogConfig

	quorum *rule // nil for "none"
	// nameless has the witnesses whose keys are in hex. Their labels mean nothing outside the policy.
	nameless map[*key]bool
}

// Quorum returns the witnesses that the policy requires. Only those with Ed25519 keys can count.
func (p *Policy) Quorum() (*Quorum, error) {
	if p.quorum == nil {
		return nil, errors.New(`its quorum is "none", so any relay could make a client let go of a forked head`)
	}
	q, usable := &Quorum{keys: map[string]*key{}, rule: p.quorum}, map[*key]bool{}
	for _, k := range p.quorum.keys() {
		if k.kind != typeCosignature {
			continue
		}
		usable[k] = true
		if p.nameless[k] {
			q.nameless = append(q.nameless, k)
			continue
		}
		if q.keys[k.name] != nil {
			return nil, fmt.Errorf("two of its Ed25519 keys have the name %s", k.name)
		}
		q.keys[k.name] = k
	}
	if !q.rule.isMetBy(usable) {
		return nil, errors.New("its quorum needs ML-DSA-44 cosignatures, which relays do not carry")
	}
	return q, nil
}

// ParsePolicy reads a policy. Errors name the file, the line and the cause.
func ParsePolicy(filename string, data []byte) (*Policy, error) {
	p := newPolicyParser()
	p.distrusted = newPolicyParser()
	number := 0
	for line := range strings.Lines(strings.TrimPrefix(string(withUnixNewlines(data)), byteOrderMark)) {
		number++
		if err := p.addLine(strings.TrimSuffix(line, "\n")); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", filename, number, err)
		}
	}
	if !p.hasQuorum {
		return nil, fmt.Errorf(`%s: a policy needs a quorum line, if only "quorum none"`, filename)
	}
	for _, log := range p.distrusted.Logs {
		if _, listed := p.byOrigin[log.Origin]; !listed {
			log.Distrusted = true
			p.Distrusted = append(p.Distrusted, log)
		}
	}
	return &p.Policy, nil
}

type policyParser struct {
	Policy
	rules      map[string]*rule // by the name of a witness or group
	members    map[string]bool  // of any group
	publicKeys map[string]bool
	byOrigin   map[string]int // a log's place in Logs
	hasQuorum  bool
	distrusted *policyParser // reads the keys behind distrustMark
}

func newPolicyParser() *policyParser {
	return &policyParser{
		Policy: Policy{nameless: map[*key]bool{}},
		rules:  map[string]*rule{"none": nil}, members: map[string]bool{}, publicKeys: map[string]bool{}, byOrigin: map[string]int{},
	}
}

func (p *policyParser) addLine(line string) error {
	if strings.ContainsFunc(line, func(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f }) {
		return errors.New("a policy may have no control character but tab and newline")
	}
	words := strings.FieldsFunc(line, func(r rune) bool { return r == ' ' || r == '\t' })
	if len(words) == 0 || words[0][0] == '#' && words[0] != distrustMark {
		return nil
	}
	switch words[0] {
	case "log":
		return p.addLog(words[1:])
	case distrustMark:
		return p.distrusted.addLog(words[1:])
	case "witness":
		return p.addWitness(words[1:])
	case "group":
		return p.addGroup(words[1:])
	case "quorum":
		return p.setQuorum(words[1:])
	}
	return fmt.Errorf("unknown keyword %.40q; a policy has log, witness, group and quorum", words[0])
}

func parseHexKey(text string) (ed25519.PublicKey, bool) {
	public, err := hex.DecodeString(text)
	return public, err == nil && len(public) == ed25519.PublicKeySize
}

func (p *policyParser) addLog(args []string) error {
	if len(args) < 1 || len(args) > 2 {
		return errors.New("want: log KEY [URL]")
	}
	c := LogConfig{Key: args[0], URL: strings.Join(args[1:], "")}
	if public, ok := parseHexKey(c.Key); ok {
		origin := fmt.Sprintf("%s%x", SigsumOriginPrefix, sha256.Sum256(public))
		c.Key = spellKey(origin, noteKeyID(origin, typeEd25519, public), typeEd25519, public)
	}
	k, err := p.newKey("log", c.Key)
	if err != nil {
		return err
	}
	if c.Origin = k.name; strings.HasPrefix(c.Origin, SigsumOriginPrefix) {
		c.API = APISigsum
	}
	if k.kind == typeRFC6962 { // A key can have only one line, so this one stands for its notes too.
		c.Key = base64.StdEncoding.EncodeToString([]byte(k.material))
	}
	if at, listed := p.byOrigin[c.Origin]; listed {
		log := &p.Logs[at]
		log.Keys, log.URL = append(log.Keys, c.Key), cmp.Or(log.URL, c.URL)
	} else {
		p.byOrigin[c.Origin], p.Logs = len(p.Logs), append(p.Logs, c)
	}
	return nil
}

func (p *policyParser) addWitness(args []string) error {
	if len(args) < 2 || len(args) > 3 {
		return errors.New("want: witness NAME KEY [URL]")
	}
	name, vkey := args[0], args[1]
	public, isHex := parseHexKey(vkey)
	if isHex {
		vkey = CosignerKey(vkey, public)
	}
	k, err := p.newKey("witness", vkey)
	if err != nil {
		return err
	}
	if !k.isCosigner() {
		return fmt.Errorf("a witness's key must have type 0x04 or 0x06, not 0x%02x", k.kind)
	}
	p.nameless[k] = isHex
	return p.define(name, &rule{key: k})
}

func (p *policyParser) newKey(role, vkey string) (*key, error) {
	k, err := parseVerifierKey(vkey)
	if err != nil {
		return nil, fmt.Errorf("the %s's key: %w", role, err)
	}
	if p.publicKeys[role+k.material] {
		return nil, fmt.Errorf("an earlier %s has the same public key", role)
	}
	p.publicKeys[role+k.material] = true
	return k, nil
}

func (p *policyParser) addGroup(args []string) error {
	if len(args) < 3 {
		return errors.New("want: group NAME all|any|NUMBER MEMBER, and any further members")
	}
	name, threshold, members := args[0], args[1], args[2:]
	need, _ := strconv.ParseUint(threshold, 10, 31) // An error leaves it out of range.
	group := &rule{need: int(need)}
	switch {
	case threshold == "any":
		group.need = 1
	case threshold == "all":
		group.need = len(members)
	case group.need < 1 || group.need > len(members):
		return fmt.Errorf("want all, any or a number from 1 to %d, not %.40q", len(members), threshold)
	}
	for _, member := range members {
		switch {
		case p.rules[member] == nil:
			return undefinedName(member)
		case p.members[member]:
			return fmt.Errorf("%.80q is already a member of a group", member)
		}
		group.members, p.members[member] = append(group.members, p.rules[member]), true
	}
	return p.define(name, group)
}

func (p *policyParser) define(name string, r *rule) error {
	if _, taken := p.rules[name]; taken {
		return fmt.Errorf("the name %.80q is taken", name)
	}
	if len(p.rules) > maxPolicyNames {
		return fmt.Errorf("a policy may have at most %d witnesses and groups", maxPolicyNames)
	}
	p.rules[name] = r
	return nil
}

func (p *policyParser) setQuorum(args []string) error {
	if len(args) != 1 || p.hasQuorum {
		return errors.New("want one line: quorum NAME")
	}
	if p.quorum, p.hasQuorum = p.rules[args[0]]; !p.hasQuorum {
		return undefinedName(args[0])
	}
	return nil
}

func undefinedName(name string) error {
	return fmt.Errorf("no earlier line defines a witness or group %.80q", name)
}

// A Witness is a cosigner's verifier key, and its address if it has one.
type Witness struct{ Key, URL string }

// FormatPolicy returns a policy that takes these logs' heads once need of the witnesses have cosigned them.
// The format has no place for a key that is not named after its log's origin, nor for one that two logs share.
// leftOut has the origins of the logs that lose a key so, and of distrusted logs, whose keys are only in comments.
func FormatPolicy(logs *Logs, witnesses []Witness, need int) (policy []byte, leftOut []string) {
	addLine := func(words ...string) { policy = append(policy, strings.TrimSpace(strings.Join(words, " "))+"\n"...) }
	listed, distrusted := map[string]bool{}, map[string]bool{}
	for _, log := range logs.all {
		if log.Distrusted {
			vkeys, _ := log.policyKeys(distrusted)
			for _, vkey := range vkeys {
				addLine(distrustMark, vkey)
			}
			leftOut = append(leftOut, log.Origin)
			continue
		}
		vkeys, whole := log.policyKeys(listed)
		url := log.URL
		if log.Retired { // A reader would expect an answer.
			url = ""
		}
		for _, vkey := range vkeys {
			addLine("log", vkey, url)
		}
		if !whole {
			leftOut = append(leftOut, log.Origin)
		}
	}
	addLine()
	group := []string{"group", "witnesses", strconv.Itoa(need)}
	for i, w := range witnesses {
		name := fmt.Sprintf("w%d", i+1) // A key's own name could be a keyword.
		addLine("witness", name, w.Key, w.URL)
		group = append(group, name)
	}
	addLine(group...)
	addLine("quorum", "witnesses")
	return policy, leftOut
}

// policyKeys spells the keys that a policy can list beside those in listed, and adds them there.
// They are whole if they verify all that the log's keys do.
func (l *Log) policyKeys(listed map[string]bool) (vkeys []string, whole bool) {
	whole = true
	var forCT []string
	for _, k := range l.keys {
		public, vkey := strings.TrimPrefix(k.material, rsaTypeName), spellKey(k.name, k.id, k.kind, []byte(k.material))
		_, unreadable := parseVerifierKey(vkey) // Rekor has IDs of its own.
		switch fits := k.name == l.Origin && unreadable == nil; {
		case fits && slices.Contains(forCT, public):
		case !fits || listed[public]:
			whole = false
		default:
			listed[public], vkeys = true, append(vkeys, vkey)
			if k.kind == typeRFC6962 {
				forCT = append(forCT, public)
			}
		}
	}
	return vkeys, whole
}
