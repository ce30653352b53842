package mix

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/clock"
)

// Two quiet relays ask the second auditor, which cannot reach the gatherer. The busy relays ask the third.
func TestAFailedLinkBetweenAuditorsStrandsNoQuietRelay(t *testing.T) {
	for name, alone := range map[string]bool{"one link, and the relays know no other auditor": false, "all its links to auditors": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newNetwork(t, 5, 3)
				ring := n.Directory().Auditors()
				first, second, third := ring[0].Name, ring[1].Name, ring[2].Name
				n.Net.Partition(func(from, to string) bool {
					ends := []string{from, to}
					return slices.Contains(ends, second) && strings.HasPrefix(from, "auditor") && strings.HasPrefix(to, "auditor") &&
						(alone || slices.Contains(ends, first))
				})
				n.locked(func() {
					n.upstream = func(relay string) (auditors, _ []string) {
						switch {
						case relay < relayName(3):
							return []string{third}, nil
						case !alone:
							return []string{second}, nil
						case relay == relayName(3):
							return []string{second, third}, nil
						}
						return []string{third, second}, nil
					}
				})
				go func() {
					for clock.Sleep(t.Context(), time.Second) {
						n.crowdAt(0, 1, 2)
					}
				}()
				time.Sleep(15 * time.Second)
				n.wantReceipts(30*time.Second, slices.Concat(n.handIn(3, 1), n.handIn(4, 1)))
			})
		})
	}
}
