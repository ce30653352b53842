package nodedir

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"keelstone.example/treepollen/internal/machine/tomlfile"
	"keelstone.example/treepollen/internal/shared/directory"
)

const configVersion = 1

// Config is the content of node.toml.
type Config struct {
	Name           string            `toml:"name"`
	Keeper         ed25519.PublicKey `toml:"-"`
	Listen         string            `toml:"listen"`
	PeerListen     string            `toml:"peer_listen"`
	MetricsListen  string            `toml:"metrics_listen"` // empty: no private port
	DialFrom       netip.Addr        `toml:"-"`
	Contact        string            `toml:"contact"` // told to logs; empty: the node's URL
	TrustedProxies []netip.Prefix    `toml:"-"`
	TLSCert        string            `toml:"tls_cert"`
	TLSKey         string            `toml:"tls_key"`
	DiskBudget     int64             `toml:"-"` // bytes; zero: the role's default
	FillWithHashes bool              `toml:"fill_with_hashes"`
	KeepHeadsHours uint16            `toml:"keep_heads_hours"` // zero: the window
	LogLevel       slog.Level        `toml:"-"`
	LogFormat      string            `toml:"log_format"` // "text" (default) or "json"
	AlertCommand   []string          `toml:"alert_command"`
	AlertWebhook   string            `toml:"alert_webhook"`
}

// configFile adds the fields that are text in the file and typed in Config.
type configFile struct {
	Config
	Version      int      `toml:"version"`
	KeeperText   string   `toml:"keeper"`
	DialFromText string   `toml:"dial_from"`
	ProxyTexts   []string `toml:"trusted_proxies"`
	BudgetText   string   `toml:"disk_budget"`
	LevelText    string   `toml:"log_level"`
}

// LoadConfig reads the node.toml in dir.
func LoadConfig(dir string) (Config, error) {
	path := filepath.Join(dir, ConfigFile)
	data, err := ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Config{}, fmt.Errorf("%s is not a node's folder: it has no %s (\"treepollen init\" and \"treepollen keygen\" make one)", dir, ConfigFile)
	}
	if err != nil {
		return Config{}, err
	}
	return parseConfig(path, data)
}

func parseConfig(filename string, data []byte) (Config, error) {
	file := tomlfile.New(filename, data)
	var parsed configFile
	if err := file.Decode(&parsed); err != nil {
		return Config{}, err
	}
	if err := parsed.convert(); err != nil {
		return Config{}, file.Locate(err)
	}
	if err := parsed.validate(); err != nil {
		return Config{}, file.Locate(err)
	}
	return parsed.Config, nil
}

// Blame reports that a setting did not work out, with its line in node.toml.
func (f *Folder) Blame(key string, cause error) error {
	data, _ := ReadFile(f.Path(ConfigFile)) // without it, only the line is missing
	return tomlfile.New(f.Path(ConfigFile), data).Locate(inField(key, cause))
}

// inField attributes an error, if there is one, to a key of node.toml.
func inField(key string, err error) error {
	if err == nil {
		return nil
	}
	return &tomlfile.FieldError{Key: key, Err: err}
}

func (f *configFile) convert() error {
	if f.Version == 0 {
		return inField("version", fmt.Errorf("missing: the file must start with version = %d", configVersion))
	}
	if f.Version != configVersion {
		return inField("version", fmt.Errorf("this program reads version %d, not %d", configVersion, f.Version))
	}
	var keeperErr, proxiesErr, budgetErr, levelErr error
	f.Keeper, keeperErr = directory.ParseKey(f.KeeperText)
	f.TrustedProxies, proxiesErr = ParseProxies(f.ProxyTexts)
	f.DiskBudget, budgetErr = parseSize(f.BudgetText)
	if f.LogLevel.UnmarshalText([]byte(cmp.Or(f.LevelText, "info"))) != nil {
		levelErr = fmt.Errorf("%q is not debug, info, warn or error", f.LevelText)
	}
	return cmp.Or(
		inField("keeper", keeperErr),
		inField("trusted_proxies", proxiesErr),
		inField("disk_budget", budgetErr),
		inField("dial_from", f.DialFrom.UnmarshalText([]byte(f.DialFromText))),
		inField("log_level", levelErr),
	)
}

func (c Config) validate() error {
	switch {
	case c.Name == "":
		return inField("name", errors.New("missing: give this node's name in the directory"))
	case len(c.Keeper) != ed25519.PublicKeySize:
		return inField("keeper", errors.New("missing"))
	case c.TLSCert != "" && c.TLSKey == "":
		return inField("tls_cert", errors.New("needs tls_key too"))
	case c.TLSCert == "" && c.TLSKey != "":
		return inField("tls_key", errors.New("needs tls_cert too"))
	case collide(c.PeerListen, c.Listen):
		return inField("peer_listen", errors.New("has the same port as listen"))
	case collide(c.MetricsListen, c.Listen) || collide(c.MetricsListen, c.PeerListen):
		return inField("metrics_listen", errors.New("has the same port as listen or peer_listen"))
	case c.LogFormat != "" && c.LogFormat != "text" && c.LogFormat != "json":
		return inField("log_format", fmt.Errorf(`%q is neither "text" nor "json"`, c.LogFormat))
	case c.DiskBudget != 0 && c.DiskBudget < 1<<20:
		return inField("disk_budget", errors.New("less than 1MiB"))
	case len(c.AlertCommand) > 0 && c.AlertCommand[0] == "":
		return inField("alert_command", errors.New("the first item must name a program"))
	case !contactPattern.MatchString(c.Contact):
		return inField("contact", errors.New("want an email address or a URL, in at most 200 ASCII characters with no space or bracket"))
	case c.AlertWebhook != "" && !isWebhook(c.AlertWebhook):
		return inField("alert_webhook", errors.New("not an http:// or https:// URL with a host"))
	}
	return cmp.Or(
		inField("name", directory.CheckName(c.Name)),
		inField("listen", checkListen(c.Listen)),
		inField("peer_listen", checkListen(c.PeerListen)),
		inField("metrics_listen", checkListen(cmp.Or(c.MetricsListen, ":0"))),
	)
}

// contactPattern is what fits in a comment of a User-Agent header.
var contactPattern = regexp.MustCompile(`^[!-'*-\[\]-~]{0,200}$`)

func isWebhook(text string) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Hostname() != ""
}

// collide reports whether a node could not listen at both addresses.
func collide(a, b string) bool {
	hostA, portA, err := net.SplitHostPort(a)
	hostB, portB, _ := net.SplitHostPort(b)
	return err == nil && portA == portB && portA != "0" && (hostA == hostB || hostA == "" || hostB == "")
}

func checkListen(addr string) error {
	_, port, splitErr := net.SplitHostPort(addr)
	_, portErr := strconv.ParseUint(port, 10, 16)
	if splitErr != nil || portErr != nil {
		return fmt.Errorf(`%q is not an address such as "127.0.0.1:7000" or ":7000"`, addr)
	}
	return nil
}

// ParseProxies reads networks in CIDR form. A bare address stands for itself.
func ParseProxies(texts []string) ([]netip.Prefix, error) {
	var proxies []netip.Prefix
	for _, text := range texts {
		prefix, err := netip.ParsePrefix(text)
		if addr, addrErr := netip.ParseAddr(text); addrErr == nil {
			prefix, err = addr.Unmap().Prefix(addr.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf(`%q is not a network such as "10.0.0.0/8"`, text)
		}
		proxies = append(proxies, prefix.Masked())
	}
	return proxies, nil
}

var sizeUnits = []struct {
	suffix string
	shift  int
}{{"TiB", 40}, {"GiB", 30}, {"MiB", 20}, {"KiB", 10}, {"B", 0}}

func parseSize(text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	for _, unit := range sizeUnits {
		digits, ok := strings.CutSuffix(text, unit.suffix)
		n, err := strconv.ParseUint(strings.TrimSpace(digits), 10, 63-unit.shift)
		if ok && err == nil && n > 0 {
			return int64(n) << unit.shift, nil
		}
	}
	return 0, fmt.Errorf(`%q is not a size such as "512MiB" or "2GiB"`, text)
}

func formatSize(size int64) string {
	for _, unit := range sizeUnits {
		if size > 0 && size%(1<<unit.shift) == 0 {
			return fmt.Sprintf("%d%s", size>>unit.shift, unit.suffix)
		}
	}
	return ""
}
