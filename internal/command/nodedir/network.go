package nodedir

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/safefile"
	"keelstone.example/treepollen/internal/shared/directory"
)

// PortsPerNode is how many ports Loopback gives each node.
const PortsPerNode = 3

// Network describes a whole network whose folders are kept in one place.
type Network struct {
	Dir            string
	Logs           []head.LogConfig
	Timing         directory.Timing
	Quorum         int
	TrustedProxies []netip.Prefix
	Nodes          []Placement
}

// Placement says where one node listens and how others reach it.
type Placement struct {
	Name          string
	Role          directory.Role
	Listen        string
	PeerListen    string
	MetricsListen string
	URL           string // by default, HTTP at Listen
	Addr          string // by default, PeerListen
	DialFrom      netip.Addr
	Zone          string
}

// Member is a node that InitNetwork wrote.
type Member struct {
	Name    string         `json:"name"`
	Role    directory.Role `json:"role"`
	URL     string         `json:"url"`
	Dir     string         `json:"dir"`
	Zone    string         `json:"zone,omitempty"`
	Metrics string         `json:"metrics,omitempty"` // the URL of its metrics
}

// Loopback places relay-1, relay-2, ..., auditor-1, ... on 127.0.0.1, with
// PortsPerNode ports each from basePort up.
func Loopback(relays, auditors, basePort int) ([]Placement, error) {
	if min(relays, auditors) < 0 || max(relays, auditors, relays+auditors) > directory.MaxNodes {
		return nil, fmt.Errorf("cannot place %d relays and %d auditors: a network has at most %d nodes, and no count is negative", relays, auditors, directory.MaxNodes)
	}
	ports := PortsPerNode * (relays + auditors)
	if basePort < 1 || basePort > math.MaxUint16+1-ports {
		return nil, fmt.Errorf("%d ports from %d up do not fit between 1 and %d", ports, basePort, math.MaxUint16)
	}
	var nodes []Placement
	add := func(role directory.Role, count int) {
		for i := range count {
			addr := func(offset int) string {
				return fmt.Sprintf("127.0.0.1:%d", basePort+PortsPerNode*len(nodes)+offset)
			}
			nodes = append(nodes, Placement{
				Name: fmt.Sprintf("%s-%d", role, i+1), Role: role,
				Listen: addr(0), PeerListen: addr(1), MetricsListen: addr(2),
			})
		}
	}
	add(directory.Relay, relays)
	add(directory.Auditor, auditors)
	return nodes, nil
}

// DealZones deals the nodes of each role in turn into zone-1, zone-2, ... With no zones, each node stays its own.
func DealZones(nodes []Placement, zones int) error {
	if zones < 0 {
		return fmt.Errorf("%d is not a number of zones", zones)
	}
	dealt := map[directory.Role]int{}
	for i := 0; i < len(nodes) && zones > 0; i++ {
		nodes[i].Zone = fmt.Sprint("zone-", dealt[nodes[i].Role]%zones+1)
		dealt[nodes[i].Role]++
	}
	return nil
}

// InitNetwork makes the keys, signs the first directory, and writes the
// keeper's files and one folder for each node. It overwrites nothing, and
// leaves nothing behind if it fails.
func InitNetwork(network Network) ([]Member, error) {
	dir, err := filepath.Abs(network.Dir)
	if err != nil {
		return nil, err
	}
	network.Dir = dir
	keeper, keys := NewKey(), make([]ed25519.PrivateKey, len(network.Nodes))
	spec := directory.Spec{Logs: network.Logs, Timing: network.Timing, Quorum: network.Quorum}
	names := []string{KeeperKeyFile, SourceFile, DirectoryFile}
	var members []Member
	for i, p := range network.Nodes {
		keys[i] = NewKey()
		node := directory.Node{
			Name: p.Name, Role: p.Role, Key: Public(keys[i]), Zone: p.Zone,
			Addr: cmp.Or(p.Addr, p.PeerListen), URL: cmp.Or(p.URL, "http://"+p.Listen),
		}
		spec.SetEntrySignature(node.Name, node.SignEntry(keys[i], nil))
		member := Member{Name: p.Name, Role: p.Role, URL: node.URL, Zone: p.Zone, Dir: filepath.Join(dir, p.Name)}
		if p.MetricsListen != "" {
			member.Metrics = "http://" + p.MetricsListen + "/metrics"
		}
		spec.Nodes, names, members = append(spec.Nodes, node), append(names, p.Name), append(members, member)
	}
	d, err := directory.Sign(spec, keeper)
	if err != nil {
		return nil, err
	}
	if err := refuseExisting(dir, names...); err != nil {
		return nil, err
	}
	if err := (Keeper{Dir: dir}).Create(keeper, spec); err != nil {
		return nil, err
	}
	if err := network.write(d, Public(keeper), keys); err != nil {
		for _, name := range names {
			_ = os.RemoveAll(filepath.Join(dir, name)) // the first error says more
		}
		return nil, err
	}
	return members, nil
}

func (n Network) write(d *directory.Directory, keeper ed25519.PublicKey, keys []ed25519.PrivateKey) error {
	for i, p := range n.Nodes {
		config := Config{
			Name: p.Name, Keeper: keeper, DialFrom: p.DialFrom, TrustedProxies: n.TrustedProxies,
			Listen: p.Listen, PeerListen: p.PeerListen, MetricsListen: p.MetricsListen,
		}
		if err := Write(filepath.Join(n.Dir, p.Name), config, keys[i], d); err != nil {
			return fmt.Errorf("%s: %w", p.Name, err)
		}
	}
	return safefile.Create(filepath.Join(n.Dir, DirectoryFile), d.Bytes(), 0o644)
}

// Find lists the node folders directly inside dir.
func Find(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var found []string
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if _, err := os.Stat(filepath.Join(path, ConfigFile)); err == nil {
			found = append(found, path)
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("%s holds no node folders (\"treepollen init\" makes them)", dir)
	}
	return found, nil
}
