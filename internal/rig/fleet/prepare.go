package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/procs"
	"keelstone.example/treepollen/internal/rig/plan"
	"keelstone.example/treepollen/internal/rig/rigged"
	"keelstone.example/treepollen/internal/rig/scenario"
	"keelstone.example/treepollen/internal/rig/stored"
	"keelstone.example/treepollen/internal/shared/directory"
)

// trustedProxies lists the machines whose clients speak for many addresses: the drivers, and this
// machine itself.
func trustedProxies(config Config) ([]netip.Prefix, error) {
	proxies := []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	for _, index := range append(slices.Clone(config.Plan.Drivers), config.Machine) {
		addrs, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip4", config.Plan.Machines[index].Host)
		if err != nil {
			return nil, err
		}
		for _, addr := range addrs {
			proxies = append(proxies, netip.PrefixFrom(addr.Unmap(), 32))
		}
	}
	return proxies, nil
}

func struckBy(p *plan.Plan, n *plan.Node, kinds ...string) bool {
	return slices.ContainsFunc(p.AllFaults(), func(f plan.Fault) bool {
		return slices.Contains(kinds, f.Kind) && slices.Contains(f.Nodes, n)
	})
}

// prepare writes the node's folder and chooses its command. A node is rigged only as far as the
// faults that await it require, so that the rest are measured as they ship.
func (n *node) prepare(config Config, proxies []netip.Prefix) error {
	p := config.Plan
	settings := nodedir.Config{
		Name: n.Name, Keeper: p.Keeper, DialFrom: n.DialFrom, TrustedProxies: proxies,
		Listen: n.Listen, PeerListen: n.PeerListen, MetricsListen: n.MetricsListen,
		DiskBudget: p.Scenario.Network.DiskBudgetMiB << 20,
	}
	if strings.HasPrefix(n.URL, "https:") {
		settings.TLSCert, settings.TLSKey = filepath.Join("..", certificateFile), filepath.Join("..", keyFile)
	}
	var flags []string
	if slices.ContainsFunc(p.AllFaults(), func(f plan.Fault) bool { return len(f.Blocks(n.Node)) > 0 }) {
		flags, settings.PeerListen = append(flags, "--gate", n.PeerListen), n.BehindGate
	}
	if struckBy(p, n.Node, scenario.PowerLoss, scenario.FullDisk, scenario.HungDisk) {
		flags = append(flags, "--fault-disk")
	}
	if err := n.writeFolder(p, settings); err != nil {
		return err
	}
	if config.Almanac != nil && !exists(n.pagesDir()) { // A machine that comes back keeps what its nodes have stored.
		if err := n.inherit(config.Almanac); err != nil {
			return err
		}
	}
	if store := filepath.Join(n.dir, nodedir.StoreDir); config.Stored != "" && n.Role == directory.Auditor && !exists(store) {
		if err := stored.Give(config.Stored, store); err != nil {
			return err
		}
	}
	if n.Malicious != nil {
		path, err := n.writeMalice(config)
		if err != nil {
			return err
		}
		flags = append(flags, "--behave", path)
	}
	n.rigged = config.Product == "" || len(flags) > 0 || struckBy(p, n.Node, scenario.ClockStep)
	n.command = procs.Serve(config.Product, n.dir)
	if n.rigged {
		n.command = procs.Command{Path: config.Rig, Args: slices.Concat([]string{"node"}, flags, []string{"--", n.dir})}
	}
	n.command.LogFile = filepath.Join(n.dir, "node.log")
	n.command.TimerSlack = time.Millisecond // as in contrib/treepollen@.service
	if runtime.NumCPU() > 1 && !n.Large {   // The design gives a node one core. One that has only that decides for itself.
		n.command.Env = []string{"GOMAXPROCS=1"}
	}
	if n.Large { // As docs/configuration.md advises.
		n.command.Env = []string{fmt.Sprintf("GOMEMLIMIT=%dMiB", 200*runtime.NumCPU())}
	}
	n.usage = Usage{Name: n.Name, Role: string(n.Role), Host: p.Machines[n.Machine].Host, Machine: n.Machine, HasCores: 1, Malicious: n.Malicious != nil}
	if n.Large {
		n.usage.HasCores = runtime.NumCPU()
	}
	n.random = p.Rand("damage " + n.Name)
	return nil
}

func (n *node) writeFolder(p *plan.Plan, settings nodedir.Config) error {
	first := p.DirectoryAt(n.Joins)
	err := nodedir.Write(n.dir, settings, n.Private, first)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	found, err := os.ReadFile(filepath.Join(n.dir, nodedir.DirectoryFile))
	if err == nil && !slices.Equal(found, first.Bytes()) {
		err = fmt.Errorf("%s is left from a run with another scenario, seed or list of machines", n.dir)
	}
	return err
}

func (n *node) floodsFile() string { return filepath.Join(n.dir, "floods.json") }

func (n *node) writeMalice(config Config) (path string, err error) {
	malice := rigged.Malice{
		Behave: n.Malicious.Behave, Targets: n.Malicious.Targets,
		ForgedRate: n.Malicious.ForgedRate, ReplayRate: n.Malicious.ReplayRate,
		Record: config.Out, Report: n.floodsFile(), From: cmp.Or(config.Began, config.Epoch).Add(config.Plan.Scenario.Warmup.Duration),
	}
	for _, ally := range config.Plan.Nodes {
		if ally.Malicious != nil {
			malice.Allies = append(malice.Allies, ally.Name)
		}
	}
	for _, l := range config.Plan.Logs {
		malice.Logs = append(malice.Logs, config.Plan.Simulate(l, config.Epoch).Config())
	}
	if err := malice.Check(); err != nil {
		return "", err
	}
	data, err := json.Marshal(malice)
	if err != nil {
		return "", err
	}
	path = filepath.Join(n.dir, "malice.json")
	return path, os.WriteFile(path, data, 0o600)
}
