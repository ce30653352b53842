package nodedir

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"

	"keelstone.example/treepollen/internal/shared/directory"
)

// text is node.toml, with every setting spelled out and explained.
func (c Config) text() []byte {
	var out bytes.Buffer
	set := func(key string, value any, comment string) {
		if comment != "" {
			fmt.Fprintf(&out, "\n# %s\n", comment)
		}
		literal, _ := json.Marshal(value) // JSON's strings and arrays are TOML's too
		fmt.Fprintf(&out, "%s = %s\n", key, literal)
	}
	set("version", configVersion, "")
	set("name", c.Name, "This node's name in the directory.")
	set("keeper", directory.FormatKey(c.Keeper), "The public key that must have signed the directory.")
	set("listen", c.Listen, "The public port, for clients.")
	set("peer_listen", c.PeerListen, "The port for other nodes.")
	set("metrics_listen", c.MetricsListen, "Metrics and profiles. Keep it private. Empty turns it off.")
	set("dial_from", c.DialFrom, "The source address of connections to peers and logs. Empty lets the system choose.")
	set("contact", c.Contact, "An email address or URL that logs see in the User-Agent. Empty takes the node's URL.")
	set("trusted_proxies", append([]netip.Prefix{}, c.TrustedProxies...), `Front proxies whose X-Forwarded-For is believed, such as "10.0.0.0/8".`)
	set("tls_cert", c.TLSCert, "PEM files for HTTPS on the public port. Empty means plain HTTP.")
	set("tls_key", c.TLSKey, "")
	set("disk_budget", formatSize(c.DiskBudget), `The size at which covered heads are folded early, such as "2GiB". The almanac takes up to half. Empty takes the default.`)
	set("fill_with_hashes", c.FillWithHashes, "Whether a relay keeps the logs' hashes while its budget has room, and not for an hour only.")
	set("keep_heads_hours", c.KeepHeadsHours, "How long a relay keeps settled heads. 0 takes the directory's window.")
	set("log_level", strings.ToLower(c.LogLevel.String()), "debug, info, warn or error; text or json.")
	set("log_format", cmp.Or(c.LogFormat, "text"), "")
	set("alert_command", append([]string{}, c.AlertCommand...), `A program and its arguments, such as ["./notify"], and a URL. Each gets alerts as JSON.`)
	set("alert_webhook", c.AlertWebhook, "")
	return out.Bytes()
}
