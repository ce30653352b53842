// Package checkup tests a node from outside, by the ways that clients and peers take.
package checkup

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/api"
	"keelstone.example/treepollen/internal/shared/directory"
)

const (
	dialTimeout   = 5 * time.Second
	auditorsAsked = 3
)

// Grade says how a check went.
type Grade string

// The grades. Note is for what could not be tested, or is not this node's fault.
const (
	OK   Grade = "ok"
	Note Grade = "note"
	Fail Grade = "FAIL"
)

// Finding is the result of one check.
type Finding struct {
	Grade         Grade
	Subject, Text string
}

// Ask makes one request to a node, with pairs of header names and values, and returns the body of a success.
type Ask func(ctx context.Context, method, nodeURL, path string, body []byte, header ...string) ([]byte, error)

type checkup struct {
	ask      Ask
	url      string
	findings []Finding
}

func (c *checkup) say(grade Grade, subject, format string, args ...any) {
	c.findings = append(c.findings, Finding{grade, subject, fmt.Sprintf(format, args...)})
}

func (c *checkup) getJSON(ctx context.Context, nodeURL, path string, into any, header ...string) error {
	body, err := c.ask(ctx, http.MethodGet, nodeURL, path, nil, header...)
	if err == nil && json.Unmarshal(body, into) != nil {
		err = notANodesAnswer(nodeURL, path)
	}
	return err
}

func notANodesAnswer(nodeURL, path string) error {
	return fmt.Errorf("%s%s is not a node's answer", nodeURL, path)
}

// Run checks the node at nodeURL. It calls no other address but those that the keeper has signed.
func Run(ctx context.Context, ask Ask, nodeURL string, keeper ed25519.PublicKey) []Finding {
	c := &checkup{ask: ask, url: nodeURL}
	nodes, err := c.meet(ctx, nil, 1)
	if err != nil {
		c.say(Fail, "url", "%v. Is the node up, and does its proxy pass %s on?", err, api.CheckPath)
		return c.findings
	}
	d, directoryErr := c.fetchDirectory(ctx, keeper)
	isRelay := nodes[0].Status.Role == string(directory.Relay)
	if isRelay && d != nil {
		nodes = c.meetSite(ctx, d, nodes)
	}
	u, _ := url.Parse(nodeURL) // It has just been asked.
	outside := isPublic(ctx, u.Hostname())
	for _, node := range nodes {
		c.say(OK, "url", "%s %s answers, and runs %s", node.Status.Role, node.Status.Name, node.Status.Version)
		c.health(node.Status)
		grade, text := judgeProxy(node.Arrival, node.claiming, outside)
		c.say(grade, "proxy", "%s", text)
		if d == nil {
			c.say(Fail, "directory", "%v", directoryErr)
		} else if entry, listed := d.Node(node.Status.Name); listed {
			c.say(OK, "directory", "edition %d is the keeper's, and lists the node", d.Serial())
			c.peerAddress(ctx, entry, outside)
			c.auditors(ctx, d, entry)
		} else {
			c.say(Fail, "directory", "edition %d does not list %s", d.Serial(), node.Status.Name)
		}
	}
	if isRelay {
		c.handIn(ctx)
	}
	return c.findings
}

func (c *checkup) health(status api.Status) {
	grade, warnings := Note, status.Warnings(time.Now())
	if !status.Ready || status.Quiet || status.Stuck != "" || status.ShortOfCopies {
		grade = Fail
	}
	for _, w := range warnings {
		c.say(grade, "health", "%s %s", w.Title, w.Detail)
	}
	if len(warnings) == 0 {
		c.say(OK, "health", "it is ready, and reports nothing wrong")
	}
}

// judgeProxy compares how two requests arrived: a plain one, and one that claimed to be another client's.
func judgeProxy(plain, claiming visitor.Arrival, outside bool) (Grade, string) {
	switch {
	case plain.Forwarded && !plain.Trusted:
		return Fail, "requests come through a proxy that is not in trusted_proxies, so all visitors count as one client"
	case plain.Trusted && !plain.Forwarded:
		return Fail, "this came from trusted_proxies without X-Forwarded-For: the proxy must set that, unless this check went round it"
	case plain.Private && outside:
		return Fail, "the node sees a private address in place of its client's: each proxy must set X-Forwarded-For, and be in trusted_proxies"
	case claiming.Claimed && !plain.Private:
		return Fail, "a visitor can choose its own address, and so be a whole crowd: trusted_proxies is too wide"
	case plain.Private:
		return Note, "nothing wrong from inside the node's own network; run the check from outside too"
	default:
		return OK, "the node sees its client's address, and believes no other"
	}
}

func isPublic(ctx context.Context, host string) bool {
	addrs, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	return slices.ContainsFunc(addrs, func(a netip.Addr) bool { return a.IsGlobalUnicast() && !a.IsPrivate() })
}

func (c *checkup) fetchDirectory(ctx context.Context, keeper ed25519.PublicKey) (*directory.Directory, error) {
	signed, err := c.ask(ctx, http.MethodGet, c.url, "/v1/directory", nil)
	if err != nil {
		return nil, err
	}
	return directory.Open(signed, keeper)
}

// peerAddress goes as far into a peer's handshake as a stranger can, which is to the node's certificate.
func (c *checkup) peerAddress(ctx context.Context, node directory.Node, outside bool) {
	errRight, errWrong := errors.New("the right key"), errors.New("it shows another key than the directory's")
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout}, Config: &tls.Config{
		ServerName:         node.Name,
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection ends every handshake.
		VerifyConnection: func(state tls.ConnectionState) error {
			if node.HasKey(state.PeerCertificates[0].PublicKey) {
				return errRight
			}
			return errWrong
		},
	}}
	host, _, _ := net.SplitHostPort(node.Addr)
	switch _, err := dialer.DialContext(ctx, "tcp", node.Addr); {
	case !errors.Is(err, errRight):
		c.say(Fail, "peer port", "peers cannot reach the node at %s: %v. Check peer_listen and the firewall; no proxy may end TLS there", node.Addr, err)
	case outside && !isPublic(ctx, host):
		c.say(Note, "peer port", "%s answers, but only peers in the same private network can reach it", node.Addr)
	default:
		c.say(OK, "peer port", "%s answers with the node's key", node.Addr)
	}
}

// canaries goes by an auditor's word, since a relay that drops may say anything.
func (c *checkup) canaries(auditor string, e api.Exposure) {
	switch e.State {
	case api.OnTime:
		c.say(OK, "canaries", "%s finds that heads get out, in %v", auditor, e)
	case api.Late:
		c.say(Note, "canaries", "%s finds heads %v", auditor, e)
	case api.Dropping:
		c.say(Fail, "canaries", "%s finds that %s. Does its URL lead to the right node?", auditor, e.Detail)
	case api.Unknown:
		c.say(Note, "canaries", "%s does not know whether heads get out: %s", auditor, e.Detail)
	}
}

func (c *checkup) auditors(ctx context.Context, d *directory.Directory, node directory.Node) {
	others := slices.DeleteFunc(slices.Clone(d.After(node.Name, directory.Auditor)), func(n directory.Node) bool { return n.URL == "" })
	for _, auditor := range others[:min(len(others), auditorsAsked)] {
		var status api.Status
		if c.getJSON(ctx, auditor.URL, "/v1/status", &status) != nil || !status.Ready {
			continue
		}
		heard := slices.ContainsFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Name == node.Name && !n.Silent(time.Now()) })
		switch {
		case status.Directory > d.Serial():
			c.say(Fail, "auditors", "%s has edition %d of the directory, and the node only %d", auditor.Name, status.Directory, d.Serial())
		case !heard:
			c.say(Fail, "auditors", "%s has no recent news of the node: can it connect out?", auditor.Name)
		default:
			c.say(OK, "auditors", "%s has recent news of the node", auditor.Name)
		}
		if at := slices.IndexFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Name == node.Name }); at >= 0 {
			c.canaries(auditor.Name, status.Nodes[at].Exposure)
		}
		return
	}
	c.say(Note, "auditors", "no other auditor that is ready could be asked about the node")
}
