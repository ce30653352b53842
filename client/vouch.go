package client

import (
	"context"
	"crypto/ed25519"
	"errors"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/directory"
)

// voucher opens the public heads that relays show, each once a round.
type voucher struct {
	network
	checked map[string]vouched // by note
}

type vouched struct {
	head     head.Head
	cosigned bool
}

func newVoucher(n network) voucher { return voucher{network: n, checked: map[string]vouched{}} }

// open returns the head in a note, or zero, and whether a quorum cosigned it.
func (v voucher) open(note string) (h head.Head, cosigned bool) {
	known, ok := v.checked[note]
	if !ok {
		h, err := v.logs.Open([]byte(note))
		known = vouched{h, err == nil && v.auditors != nil && v.auditors.Met(h, []byte(note))}
		v.checked[note] = known
	}
	return known.head, known.cosigned
}

var errHopelessQuorum = errors.New("relays carry only the cosignatures of the directory's auditors, and those cannot meet this quorum, so no head can be proven")

// CheckAuditors returns an error if the network's auditors cannot meet Config.Auditors. A client
// with no directory asks its relays for theirs, and takes their word if all that answer agree.
func (c *Client) CheckAuditors(ctx context.Context) (refusal error) {
	check := func(nodes []directory.Node) error {
		keys := map[string]ed25519.PublicKey{}
		for _, node := range nodes {
			if node.Role == directory.Auditor && !node.Leaving {
				keys[node.Name] = node.Key
			}
		}
		if c.config.Auditors.CanBeMetBy(keys) {
			return nil
		}
		return errHopelessQuorum
	}
	if c.config.Auditors == nil {
		return nil
	}
	if d := c.current().directory; d != nil {
		return check(d.Auditors())
	}
	for _, relay := range c.config.Relays.URLs {
		_, signed, _ := c.config.Relays.request(ctx, relay, directoryPath, nil)
		spec, err := directory.ParseSource("directory", signed)
		if err != nil || len(spec.Nodes) == 0 {
			continue
		}
		if refusal = check(spec.Nodes); refusal == nil {
			break
		}
	}
	return refusal
}
