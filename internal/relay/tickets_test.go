package relay

import (
	"net/netip"
	"testing"
	"time"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/bubble"
	"keelstone.example/treepollen/internal/machine/host"
	"keelstone.example/treepollen/internal/machine/visitor"
	"keelstone.example/treepollen/internal/shared/mirror"
)

func address(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)})
}

var ticketBytes = host.Tickets.Of(0)

var bridged = finding{bridge: &mirror.Bridge{Proof: make(head.Proof, 30)}}

// issueReceipted issues a ticket with a receipt for all its heads but one.
func issueReceipted(ts *tickets, client, heads int) *ticket {
	t := &ticket{client: visitor.Of(address(client)), slots: make([]slot, heads)}
	ts.issue(ts.name(t))
	for i := 1; i < heads; i++ {
		ts.note(t, i, bridged)
	}
	return t
}

// The busiest relay's clients collect after five seconds, while some addresses make tickets as fast as they can.
func TestTheBusiestRelayKeepsItsClientsTickets(t *testing.T) {
	const perSecond, patience, seconds = 1600, 5, 20
	for _, flood := range []struct{ addresses, heads, perSecond int }{{}, {1, 256, 40}, {20, 256, 40}, {20, 2, 4800}} {
		bubble.Test(t, func(t *testing.T) {
			ts, lost := newTickets(ticketBytes), 0
			var issued []*ticket
			for n := range perSecond * seconds {
				time.Sleep(time.Second / perSecond)
				issued = append(issued, issueReceipted(ts, 1000+n, 3+n%2))
				for i := n * flood.perSecond / perSecond; i < (n+1)*flood.perSecond/perSecond; i++ {
					issueReceipted(ts, i%flood.addresses, flood.heads)
				}
				if due := n - patience*perSecond; due >= 0 {
					if found, _ := ts.find(issued[due].id); found == nil {
						lost++
					}
					ts.markServed(issued[due])
				}
				if ts.used > ticketBytes {
					t.Fatalf("tickets take %d bytes", ts.used)
				}
			}
			t.Logf("flood %+v: %d lost", flood, lost)
			if all := perSecond * (seconds - patience); lost > all/100 {
				t.Errorf("under the flood %+v, %d of %d tickets were lost", flood, lost, all)
			}
			time.Sleep(ticketLife + time.Second)
			if ts.expire(); ts.used != 0 || len(ts.byID)+len(ts.lots)+len(ts.byClient) > 0 {
				t.Errorf("%d bytes of %d clients outlast their tickets", ts.used, len(ts.byClient))
			}
		})
	}
}

func TestAReceiptMayComeBeforeItsTicketOrAfterItsEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ts, early := newTickets(ticketBytes), &ticket{slots: make([]slot, 1)}
		ts.note(early, 0, bridged)
		if _, slots := ts.find(ts.issue(ts.name(early))); slots[0].bridge == nil || ts.used < bridged.size() {
			t.Errorf("the receipt is lost, or not counted in %d bytes", ts.used)
		}
		time.Sleep(ticketLife + time.Second)
		ts.expire()
		if ts.note(early, 0, bridged); ts.used != 0 {
			t.Errorf("a forgotten ticket takes %d bytes", ts.used)
		}
	})
}
