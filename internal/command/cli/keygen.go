package cli

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/treepollen/internal/command/nodedir"
	"keelstone.example/treepollen/internal/machine/safefile"
	"keelstone.example/treepollen/internal/shared/directory"
)

const entryFile = "entry.toml"

type keygenFlags struct {
	node    directory.Node
	config  nodedir.Config
	keeper  string
	proxies []string
}

func newKeygenCommand() *cobra.Command {
	var f keygenFlags
	cmd := &cobra.Command{
		Use:   "keygen NODE_DIR --name NAME --role ROLE --addr HOST:PORT --keeper KEY",
		Short: "Make a node's folder and key, to join a network",
		Long: `Keygen makes a node's folder with a new private key, which never has to leave
this machine. It prints the node's public entry, and keeps a copy of that in
NODE_DIR/entry.toml.

Send the entry to the keeper of the network's directory. Save the signed
directory that comes back as NODE_DIR/directory, and run "treepollen serve".

In a folder that has lost node.key or node.toml, keygen writes that file, and
leaves the other as it is.`,
		Example: `  treepollen keygen node --name acme --role relay --keeper "$KEEPER" \
      --addr relay.acme.example:7001 --url https://acme.example --trusted-proxy 127.0.0.1`,
		Args:              wantArgs(1, 1, "a folder for the new node"),
		ValidArgsFunction: completeFolders,
		RunE: func(cmd *cobra.Command, args []string) error {
			entry, err := f.write(args[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Send this entry to the keeper, and save the signed directory as %s.\n",
				filepath.Join(args[0], nodedir.DirectoryFile))
			_, err = cmd.OutOrStdout().Write(entry)
			return err
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.node.Name, "name", "", "the node's name: lower-case letters, digits and hyphens")
	flags.StringVar((*string)(&f.node.Role), "role", "", "relay or auditor")
	flags.StringVar(&f.node.Addr, "addr", "", "the `host:port` at which other nodes reach it")
	flags.StringVar(&f.keeper, "keeper", "", "the keeper's public `key`")
	flags.StringVar(&f.node.URL, "url", "", "the `URL` at which clients reach it")
	flags.StringVar(&f.node.Operator, "operator", "", "the `name` of whoever runs it, the same for all their nodes")
	flags.StringVar(&f.node.Zone, "zone", "", "the `name` of the region or site that it would fail with")
	flags.StringVar(&f.config.Listen, "listen", "", "the `address` on which it serves clients, or their front proxy (default 127.0.0.1:7000, or with TLS the port of --url)")
	flags.StringVar(&f.config.TLSCert, "tls-cert", "", "a PEM `file` with the certificate chain for --url, to serve HTTPS without a proxy")
	flags.StringVar(&f.config.TLSKey, "tls-key", "", "a PEM `file` with that certificate's key")
	flags.StringVar(&f.config.PeerListen, "peer-listen", "", "the `address` on which it serves other nodes (default the port of --addr)")
	flags.StringVar(&f.config.MetricsListen, "metrics-listen", "127.0.0.1:7002", "the private `address` for metrics; empty for none")
	addProxyFlag(cmd, &f.proxies)
	requireFlags(cmd, "name", "role", "addr", "keeper")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return cmd
}

func (f *keygenFlags) write(dir string) (entry []byte, err error) {
	key, err := nodedir.ReadKey(filepath.Join(dir, nodedir.KeyFile))
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		key = nodedir.NewKey()
	} else if err != nil {
		return nil, err
	}
	f.node.Key = nodedir.Public(key)
	if err := f.node.Check(); err != nil {
		return nil, fmt.Errorf("--%w", err)
	}
	if f.config.Keeper, err = parseKeeperFlag(f.keeper); err != nil {
		return nil, err
	}
	if f.config.TrustedProxies, err = nodedir.ParseProxies(f.proxies); err != nil {
		return nil, fmt.Errorf("--trusted-proxy: %w", err)
	}
	if f.config.TLSCert != "" {
		if err := f.setUpTLS(dir); err != nil {
			return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
	}
	f.config.Name, f.config.Listen = f.node.Name, cmp.Or(f.config.Listen, "127.0.0.1:7000")
	f.config.PeerListen = cmp.Or(f.config.PeerListen, listenAddrFor(f.node.Addr))
	if entry, err = f.node.SignedSource(key, nil); err != nil {
		return nil, err
	}
	if err := nodedir.Complete(dir, f.config, key); err != nil {
		return nil, err
	}
	if isNew && f.node.Role == directory.Auditor {
		if err := nodedir.MarkNewKey(dir); err != nil {
			return nil, err
		}
	}
	return entry, safefile.Replace(filepath.Join(dir, entryFile), entry, 0o644)
}

// setUpTLS names the files where they are, so that the node sees their renewals.
func (f *keygenFlags) setUpTLS(dir string) error {
	public, err := url.Parse(f.node.URL)
	if err != nil || public.Scheme != "https" {
		return errors.New("they need a --url that begins with https://")
	}
	pair, err := tls.LoadX509KeyPair(f.config.TLSCert, f.config.TLSKey)
	if err != nil {
		return err
	}
	if err := pair.Leaf.VerifyHostname(public.Hostname()); err != nil {
		return err
	}
	f.config.Listen = cmp.Or(f.config.Listen, listenAddrFor(net.JoinHostPort(public.Hostname(), cmp.Or(public.Port(), "443"))))
	if f.config.TLSCert, err = pathFrom(dir, f.config.TLSCert); err == nil {
		f.config.TLSKey, err = pathFrom(dir, f.config.TLSKey)
	}
	return err
}

// pathFrom names a file so that a node's folder may be moved: relative to it if the file is inside, and else in full.
func pathFrom(dir, file string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	file, err = filepath.Abs(file)
	return strings.TrimPrefix(file, dir+string(filepath.Separator)), err
}

// listenAddrFor takes all interfaces, since the address that peers dial may be
// a router's. A node that is listed on loopback stays there.
func listenAddrFor(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return addr
	}
	return ":" + port
}
